package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Batch;
import aloof.proto.Question;
import aloof.solve.shard.Spread;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A bank that takes every rung at home, beside small ones that take every rung abroad. */
class LargeBankInWavesTest {
  private static final int K = 10;

  @Test
  void listsExactlyAndSendsOnlySurvivorsOn() {
    Orders.inOrders(
        1,
        threads -> {
          List<Integer> sizes = List.of(130, 20, 1, 1, 1);
          var consortium = new MemoryConsortium(Generator.SCHEMA, sizes, threads);
          consortium.cap = Long.MAX_VALUE;
          consortium.generate(new Generator(Workload.named("cards"), 3, 6000, sizes.size(), false));
          consortium.down.add("7");
          SetMultimap<Batch.Purpose, List<Object>> sent = HashMultimap.create();
          consortium.listener =
              (_, reply) -> {
                Batch batch = reply.getAdvance().getBatch();
                batch
                    .getTokensList()
                    .forEach(
                        token -> sent.put(batch.getPurpose(), List.of(reply.getBank(), token)));
              };
          var result = consortium.run(Question.newBuilder().setTop(100).setNeighbors(K));
          assertEquals(
              SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, K).subList(0, 100),
              result.list());
          assertEquals(result.disclosed(), sent.get(Batch.Purpose.PROBE).size());
          assertTrue(sent.get(Batch.Purpose.SCORE).size() < result.disclosed());
        });
  }

  @Test
  void nodesThatDieBetweenRungsAreCountedOnceThroughTheirStandIns() {
    try (var threads = new ThreadScheduler(1)) {
      var consortium = new MemoryConsortium(Generator.SCHEMA, 1, 30, threads);
      consortium.cap = Long.MAX_VALUE;
      consortium.generate(new Generator(Workload.UNIFORM, 3, 9000, 1, false));
      var question = Question.newBuilder().setTop(1000).setNeighbors(10).setCold(true);
      var truth = consortium.run(question.clone().setMethod(Question.Method.CLASSIC)).list();

      // Only a record that has had a probe brings a radius to the next.
      consortium.watcher =
          (_, request) -> {
            synchronized (consortium.down) {
              if (request.getSpanCount() > 0
                  && request.getSpan(0).getNumber() % 5 == 0
                  && Spread.isProbe(request)
                  && Double.isFinite(request.getSearch().getSquares(0))
                  && consortium.down.size() < 4) {
                consortium.down.add(Integer.toString(request.getSpan(0).getNumber()));
              }
            }
          };
      assertEquals(truth, consortium.run(question).list());
      assertEquals(4, consortium.down.size(), "nodes that died on a later rung");
    }
  }
}
