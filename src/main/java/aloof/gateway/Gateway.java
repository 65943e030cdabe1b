package aloof.gateway;

import aloof.gateway.privacy.DisclosureReports;
import aloof.gateway.privacy.DisclosureService;
import aloof.gateway.privacy.Privacy;
import aloof.ledger.History;
import aloof.ledger.ListedIds;
import aloof.ledger.RunResult;
import aloof.link.TrustLog;
import aloof.model.Entry;
import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.CatalogHead;
import aloof.proto.Crossing;
import aloof.proto.Explanation;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Dialer;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.solve.bank.BankScorer;
import aloof.solve.bank.BankSolver;
import aloof.solve.bank.Notary;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.load.BankClient;
import aloof.storage.load.StoredRecords;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A bank's face to the consortium. It runs on every member of the bank's Raft group: each holds the
 * disclosure log and a copy of the ledger's history, and the group's leader holds the link.
 */
public final class Gateway {
  /** Lets any member reach the coordinators through the one that holds the link. */
  private static final Method<LeaderRequest, LeaderReply> RELAY =
      new Method<>(
          "gateway.Relay",
          LeaderRequest.getDefaultInstance(),
          LeaderReply.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  /** Why the coordinators turn the bank away, or the empty string. A hello would take the link. */
  public static final Method<Empty, StringValue> REFUSAL =
      new Method<>(
          "gateway.Refusal",
          Empty.getDefaultInstance(),
          StringValue.getDefaultInstance(),
          Set.of(Role.NODE, Role.GATEWAY));

  /**
   * Members and coordinators are given by address. The folder is for the disclosure log's index.
   */
  public record Config(
      String bank,
      Schema schema,
      Supplier<List<String>> members,
      List<String> coordinators,
      OptionalLong disclosureCap,
      boolean trial,
      Path indexFolder) {}

  private final Config config;
  private final ReplicatedLog log;
  private final Incarnation incarnation;
  private final Scheduler scheduler;
  private final History history;
  private final Privacy privacy;
  private final DisclosureReports disclosures;
  private final Feed feed;
  private final SchemaKeeper schemas;
  private final Supplier<Schema> ids;
  private final Supplier<CatalogHead> head;
  private final OwnListStore ownLists;
  private final BankSolver solver;
  private final BankTimelines timelines;
  private final RunHost host;
  private final Uplink uplink;
  private final ConsortiumClient consortium;
  private final RecordScorer scorer;
  private final ScoreClient scores;
  private final LoadConfirmer confirmer;
  private final LiveRuns live;
  private final TokenGate tokens;
  private final LinkWatch linkWatch;
  private final RouteCheck routes;

  /**
   * Construct it before the log starts.
   *
   * @param tap sees every message that crosses the site's edge, before it leaves or is acted on
   */
  public Gateway(
      Config config,
      ReplicatedLog log,
      Bank bank,
      Incarnation incarnation,
      RevokedTokens revoked,
      Dialer dialer,
      Network network,
      Endpoint endpoint,
      Scheduler scheduler,
      TrustLog trust,
      Function<History, Notary> notary,
      Consumer<Crossing> tap) {
    this.config = config;
    ids = () -> config.schema().with(BankSchemas.pseudonyms(bank.head()));
    head = bank::head;
    this.log = log;
    this.incarnation = incarnation;
    this.scheduler = scheduler;
    Signal changed = new Signal(scheduler);
    HistoryCopy copy = new HistoryCopy(log, changed);
    log.register(copy);
    history = copy.history();
    privacy =
        new Privacy(
            config.bank(),
            log,
            history,
            config.disclosureCap(),
            config.trial(),
            config.indexFolder(),
            scheduler);
    StoredRecords stored =
        new BankClient(config.members(), network, scheduler).records(OptionalLong.empty());
    disclosures = new DisclosureReports(privacy, history, ids, bank::stores, () -> size(stored));
    schemas =
        new SchemaKeeper(
            config.schema(),
            log,
            history,
            bank,
            stored,
            new SchemaConsent(config.bank(), privacy::agreesToAnySchema),
            changed,
            scheduler);
    endpoint.serve(SchemaKeeper.ASK, schemas::answer);
    ownLists = new OwnListStore(config.bank(), log, history, scheduler);
    log.register(ownLists);
    endpoint.serve(OwnListStore.READ, (_, request) -> ownLists.read(request, this::atHome));
    consortium =
        new ConsortiumClient(new LeaderFinder(network, RELAY, config.members(), scheduler));
    timelines =
        new BankTimelines(config.members(), log, history, bank, consortium, network, scheduler);
    endpoint.serve(BankTimelines.READ, (_, run) -> timelines.read(run.getValue()));
    solver =
        new BankSolver(
            config.bank(),
            schemas::of,
            bank,
            privacy.limits(),
            ownLists,
            notary.apply(history),
            scheduler);
    scorer = new RecordScorer(config, ids, log, history, consortium, privacy.limits(), scheduler);
    endpoint.serve(ScoreClient.SCORE, (_, request) -> scorer.score(request));
    scores = new ScoreClient(network, config.members(), scheduler);
    host =
        new RunHost(
            log,
            copy,
            bank,
            solver,
            new BankScorer(config.bank(), solver, privacy.limits()),
            scorer,
            schemas,
            privacy,
            changed,
            scheduler);
    RunAccounts accounts = new RunAccounts(history, privacy);

    feed = new Feed(log, endpoint, scheduler);
    log.register(feed);
    tokens = new TokenGate(config, log, revoked, bank::beginHistory, network, scheduler);
    tokens.serve(endpoint);
    Reporter reporter = new Reporter(log, bank, privacy, revoked, feed);
    CoordinatorAddresses coordinators = new CoordinatorAddresses(log, config.coordinators());
    log.register(coordinators);
    endpoint.serve(CoordinatorAddresses.READ, (_, _) -> coordinators.told());
    uplink =
        new Uplink(
            config,
            coordinators,
            log,
            history,
            host,
            timelines,
            accounts,
            trust,
            reporter,
            tokens,
            incarnation,
            dialer,
            scheduler,
            tap);
    bank.onMove(uplink::moved);
    live = new LiveRuns(history, consortium, scheduler);
    endpoint.serve(RELAY, (_, request) -> uplink.ask(request));
    confirmer = new LoadConfirmer(network, config.members(), scheduler, false);
    confirmer.serve(endpoint, LoadConfirmer.CONFIRM, uplink::confirm);
    confirmer.serve(endpoint, LoadConfirmer.REVOCATION, uplink::confirmRevocations);
    confirmer.serve(
        endpoint, LoadConfirmer.ORDER, new ListOrder(log, history, uplink, consortium)::obstacle);
    confirmer.serve(
        endpoint,
        LoadConfirmer.OUTSIDER,
        new BeforeJoining(config.bank(), log, history, uplink)::obstacle);
    linkWatch = new LinkWatch(config.members(), network, scheduler);
    endpoint.serve(LinkWatch.LINKED, (_, _) -> BoolValue.of(uplink.linked()));
    endpoint.serve(REFUSAL, (_, _) -> StringValue.of(uplink.refusal()));
    routes =
        new RouteCheck(
            config.members(), coordinators::addresses, log, dialer, network, endpoint, scheduler);
    DisclosureService.serve(endpoint, log, disclosures);
  }

  /** An auditor must reach the policy also while the bank's nodes are away. */
  private OptionalLong size(StoredRecords stored) {
    var count = scheduler.fork("count records", () -> stored.countByDay(ZoneOffset.UTC).records());
    return scheduler.await(count, Duration.ofSeconds(2)) && !count.isCompletedExceptionally()
        ? OptionalLong.of(scheduler.join(count))
        : OptionalLong.empty();
  }

  public void start() {
    scheduler.keep("link", uplink::linkForever);
    scheduler.keep("check the route", () -> routes.checkForever(uplink::isAnswered));
    scheduler.keep("open for tokens", tokens::askOthersWhileShut);
    scheduler.keep("batch the scores", scorer::dealForever);
    scheduler.keep("tidy", host::tidyForever);
    scheduler.keep("keep the schema", schemas::keepForever);
    scheduler.keep("tidy disclosures", privacy::tidyForever);
  }

  public String bank() {
    return config.bank();
  }

  /**
   * The one that the bank was founded with, for its kind of id and its pseudonyms. Features are in
   * {@link #schemas}.
   */
  public Schema schema() {
    return ids.get();
  }

  /** A run's list, with this bank's ids as it would store them today. */
  public List<Entry> list(RunRecord run) {
    var today = ListedIds.today(history, run, bank(), schema());
    return history.list(run).stream()
        .map(
            entry ->
                entry.bank().equals(bank())
                    ? new Entry(bank(), today.apply(entry.id()), entry.score())
                    : entry)
        .toList();
  }

  /** Whether the bank has lost the key that would turn this run's pseudonyms into its own ids. */
  public boolean lacksKeyOf(RunRecord run) {
    Pseudonyms key = schema().pseudonyms();
    return head.get().getSchemas().getHadPseudonyms()
        && (!key.areOn() || ListedIds.isOlder(history, run, bank(), key));
  }

  /** The bank's own id for its own record, and the listed one for another bank's. */
  public String idAtHome(Entry entry) {
    return (entry.bank().equals(config.bank()) ? schema() : config.schema()).format(entry.id());
  }

  /** A list with this bank's own ids, which a program can pass on to other requests. */
  public List<Entry> atHome(List<Entry> list) {
    return list.stream()
        .map(
            entry ->
                new Entry(entry.bank(), config.schema().parseId(idAtHome(entry)), entry.score()))
        .toList();
  }

  public SchemaKeeper schemas() {
    return schemas;
  }

  /** Whether this member leads its bank. */
  public boolean active() {
    return log.leaderTerm() != 0;
  }

  /** Whether this member holds a link to the leading coordinator. */
  public boolean linked() {
    return uplink.linked();
  }

  /** The last position that the ledger has confirmed to this member since it started, or 0. */
  public long confirmedPosition() {
    return uplink.recordedPosition();
  }

  /** Why the bank has no link, as far as this member can tell, or the empty string. */
  public String linkTrouble() {
    return uplink.trouble();
  }

  /** Whether this member leads, and was told that the bank has left the consortium. */
  public boolean hasLeft() {
    return uplink.hasLeft();
  }

  /** Why this copy of the bank answers nobody, if it doesn't. */
  public Optional<String> closed() {
    return incarnation.closed();
  }

  /** Why runs can't go on with this bank, if it has lost data. */
  public Optional<String> behind() {
    return history.behind(config.bank());
  }

  /** Whether the bank has had no load, and may have lost what a backup holds. */
  public boolean mayAwaitRestore() {
    return incarnation.mayAwaitRestore(head.get(), behind().isPresent());
  }

  /** Whether any member holds the link, or did a moment ago. Blocks for 300 ms at most. */
  public boolean bankLinked() {
    return linked() || linkWatch.anyLinked();
  }

  /** The bank's own copy, readable without any other site. */
  public History history() {
    return history;
  }

  public BankTimelines timelines() {
    return timelines;
  }

  public OwnListStore ownLists() {
    return ownLists;
  }

  public Optional<RunResult> result(long run) {
    return history.run(run).map(this::withList);
  }

  public Optional<RunResult> latest() {
    return history.latest().map(this::withList);
  }

  private RunResult withList(RunRecord run) {
    return new RunResult(withOwnCount(run), history.list(run), config.schema().textIds());
  }

  /** The running runs with their progress. Never blocks. */
  public List<RunRecord> live() {
    return live.get();
  }

  /** Starts and cancels runs, and cuts snapshots, in this bank's name. */
  public ConsortiumClient consortium() {
    return consortium;
  }

  /**
   * A running run with this bank's count from its own log. The coordinators' count lags, and stands
   * still while they are away.
   */
  public RunRecord withOwnCount(RunRecord run) {
    if (run.getStatus() != RunRecord.Status.RUNNING) {
      return run;
    }
    RunRecord.Builder counted = run.toBuilder();
    RunAccount.Builder logged = privacy.limits().account(run.getQuestion().getRun());
    counted.getTallyBuilder().getBanksBuilderList().stream()
        .filter(tally -> tally.getBank().equals(bank()))
        .forEach(
            own ->
                own.setDisclosedRecords(
                        Math.max(own.getDisclosedRecords(), logged.getDisclosedRecords()))
                    .setNewRecords(Math.max(own.getNewRecords(), logged.getNewRecords())));
    return counted.build();
  }

  public TokenGate tokens() {
    return tokens;
  }

  public Feed feed() {
    return feed;
  }

  public ScoreClient scores() {
    return scores;
  }

  public LoadConfirmer confirmer() {
    return confirmer;
  }

  public Privacy privacy() {
    return privacy;
  }

  public DisclosureReports disclosures() {
    return disclosures;
  }

  public List<Explanation> explain(Question question, List<RecordId> ids) {
    return solver.explain(question, ids);
  }
}
