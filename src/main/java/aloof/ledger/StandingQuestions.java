package aloof.ledger;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.LedgerSettings;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.TimeWindow;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Which questions the consortium asks night after night. They are the schedule's. Without one it is
 * the top 1,000 with 50 neighbors or, until the operator has had that list, the question of the
 * operator's newest committed run without a window. So no bank's run can change them.
 */
public final class StandingQuestions {
  static final StandingQuestion USUAL =
      StandingQuestion.newBuilder().setTop(1000).setNeighbors(Limits.USUAL_NEIGHBORS).build();

  /** What a question is called if no schedule has named it. */
  private static final String UNNAMED = "full";

  private static final int MOST = 8;
  private static final int MAX_DAYS = 3650;
  private static final Pattern NAME = Pattern.compile("(?!latest$)[a-z][a-z0-9-]{0,31}");

  /** How far the clock of someone who asks for the last hours may be ahead of the ledger's. */
  private static final Duration SKEW = Duration.ofMinutes(1);

  private StandingQuestions() {}

  /**
   * What decides a run's list, besides its snapshot. The method, batch, timing and the banks' own
   * lists don't.
   */
  public static StandingQuestion of(Question question) {
    StandingQuestion.Builder asked =
        StandingQuestion.newBuilder()
            .setTop(question.getTop())
            .setNeighbors(question.getNeighbors());
    if (question.hasNeighborsBefore()) {
      asked.setNeighborsBefore(question.getNeighborsBefore());
    }
    return (question.hasWindow() ? asked.setWindow(question.getWindow()) : asked).build();
  }

  /** The same with the length of the banks' own lists. */
  public static StandingQuestion whole(Question question) {
    return of(question).toBuilder().setPerBank(question.getPerBank()).build();
  }

  static List<StandingQuestion> of(LedgerSettings settings, History history) {
    NightlySchedule schedule = settings.getSchedule();
    if (schedule.getQuestionsCount() > 0) {
      return schedule.getQuestionsList();
    }
    return List.of(settings.hasSchedule() ? whole(schedule.getQuestion()) : unscheduled(history));
  }

  /** Refuses a schedule's or a group's questions if one is bad, or two are the same. */
  public static void check(List<StandingQuestion> questions) {
    if (questions.size() > MOST) {
      throw new Refusal("A schedule or a run holds at most " + MOST + " questions.");
    }
    Set<String> names = new HashSet<>();
    Set<StandingQuestion> asked = new HashSet<>();
    for (StandingQuestion question : questions) {
      Limits.check(ask(question, Question.getDefaultInstance()));
      if (question.hasNeighborsLagMillis()
          && !rolls(question)
          && !question.getWindow().hasSince()) {
        throw new Refusal(
            "A span in neighbors-before counts back from the window's beginning, and '"
                + question.getName()
                + "' has none. Give it a window, or give neighbors-before as a date.");
      }
      TimeWindows.checkLate(question.getLateMillis());
      if (question.getLateMillis() > 0 && !rolls(question)) {
        throw new Refusal(
            "'" + question.getName() + "' has late, so it needs a window: days or last.");
      }
      if (!NAME.matcher(question.getName()).matches()) {
        throw new Refusal(
            "A question's name has up to 32 small letters, digits and hyphens, begins with a letter, and is not 'latest'.");
      }
      Duration length = length(question);
      if (rolls(question) && (!length.isPositive() || length.toDays() > MAX_DAYS)) {
        throw new Refusal(
            "A question's window must be longer than nothing, and at most 3,650 days.");
      }
      if (!names.add(question.getName()) || !asked.add(series(question))) {
        throw new Refusal("'" + question.getName() + "' repeats another question or its name.");
      }
    }
  }

  /** Of a window that rolls, while the clocks don't change. */
  public static Duration length(StandingQuestion question) {
    return Duration.ofDays(question.getDays()).plusMillis(question.getLastMillis());
  }

  public static boolean rolls(StandingQuestion question) {
    return question.hasLastMillis() || question.hasDays();
  }

