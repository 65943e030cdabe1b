package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.Nights;
import aloof.ledger.Spendings;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.ConsortiumStatus;
import aloof.proto.LedgerSettings;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunTally;
import aloof.proto.Safeguards;
import aloof.proto.TimeWindow;
import aloof.raft.BulkFiles;
import aloof.raft.MemoryFiles;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.solve.bank.DisclosureLog.Candidate;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import tools.jackson.databind.json.JsonMapper;

/** One member's privacy on a log that a test can restart or repeat, with a clock that it sets. */
final class TestBank implements ReplicatedLog, Scheduler {
  /** Enough records for the default cap to be 100,000. */
  static final long RECORDS = 1_000_000;

  static final Duration DEADLINE = Duration.ofDays(2);

  final History history = new History(new MemoryFiles());
  final List<ByteString> commands = new ArrayList<>();
  final Path folder;
  BulkFiles files = new MemoryFiles();
  List<String> members = List.of("a", "b");
  final boolean trial;
  StateMachine machine;
  Privacy privacy;

  /** Runs once, between a command's making and its commit. */
  Runnable meanwhile = () -> {};

  /** How far the gateway's clock and the coordinators' are ahead. */
  Duration ownError = Duration.ZERO;

  Duration ledgerError = Duration.ZERO;
  boolean leads = true;
  long nextId;

  /** Whether it has two fellow gateways, whose clocks are right. */
  boolean hasPeers;

  /** Whether the next command times out, and stays on its way. */
  boolean cutOff;

  final Spendings ledger = new Spendings();
  private final LedgerSettings.Builder settings = LedgerSettings.newBuilder();
  private long lastSnapshot;
  private long night;
  private Instant nightAt = Instant.MIN;
  private Duration passed = Duration.ZERO;
  private final ThreadScheduler threads = new ThreadScheduler();
  private Instant now = Instant.parse("2030-01-01T02:00:00Z");

  /** With no allowance, so that any run may use the cap. */
  TestBank(Path folder) {
    this(folder, true);
  }

  TestBank(Path folder, boolean trial) {
    this.trial = trial;
    this.folder = folder;
    start(OptionalLong.empty());
  }

  void start(OptionalLong configuredCap) {
    privacy = new Privacy("a", this, history, configuredCap, trial, folder, this);
  }

  void restart() {
    restart(OptionalLong.empty());
  }

  void restart(OptionalLong configuredCap) {
    ByteString saved = machine.save();
    start(configuredCap);
    machine.restore(saved);
  }

  /** Puts a saved state back, and links. */
  void putBack(ByteString saved) {
    Safeguards kept = privacy.safeguards().build();
    start(OptionalLong.empty());
    machine.restore(saved);
    privacy.recover(kept, ledger.of("a"));
  }

  void pass(Duration time) {
    now = now.plus(time);
    passed = passed.plus(time);
  }

  static Question.Builder full() {
    return Question.newBuilder().setTop(1000).setNeighbors(50);
  }

  static Question.Builder window(long since, long until) {
    return full().setWindow(TimeWindow.newBuilder().setSince(since).setUntil(until));
  }

  /** Tells the bank that the consortium has a schedule. */
  void schedule() {
    settings.getScheduleBuilder();
    long revision = history.revision() + 1;
    history.merge(
        history.end().toBuilder()
            .setRevision(revision)
            .setStatus(ConsortiumStatus.newBuilder().setRevision(revision).setScheduled(true))
            .build());
  }

  /** How many of so many new records may leave. */
  int draw(long run, int records) {
    nextId += records;
    return record(run, LongStream.range(nextId - records, nextId).toArray());
  }

  /** Ends the running runs and starts another. */
  long run(String askedBy) {
    history
        .running()
        .forEach(run -> history.change(run.toBuilder().setStatus(RunRecord.Status.CANCELLED)));
    return alongside(askedBy, Question.newBuilder()).getQuestion().getRun();
  }

  RunRecord alongside(String askedBy, Question.Builder question) {
    long id = history.runs(1).stream().mapToLong(run -> run.getQuestion().getRun()).sum() + 1;
    boolean cuts = question.getSnapshot() == 0;
    long snapshot = cuts ? Math.max(id, lastSnapshot + 1) : question.getSnapshot();
    lastSnapshot = Math.max(lastSnapshot, snapshot);
    var tally = RunTally.newBuilder();
    members.forEach(member -> tally.addBanksBuilder().setBank(member));
    RunRecord.Builder run =
        RunRecord.newBuilder()
            .setTally(tally)
            .setQuestion(question.clone().setRun(id).setSnapshot(snapshot))
            .setOwnSnapshot(cuts)
            .setRequestedBy(askedBy)
            .setDeadline(now.plus(ledgerError).plus(DEADLINE).toEpochMilli())
            .setRequestedAt(now.plus(ledgerError).toEpochMilli());
    if (askedBy.equals(Ledger.SCHEDULE)) {
      // The schedule starts a night's runs at one instant.
      if (!now.plus(ledgerError).equals(nightAt)) {
        nightAt = now.plus(ledgerError);
        night = snapshot;
        settings.clearNightRuns();
      }
      settings.addNightRuns(id);
      run.setNight(night).setScheduledNight(true);
    } else {
      Nights.stamp(run, run.getQuestion(), settings.build(), history, Ledger.FORMAT);
    }
    privacy.hearClock(run.getRequestedAt());
    history.change(run.setRoutine(history.isRoutine(run.build())));
    return history.run(id).orElseThrow();
  }

