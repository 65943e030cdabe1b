package aloof.solve;

import static aloof.solve.Orders.inOrders;
import static aloof.solve.SolverNightsTest.cloudAnd;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.Schema;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.Judgments;
import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.synthetic.BankShares;
import aloof.synthetic.Generator;
import aloof.synthetic.Timeline;
import aloof.synthetic.Workload;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/** What a rerun spends on the records that its first run kept at home. */
class RecallTest {
  private static final int BANKS = 6;

  @Test
  void itScoresFewCandidates() {
    inOrders(
        1,
        threads -> {
          var consortium = new MemoryConsortium(Generator.SCHEMA, BANKS, 1, threads);
          var shares = new BankShares(Collections.nCopies(BANKS, 1));
          var days =
              new Days(
                  consortium, new Generator(Workload.PAYMENTS, 1, 36_000, shares, new Timeline(2)));
          consortium.cap = Long.MAX_VALUE;
          var question = Question.newBuilder().setTop(200).setNeighbors(10).setCold(true);
          question.setPerBank(30).setWindow(days.newest());
          var first = consortium.run(question);
          var recalling = new AtomicBoolean();
          var scored = new LongAdder();
          consortium.listener =
              (request, reply) -> {
                Wave wave = request.getAdvance().getWave();
                Batch batch = reply.getAdvance().getBatch();
                recalling.compareAndSet(false, wave.getCare() == Wave.Care.RECALLING);
                if (recalling.get() && batch.getPurpose() == Batch.Purpose.SCORE) {
                  scored.add(batch.getTokensCount());
                }
              };
          assertEquals(first.list(), consortium.rerun(question).list());
          assertEquals(first.disclosed(), consortium.everDisclosed());
          assertTrue(recalling.get());
          assertTrue(10 * scored.sum() < first.disclosed(), scored + " of " + first.disclosed());
        });
  }

  /**
   * Two banks have a record each, 10 apart and 20 from a third bank's cloud. One's score settles
   * the other under a cut-off of 950, but a probe's verdict of 850 won't.
   */
  @Test
  void itShowsOnlyTheBankWithAnOpenRecordAndScoresTheCandidateBesideIt() {
    inOrders(
        2,
        threads -> {
          var consortium = new MemoryConsortium(Schema.numbered(2, false), 3, 1, threads);
          consortium.data.get(0).getFirst().add(cloudAnd(-90, 0, -5));
          consortium.data.get(1).getFirst().add(cloudAnd(-70, 0, 5));
          consortium.data.get(2).getFirst().add(cloudAnd(20, -137.5, 0));
          var question = Question.newBuilder().setTop(1).setNeighbors(20).setCold(true);
          List<Entry> list = consortium.run(question).list();
          long left = consortium.everDisclosed();
          Set<String> done = new HashSet<>();
          var recalling = new AtomicBoolean();
          var needless = new LongAdder();
          consortium.listener =
              (request, reply) -> {
                Wave wave = request.getAdvance().getWave();
                if (wave.getShown() > 0
                    && wave.getCounting()
                    && !reply.getAdvance().getReport().getOpen()) {
                  done.add(reply.getBank());
                }
                if (request.hasAdvance()) {
                  recalling.set(wave.getCare() == Wave.Care.RECALLING);
                }
                if (recalling.get() && done.contains(reply.getBank())) {
                  request.getInquire().getInquiriesList().stream()
                      .filter(one -> one.getScoresCount() > 0 && one.getRadii(0) == 0)
                      .forEach(one -> needless.add(one.getScoresCount()));
                }
              };
          var wanted = new LongAdder();
          consortium.steerer =
              request -> {
                wanted.add(request.getAdvance().getWave().getWantedCount());
                BankRequest.Builder looser = request.toBuilder();
                Judgments verdicts = request.getAdvance().getVerdicts();
                for (int v = 0; v < verdicts.getTokensCount(); v++) {
                  if (!verdicts.getExact(v) && verdicts.getBounds(v) < 850) {
                    looser.getAdvanceBuilder().getVerdictsBuilder().setBounds(v, 850);
                  }
                }
                for (int i = 0; i < request.getInquire().getInquiriesCount(); i++) {
                  var shown = looser.getInquireBuilder().getInquiriesBuilder(i);
                  for (int c = 0; c < shown.getScoresCount() && wanted.sum() == 0; c++) {
                    shown.setScores(c, Math.max(850, shown.getScores(c)));
                  }
                }
                return looser.build();
              };
          assertEquals(list, consortium.rerun(question).list());
          assertEquals(left, consortium.everDisclosed());
          assertTrue(wanted.sum() > 0);
          assertFalse(done.isEmpty());
          assertEquals(0, needless.sum());
        });
  }
}
