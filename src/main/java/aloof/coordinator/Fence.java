package aloof.coordinator;

import aloof.coordinator.BankSession.Session;
import aloof.gateway.Incarnation;
import aloof.ledger.Members;
import aloof.proto.BankProgress;
import aloof.proto.FromBank;
import aloof.proto.Incarnations;
import aloof.proto.LedgerCommand;
import aloof.proto.LinkHello;
import aloof.proto.PositionMark;
import aloof.proto.PositionMarks;
import aloof.proto.TakeOver;
import aloof.proto.ToBank;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which machines of a bank get its link. Any copy but the live one waits for the operator.
 * Machines with the live copy's configs are told apart by their incarnations, and clones of one
 * incarnation's folders by leading at the same time.
 */
final class Fence {
  enum Decision {
    ADMIT,
    /** It can't be told yet. */
    DIAL_AGAIN,
    /** It needs the operator's word from now on, whatever becomes of the live one. */
    WAIT,
    SHUT_OUT
  }

  /** Longer than a failover, during which emptied machines must not stand in for the live ones. */
  private static final Duration GRACE = Duration.ofSeconds(8);

  private static final Duration POLL = Duration.ofMillis(100);

  private final String bank;
  private final LeaderTerm lead;

  private final WaitingCopies waiting;

  // Guarded by this, in nanoseconds.
  private long liveSeenAt;

  Fence(String bank, LeaderTerm lead) {
    this.bank = bank;
    this.lead = lead;
    waiting = new WaitingCopies(bank, lead);
    liveSeenAt = lead.scheduler.nanos();
  }

  /**
   * @param holder the session that has the link now
   */
  Decision judge(Session next, @Nullable Session holder) {
    Decision decision = decide(next, holder);
    if (decision == Decision.WAIT && !next.hello.getWaiting()) {
      waiting.expect(next.hello.getCopy());
    }
    return decision;
  }

  private Decision decide(Session next, @Nullable Session holder) {
    LinkHello hello = next.hello;
    long id = hello.getIncarnation();
    // The link closes if the ledger has changed since this welcome.
    Incarnations known = next.progress.welcome().getIncarnations();
    waiting.forget(hello.getWaitedAs());
    if (hello.getShutOut() || known.getFormerList().contains(id)) {
      return Decision.SHUT_OUT;
    }
    boolean liveCopy = Members.isLiveCopy(known, hello.getCopy(), id);
    if (hello.getWaiting() && !(liveCopy && id == known.getLive())) {
      waiting.note(hello, held(next));
      return Decision.WAIT;
    }
    if (!liveCopy) {
      return Decision.WAIT;
    }
    if (holder != null && holder.hello.getIncarnation() == id) {
      // In one Raft group, a leader can't confirm its term after another has confirmed a later one.
      if (givesWay(holder, next)) {
        return Decision.ADMIT;
      }
      return confirms(next) ? Decision.WAIT : Decision.DIAL_AGAIN;
    }
    if (id == known.getLive()) {
      return Decision.ADMIT;
    }
    // No silence of the live one tells a drill from a disaster.
    if (hello.getRestored() && Members.awaitsWordOnRestores(next.progress.welcome())) {
      return Decision.WAIT;
    }
    // A live copy that never held anything has nothing to defend, and may be a drill's machines.
    if (next.progress.welcome().getHighest() == 0 && hello.getMark().getPosition() > 0) {
      return Decision.ADMIT;
    }
    if (holder != null && !hello.getRestored()) {
      return confirms(holder) ? Decision.WAIT : Decision.DIAL_AGAIN;
    }
    return known.getLive() == 0 || isLiveGone() ? Decision.ADMIT : Decision.DIAL_AGAIN;
  }

  /**
   * A silent holder is given all of its link's time against a clone. But a process that followed
   * the holder's own was elected in its place, so that one waits only until the link is quiet.
   * Terms can't show that, since a clone counts the same ones.
   */
  private boolean givesWay(Session holder, Session next) {
    long followed = next.hello.getFollowedProcess();
    boolean succeeds =
        followed != 0
            && followed == holder.hello.getProcess()
            && next.hello.getTerm() > holder.hello.getTerm();
    return !confirms(holder, () -> succeeds && holder.link.isQuiet());
  }

  private boolean confirms(Session session) {
    return confirms(session, () -> false);
  }

  private boolean confirms(Session session, BooleanSupplier givenUp) {
    return ask(session, ToBank.newBuilder().setConfirm(true), givenUp).getConfirmed();
  }

  private PositionMarks held(Session session) {
    var marks = PositionMarks.newBuilder().addAllMarks(Members.marks(progress()).toList());
    return ask(session, ToBank.newBuilder().setLookFor(marks), () -> false).getHeld();
  }

  /** The answer is empty if none comes. */
  private FromBank ask(Session session, ToBank.Builder question, BooleanSupplier givenUp) {
    CompletableFuture<FromBank> answer =
        session.call(question).exceptionally(_ -> FromBank.getDefaultInstance());
    long deadline = lead.scheduler.nanos() + Incarnation.CONFIRM_WAIT.toNanos();
    while (!answer.isDone() && !givenUp.getAsBoolean() && lead.scheduler.nanos() - deadline < 0) {
      lead.scheduler.await(answer, POLL);
    }
    return answer.getNow(FromBank.getDefaultInstance());
  }

  /**
   * Has the linked copy look for the last load of one that was turned away. Another copy that was
   * never linked has acknowledged none.
   */
  void claim(LinkHello hello) {
    PositionMark mark = hello.getMark();
    if ((hello.getWasLinked() || isLiveCopy(hello)) && Members.isNews(progress(), mark)) {
      lead.write(
          LeaderTerm.command()
              .setClaim(LedgerCommand.Claim.newBuilder().setBank(bank).setMark(mark)));
    }
  }

  boolean isLive(LinkHello hello) {
    long live = progress().getIncarnations().getLive();
    return isLiveCopy(hello) && (live == 0 || live == hello.getIncarnation());
  }

  private boolean isLiveCopy(LinkHello hello) {
    return Members.isLiveCopy(
        progress().getIncarnations(), hello.getCopy(), hello.getIncarnation());
  }

  /**
   * Fills in the operator's word, for the ledger to judge.
   *
   * @param holder the session that has the link now
   */
  TakeOver complete(TakeOver word, @Nullable Session holder) {
    WaitingCopies.Waiting chosen = waiting.choose(word);
    // A bank that was restored on its own machines has nothing left that it could give up.
    boolean inPlace =
        chosen.hello().getRestored()
            && isLiveCopy(chosen.hello())
            && (holder == null || !confirms(holder));
    return word.toBuilder()
        .setCopy(chosen.hello().getCopy())
        .setIncarnation(chosen.hello().getIncarnation())
        .clearHeld()
        .addAllHeld(chosen.held().getMarksList())
        .setGiveUp(inPlace ? progress().getHighest() : word.getGiveUp())
        .build();
  }

  synchronized void noteUnlinked(LinkHello hello) {
    if (isLive(hello)) {
      liveSeenAt = lead.scheduler.nanos();
    }
  }

  private synchronized boolean isLiveGone() {
    return lead.scheduler.nanos() - liveSeenAt > GRACE.toNanos();
  }

  private BankProgress progress() {
    return lead.ledger.members().find(bank).orElseThrow().getProgress();
  }
}
