package aloof.ledger;

import aloof.proto.LedgerSettings;
import aloof.proto.Question;
import aloof.proto.StandingQuestion;
import java.util.List;
import java.util.Locale;

/**
 * Which questions the consortium asks night after night. They are the schedule's. Without one it is
 * the top 1,000 with 50 neighbors or, until that has a list, the question of the operator's newest
 * committed run without a window. So no bank's run can change them.
 */
public final class StandingQuestions {
  static final StandingQuestion USUAL =
      StandingQuestion.newBuilder().setTop(1000).setNeighbors(50).build();

  private StandingQuestions() {}

  /** What decides a run's list, besides its snapshot. The method, batch and timing don't. */
  public static StandingQuestion of(Question question) {
    StandingQuestion.Builder asked =
        StandingQuestion.newBuilder()
            .setTop(question.getTop())
            .setNeighbors(question.getNeighbors());
    return (question.hasWindow() ? asked.setWindow(question.getWindow()) : asked).build();
  }

  static List<StandingQuestion> of(LedgerSettings settings, History history) {
    return settings.hasSchedule()
        ? List.of(of(settings.getSchedule().getQuestion()))
        : List.of(unscheduled(history));
  }

  static StandingQuestion unscheduled(History history) {
    return history.hasList(USUAL)
        ? USUAL
        : history.operatorsNewest().map(run -> of(run.getQuestion())).orElse(USUAL);
  }

  /** Why there is no latest list. */
  public static String noList(StandingQuestion question) {
    return String.format(
        Locale.ROOT,
        "No run is committed yet for the standing question, the top %,d with %,d neighbors.",
        question.getTop(),
        question.getNeighbors());
  }
}
