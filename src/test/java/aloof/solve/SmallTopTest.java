package aloof.solve;

import static aloof.solve.Orders.inOrders;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.AuditPlan;
import aloof.proto.Question;
import aloof.solve.consortium.Outcome;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.testing.KnownBug;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Lists of one place, beside longer ones. */
class SmallTopTest {
  private static Question.Builder top(int places) {
    return Question.newBuilder().setTop(places).setNeighbors(5);
  }

  private static MemoryConsortium generated(Workload workload, int records, Scheduler threads) {
    var consortium = new MemoryConsortium(Generator.SCHEMA, 3, 1, threads);
    consortium.generate(new Generator(workload, 11, records, 3, false));
    consortium.cap = Long.MAX_VALUE;
    return consortium;
  }

  @Test
  void theEqualRecordsOfALongerListDoNotAllLeaveAgain() {
    inOrders(
        1,
        threads -> {
          var consortium = new MemoryConsortium(Schema.numbered(1, false), 1, 1, threads);
          consortium.cap = Long.MAX_VALUE;
          var rows = MemoryRows.of("all", 1, LongStream.range(0, 600).toArray(), new double[600]);
          consortium.data.getFirst().getFirst().add(new LiveRows(rows, new BitSet()));
          List<Entry> list = consortium.run(top(1)).list();
          assertEquals(600, consortium.run(top(1000)).list().size());
          var again = consortium.run(top(1));
          assertEquals(list, again.list());
          assertTrue(again.disclosed() < 20, again.disclosed() + " left");
        });
  }

  @Test
  void anAuditOfLongOwnListsTakesFarFewerRoundsThanTheyHavePlaces() {
    inOrders(
        1,
        threads -> {
          var consortium = generated(Workload.named("cards"), 3000, threads);
          var question = top(1).setPerBank(100);
          List<Entry> list = consortium.run(question).list();
          var plan =
              AuditPlan.newBuilder()
                  .setRun(question.getRun())
                  .setFloor(list.getLast().score())
                  .addSuspects(list.getLast().toMessage());
          var auditing = top(1).setPerBank(100).setMethod(Question.Method.AUDIT).setAudit(plan);
          var audit = consortium.run(auditing);
          assertEquals(list, audit.list());
          consortium.ownLists.forEach(
              own -> assertEquals(own.of(question.getRun()), own.of(auditing.getRun())));
          assertTrue(audit.progress().getRound() < 100, audit.progress().getRound() + " rounds");
        });
  }

  /** Each wave reads all records. */
  @Test
  void anAuditScoresAllOwnListsInOneWave() {
    inOrders(
        1,
        threads -> {
          var consortium = generated(Workload.named("cards"), 3000, threads);
          var question = top(20).setPerBank(40);
          List<Entry> list = consortium.run(question).list();
          var plan = AuditPlan.newBuilder().setRun(question.getRun());
          list.forEach(entry -> plan.addSuspects(entry.toMessage()).setFloor(entry.score()));
          var audit =
              consortium.run(
                  top(20).setPerBank(40).setMethod(Question.Method.AUDIT).setAudit(plan));
          assertEquals(list, audit.list());
          assertEquals(3 * 40, audit.disclosed());
          assertEquals(1, audit.progress().getRound());
        });
  }

  @Test
  @KnownBug("solve-small-top-has-no-forecast")
  void aRunThatNeedsFourCapsGivesUpBeforeItHasSpentOne() {
    inOrders(
        1,
        threads -> {
          var consortium = generated(Workload.UNIFORM, 24_000, threads);
          var question = top(1).setNeighbors(50).setCold(true);
          var _ = consortium.run(question).list();
          consortium.cap = consortium.mostDisclosed() / 4;
          Outcome outcome = consortium.run(question).outcome();
          String reason = assertInstanceOf(Outcome.OutOfReach.class, outcome).reason();
          assertTrue(reason.contains("can't settle them"), reason);
        });
  }
}
