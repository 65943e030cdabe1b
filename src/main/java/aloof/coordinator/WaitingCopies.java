package aloof.coordinator;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.LinkHello;
import aloof.proto.PositionMarks;
import aloof.proto.TakeOver;
import aloof.rpc.CopyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The copies of one bank that keep dialing, and await the operator's word. */
final class WaitingCopies {
  /**
   * @param held those of the ledger's marks that it has
   * @param firstNanos when it was first heard
   */
  record Waiting(LinkHello hello, PositionMarks held, long firstNanos, long seenNanos) {}

  // A copy that waits dials every three seconds.
  private static final Duration REDIAL_WAIT = Duration.ofSeconds(5);
  private static final Duration STILL_WAITING = Duration.ofSeconds(10);

  /** For a copy's machines to report their pieces, after a start or a restore. */
  private static final Duration REPORT_WAIT = Duration.ofSeconds(8);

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

  void note(LinkHello hello, PositionMarks held) {
    synchronized (this) {
      // Its hello from before a restore may be judged after a later one.
      forgottenAt.values().removeIf(this::isLongAgo);
      if (forgottenAt.containsKey(hello.getIncarnation())) {
        return;
      }
      all.removeIf(this::isGone);
      Optional<Waiting> known =
          all.stream()
              .filter(was -> was.hello().getIncarnation() == hello.getIncarnation())
              .filter(was -> was.hello().getCopy() == hello.getCopy())
              .findFirst();
      known.ifPresentOrElse(all::remove, () -> expected.remove(hello.getCopy()));
      long now = lead.scheduler.nanos();
      all.add(new Waiting(hello, held, known.map(Waiting::firstNanos).orElse(now), now));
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
    requirePieces(meant.getFirst());
    return meant.getFirst();
  }

  /** Its catalog may list loads whose records have stayed on other machines. */
  private void requirePieces(Waiting copy) {
    if (copy.held().getLacksPieces()) {
      String why =
          "Some records of %s are on no running machine of the copy '%s'. Start all its machines. If the move left some out, relocate again with their name= lines and data folders, or restore a backup."
              .formatted(bank, new CopyId(copy.hello().getCopy()));
      throw copy.seenNanos() - copy.firstNanos() < REPORT_WAIT.toNanos()
          ? new Unavailable(why)
          : new Refusal(why);
    }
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
