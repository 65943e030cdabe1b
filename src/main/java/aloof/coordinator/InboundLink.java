package aloof.coordinator;

import aloof.ledger.Schemas;
import aloof.link.LinkMeter;
import aloof.link.TrustExchange;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.FromBank;
import aloof.proto.LeaderReply;
import aloof.proto.LedgerCommand;
import aloof.proto.LinkHello;
import aloof.proto.SchemaVersion;
import aloof.proto.Seating;
import aloof.proto.SignedNote;
import aloof.proto.ToBank;
import aloof.rpc.Dialer;
import aloof.rpc.Link;
import aloof.task.Scheduler;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of one gateway's link, from its hello on. */
final class InboundLink implements Consumer<FromBank> {
  private static final System.Logger LOG = System.getLogger("aloof.coordinator");

  /** A follower holds a hello this long, so that the bank is linked the moment it is elected. */
  private static final Duration HOLD = Duration.ofSeconds(20);

  private static final String LATER_HISTORY =
      "It holds later history, from another copy of the ledger.";

  private record Admitted(BankSession line, BankSession.Session session, RequestHandler handler) {}

  private final Link<ToBank> link;
  private final String bank;
  private final Coordinator coordinator;
  private final TrustExchange revocations;
  private final Scheduler scheduler;
  private volatile BankSession.@Nullable Session judged;
  private volatile @Nullable Admitted admitted;
  private volatile boolean greeted;

  /** The bank's own revocations, which come before its hello. */
  private volatile List<SignedNote> offered = List.of();

  InboundLink(
      Link<ToBank> link, Coordinator coordinator, TrustExchange revocations, Scheduler scheduler) {
    this.link = link;
    this.bank = link.peer().bank();
    this.coordinator = coordinator;
    this.revocations = revocations;
    this.scheduler = scheduler;
  }

  @Override
  public void accept(FromBank message) {
    Admitted to = admitted;
    if (message.hasTrust() && !greeted) {
      offered = message.getTrust().getNotesList();
    } else if (message.hasTrust() && message.getCall() == 0) {
      // Notes prove themselves, so they count also from a bank that is not admitted.
      revocations.receive(message.getTrust());
    } else if (to == null) {
      BankSession.Session asked = judged;
      if (message.hasHello()) {
        greeted = true;
        scheduler.start("admit " + bank, () -> admit(message));
      } else if (asked != null) {
        asked.calls.answer(message.getCall(), message);
      }
    } else if (message.hasTrust()) {
      scheduler.start(
          "record the revocations of " + bank,
          () -> answer(message, () -> recordRevocations(message)));
    } else if (message.hasRequest()) {
      scheduler.start(
          "answer " + bank,
          () -> answer(message, () -> to.handler().answer(bank, false, message.getRequest())));
    } else if (message.hasSpent()) {
      to.line().noteAccounts(message.getAccountsList());
      scheduler.start(
          "record the spending of " + bank,
          () -> answer(message, () -> to.line().record(message.getSpent())));
    } else if (message.hasReport()) {
      to.session().progress.hear(message.getReport());
    } else {
      to.line().meter.note(message);
      to.line().noteAccounts(message.getAccountsList());
      to.session().calls.answer(message.getCall(), message);
    }
  }

  private LeaderReply recordRevocations(FromBank message) {
    revocations.trust().add(message.getTrust().getNotesList());
    return LeaderReply.getDefaultInstance();
  }

  private void admit(FromBank message) {
    Seating seating = coordinator.seating();
    if (seating.getVersion() > 0) {
      // The leader may be at an address that the bank has not heard of.
      link.send(ToBank.newBuilder().setCoordinators(seating).build());
    }
    Leader leader = coordinator.awaitLeader(link.closed(), HOLD);
    if (leader == null) {
      coordinator
          .ledger()
          .shutOut()
          .ifPresentOrElse(why -> dismiss(ToBank.newBuilder().setRefusal(why)), link::close);
      return;
    }
    try {
      admit(message, leader);
    } catch (Unavailable _) {
      link.close();
    } catch (Refusal e) {
      refuse(ToBank.newBuilder().setRefusal(String.valueOf(e.getMessage())));
    }
  }

