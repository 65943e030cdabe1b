package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Disclose;
import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class FullerWindowTest {
  @Test
  void aPeakDayBeginsOverTheLastDaysCutOff() {
    try (var threads = new ThreadScheduler(2)) {
      var consortium = new MemoryConsortium(Generator.SCHEMA, 2, 1, threads);
      consortium.waves = false;
      consortium.cap = Long.MAX_VALUE;
      var days =
          new Days(consortium, new Generator(Workload.named("payments"), 3, 200_000, 2, false));
      days.next(true);
      days.next(true);
      var question = Question.newBuilder().setTop(100).setNeighbors(10);
      double last = consortium.run(question.setWindow(days.newest())).list().getLast().score();

      days.next(true);
      List<Double> floors = new CopyOnWriteArrayList<>();
      consortium.steerer =
          request -> {
            if (request.getDisclose().getSource() == Disclose.Source.HINTS) {
              floors.add(request.getGuidance().getFloor());
            }
            return request;
          };
      var list = consortium.run(question.setWindow(days.newest())).list();
      assertTrue(floors.getFirst() > last, floors + " against " + last);
      assertEquals(consortium.run(question.setCold(true)).list(), list);
    }
  }
}
