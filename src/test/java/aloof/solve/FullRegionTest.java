package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FullRegionTest {
  @Test
  void disclosuresMakeRoom() {
    try (var threads = new ThreadScheduler(2)) {
      var consortium = new MemoryConsortium(Generator.SCHEMA, 1, 1, threads);
      consortium.generate(new Generator(Workload.named("gauss"), 5, 60_000, 1, false));
      consortium.cap = Long.MAX_VALUE;
      var question = Question.newBuilder().setTop(200).setNeighbors(10).setCold(true);
      var roomy = consortium.run(question);
      // Each record looks so large that about 120 fill the region.
      consortium.garbler =
          reply -> {
            var scaled = reply.toBuilder();
            if (reply.hasReport()) {
              scaled.getReportBuilder().setFullest(reply.getReport().getFullest() * 10_000);
            }
            return scaled.build();
          };
      assertEquals(roomy.list(), consortium.run(question).list());
    }
  }
}
