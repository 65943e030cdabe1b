package aloof.coordinator;

import aloof.model.Refusal;
import aloof.proto.LinkHello;
import aloof.proto.PositionMark;
import aloof.proto.TakeOver;
import aloof.rpc.CopyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The copies of one bank that keep dialing, and await the operator's word. */
final class WaitingCopies {
  /**
   * @param held those of the ledger's marks that it has
   */
  record Waiting(LinkHello hello, List<PositionMark> held, long seenNanos) {}

  // A copy that waits dials every three seconds.
  private static final Duration REDIAL_WAIT = Duration.ofSeconds(5);
  private static final Duration STILL_WAITING = Duration.ofSeconds(10);

  private final String bank;
  private final LeaderTerm lead;
  private final long listeningSince;

  // Guarded by this.
  private final List<Waiting> all = new ArrayList<>();
  private final Map<Long, Long> forgottenAt = new HashMap<>();

  /** The copies that were told to wait, and have not dialed since. Guarded by this. */
  private final Set<Long> expected = new HashSet<>();

  WaitingCopies(String bank, LeaderTerm lead) {
    this.bank = bank;
    this.lead = lead;
    listeningSince = lead.scheduler.nanos();
  }

  synchronized void expect(long copy) {
    expected.add(copy);
  }

  void note(LinkHello hello, List<PositionMark> held) {
    synchronized (this) {
      // Its hello from before a restore may be judged after a later one.
      forgottenAt.values().removeIf(this::isLongAgo);
      if (forgottenAt.containsKey(hello.getIncarnation())) {
        return;
      }
      all.removeIf(this::isGone);
      boolean known =
          all.removeIf(
              was ->
                  was.hello().getIncarnation() == hello.getIncarnation()
                      && was.hello().getCopy() == hello.getCopy());
      if (!known) {
        expected.remove(hello.getCopy());
      }
      all.add(new Waiting(hello, held, lead.scheduler.nanos()));
    }
    lead.changed.fire();
  }

  synchronized void forget(long incarnation) {
    forgottenAt.put(incarnation, lead.scheduler.nanos());
    all.removeIf(was -> was.hello().getIncarnation() == incarnation);
  }

  /** The only one that the operator can mean. */
  Waiting choose(TakeOver word) {
    lead.changed.until(
        () -> !meantBy(word).isEmpty() && (word.hasCopy() || hasHeardAll()), REDIAL_WAIT);
    List<Waiting> meant = meantBy(word);
    if (meant.isEmpty()) {
      String named = word.hasCopy() ? " '" + new CopyId(word.getCopy()) + "'" : "";
      throw new Refusal("No copy%s of %s waits to take over.".formatted(named, bank));
    }
    if (meant.size() > 1) {
      throw new Refusal(
          "%d copies of %s wait to take over: %s. Name one with --copy, or stop the others and repeat this after ten seconds."
              .formatted(
                  meant.size(),
                  bank,
                  meant.stream()
                      .map(each -> new CopyId(each.hello().getCopy()).toString())
                      .sorted()
                      .collect(Collectors.joining(", "))));
    }
    return meant.getFirst();
  }

  /** Until then, a drill could pass for the only copy that waits. */
  private synchronized boolean hasHeardAll() {
    return expected.isEmpty() && lead.scheduler.nanos() - listeningSince > REDIAL_WAIT.toNanos();
  }

  private synchronized List<Waiting> meantBy(TakeOver word) {
    return all.stream()
        .filter(each -> !isGone(each))
        .filter(each -> !word.hasCopy() || each.hello().getCopy() == word.getCopy())
        .toList();
  }

  private boolean isGone(Waiting copy) {
    return isLongAgo(copy.seenNanos());
  }

  private boolean isLongAgo(long nanos) {
    return lead.scheduler.nanos() - nanos > STILL_WAITING.toNanos();
  }
}
