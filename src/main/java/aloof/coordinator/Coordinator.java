package aloof.coordinator;

import aloof.ledger.Ledger;
import aloof.ledger.TimelineStore;
import aloof.link.TrustExchange;
import aloof.link.TrustLog;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CopyPart;
import aloof.proto.CopyQuery;
import aloof.proto.FromBank;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.proto.LedgerCommand;
import aloof.proto.Seating;
import aloof.proto.ToBank;
import aloof.raft.GroupClock;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Endpoint;
import aloof.rpc.Link;
import aloof.rpc.Network;
import aloof.rpc.Pem;
import aloof.task.Scheduler;
import aloof.task.Signal;
import aloof.timeline.Usage;
import com.google.common.collect.Maps;
import java.lang.System.Logger.Level;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One of the consortium's coordinators. All hold the ledger; the Raft leader does the work. */
public final class Coordinator {
  private static final System.Logger LOG = System.getLogger("aloof.coordinator");
  private static final Duration TERM_CHECK = Duration.ofMillis(50);

  /**
   * The schema and the banks count only when the ledger is founded.
   *
   * @param banks the PEM certificates of each bank's authority
   * @param members the coordinators' addresses
   */
  public record Config(
      String name,
      Schema schema,
      SortedMap<String, String> banks,
      Supplier<List<String>> members) {}

  private final Config config;
  private final ReplicatedLog log;
  private final TrustLog trust;
  private final Scheduler scheduler;
  private final Signal changed;
  private final Ledger ledger;
  private final GroupClock clock;
  private final DialWatch dials;
  private final Strangers strangers;
  private final TimelineStore timelines;
  private volatile Usage usage = Usage.NONE;
  private volatile @Nullable Leader leader;

  /** Construct it before the log starts. */
  public Coordinator(
      Config config,
      ReplicatedLog log,
      TrustLog trust,
      Network network,
      Endpoint endpoint,
      Scheduler scheduler) {
    this.config = config;
    this.log = log;
    this.trust = trust;
    this.scheduler = scheduler;
    changed = new Signal(scheduler);
    clock = new GroupClock(log, scheduler);
    ledger = new Ledger(log.files(Ledger.NAME), changed::fire);
    log.register(ledger);
    timelines = new TimelineStore(log);
    log.register(timelines);
    dials = new DialWatch(config.members(), log, network, endpoint, scheduler);
    strangers = new Strangers(scheduler);
    endpoint.serve(Strangers.READ_COPY, (_, query) -> readCopy(query));
    new OperatorRelay(config.members(), log, network, scheduler).serve(endpoint, this::answer);
  }

  /** Call it before {@link #start}. */
  public void measureWith(Usage measured) {
    usage = measured;
  }

  public void start() {
    scheduler.keep("lead", this::leadWhenElected);
    scheduler.keep("compare clocks", clock::compareForever);
    scheduler.keep("watch the banks dial", () -> dials.watchForever(this::unreachable));
  }

  /** Takes a gateway's new link, and returns its receiver. */
  public Consumer<FromBank> accept(Link<ToBank> link) {
    dials.dialed(link);
    return new InboundLink(link, this, new TrustExchange(trust, link, scheduler), scheduler);
  }

  /** This member's copy, which may lag. */
  public Ledger ledger() {
    return ledger;
  }

  /** Passes on the banks' authorities whenever the ledger changes them. Never returns. */
  public void followAuthorities(Consumer<Map<String, List<X509Certificate>>> trust) {
    Map<String, String> passed = Map.of();
    while (true) {
      CompletableFuture<Void> change = changed.next();
      Map<String, String> held = ledger.members().authorities();
      if (!held.equals(passed)) {
        trust.accept(Maps.transformValues(held, Pem::parseCertificates));
        passed = held;
      }
      scheduler.join(change);
    }
  }

  public Strangers strangers() {
    return strangers;
  }

  private CopyPart readCopy(CopyQuery query) {
    if (!leading()) {
      throw new Unavailable(config.name() + " does not lead.");
    }
    return strangers.read(query);
  }

  Seating seating() {
    return log.seating();
  }

  public boolean leading() {
    return leader != null;
  }

  /** The banks without a link. Empty unless this coordinator leads. */
  public List<String> unreachable() {
    Leader current = leader;
    return current == null ? List.of() : current.unreachable();
  }

  private LeaderReply answer(LeaderRequest request) {
    Optional<String> shutOut = ledger.shutOut();
    if (shutOut.isPresent()) {
      throw new Refusal(shutOut.get());
    }
    Leader current = leader;
    if (current != null && current.lead.holds()) {
      try {
        return handler(current).answer(Ledger.OPERATOR, true, request);
      } catch (Unavailable e) {
        LOG.log(Level.INFO, "Could not answer an operator: " + e.getMessage());
      }
    }
    return LeaderReply.newBuilder().setNotLeading(true).build();
  }

  RequestHandler handler(Leader current) {
    return new RequestHandler(config.name(), current);
  }

  /** Null if this coordinator does not lead in time, or if {@code pointless} completes first. */
  @Nullable Leader awaitLeader(CompletableFuture<?> pointless, Duration timeout) {
    changed.until(
        () -> leader != null || pointless.isDone() || ledger.shutOut().isPresent(), timeout);
    return pointless.isDone() || ledger.shutOut().isPresent() ? null : leader;
  }

  private void leadWhenElected() {
    while (true) {
      long term = log.leaderTerm();
      if (term != 0 && ledger.shutOut().isEmpty()) {
        clock.compareIfNew();
        LeaderTerm lead = new LeaderTerm(term, log, ledger, changed, clock, scheduler);
        try {
          lead(lead);
        } catch (Unavailable e) {
          LOG.log(Level.INFO, "Could not take the lead: " + e.getMessage());
        } finally {
          leader = null;
          lead.end();
        }
      }
      scheduler.sleep(TERM_CHECK);
    }
  }

  private void lead(LeaderTerm lead) {
    // This write fences out every earlier leader.
    lead.write(
        LeaderTerm.command()
            .setLead(
                LedgerCommand.Lead.newBuilder()
                    .setLedgerId(scheduler.randomLong() | 1)
                    .setSchema(config.schema().toMessage())
                    .addAllBanks(config.banks().keySet())
                    .addAllAuthorities(config.banks().values())));
    if (!lead.holds()) {
      return;
    }
    if (!ledger.schema().equals(config.schema().toMessage())) {
      LOG.log(Level.WARNING, "The configured schema is ignored: the ledger holds another.");
    }
    LOG.log(Level.INFO, config.name() + " leads");
    Leader next = new Leader(lead, timelines, usage);
    next.start();
    leader = next;
    changed.fire();
    while (lead.holds()) {
      scheduler.sleep(TERM_CHECK);
    }
    ledger.shutOut().ifPresent(why -> LOG.log(Level.ERROR, why));
  }
}
