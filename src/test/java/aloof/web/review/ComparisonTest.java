package aloof.web.review;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ledger.History;
import aloof.ledger.StandingQuestions;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.HistoryPage;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.raft.MemoryFiles;
import aloof.web.review.Comparison.Change;
import aloof.web.review.Comparison.Line;
import aloof.web.run.RunFinder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private static RunRecord run(long id, long snapshot, int hour, int top) {
    return RunRecord.newBuilder()
        .setQuestion(Question.newBuilder().setRun(id).setSnapshot(snapshot).setTop(top))
        .setStatus(RunRecord.Status.COMMITTED)
        .setRequestedAt(Duration.ofHours(hour).toMillis())
        .build();
  }

  private static LongFunction<Optional<RunRecord>> earlier(RunRecord run, RunRecord... history) {
    var page = HistoryPage.newBuilder().setRevision(history.length);
    Stream.of(history)
        .forEach(each -> page.addRuns(each.toBuilder().setRevision(RunFinder.id(each))));
    History all = new History(new MemoryFiles());
    all.merge(page.build());
    return before -> all.committed(StandingQuestions.of(run.getQuestion()), before - 1);
  }

  private static Optional<Long> baseline(RunRecord run, RunRecord... history) {
    return Comparison.baseline(run, earlier(run, history), RunRecord::getRequestedAt)
        .map(RunFinder::id);
  }

  private static List<Long> night(RunRecord run, RunRecord... history) {
    return Comparison.night(run, earlier(run, history), RunRecord::getRequestedAt).stream()
        .map(RunFinder::id)
        .toList();
  }

  @Test
  void aNightHasEveryListSinceItsBaseline() {
    RunRecord[] history = {run(1, 1, 2, 10), run(2, 2, 3, 10), run(3, 3, 26, 10)};
    assertEquals(List.of(4L, 3L), night(run(4, 4, 30, 10), history));
    assertEquals(List.of(2L), night(history[1], history));
    assertEquals(List.of(1L), night(history[0], history));
  }

  @Test
  void aSecondRunAtDawnIsComparedWithTheNightBefore() {
    assertEquals(
        Optional.of(2L),
        baseline(run(4, 4, 54, 10), run(1, 1, 2, 10), run(2, 2, 26, 10), run(3, 3, 50, 10)));
  }

  @Test
  void withNoEarlierNightTheNewestEarlierSnapshotCounts() {
    assertEquals(Optional.of(2L), baseline(run(3, 3, 4, 10), run(1, 1, 2, 10), run(2, 2, 3, 10)));
  }

  @Test
  void rerunsOtherQuestionsAndIncompleteRunsAreNoBaseline() {
    RunRecord incomplete =
        run(1, 1, 2, 10).toBuilder().setStatus(RunRecord.Status.INCOMPLETE).build();
    assertEquals(
        Optional.empty(),
        baseline(run(4, 3, 50, 10), incomplete, run(2, 2, 26, 5), run(3, 3, 50, 10)));
  }

  @Test
  void anIdAtAnotherBankIsAnotherRecord() {
    Entry here = new Entry("a", RecordId.of(1), 9);
    Entry there = new Entry("b", RecordId.of(1), 8);
    Entry kept = new Entry("a", RecordId.of(2), 7);
    assertEquals(
        List.of(
            new Line(there, 1, null, Change.NEW),
            new Line(kept, 2, 2, Change.STILL),
            new Line(here, null, 1, Change.DROPPED)),
        Comparison.lines(List.of(there, kept), List.of(here, kept)));
    assertEquals(
        List.of(new Line(here, 1, null, Change.NEW)), Comparison.lines(List.of(here), null));
  }
}
