package aloof.gateway;

import aloof.ledger.History;
import aloof.link.TrustExchange;
import aloof.link.TrustLog;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankFault;
import aloof.proto.BankReport;
import aloof.proto.BankSpending;
import aloof.proto.ConfirmLoad;
import aloof.proto.Crossing;
import aloof.proto.FromBank;
import aloof.proto.HistoryPage;
import aloof.proto.IncarnationState;
import aloof.proto.Incarnations;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.proto.LinkHello;
import aloof.proto.NewRevocations;
import aloof.proto.PositionMark;
import aloof.proto.Seating;
import aloof.proto.SignedNote;
import aloof.proto.SignedNotes;
import aloof.proto.ToBank;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Dialer;
import aloof.rpc.Link;
import aloof.rpc.OpenCalls;
import aloof.task.Scheduler;
import aloof.task.Signal;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bank linked to the leading coordinator while this member leads the bank. It dials all
 * coordinators at once, so a dead one costs no time; only the leader answers the hello.
 */
final class Uplink {
  private static final System.Logger LOG = System.getLogger("aloof.gateway");

  private static final Duration TERM_CHECK = Duration.ofMillis(100);
  private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(2);
  private static final int COPY_PAGE_BYTES = 2 << 20;
  private static final Duration REDIAL = Duration.ofMillis(400);
  private static final Duration REDIAL_AFTER_REFUSAL = Duration.ofSeconds(3);

  private final Gateway.Config config;
  private final CoordinatorAddresses coordinators;
  private final ReplicatedLog log;
  private final History history;
  private final RunHost host;
  private final BankTimelines timelines;
  private final RunAccounts accounts;
  private final TrustLog trust;
  private final Reporter reporter;
  private final TokenGate tokens;
  private final Incarnation incarnation;
  private final Dialer dialer;
  private final Scheduler scheduler;
  private final Consumer<Crossing> tap;
  private final Signal changed;
  private final LinkTrouble trouble;
  private volatile @Nullable Connection current;
  private volatile @Nullable Connection lastRecorded;

  /** The bank can't go back while a member that a ledger has found whole runs on. */
  private volatile boolean wasWhole;

  /** While this member dials: its latest try at each coordinator. */
  private final Map<String, Connection> tries = new ConcurrentSkipListMap<>();

  Uplink(
      Gateway.Config config,
      CoordinatorAddresses coordinators,
      ReplicatedLog log,
      History history,
      RunHost host,
      BankTimelines timelines,
      RunAccounts accounts,
      TrustLog trust,
      Reporter reporter,
      TokenGate tokens,
      Incarnation incarnation,
      Dialer dialer,
      Scheduler scheduler,
      Consumer<Crossing> tap) {
    this.config = config;
    this.coordinators = coordinators;
    this.log = log;
    this.history = history;
    this.host = host;
    this.timelines = timelines;
    this.accounts = accounts;
    this.trust = trust;
    this.reporter = reporter;
    this.tokens = tokens;
    this.incarnation = incarnation;
    this.dialer = dialer;
    this.scheduler = scheduler;
    this.tap = tap;
    this.changed = new Signal(scheduler);
    this.trouble = new LinkTrouble(config.bank());
  }

  /** Has the bank's position reported at once. */
  void moved() {
    changed.fire();
  }

  /** Whether the coordinators' last word was that the bank has left the consortium. */
  boolean hasLeft() {
    return trouble.hasLeft();
  }

  boolean linked() {
    return current != null;
  }

  /** Whether it has a link, or the coordinators' reason for having none. */
  boolean isAnswered() {
    return linked() || incarnation.isTurnedAway() || trouble.isRefused();
  }

  /** Why the bank has no link. Empty if it has one, or if only the member that leads can tell. */
  String trouble() {
    if (linked()) {
      return "";
    }
    if (incarnation.isTurnedAway()) {
      return incarnation.closed().orElse("");
    }
    if (log.leaderTerm() == 0) {
      return log.leader().isPresent() ? "" : trouble.noQuorum();
    }
    return trouble.describe(tries.values().stream().anyMatch(tried -> tried.link.isAnswered()));
  }

  /** Why the coordinators won't link the bank. Empty unless they have told this member so. */
  String refusal() {
    return isAnswered() ? trouble() : "";
  }