  /** What a question keeps from night to night, and through a change of its name. */
  static StandingQuestion series(StandingQuestion question) {
    StandingQuestion.Builder kept =
        question.toBuilder().clearName().clearPerBank().clearLateMillis().clearLateSkipped();
    if (!rolls(question)) {
      return kept.clearNeighborsLagMillis().build();
    }
    return (question.hasNeighborsLagMillis() ? kept.clearNeighborsBefore() : kept)
        .clearWindow()
        .build();
  }

  /** The question with this window, and with its neighbors' time if that follows the window. */
  public static StandingQuestion in(StandingQuestion question, TimeWindow window) {
    StandingQuestion.Builder moved = question.toBuilder().setWindow(window);
    // The window may be that of a like question, or of this one before it was changed.
    if (rolls(question) && question.getLateMillis() < window.getLateMillis()) {
      moved.getWindowBuilder().setLateMillis(question.getLateMillis());
    }
    if (rolls(question) && question.getLateMillis() == 0) {
      moved.getWindowBuilder().clearAfter();
    }
    if (question.hasNeighborsLagMillis() && window.hasSince()) {
      moved.setNeighborsBefore(window.getSince() - question.getNeighborsLagMillis());
    }
    return moved.build();
  }

  /** What a run asks, without the times of a rolling window. */
  public static StandingQuestion series(RunRecord run) {
    return run.hasStanding() ? series(run.getStanding()) : of(run.getQuestion());
  }

  /**
   * Whether a run on a snapshot of this time asks the standing question. A rolling window may be
   * the last night's or, if it is counted back from a time, any later one that has ended. An older
   * one may not, or a member could draw out the most isolated records of each day in the past.
   */
  static boolean fits(StandingQuestion standing, Question question, long snapshotAt) {
    if (!History.makesList(question)) {
      return false;
    }
    StandingQuestion moved = standing;
    long until = question.getWindow().getUntil();
    if (standing.hasLastMillis() && until > standing.getWindow().getUntil()) {
      moved =
          in(
              standing,
              standing.getWindow().toBuilder()
                  .setSince(until - standing.getLastMillis())
                  .setUntil(until)
                  .build());
    }
    return of(ask(moved, Question.getDefaultInstance())).equals(of(question))
        && until <= snapshotAt + SKEW.toMillis();
  }

  /** The standing question, by the method and on the snapshot of another. */
  public static Question ask(StandingQuestion standing, Question how) {
    Question.Builder question =
        how.toBuilder()
            .setTop(standing.getTop())
            .setNeighbors(standing.getNeighbors())
            .setPerBank(standing.getPerBank());
    if (standing.hasNeighborsBefore()) {
      question.setNeighborsBefore(standing.getNeighborsBefore());
    }
    return (standing.hasWindow() ? question.setWindow(standing.getWindow()) : question).build();
  }

  /** The one whose list is the latest list: the first without a window, or else the first. */
  public static StandingQuestion main(List<StandingQuestion> all) {
    return all.stream().filter(each -> !each.hasWindow()).findFirst().orElse(all.getFirst());
  }

  public static String name(StandingQuestion question) {
    return question.getName().isEmpty() ? UNNAMED : question.getName();
  }

  public static StandingQuestion named(List<StandingQuestion> all, String name) {
    List<String> names = all.stream().map(StandingQuestions::name).toList();
    if (!names.contains(name)) {
      throw new Refusal(
          "No standing question has that name. There are: " + String.join(", ", names) + ".");
    }
    return all.get(names.indexOf(name));
  }

  /** Whether the run's list makes the usual question the one that stands without a schedule. */
  static boolean listsUsual(RunRecord run) {
    return run.getStatus() == RunRecord.Status.COMMITTED
        && !Records.isMembers(run)
        && of(run.getQuestion()).equals(USUAL);
  }

  static StandingQuestion unscheduled(History history) {
    return history.isUsualListed()
        ? USUAL
        : history.operatorsNewest().map(run -> of(run.getQuestion())).orElse(USUAL);
  }

  /** Why there is no latest list. */
  public static String noList(StandingQuestion question) {
    return String.format(
        Locale.ROOT,
        "No run is committed yet for the standing question%s, the top %,d with %,d neighbors.",
        question.getName().isEmpty() ? "" : " '" + question.getName() + "'",
        question.getTop(),
        question.getNeighbors());
  }
}
