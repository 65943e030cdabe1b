package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.ConsortiumStatus;
import aloof.proto.HistoryGap;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.raft.MemoryFiles;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ledger's backup has night 1, and its first night after the restore is night 4. */
class UnlistedHoursTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private static RunRecord.Builder night(long run, int day, Status status) {
    var night = RunRecord.newBuilder().setStatus(status).setRequestedAt(day * DAY);
    night.getStandingBuilder().setName("day").setDays(1);
    var window = night.getQuestionBuilder().setRun(run).getWindowBuilder();
    window.setSince((day - 1) * DAY).setUntil(day * DAY);
    return night;
  }

  @ParameterizedTest
  @CsvSource({"COMMITTED, COMMITTED, 0", "COMMITTED, INCOMPLETE, 2", "INCOMPLETE, INCOMPLETE, 1"})
  void aBankNamesNoNightWhoseListItHas(Status second, Status third, int sinceDay) {
    History copy = new History(new MemoryFiles());
    copy.change(night(1, 1, Status.COMMITTED));
    copy.change(night(2, 2, second));
    copy.change(night(3, 3, third));
    var gap = HistoryGap.newBuilder().setLastRun(1).setResumedAt(100);
    copy.change(ConsortiumStatus.newBuilder().addGaps(gap));
    var first = night(100, 4, Status.COMMITTED);
    first.getTallyBuilder().setUnlistedSince(DAY);
    copy.change(first);

    RunRecord shown = UnlistedHours.lessForgotten(first.build(), copy);
    assertEquals(sinceDay * DAY, shown.getTally().getUnlistedSince());
    assertEquals(sinceDay > 0, shown.getTally().hasUnlistedSince());
  }
}
