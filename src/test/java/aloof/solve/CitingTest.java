package aloof.solve;

import static aloof.solve.Orders.inOrders;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import aloof.synthetic.BankShares;
import aloof.synthetic.Generator;
import aloof.synthetic.Timeline;
import aloof.synthetic.Workload;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** What the other banks' candidates of one night spare the next. */
class CitingTest {
  @Test
  void recordsThatAnEqualCandidateSettledEarlyStayAtHomeTheNextNight() {
    inOrders(
        1,
        threads -> {
          var nodes = Collections.nCopies(6, 1);
          var consortium = new MemoryConsortium(Generator.SCHEMA, nodes, threads);
          consortium.cap = Long.MAX_VALUE;
          var timeline = new Timeline(Timeline.DEFAULT_DAYS);
          var days =
              new Days(
                  consortium,
                  new Generator(Workload.ONE_HOT, 1, 30_000, new BankShares(nodes), timeline));
          var question = Question.newBuilder().setTop(50).setNeighbors(20);
          long first = consortium.run(question).disclosed();
          days.next(true);
          long second = consortium.run(question).disclosed();
          assertTrue(9 * second < first, second + " after " + first);
        });
  }
}
