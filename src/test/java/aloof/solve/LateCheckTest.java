package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import org.junit.jupiter.api.Test;

class LateCheckTest {
  /** An earlier leader's late confirmation leaves a bank so: it rests, and asks for nothing. */
  @Test
  void aBankThatHasStoppedUntilTheNextCheckGetsOneUnasked() {
    try (var threads = new ThreadScheduler(2)) {
      var consortium = new MemoryConsortium(Generator.SCHEMA, 2, 1, threads);
      consortium.waves = false;
      new Days(consortium, new Generator(Workload.named("cards"), 3, 2000, 2, false));
      consortium.steerer =
          request ->
              request.hasGuidance() && request.getGuidance().getChecks() == 0
                  ? request.toBuilder()
                      .setGuidance(request.getGuidance().toBuilder().setOpening(true))
                      .build()
                  : request;
      var question = Question.newBuilder().setTop(10).setNeighbors(5).setCold(true);
      var list = consortium.run(question).list();
      consortium.steerer = request -> request;
      assertEquals(consortium.run(question).list(), list);
    }
  }
}