  /** Passes a request of the bank's staff to the leading coordinator. */
  LeaderReply ask(LeaderRequest request) {
    Connection connection = current;
    if (connection == null) {
      return LeaderReply.newBuilder().setNotLeading(true).setLinkTrouble(trouble()).build();
    }
    ToBank answer =
        scheduler.join(connection.calls.make(call -> connection.egress.request(call, request)));
    return switch (answer.getKindCase()) {
      case REPLY -> answer.getReply();
      case REFUSAL -> throw new Refusal(answer.getRefusal());
      default -> throw new Unavailable(answer.getUnavailable());
    };
  }

  /** Waits a moment for the ledger to record a load. Returns why it hasn't, or the empty string. */
  String confirm(ConfirmLoad load) {
    if (log.leaderTerm() == 0) {
      throw new Unavailable("This gateway doesn't lead.");
    }
    if (load.getLast()) {
      vouch(load);
    }
    boolean outside = history.ledgerId() == 0 || hasLeft();
    if ((load.getBeforeJoining() && outside)
        || changed.until(() -> isRecorded(load), CONFIRM_TIMEOUT)) {
      return "";
    }
    if (!reporter.holds(load)) {
      return "The bank no longer has it.";
    }
    return whyUnrecorded()
        + (outside ? " Only if the bank is not a member, give --before-joining." : "");
  }

  /**
   * The same for revocations. A bank that has left has no ledger to tell, and no link to open its
   * {@link TokenGate}. One that has yet to join will have both, so it must wait.
   */
  String confirmRevocations(NewRevocations made) {
    if (log.leaderTerm() == 0) {
      throw new Unavailable("This gateway doesn't lead.");
    }
    return hasLeft()
            || (areTokensRecorded(made.getTokensList()) && recordNotes(made.getNotesList()))
        ? ""
        : whyUnrecorded();
  }

  private boolean areTokensRecorded(List<Long> ids) {
    return changed.until(() -> ids.stream().allMatch(this::isRevocationRecorded), CONFIRM_TIMEOUT);
  }

  /** Sends the bank's shared notes once more, as a call. Returns whether the ledger has them. */
  private boolean recordNotes(List<SignedNote> made) {
    if (made.isEmpty()) {
      return true;
    }
    Connection connection = current;
    if (connection == null || !trust.notes().containsAll(made)) {
      return false;
    }
    var answer =
        connection.calls.make(call -> connection.egress.trust(call, trust.shared(config.bank())));
    return scheduler.await(answer, CONFIRM_TIMEOUT) && scheduler.join(answer).hasReply();
  }

  /** Revocations only grow until a restore outdates the link, so their number names the set. */
  private boolean isRevocationRecorded(long token) {
    Connection connection = current;
    List<Long> revoked = reporter.revokedTokens();
    return connection != null
        && connection.recordedRevocations >= revoked.size()
        && revoked.contains(token)
        && !connection.isOutdated();
  }

  private String whyUnrecorded() {
    String why = trouble();
    return why.isEmpty() ? "The coordinators have not answered." : why;
  }

  /**
   * A mark stands for all that came before it in its copy's history. The load is part of that
   * history if the catalog has it, and no restore has replaced the catalog since the link began.
   */
  private boolean isRecorded(ConfirmLoad load) {
    Connection connection = current;
    return connection != null
        && connection.recorded >= load.getPosition()
        && reporter.holds(load)
        && (connection.vouched || !load.getLast())
        && !connection.isOutdated();
  }

  /** The last position of this copy that the ledger was heard to hold, also on an earlier link. */
  long recordedPosition() {
    Connection connection = lastRecorded;
    return connection == null || connection.isOutdated() ? 0 : connection.recorded;
  }

  /** The word holds for this link only, so that it can't be put back with the folders. */
  private void vouch(ConfirmLoad last) {
    Connection connection = current;
    if (connection == null) {
      return;
    }
    if (!reporter.holds(last)) {
      throw new Refusal(
          "%s has no load with the key '%s' at position %d. If that receipt is right, the bank has lost data: load again what is missing, then have the operator run aloof accept-loss."
              .formatted(config.bank(), last.getKey(), last.getPosition()));
    }
    if (!connection.whole && last.getPosition() > reporter.surePosition(incarnation.current())) {
      throw new Refusal(
          "That load was stored after the gateways' restart, so it shows nothing. Give the last receipt from before it.");
    }
    connection.vouched = true;
    changed.fire();
  }

