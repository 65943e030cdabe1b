package aloof.ledger;

import aloof.model.Refusal;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.StandingQuestion;
import aloof.proto.StartRun;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Questions that are asked together. One entry of the ledger starts a run for each, on one snapshot
 * and with consecutive numbers. Each ends by itself, with its own list and certificates.
 */
public final class Groups {
  private static final List<Status> WORST_FIRST =
      List.of(Status.RUNNING, Status.FAILED, Status.REFUSED, Status.INCOMPLETE, Status.CANCELLED);

  private Groups() {}

  /** A request's questions by their names. A lone one's may be empty. */
  static SequencedMap<String, Question> asked(StartRun start, History history, int format) {
    Question how =
        Coverage.normalized(
            start.getQuestion().toBuilder()
                .clearRun()
                .clearGroup()
                .clearSchema()
                .clearAfterPosition()
                .build(),
            history);
    SequencedMap<String, Question> asked = new LinkedHashMap<>();
    if (start.getQuestionsCount() == 0) {
      asked.put(start.getStanding(), how);
      return asked;
    }
    if (!History.makesList(how)) {
      throw new Refusal("Only lists can be asked for together.");
    }
    StandingQuestions.check(start.getQuestionsList());
    for (StandingQuestion each : start.getQuestionsList()) {
      Question question = StandingQuestions.ask(each, how);
      // Two that roll differently may have one window, and each has its own latest list.
      if (asked.containsValue(question) && !(format > 5 && StandingQuestions.rolls(each))) {
        throw new Refusal("'" + each.getName() + "' repeats another question.");
      }
      asked.put(each.getName(), question);
    }
    return asked;
  }

  /** Refuses a request whose key has started other runs than these. */
  static void requireSame(Collection<Question> asked, List<RunRecord> started) {
    boolean newest = asked.stream().anyMatch(ScoreRules::takesNewest);
    if (!asked.stream()
        .map(History::brief)
        .toList()
        .equals(started.stream().map(run -> asAsked(run, newest)).toList())) {
      throw new Refusal(
          "This key was used for run "
              + started.getFirst().getQuestion().getRun()
              + ", which asked something else.");
    }
  }

  private static Question asAsked(RunRecord run, boolean newest) {
    Question.Builder asked = History.brief(run.getQuestion()).toBuilder().clearRun().clearGroup();
    return (newest || run.getOwnSnapshot() ? asked.clearSnapshot() : asked).build();
  }

  /** The run whose status is the group's. So a group is committed only if all of its runs are. */
  public static RunRecord worst(List<RunRecord> group) {
    return WORST_FIRST.stream()
        .flatMap(status -> group.stream().filter(run -> run.getStatus() == status))
        .findFirst()
        .orElse(group.getFirst());
  }
}
