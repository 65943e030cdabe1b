package aloof.ledger;

import aloof.model.Neighborhood;
import aloof.proto.LedgerSettings;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.Optional;

/**
 * Says which night a run belongs to. A night has the number of the snapshot that began it, so no
 * restore uses one twice. Banks give each night's runs one cap, as far as their own limits allow.
 */
public final class Nights {
  private static final Duration LONGEST_NIGHT = Duration.ofHours(25);

  private Nights() {}

  /**
   * Without a schedule, each snapshot is a night. With one, a run belongs to its last night if it
   * repeats one of that night's runs, or makes up for one that ended without a list.
   */
  public static void stamp(
      RunRecord.Builder run, Question asked, LedgerSettings settings, History history, int format) {
    if (!History.makesList(asked) || Coverage.isPartial(asked)) {
      return;
    }
    boolean mayShorten = format < 6 || run.getRequestedBy().equals(Ledger.OPERATOR);
    Optional<RunRecord> repeated =
        settings.getNightRunsList().stream()
            .flatMap(id -> history.run(id).stream())
            .filter(
                first ->
                    repeats(asked, first)
                        || (settings.hasSchedule() && makesUp(asked, first, mayShorten)))
            .findFirst();
    if (repeated.isPresent()) {
      RunRecord first = repeated.get();
      run.setNight(first.getNight()).setScheduledNight(true);
      // The schedule may have changed since, and this is still that night's list.
      if (format > 5
          && !run.hasStanding()
          && first.hasStanding()
          && asked.getTop() == first.getQuestion().getTop()) {
        run.setStanding(first.getStanding());
      }
    } else if (!settings.hasSchedule()) {
      run.setNight(asked.getSnapshot());
    }
  }

  /**
   * Whether a run repeats or makes up for the last scheduled one like it, from before nights had
   * numbers. Release 0.4.0 knew a night's runs by this too.
   */
  public static boolean followsUnnumberedNight(RunRecord run, History history) {
    Question asked = run.getQuestion();
    return !Coverage.isPartial(asked)
        && history
            .newestRun(
                run.getRequestedAt() - LONGEST_NIGHT.toMillis(),
                first ->
                    first.getQuestion().getRun() < asked.getRun()
                        && first.getRequestedBy().equals(Ledger.SCHEDULE)
                        && isLike(asked, first.getQuestion()))
            .filter(first -> first.getNight() == 0)
            .filter(first -> repeats(asked, first) || makesUp(asked, first, true))
            .isPresent();
  }

  private static boolean repeats(Question asked, RunRecord first) {
    return isLike(asked, first.getQuestion())
        && asked.getSnapshot() == first.getQuestion().getSnapshot()
        && asked.getTop() <= first.getQuestion().getTop()
        && asked.getPerBank() <= first.getQuestion().getPerBank();
  }

  /**
   * A shorter list would take the place of the one that the night still owes.
   *
   * @param mayShorten whether the asker may settle for shorter own lists
   */
  private static boolean makesUp(Question asked, RunRecord first, boolean mayShorten) {
    return isLike(asked, first.getQuestion())
        && asked.getSnapshot() > first.getQuestion().getSnapshot()
        && asked.getTop() == first.getQuestion().getTop()
        && asked.getPerBank() <= first.getQuestion().getPerBank()
        && (mayShorten || asked.getPerBank() == first.getQuestion().getPerBank())
        && first.getStatus() != RunRecord.Status.RUNNING
        && first.getStatus() != RunRecord.Status.COMMITTED;
  }

  private static boolean isLike(Question asked, Question first) {
    return asked.getWindow().equals(first.getWindow())
        && Neighborhood.of(asked).equals(Neighborhood.of(first))
        && asked.getMethod() == first.getMethod()
        && asked.getNeighbors() == first.getNeighbors();
  }
}