  void linkForever() {
    while (true) {
      long term = log.leaderTerm();
      Connection connection = term == 0 ? null : connect(term);
      if (connection == null) {
        endTries();
        scheduler.sleep(TERM_CHECK);
        continue;
      }
      LOG.log(Level.INFO, "Linked to the coordinator at " + connection.address);
      try {
        scheduler.start(
            "send revocations",
            () -> connection.revocations().send(config.bank(), connection.egress::trust));
        connection.check();
        connection.openGate();
        current = connection;
        while (log.leaderTerm() == term
            && !connection.isClosed()
            && !connection.isOutdated()
            && !isOvertaken(connection)) {
          CompletableFuture<Void> change = changed.next();
          connection.report();
          connection.admit();
          connection.openGate();
          scheduler.await(change, TERM_CHECK);
        }
      } catch (Unavailable | Refusal | UncheckedIOException e) {
        LOG.log(Level.INFO, "Could not report to the coordinator: " + e.getMessage());
        scheduler.sleep(REDIAL);
      } finally {
        current = null;
        connection.link.close();
        connection.calls.fail(config.bank() + " lost its link to the coordinators.");
      }
      LOG.log(Level.INFO, "The link ended: " + connection.link.closeReason());
    }
  }

  /**
   * Dials the other coordinators while a link is quiet, and says whether one of them now leads. A
   * leader that was only busy keeps its link, and one that is gone isn't waited for.
   */
  private boolean isOvertaken(Connection held) {
    if (!held.link.isQuiet()) {
      endTries();
      return false;
    }
    List<String> others =
        coordinators.addresses().stream().filter(other -> !other.equals(held.address)).toList();
    return dial(others, held.term).isPresent();
  }

  /** Null if this member stops leading first. */
  private @Nullable Connection connect(long term) {
    try {
      while (log.leaderTerm() == term) {
        CompletableFuture<Void> change = changed.next();
        Optional<String> leader = dial(coordinators.addresses(), term);
        if (leader.isPresent()) {
          return tries.remove(leader.get());
        }
        scheduler.await(change, TERM_CHECK);
      }
      return null;
    } finally {
      endTries();
    }
  }

  /** Keeps a try open at each address, and returns one that has welcomed the bank. */
  private Optional<String> dial(List<String> addresses, long term) {
    for (String address : addresses) {
      Connection tried = tries.get(address);
      if (tried != null && (tried.isOutdated() || tried.term != term)) {
        tried.link.close();
      }
      if (tried != null && tried.welcome != null && !tried.isClosed()) {
        return Optional.of(address);
      }
      if (tried != null && tried.isClosed()) {
        trouble.ended(address, tried.refusal, tried.link.closeReason());
      }
      if (tried == null || (tried.isClosed() && scheduler.nanos() - tried.redialAt >= 0)) {
        Connection fresh = new Connection(address, term);
        tries.put(address, fresh);
        fresh.hello();
      }
    }
    return Optional.empty();
  }

  private void endTries() {
    tries.values().forEach(tried -> tried.link.close());
    tries.clear();
    trouble.clear();
  }

  private Crossing.Builder crossing() {
    return Crossing.newBuilder().setAt(scheduler.now().toEpochMilli()).setBank(config.bank());
  }

  private final class Connection {
    private final IncarnationState self = incarnation.current();
    private final long term;
    final String address;
    final OpenCalls<ToBank> calls = new OpenCalls<>(scheduler);
    final Link<FromBank> link;
    final Egress egress;
    volatile long redialAt = scheduler.nanos() + REDIAL.toNanos();
    volatile @Nullable ToBank welcome;
    volatile String refusal = "";

    /** Where its hello said that the history ends. */
    private volatile HistoryPage copied = HistoryPage.getDefaultInstance();

    /** The position of the last reported mark that the ledger is known to hold. */
    volatile long recorded;

    /** How many revoked tokens of this link's reports the ledger is known to hold. */
    volatile int recordedRevocations;

    volatile boolean vouched;
    volatile boolean doubtEnded;

    /** Whether this link has shown that the ledger neither misses a load nor doubts the bank. */
    volatile boolean whole;

    // Guarded by this: what the check found, once it is done, and the last report.
    private @Nullable List<PositionMark> lacking;
    private boolean restarted;
    private BankReport reported = BankReport.getDefaultInstance();

    Connection(String address, long term) {
      this.term = term;
      this.address = address;
      // A coordinator says nothing before the hello, so nothing arrives during construction.
      link = dialer.dial(address, this::receive);
      egress = new Egress(link, accounts::list, this::noteSent);
      accounts.count(link);
      var _ = link.closed().thenRun(changed::fire);
    }

    TrustExchange revocations() {
      return new TrustExchange(trust, link, scheduler);
    }

    boolean isClosed() {
      return link.closed().isDone();
    }

