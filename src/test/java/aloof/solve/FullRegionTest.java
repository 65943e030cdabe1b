package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FullRegionTest {
  @Test
  void aFullRegionKeepsWhatIsUnderTheFloorWhileItHasOtherWork() {
    long roomy = disclosedUnderALowFloor(1);
    long full = disclosedUnderALowFloor(5000);
    assertTrue(full <= 1.1 * roomy, full + " against " + roomy);
  }

  private static long disclosedUnderALowFloor(int recordSize) {
    try (var threads = new ThreadScheduler(3)) {
      var consortium = new MemoryConsortium(Generator.SCHEMA, 2, 1, threads);
      consortium.waves = false;
      consortium.cap = Long.MAX_VALUE;
      var question = Question.newBuilder().setTop(200).setNeighbors(50);
      consortium.generate(new Generator(Workload.UNIFORM, 4, 12_000, 2, false));
      var _ = consortium.run(question);
      consortium.data.forEach(bank -> bank.forEach(List::clear));
      consortium.generate(new Generator(Workload.PLANS, 5, 20_000, 2, false));
      enlargeRecords(consortium, recordSize);
      return consortium.run(question).disclosed();
    }
  }

  private static void enlargeRecords(MemoryConsortium consortium, int times) {
    consortium.garbler =
        reply -> {
          var scaled = reply.toBuilder();
          if (reply.hasReport()) {
            scaled.getReportBuilder().setFullest(reply.getReport().getFullest() * times);
          }
          return scaled.build();
        };
  }

  @Test
  void disclosuresMakeRoom() {
    try (var threads = new ThreadScheduler(2)) {
      var consortium = new MemoryConsortium(Generator.SCHEMA, 1, 1, threads);
      consortium.waves = false;
      consortium.generate(new Generator(Workload.named("gauss"), 5, 60_000, 1, false));
      consortium.cap = Long.MAX_VALUE;
      var question = Question.newBuilder().setTop(200).setNeighbors(10).setCold(true);
      var roomy = consortium.run(question);
      // Each record looks so large that about 120 fill the region.
      enlargeRecords(consortium, 10_000);
      assertEquals(roomy.list(), consortium.run(question).list());
    }
  }
}
