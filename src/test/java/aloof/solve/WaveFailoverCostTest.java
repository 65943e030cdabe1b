package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.BankRequest;
import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a failover after the first wave does to the banks' limits. */
class WaveFailoverCostTest {
  private static MemoryConsortium consortium() {
    var consortium =
        new MemoryConsortium(
            Schema.numbered(Generator.FEATURES, false), 4, 2, new ThreadScheduler(3));
    consortium.generate(new Generator(Workload.named("cards"), 9, 20_000, 4, false));
    return consortium;
  }

  private static Question.Builder question() {
    return Question.newBuilder().setTop(40).setNeighbors(10).setPerBank(30);
  }

  private static void afterTheFirstWave(MemoryConsortium consortium, Consumer<BankRequest> fault) {
    AtomicBoolean struck = new AtomicBoolean();
    consortium.steerer =
        request -> {
          if (request.getAdvance().getWave().getRound() == 1 && !struck.getAndSet(true)) {
            fault.accept(request);
          }
          return request;
        };
  }

  @Test
  void aNewGatewayGoesOnCountingForeignPoints() {
    MemoryConsortium consortium = consortium();
    String bank = Generator.bankName(0);
    LongAccumulator charged = new LongAccumulator(Math::max, 0);
    consortium.charged = (by, total) -> charged.accumulate(by.equals(bank) ? total : 0);
    afterTheFirstWave(consortium, _ -> consortium.failOverAlone(0));
    // With so few banks and candidates, each goes to all.
    long foreign = consortium.run(question()).disclosed() - consortium.disclosed.get(bank).size();
    System.out.println("FIG charged " + charged + " of " + foreign);
    assertTrue(charged.get() >= foreign, charged + " charged of " + foreign);
  }

  @Test
  void aNewHubLetsOutAboutAsManyRecords() {
    MemoryConsortium.Result calm = consortium().run(question());
    MemoryConsortium consortium = consortium();
    afterTheFirstWave(
        consortium,
        _ -> {
          throw new MemoryConsortium.HubLost();
        });
    MemoryConsortium.Result troubled = consortium.run(question());
    assertEquals(calm.list(), troubled.list());
    System.out.println("FIG " + troubled.disclosed() + " against " + calm.disclosed());
    assertTrue(
        troubled.disclosed() <= 1.25 * calm.disclosed(),
        troubled.disclosed() + " against " + calm.disclosed());
  }

  @Test
  void aSecondNightLetsOutNoMoreThanTheFirst() {
    MemoryConsortium consortium = consortium();
    long first = consortium.run(question()).disclosed();
    long second = consortium.run(question()).disclosed();
    System.out.println("FIG " + second + " against " + first);
    assertTrue(second <= 1.25 * first, second + " against " + first);
  }
}