    /**
     * Whether its hello no longer says which copy this is. A follower may hold one for a while, and
     * after a restore the bank would report older safeguards.
     */
    boolean isOutdated() {
      return !Incarnation.isSame(self, incarnation.current());
    }

    void check() {
      ToBank known = Objects.requireNonNull(welcome);
      trust.add(known.getOwnNotes().getNotesList());
      List<PositionMark> found =
          reporter.check(known.getWelcome(), known.getSpent(), Incarnation.lacksSafeguards(self));
      // It may have been admitted only by a ledger that it has since forgotten.
      if ((!self.getAdmitted() || copied.getLedgerId() == 0) && self.getRestore() == 0) {
        reporter.dateKey(known.getWelcome(), found);
      }
      reporter
          .unreported(known.getSpent())
          .ifPresent(spent -> scheduler.start("report the spending", () -> remind(spent)));
      Incarnations told = known.getWelcome().getIncarnations();
      whole = found.isEmpty() && !told.hasAwaited();
      // The members that would change the history may have yet to, but then the gate is still shut.
      boolean mayHaveGoneBack =
          !wasWhole
              && ((told.hasAwaited() && tokens.isShutEverywhere())
                  || reporter.head().getHistory() != incarnation.current().getWholeHistory());
      synchronized (this) {
        lacking = found;
        restarted = mayHaveGoneBack;
      }
    }

    /** A restored ledger may have lost the same revocations as the bank. */
    void openGate() {
      if (doubtEnded
          || !Objects.requireNonNull(welcome).getWelcome().getIncarnations().hasAwaited()) {
        tokens.open(self.getRestore());
      }
    }

    /** Until the history is back, the bank would deny the disclosures that its log has lost. */
    void admit() {
      if (history.revision() >= Objects.requireNonNull(welcome).getRevision()) {
        boolean found = whole;
        incarnation.admit(self, reporter.head(), found);
        if (found) {
          wasWhole = true;
        }
      }
    }

    /** The reply ends a take-over, after which a load must not meet a final refusal. */
    private void beforeSynced() {
      report();
      if (self.getWaiting() && equals(current)) {
        admit();
      }
    }

    /** If the ledger doesn't take it, the next link tries again. */
    private void remind(BankSpending spent) {
      try {
        record(spent);
      } catch (Unavailable | UncheckedIOException _) {
        link.close();
      }
    }

    private void record(BankSpending spent) {
      if (!scheduler.join(calls.make(call -> egress.spent(call, spent))).hasReply()) {
        throw new Unavailable("The ledger has not recorded what is about to leave.");
      }
    }

    private void confirm(long call) {
      try {
        log.catchUp(Incarnation.CONFIRM_WAIT);
        egress.confirmed(call, log.leaderTerm() == term && !isOutdated());
      } catch (Unavailable | UncheckedIOException _) {
        // Silence confirms nothing.
      }
    }

    private void lookFor(ToBank question) {
      try {
        egress.held(question.getCall(), reporter.held(question.getLookFor().getMarksList()));
      } catch (Unavailable | UncheckedIOException _) {
        link.close();
      }
    }

    private void sendCopy(ToBank question) {
      try {
        // A deposed leader lacks the lists that its successor has received.
        log.catchUp(Incarnation.CONFIRM_WAIT);
        egress.copy(
            question.getCall(),
            history.pageOfCopy(config.bank(), question.getReadCopy(), COPY_PAGE_BYTES));
      } catch (Unavailable | UncheckedIOException _) {
        link.close();
      }
    }

    private void sendTimes(ToBank question) {
      try {
        egress.times(
            question.getCall(), timelines.gather(question.getTimeline(), question.getNow()));
      } catch (Unavailable | Refusal e) {
        LOG.log(Level.INFO, "Could not gather a timeline yet: " + e.getMessage());
        egress.fault(question.getCall(), BankFault.BANK_UNAVAILABLE);
      }
    }

    private void startOver() {
      try {
        host.forgetLedger(copied.getLedgerId());
      } catch (Unavailable _) {
        // The next hello gets the same answer.
      }
    }

    private void standDown(ToBank word) {
      try {
        trust.add(word.getOwnNotes().getNotesList());
        if (word.hasShutOut()) {
          incarnation.shutOut(self);
        } else {
          incarnation.awaitTheOperator(self);
        }
      } catch (Unavailable _) {
        // The next hello gets the same answer.
      }
      if (!isOutdated()) {
        hangUp();
      } else {
        // It may have taken a load since its hello. The next one names the last that it ever takes.
        link.close();
      }
    }

