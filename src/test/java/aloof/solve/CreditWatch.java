package aloof.solve;

import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.Question;
import java.util.Collection;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Holds one bank's part of one run in waves to its credit, by its messages alone. A wave is what
 * the log has grown by between two batches, however many batches it then leaves in. Its new records
 * are at most twenty for each of the bank's places, or eight for each record that had a verdict
 * when it began. None leaves while one of an earlier wave lacks its verdict. A failover changes
 * none of that.
 */
public final class CreditWatch {
  private final Set<Integer> sent = new HashSet<>();
  private final NavigableSet<Integer> fresh = new TreeSet<>();
  private final NavigableSet<Integer> judged = new TreeSet<>();

  /** Each wave's credit, by the length of the log at its end. */
  private final NavigableMap<Integer, Double> waves = new TreeMap<>();

  public synchronized void entering(BankRequest request) {
    judged.addAll(request.getAdvance().getVerdicts().getTokensList());
    judged.addAll(request.getBegin().getVerdicts().getTokensList());
  }

  /** After a loss, nobody knows of the records that reached no coordinator. */
  public synchronized void forget(Collection<Integer> tokens) {
    sent.removeAll(tokens);
    fresh.removeAll(tokens);
    while (!waves.isEmpty() && sent.stream().allMatch(token -> token < start(waves.lastKey()))) {
      waves.pollLastEntry();
    }
  }

  /**
   * Returns the rule that a batch breaks, if any.
   *
   * @param share the bank's, of all records
   * @param isNew by token
   */
  public synchronized Optional<String> leaving(
      Batch batch, Question question, double share, IntPredicate isNew) {
    int logged = batch.getTrail().getLength();
    if (waves.ceilingKey(logged) == null) {
      double places = Math.max(5, question.getPerBank() + question.getTop() * share);
      waves.put(logged, Math.max(20 * places, 8.0 * judged.size()));
    }
    for (int token : batch.getTokensList()) {
      if (sent.add(token) && isNew.test(token)) {
        fresh.add(token);
      }
    }
    if (fresh.isEmpty()) {
      return Optional.empty();
    }
    int end = waves.higherKey(fresh.last());
    int start = start(end);
    if (!judged.containsAll(fresh.headSet(start))) {
      return Optional.of("began a wave while new records lacked a verdict");
    }
    int size = fresh.tailSet(start).size();
    return size <= waves.get(end)
        ? Optional.empty()
        : Optional.of("has a wave of " + size + " new records, which overdraws its credit");
  }

  private int start(int end) {
    return Optional.ofNullable(waves.lowerKey(end)).orElse(0);
  }

  /** How many different records have left. */
  public synchronized int sent() {
    return sent.size();
  }
}