  private void admit(FromBank message, Leader leader) {
    LinkHello hello = message.getHello();
    BankSession line = check(hello, leader);
    if (hasOutlivedItsLedger(hello, leader.lead)) {
      revocations.trust().add(offered);
    }
    if (isStranger(hello, leader.lead)) {
      refuseStranger(hello, leader.lead);
      return;
    }
    coordinator.strangers().forget(bank);
    // Only now, since emptied coordinators know no schema but the first.
    checkSchema(hello, leader.lead);
    if (line.hasLeft()) {
      // A ledger that is restored or put back may lack the bank's return.
      boolean unchecked =
          leader.lead.ledger.settings().getHeld() || !hasHistory(hello, leader.lead);
      dismiss(ToBank.newBuilder().setLeft(true).setUnchecked(unchecked));
      return;
    }
    // A deposed leader would judge by what has changed since.
    if (!line.fence.isLive(hello)) {
      leader.lead.catchUp();
    }
    BankSession.Session session = new BankSession.Session(link, hello, line.meter, leader.lead);
    judged = session;
    // A restored ledger doubts the banks only from its next leader's first write. A welcome that
    // was read before then would have the bank honor tokens whose revocation both have lost.
    if (!leader.lead.holds()) {
      link.close();
      return;
    }
    BankSession.Session holder = line.open();
    Fence.Decision verdict = line.fence.judge(session, holder);
    if (verdict == Fence.Decision.DIAL_AGAIN) {
      link.close();
      return;
    }
    if (verdict != Fence.Decision.ADMIT) {
      // The loads of a drill that has met its own ledger say nothing of this one's bank, and
      // this ledger's word must not close it.
      if (hasHistory(hello, leader.lead)) {
        line.fence.claim(hello);
      } else if (verdict == Fence.Decision.WAIT && !line.fence.isLive(hello)) {
        throw new Refusal(LATER_HISTORY);
      }
      turnAway(hello, verdict == Fence.Decision.SHUT_OUT);
      return;
    }
    checkHistory(hello, line, leader.lead);
    admitted = new Admitted(line, session, coordinator.handler(leader));
    line.noteAccounts(message.getAccountsList());
    if (!line.adopt(session, holder, revocations.trust().shared(bank))) {
      link.close();
    } else {
      revocations.send("", notes -> link.send(ToBank.newBuilder().setTrust(notes).build()));
    }
  }

  /**
   * Whether this copy was linked to the lost ledger, and never to this one. Its revocations count
   * even if it must wait, or a machine that it has revoked could link in its place. Those of any
   * other copy count only from its link on, since a drill may have the bank's authority.
   */
  private static boolean hasOutlivedItsLedger(LinkHello hello, LeaderTerm lead) {
    return hello.getWasLinked()
        && !hello.getShutOut()
        && (isStranger(hello, lead)
            ? !lead.history.hasCutSnapshot()
            : hello.getRevision() < Schemas.era(lead.history.status()));
  }

  private static boolean isStranger(LinkHello hello, LeaderTerm lead) {
    return hello.getLedgerId() != 0 && hello.getLedgerId() != lead.history.ledgerId();
  }

  /** Only a restored ledger awaits a bank, which may have met these coordinators while empty. */
  private boolean isAwaited(LeaderTerm lead) {
    return lead.ledger
        .members()
        .find(bank)
        .orElseThrow()
        .getProgress()
        .getIncarnations()
        .hasAwaited();
  }

  private void refuseStranger(LinkHello hello, LeaderTerm lead) {
    var session = new BankSession.Session(link, hello, LinkMeter.atCoordinator(), lead);
    judged = session;
    coordinator.strangers().hold(bank, session, lead);
    refuse(ToBank.newBuilder().setRefusal(Strangers.REFUSAL).setStartOver(isAwaited(lead)));
  }