    /** Sends a report, unless the last one still holds. */
    synchronized void report() {
      BankReport report =
          lacking == null
              ? reported
              : incarnation
                  .sign(reporter.report(lacking))
                  .setRestarted(restarted)
                  .setVouched(vouched)
                  .build();
      if (!report.equals(reported) && !isOutdated()) {
        boolean same =
            reported.hasSafeguards() && report.getSafeguards().equals(reported.getSafeguards());
        egress.report(same ? report.toBuilder().clearSafeguards().build() : report);
        reported = report;
      }
    }

    void hello() {
      try {
        LinkHello.Builder hello = reporter.introduce(incarnation, self);
        copied = history.end();
        // Before the hello, so that the leader has them when it judges that.
        offer(trust.shared(config.bank()));
        egress.hello(
            hello
                .setVersion(Dialer.VERSION)
                .setTerm(term)
                .setProcess(log.process())
                .setFollowedProcess(log.followedProcess())
                .setWaitedAs(incarnation.waitedAs())
                .setSchema(config.schema().toMessage())
                .setLedgerId(copied.getLedgerId())
                .setRevision(copied.getRevision())
                .setAuthor(copied.getAuthor())
                .setBehind(copied.getBehind())
                .build());
        // Coordinators that lost their data need these even while they turn this bank away.
        offer(trust.shared(""));
      } catch (Unavailable _) {
        link.close();
      } catch (UncheckedIOException e) {
        giveUp("The traffic record can't be written: " + e.getMessage());
      }
    }

    private void offer(SignedNotes notes) {
      if (notes.getNotesCount() > 0) {
        egress.trust(notes);
      }
    }

    private void giveUp(String reason) {
      LOG.log(Level.ERROR, reason);
      hangUp();
    }

    private void hangUp() {
      redialAt = scheduler.nanos() + REDIAL_AFTER_REFUSAL.toNanos();
      link.close();
    }

    private void note(Seating seating, boolean fromLeader) {
      try {
        coordinators.note(seating, fromLeader);
      } catch (Unavailable _) {
        // The next link brings it again.
        link.close();
      }
    }

    private void noteSent(Crossing.Builder sent) {
      tap.accept(sent.mergeFrom(crossing().build()).build());
      accounts.note(sent.getSent());
    }

    private void receive(ToBank message) {
      try {
        tap.accept(crossing().setReceived(message).build());
      } catch (UncheckedIOException e) {
        giveUp("The traffic record can't be written: " + e.getMessage());
        return;
      }
      if (message.hasWelcome()) {
        welcome = message;
        changed.fire();
      } else if (message.hasConfirm()) {
        scheduler.start("confirm the lead", () -> confirm(message.getCall()));
      } else if (message.hasLookFor()) {
        scheduler.start("look for marks", () -> lookFor(message));
      } else if (message.hasReadCopy()) {
        scheduler.start("send the history back", () -> sendCopy(message));
      } else if (message.hasWait() || message.hasShutOut()) {
        scheduler.start("stand down", () -> standDown(message));
      } else if (message.hasCoordinators()) {
        boolean fromLeader = welcome != null;
        scheduler.start("note the coordinators", () -> note(message.getCoordinators(), fromLeader));
      } else if (welcome == null) {
        refusal = message.hasLeft() ? LinkTrouble.LEFT : message.getRefusal();
        if (message.hasLeft()) {
          host.leave(message.getUnchecked());
        } else if (message.getStartOver()) {
          scheduler.start("forget the history", this::startOver);
        }
        hangUp();
      } else if (message.hasRecorded()) {
        recorded = message.getRecorded();
        lastRecorded = this;
        changed.fire();
      } else if (message.hasRecordedRevocations()) {
        recordedRevocations = message.getRecordedRevocations();
        changed.fire();
      } else if (message.hasTimeline()) {
        scheduler.start("gather a timeline", () -> sendTimes(message));
      } else if (message.hasDoubtEnded()) {
        doubtEnded = true;
        changed.fire();
      } else if (message.hasSync() || message.hasSolve()) {
        // Pages come only once the ledger has judged this link's report.
        if (message.hasSync() && !message.getSync().getPage().getBehind()) {
          whole = true;
        }
        accounts.note(message);
        scheduler.start(
            "answer the coordinator",
            () -> host.answer(message, egress, this::beforeSynced, this::record));

      } else if (message.hasTrust()) {
        revocations().receive(message.getTrust());
      } else {
        calls.answer(message.getCall(), message);
      }
    }
  }
}