  /** Ends a run now, with the counts that the ledger would have of this bank and the next. */
  void end(long run, long disclosed, long byOther) {
    RunRecord.Builder ended = history.run(run).orElseThrow().toBuilder();
    ended.getTallyBuilder().getBanksBuilder(0).setDisclosedRecords(disclosed);
    ended.getTallyBuilder().getBanksBuilder(1).setDisclosedRecords(byOther);
    history.change(
        ended
            .setStatus(RunRecord.Status.CANCELLED)
            .setDeadline(ended.getRequestedAt() + Duration.ofHours(20).toMillis())
            .setEndedAt(now.plus(ledgerError).toEpochMilli()));
  }

  /** How many of these ids may leave. */
  int record(long run, long... ids) {
    int cleared = privacy.limits().record(run, candidates(ids(ids)), RECORDS);
    reply(run);
    return cleared;
  }

  /** Whether the bank answers so many points in all. */
  boolean answers(long run, long points) {
    boolean answered = privacy.limits().chargePoints(run, points).isEmpty();
    reply(run);
    return answered;
  }

  private void reply(long run) {
    BankReply.Builder reply = BankReply.newBuilder();
    reply.getAdvanceBuilder().getBatchBuilder().addTokens(0);
    privacy.limits().beforeSending(run, reply.build(), spent -> ledger.add("a", spent));
  }

  void commit(long run) {
    history.change(
        history.run(run).orElseThrow().toBuilder().setStatus(RunRecord.Status.COMMITTED));
  }

  /** All with the same values. */
  static List<Candidate> candidates(List<RecordId> ids) {
    return ids.stream().map(id -> new Candidate(id, 0)).toList();
  }

  static List<RecordId> ids(long... ids) {
    return LongStream.of(ids).mapToObj(RecordId::of).toList();
  }

  void set(Policy.Edit edit) {
    privacy.edit(edit.toMessage(randomLong()), "ann");
  }

  /** An edit as the API takes it, with single quotes. */
  void set(String json) {
    set(JsonMapper.shared().readValue(json.replace('\'', '"'), Policy.Edit.class));
  }

  DisclosureReports reports() {
    return new DisclosureReports(
        privacy,
        history,
        () -> Schema.numbered(1, false),
        _ -> true,
        () -> OptionalLong.of(RECORDS));
  }

  @Override
  public void register(StateMachine registered) {
    machine = registered;
  }

  @Override
  public BulkFiles files(String name) {
    return files;
  }

  @Override
  public ByteString submit(StateMachine to, int level, ByteString command, Duration timeout) {
    Runnable other = meanwhile;
    meanwhile = () -> {};
    other.run();
    commands.add(command);
    if (cutOff) {
      cutOff = false;
      throw new Unavailable("No leader has answered.");
    }
    return to.apply(commands.size(), command);
  }

  @Override
  public Map<Integer, Instant> peerClocks(Duration timeout) {
    return hasPeers ? Map.of(1, now, 2, now) : Map.of();
  }

  @Override
  public void catchUp(Duration timeout) {}

  @Override
  public long leaderTerm() {
    return leads ? 1 : 0;
  }

  @Override
  public Optional<String> leader() {
    return Optional.of("node-1");
  }

  @Override
  public long nanos() {
    return passed.toNanos();
  }

  @Override
  public Instant now() {
    return now.plus(ownError);
  }

  @Override
  public long randomLong() {
    return threads.randomLong();
  }

  @Override
  public <T> CompletableFuture<T> fork(String name, Callable<T> task) {
    return threads.fork(name, task);
  }

  @Override
  public void start(String name, Runnable task) {
    threads.start(name, task);
  }

  /** Patient, so that a busy machine fails no test. */
  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    return threads.await(future, Duration.ofHours(12));
  }

  @Override
  public void parallel(int count, IntConsumer task) {
    threads.parallel(count, task);
  }

  @Override
  public int cores() {
    return 1;
  }
}
