package aloof.solve;

import aloof.proto.Question;
import aloof.task.Scheduler;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What a leading coordinator carries from run to run, in memory. Losing it costs time. */
public final class Hindsight {
  /** So that a few other questions in the day don't push out the nightly one. */
  private static final int QUESTIONS = 8;

  private record Kind(int top, int neighbors, Question.Method method) {
    Kind(Question question) {
      this(question.getTop(), question.getNeighbors(), question.getMethod());
    }
  }

  final Salts salts;
  private final SequencedMap<Kind, Precedent> precedents = new LinkedHashMap<>();

  public Hindsight(Scheduler scheduler) {
    salts = new Salts(scheduler);
  }

  synchronized Precedent recall(Question question) {
    return question.getCold()
        ? Precedent.NONE
        : precedents.getOrDefault(new Kind(question), Precedent.NONE);
  }

  synchronized void forget(Question question) {
    precedents.remove(new Kind(question));
  }

  synchronized void keep(Question question, Precedent precedent) {
    precedents.putLast(new Kind(question), precedent);
    if (precedents.size() > QUESTIONS) {
      precedents.pollFirstEntry();
    }
  }
}
