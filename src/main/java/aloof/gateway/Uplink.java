package aloof.gateway;

import aloof.ledger.History;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankProgress;
import aloof.proto.BankReport;
import aloof.proto.Crossing;
import aloof.proto.FromBank;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.proto.LinkHello;
import aloof.proto.PositionMark;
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
  static final String NO_LEADER =
      "The coordinators have no leader: most of them must be up and reach each other.";

  private static final String DISTRUSTED =
      "They don't trust its certificate. If it is not a member yet, the operator admits it with aloof banks --add.";
  private static final String LEFT = "It was removed from the consortium.";
  private static final Duration TERM_CHECK = Duration.ofMillis(100);
  private static final Duration REDIAL = Duration.ofMillis(400);
  private static final Duration REDIAL_AFTER_REFUSAL = Duration.ofSeconds(3);

  private final Gateway.Config config;
  private final ReplicatedLog log;
  private final History history;
  private final RunHost host;
  private final RunAccounts accounts;
  private final TrustLog trust;
  private final Reporter reporter;
  private final Dialer dialer;
  private final Scheduler scheduler;
  private final Consumer<Crossing> tap;
  private final Signal changed;
  private volatile @Nullable Connection current;

  /** How the last try that no coordinator refused has ended, in brackets. */
  private volatile String failure = "";

  /** While this member dials: its latest try at each coordinator. */
  private final Map<String, Connection> tries = new ConcurrentSkipListMap<>();

  /** Why each coordinator turned this bank away, the last time that one of its tries ended. */
  private final Map<String, String> refusals = new ConcurrentSkipListMap<>();

  Uplink(
      Gateway.Config config,
      ReplicatedLog log,
      History history,
      RunHost host,
      RunAccounts accounts,
      TrustLog trust,
      Reporter reporter,
      Dialer dialer,
      Scheduler scheduler,
      Consumer<Crossing> tap) {
    this.config = config;
    this.log = log;
    this.history = history;
    this.host = host;
    this.accounts = accounts;
    this.trust = trust;
    this.reporter = reporter;
    this.dialer = dialer;
    this.scheduler = scheduler;
    this.tap = tap;
    this.changed = new Signal(scheduler);
  }

  /** Has the bank's position reported at once. */
  void moved() {
    changed.fire();
  }

  /** Whether the coordinators' last word was that the bank has left the consortium. */
  boolean hasLeft() {
    return refusals.containsValue(LEFT);
  }

  boolean linked() {
    return current != null;
  }

  /** Why the bank has no link. Empty if it has one, or if only the member that leads can tell. */
  String trouble() {
    if (linked()) {
      return "";
    }
    if (log.leaderTerm() == 0) {
      return log.leader().isPresent()
          ? ""
          : "The gateways of %s have no quorum: most of them must be up and reach each other, and after a restart all of them."
              .formatted(config.bank());
    }
    return refusals.values().stream()
        .findFirst()
        .map(reason -> "The coordinators refuse " + config.bank() + ": " + reason)
        .orElseGet(
            () ->
                tries.values().stream().anyMatch(Connection::isHeld)
                    ? NO_LEADER
                    : config.bank() + " can reach no coordinator" + failure + ".");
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

  void linkForever() {
    while (true) {
      long term = log.leaderTerm();
      Connection connection = term == 0 ? null : connect(term);
      if (connection == null) {
        scheduler.sleep(TERM_CHECK);
        continue;
      }
      LOG.log(Level.INFO, "Linked to the coordinator at " + connection.address);
      try {
        scheduler.start(
            "send revocations",
            () -> connection.revocations().send(config.bank(), connection.egress::trust));
        connection.check();
        current = connection;
        while (log.leaderTerm() == term && !connection.isClosed()) {
          CompletableFuture<Void> change = changed.next();
          connection.report();
          scheduler.await(change, TERM_CHECK);
        }
      } catch (Unavailable | UncheckedIOException e) {
        LOG.log(Level.INFO, "Could not report to the coordinator: " + e.getMessage());
      }
      current = null;
      connection.link.close();
      connection.calls.fail(config.bank() + " lost its link to the coordinators.");
      LOG.log(Level.INFO, "The link ended: " + connection.link.closeReason());
    }
  }

  /** Null if this member stops leading first. */
  private @Nullable Connection connect(long term) {

    try {
      while (log.leaderTerm() == term) {
        CompletableFuture<Void> change = changed.next();
        for (String address : config.coordinators()) {
          Connection tried = tries.get(address);
          if (tried != null && tried.welcome != null && !tried.isClosed()) {
            return tries.remove(address);
          }
          if (tried != null && tried.isClosed()) {
            tried.noteEnd();
          }
          if (tried == null || (tried.isClosed() && scheduler.nanos() - tried.redialAt >= 0)) {
            Connection fresh = new Connection(address);
            tries.put(address, fresh);
            fresh.hello(term);
          }
        }
        scheduler.await(change, TERM_CHECK);
      }
      return null;
    } finally {
      tries.values().forEach(tried -> tried.link.close());
      tries.clear();
      refusals.clear();
      failure = "";
    }
  }

  private Crossing.Builder crossing() {
    return Crossing.newBuilder().setAt(scheduler.now().toEpochMilli()).setBank(config.bank());
  }

  private final class Connection {
    final String address;
    final OpenCalls<ToBank> calls = new OpenCalls<>(scheduler);
    final Link<FromBank> link;
    final Egress egress;
    volatile long redialAt = scheduler.nanos() + REDIAL.toNanos();
    volatile @Nullable BankProgress welcome;
    volatile String refusal = "";

    // Guarded by this: what the check found lacking, once it is done, and the last report.
    private @Nullable List<PositionMark> lacking;
    private BankReport reported = BankReport.getDefaultInstance();

    Connection(String address) {
      this.address = address;
      // A coordinator says nothing before the hello, so nothing arrives during construction.
      link = dialer.dial(address, this::receive);
      egress =
          new Egress(link, accounts::list, sent -> tap.accept(crossing().setSent(sent).build()));
      accounts.count(link);
      var _ = link.closed().thenRun(changed::fire);
    }

    TrustExchange revocations() {
      return new TrustExchange(trust, link, scheduler);
    }

    boolean isClosed() {
      return link.closed().isDone();
    }

    /** Whether a coordinator has the hello, and waits to be elected before it answers. */
    boolean isHeld() {
      return !isClosed() && link.bytesReceived() > 0;
    }

    void noteEnd() {
      if (!refusal.isEmpty()) {
        refusals.put(address, refusal);
      } else if (Dialer.DISTRUSTED.matcher(link.closeReason()).find()) {
        if (refusals.put(address, DISTRUSTED) == null) {
          LOG.log(
              Level.ERROR, "The coordinator at " + address + " refused this bank: " + DISTRUSTED);
        }
      } else {
        refusals.remove(address);
        failure =
            link.closeReason().isEmpty() ? "" : " (%s: %s)".formatted(address, link.closeReason());
      }
    }

    void check() {
      List<PositionMark> found = reporter.check(Objects.requireNonNull(welcome));
      synchronized (this) {
        lacking = found;
      }
    }

    /** Sends a report, unless the last one still holds. */
    synchronized void report() {
      BankReport report = lacking == null ? reported : reporter.report(lacking);
      if (!report.equals(reported)) {
        boolean same =
            reported.hasSafeguards() && report.getSafeguards().equals(reported.getSafeguards());
        egress.report(same ? report.toBuilder().clearSafeguards().build() : report);
        reported = report;
      }
    }

    void hello(long term) {
      try {
        egress.hello(
            LinkHello.newBuilder()
                .setVersion(Dialer.VERSION)
                .setTerm(term)
                .setSchema(config.schema().toMessage())
                .setLedgerId(history.ledgerId())
                .setRevision(history.revision())
                .build());
      } catch (UncheckedIOException e) {
        giveUp("The traffic record can't be written: " + e.getMessage());
      }
    }

    private void giveUp(String reason) {
      LOG.log(Level.ERROR, reason);
      redialAt = scheduler.nanos() + REDIAL_AFTER_REFUSAL.toNanos();
      link.close();
    }

    private void receive(ToBank message) {
      try {
        tap.accept(crossing().setReceived(message).build());
      } catch (UncheckedIOException e) {
        giveUp("The traffic record can't be written: " + e.getMessage());
        return;
      }
      if (message.hasWelcome()) {
        welcome = message.getWelcome();
        changed.fire();
      } else if (welcome == null || message.hasLeft()) {
        refusal = message.hasLeft() ? LEFT : message.getRefusal();
        if (message.hasLeft()) {
          host.leave();
        }
        giveUp("The coordinator at " + address + " refused this bank: " + refusal);
      } else if (message.hasSync() || message.hasSolve()) {
        accounts.begin(message.getSync().getPage().getRunsList());
        scheduler.start("answer the coordinator", () -> host.answer(message, egress, this::report));
      } else if (message.hasTrust()) {
        revocations().receive(message.getTrust());
      } else {
        calls.answer(message.getCall(), message);
      }
    }
  }
}
