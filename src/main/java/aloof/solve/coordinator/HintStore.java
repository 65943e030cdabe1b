package aloof.solve.coordinator;

import aloof.model.Entry;
import aloof.proto.Question;
import aloof.proto.TimeWindow;
import aloof.task.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;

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

  /** A new leader, or a window that has moved, gets its floor from a committed list. */
  synchronized Hints recall(Question question, Supplier<List<Entry>> precedent) {
    if (question.getMethod() == Question.Method.AUDIT) {
      return Hints.ofAudit(question);
    }
    if (question.getCold() || question.getMethod() != Question.Method.LADDER) {
      return Hints.NONE;
    }
    Hints known = precedents.get(new Kind(question));
    return known != null ? known : Hints.of(question, precedent.get(), Map.of());
  }

  synchronized void keep(Question question, Hints precedent) {
    precedents.putLast(new Kind(question), precedent);
    if (precedents.size() > QUESTIONS) {
      precedents.pollFirstEntry();
    }
  }
}
