package aloof.solve.coordinator;

import aloof.proto.Question;
import aloof.proto.TimeWindow;
import aloof.task.Scheduler;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What a leading coordinator carries from run to run, in memory. Losing it costs time. */
public final class HintStore {
  /** So that a few other questions in the day don't push out the nightly one. */
  private static final int QUESTIONS = 8;

  private record Kind(int top, int neighbors, Question.Method method, TimeWindow window) {
    Kind(Question question) {
      this(question.getTop(), question.getNeighbors(), question.getMethod(), question.getWindow());
    }
  }

  final Salts salts;
  private final SequencedMap<Kind, Hints> precedents = new LinkedHashMap<>();

  public HintStore(Scheduler scheduler) {
    salts = new Salts(scheduler);
  }

  synchronized Hints recall(Question question) {
    if (question.getMethod() == Question.Method.AUDIT) {
      return Hints.ofAudit(question);
    }
    return question.getCold()
        ? Hints.NONE
        : precedents.getOrDefault(new Kind(question), Hints.NONE);
  }

  synchronized void keep(Question question, Hints precedent) {
    precedents.putLast(new Kind(question), precedent);
    if (precedents.size() > QUESTIONS) {
      precedents.pollFirstEntry();
    }
  }
}
