package aloof.solve;

import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.Question;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Holds one bank's part of one run in waves to its credit, by its messages alone. No record is
 * logged while a new one lacks its verdict, and those without one are at most twenty for each of
 * the bank's places or eight for each record with one. A failover changes none of that.
 */
public final class CreditWatch {
  private final Set<Integer> sent = new HashSet<>();
  private final Set<Integer> judged = new HashSet<>();
  private final Set<Integer> waiting = new HashSet<>();
  private int logged;

  public synchronized void entering(BankRequest request) {
    judged.addAll(request.getAdvance().getVerdicts().getTokensList());
    judged.addAll(request.getBegin().getVerdicts().getTokensList());
    waiting.removeAll(judged);
  }

  /** After a loss, nobody knows of the records that reached no coordinator. */
  public synchronized void forget(Collection<Integer> tokens) {
    sent.removeAll(tokens);
    waiting.removeAll(tokens);
  }

  /**
   * Returns the rule that a batch breaks, if any.
   *
   * @param share the bank's, of all records
   * @param isNew by token
   */
  public synchronized Optional<String> leaving(
      Batch batch, Question question, double share, IntPredicate isNew) {
    List<Integer> fresh =
        batch.getTokensList().stream().filter(sent::add).filter(isNew::test).toList();
    int before = logged;
    logged = Math.max(logged, batch.getTrail().getLength());
    if (!waiting.isEmpty() && fresh.stream().anyMatch(token -> token >= before)) {
      return Optional.of("began a wave while " + waiting.size() + " records lacked a verdict");
    }
    waiting.addAll(fresh);
    double places = Math.max(5, question.getPerBank() + question.getTop() * share);
    return fresh.isEmpty() || waiting.size() <= Math.max(20 * places, 8.0 * judged.size())
        ? Optional.empty()
        : Optional.of("has " + waiting.size() + " new records out without a verdict");
  }

  /** How many different records have left. */
  public synchronized int sent() {
    return sent.size();
  }
}
