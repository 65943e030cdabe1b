package aloof.coordinator;

import aloof.coordinator.BankSession.Session;
import aloof.gateway.Incarnation;
import aloof.ledger.Members;
import aloof.proto.BankProgress;
import aloof.proto.Incarnations;
import aloof.proto.LedgerCommand;
import aloof.proto.LinkHello;
import aloof.proto.PositionMark;
import aloof.proto.ToBank;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides which copy of a bank gets its link. The ledger knows the live incarnation, and those that
 * are shut out. Copies of one incarnation's folders give themselves away by leading at the same
 * time.
 */
final class Fence {
  enum Verdict {
    ADMIT,
    /** It can't be told yet. */
    DIAL_AGAIN,
    /** It needs the operator's word from now on, whatever becomes of the live one. */
    WAIT,
    SHUT_OUT
  }

  /** Longer than a failover, during which emptied machines must not stand in for the live ones. */
  private static final Duration GRACE = Duration.ofSeconds(8);

  /** A copy that waits dials every three seconds. */
  private static final Duration STILL_WAITING = Duration.ofSeconds(10);

  private final String bank;
  private final LeaderTerm lead;

  // Guarded by this: in nanoseconds, when each waiting copy and the live one were last there.
  private final Map<Long, Long> waiting = new TreeMap<>();
  private long liveSeenAt;

  Fence(String bank, LeaderTerm lead) {
    this.bank = bank;
    this.lead = lead;
    liveSeenAt = lead.scheduler.nanos();
  }

  /**
   * @param holder the session that has the link now
   */
  Verdict judge(Session next, @Nullable Session holder) {
    LinkHello hello = next.hello;
    long id = hello.getIncarnation();
    // The link closes if the ledger has changed since this welcome.
    Incarnations known = next.progress.welcome().getIncarnations();
    stopWaiting(hello.getWaitedAs());
    if (hello.getShutOut() || known.getFormerList().contains(id)) {
      return Verdict.SHUT_OUT;
    }
    if (hello.getWaiting() && id != known.getLive()) {
      noteWaiting(id);
      lead.changed.fire();
      return Verdict.WAIT;
    }
    if (holder != null && holder.hello.getIncarnation() == id) {
      // In one Raft group, a leader can't confirm its term after another has confirmed a later one.
      if (!confirms(holder)) {
        return Verdict.ADMIT;
      }
      return confirms(next) ? Verdict.WAIT : Verdict.DIAL_AGAIN;
    }
    if (id == known.getLive()) {
      return Verdict.ADMIT;
    }
    // No silence of the live one tells a drill from a disaster.
    if (hello.getRestored() && Members.awaitsWordOnRestores(next.progress.welcome())) {
      return Verdict.WAIT;
    }
    // A live copy that never held anything has nothing to defend, and may be a drill's machines.
    if (next.progress.welcome().getHighest() == 0 && hello.getMark().getPosition() > 0) {
      return Verdict.ADMIT;
    }
    if (holder != null && !hello.getRestored()) {
      return confirms(holder) ? Verdict.WAIT : Verdict.DIAL_AGAIN;
    }
    return known.getLive() == 0 || isLiveGone() ? Verdict.ADMIT : Verdict.DIAL_AGAIN;
  }

  private boolean confirms(Session session) {
    CompletableFuture<Boolean> answer =
        session
            .call(ToBank.newBuilder().setConfirm(true))
            .handle((reply, failure) -> failure == null && reply.getConfirmed());
    return lead.scheduler.await(answer, Incarnation.CONFIRM_WAIT) && answer.join();
  }

  /** Has the linked copy look for the last load of one that was turned away. */
  void claim(PositionMark mark) {
    if (Members.isNews(progress(), mark)) {
      lead.write(
          LeaderTerm.command()
              .setClaim(LedgerCommand.Claim.newBuilder().setBank(bank).setMark(mark)));
    }
  }

  boolean isLive(LinkHello hello) {
    long live = progress().getIncarnations().getLive();
    return live == 0 || live == hello.getIncarnation();
  }

  synchronized void noteUnlinked(LinkHello hello) {
    if (isLive(hello)) {
      liveSeenAt = lead.scheduler.nanos();
    }
  }

  private synchronized boolean isLiveGone() {
    return lead.scheduler.nanos() - liveSeenAt > GRACE.toNanos();
  }

  private synchronized void noteWaiting(long incarnation) {
    waiting.put(incarnation, lead.scheduler.nanos());
  }

  private synchronized void stopWaiting(long incarnation) {
    waiting.remove(incarnation);
  }

  /** The incarnations that wait for the operator's word. */
  synchronized List<Long> waiting() {
    waiting.values().removeIf(at -> lead.scheduler.nanos() - at > STILL_WAITING.toNanos());
    return List.copyOf(waiting.keySet());
  }

  private BankProgress progress() {
    return lead.ledger.members().find(bank).orElseThrow().getProgress();
  }
}
