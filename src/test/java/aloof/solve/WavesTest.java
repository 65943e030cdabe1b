package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.index.search.Search;
import aloof.model.Entry;
import aloof.proto.Question;
import aloof.proto.ShardSearch;
import aloof.solve.protocol.Codec;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Only a large batch in a bank of many nodes is probed in waves, and no other test has one. */
class WavesTest {
  private static final int NODES = 30;

  @Test
  void nodesThatDieBetweenWavesAreCountedOnceThroughTheirStandIns() {
    var consortium = new MemoryConsortium(Generator.SCHEMA, 1, NODES, new ThreadScheduler(1));
    consortium.waves = false;
    consortium.cap = Long.MAX_VALUE;
    consortium.generate(new Generator(Workload.UNIFORM, 3, 9000, 1, false));
    var question = Question.newBuilder().setTop(1000).setNeighbors(10).setCold(true);
    List<Entry> truth = consortium.run(question.clone().setMethod(Question.Method.CLASSIC)).list();

    Map<List<Double>, Double> firstRadii = new HashMap<>();
    consortium.watcher =
        (_, request) -> {
          synchronized (firstRadii) {
            if (laterWave(request.getSearch(), firstRadii)
                && consortium.down.size() < 4
                && request.getPartitions(0) % 5 == 0) {
              consortium.down.add(Integer.toString(request.getPartitions(0)));
            }
          }
        };
    assertEquals(truth, consortium.run(question).list());
    assertEquals(4, consortium.down.size(), "nodes that died in a later wave");
  }

  /** All nodes of one wave get the same radius for a record, and the next wave a smaller one. */
  private static boolean laterWave(ShardSearch search, Map<List<Double>, Double> firstRadii) {
    boolean later = false;
    if (search.getKind().getCells() > 0 && !search.getKind().getMeasured()) {
      for (Search.Query query : Codec.queries(search)) {
        later |=
            query.square()
                < firstRadii.computeIfAbsent(Doubles.asList(query.point()), _ -> query.square());
      }
    }
    return later;
  }
}