  private void refuse(ToBank.Builder why) {
    LOG.log(Level.WARNING, "Refused " + bank + ": " + why.getRefusal());
    dismiss(why);
  }

  private void turnAway(LinkHello hello, boolean forGood) {
    if (!hello.getWaiting() && !hello.getShutOut()) {
      LOG.log(Level.WARNING, "Turned away another copy of " + bank + ", at " + link.peer().name());
    }
    // Emptied machines need the revocations to tell who may restore them.
    var word = ToBank.newBuilder().setOwnNotes(revocations.trust().shared(bank));
    dismiss(forGood ? word.setShutOut(true) : word.setWait(true));
  }

  /** A bank whose history is not the start of this ledger's has met another copy of the ledger. */
  private void checkHistory(LinkHello hello, BankSession line, LeaderTerm lead) {
    if (lead.ledger.isUnmet(bank) && line.fence.isLive(hello)) {
      // Revisions follow the clock from a restore on. One from the future shows a wrong clock, and
      // not a ledger that was restored after this one.
      boolean ahead = !hasHistory(hello, lead) && hello.getRevision() > lead.now();
      var meet = LedgerCommand.Meet.newBuilder().setBank(bank);
      lead.write(LeaderTerm.command().setMeet(meet.setAheadAt(ahead ? hello.getRevision() : 0)));
    }
    if (hasHistory(hello, lead)) {
      return;
    }
    // It may have met a later leader.
    lead.catchUp();
    if (hasHistory(hello, lead)) {
      return;
    }
    // A drill's bank, which has met the drill's ledger, must not stop this one.
    if (line.fence.isLive(hello)) {
      lead.write(LeaderTerm.command().setShutOutBy(bank));
    }
    throw new Refusal(lead.ledger.shutOut().orElse(LATER_HISTORY));
  }

  private static boolean hasHistory(LinkHello hello, LeaderTerm lead) {
    if (hello.getRevision() > lead.history.revision()) {
      return false;
    }
    long author = lead.ledger.authorOf(hello.getRevision());
    return author == 0 || author == hello.getAuthor();
  }

  /** Sends a last message, and gives the bank time to read it. */
  private void dismiss(ToBank.Builder why) {
    link.send(why.build());
    scheduler.await(link.closed(), HOLD);
    link.close();
  }

  private BankSession check(LinkHello hello, Leader leader) {
    if (hello.getVersion() != Dialer.VERSION) {
      throw new Refusal(
          "It speaks link version " + hello.getVersion() + ", not " + Dialer.VERSION + ".");
    }
    return leader
        .line(bank)
        .orElseThrow(
            () ->
                new Refusal("It is not a member: the operator admits it with aloof banks --add."));
  }

  private static void checkSchema(LinkHello hello, LeaderTerm lead) {
    // A bank that joined later was founded with a later version. A restored ledger may only have
    // announced that again, or have withdrawn it for the next.
    if (Schemas.orFirst(lead.history.status().getSchemasList(), lead.ledger.schema()).stream()
        .filter(
            version ->
                version.getState() == SchemaVersion.State.IN_FORCE
                    || version.getState() == SchemaVersion.State.REPLACED
                    || hello.getLedgerId() != 0)
        .noneMatch(version -> version.getSchema().equals(hello.getSchema()))) {
      throw new Refusal(
          "Its schema differs from the ledger's in names, order, transforms, scales or ids.");
    }
  }

  private void answer(FromBank message, Supplier<LeaderReply> reply) {
    ToBank.Builder answer = ToBank.newBuilder().setCall(message.getCall());
    answer.setUnavailable("The coordinator could not answer.");
    try {
      answer.setReply(reply.get());
    } catch (Refusal e) {
      answer.setRefusal(String.valueOf(e.getMessage()));
    } catch (Unavailable e) {
      answer.setUnavailable(String.valueOf(e.getMessage()));
    } finally {
      link.send(answer.build());
    }
  }
}
