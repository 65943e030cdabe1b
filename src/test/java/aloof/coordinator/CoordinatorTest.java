package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.HeldLink;
import aloof.ledger.Ledger;
import aloof.ledger.RunResult;
import aloof.ledger.TestLedger;
import aloof.link.TrustLog;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.AdmitBank;
import aloof.proto.BankReport;
import aloof.proto.ChangeSettings;
import aloof.proto.CutSnapshot;
import aloof.proto.FromBank;
import aloof.proto.HistoryPage;
import aloof.proto.Invariant;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.proto.LinkHello;
import aloof.proto.PositionMark;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.proto.RunTally;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.proto.SignedNote;
import aloof.proto.SignedNotes;
import aloof.proto.SnapshotRecord;
import aloof.proto.SnapshotRecord.State;
import aloof.proto.StartRun;
import aloof.proto.SyncReply;
import aloof.proto.SyncRequest;
import aloof.proto.TakeOver;
import aloof.proto.ToBank;
import aloof.proto.TrustNote;
import aloof.raft.MemoryLog;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Dialer;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.testing.KnownBug;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A coordinator in virtual time, with the test playing the gateways. */
class CoordinatorTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);

  private final Simulation sim = new Simulation(1);
  private final SimNetwork network = new SimNetwork(sim);
  private final SimProcess client = sim.process("client");
  private final SimProcess process = sim.process("coordinator");
  private final MemoryLog log = new MemoryLog();
  private final TrustLog trust = new TrustLog(log, _ -> true);
  private Coordinator coordinator;
  private ConsortiumClient operator;

  private final class Played {
    final HeldLink<ToBank> link;
    final Consumer<FromBank> inbound;

    Played(String bank, UnaryOperator<LinkHello.Builder> change, SignedNote... own) {
      link = new HeldLink<>(new Caller(Role.GATEWAY, bank, bank + "-node"));
      inbound = coordinator.accept(link);
      for (SignedNote note : own) {
        inbound.accept(
            FromBank.newBuilder().setTrust(SignedNotes.newBuilder().addNotes(note)).build());
      }
      var hello = LinkHello.newBuilder().setVersion(Dialer.VERSION).setSchema(SCHEMA.toMessage());
      inbound.accept(FromBank.newBuilder().setHello(change.apply(hello.setTerm(5))).build());
      sim.runFor(Duration.ofSeconds(1));
      inbound.accept(FromBank.newBuilder().setReport(BankReport.getDefaultInstance()).build());
      sim.runFor(Duration.ofMillis(1));
    }

    Played(String bank) {
      this(bank, hello -> hello);
    }

    /** Answers the next sync, pinning everything at one position. */
    SyncRequest sync(long position) {
      ToBank request = link.take(sim, ToBank::hasSync);
      var reply = SyncReply.newBuilder().setRevision(request.getSync().getPage().getRevision());
      request.getSync().getPinList().forEach(_ -> reply.addPinsBuilder().setPosition(position));
      inbound.accept(FromBank.newBuilder().setCall(request.getCall()).setSynced(reply).build());
      return request.getSync();
    }

    void answer(Predicate<ToBank> request, FromBank.Builder answer) {
      inbound.accept(answer.setCall(link.take(sim, request).getCall()).build());
    }

    ToBank ask(LeaderRequest.Builder request) {
      inbound.accept(FromBank.newBuilder().setCall(-1).setRequest(request).build());
      return link.take(sim, answer -> answer.getCall() == -1);
    }

    String refusal() {
      return link.take(sim, ToBank::hasRefusal).getRefusal();
    }
  }

  @BeforeEach
  void start() {
    var config =
        new Coordinator.Config(
            "coordinator", SCHEMA, new TreeMap<>(Map.of("a", "", "b", "")), List::of);
    var port = network.attach(process, "coordinator:1", new Caller(Role.COORDINATOR, "", "c"));
    coordinator = new Coordinator(config, log, trust, port, port, process);
    coordinator.start();
    operator =
        new ConsortiumClient(
            network.attach(client, "client:1", new Caller(Role.OPERATOR, "", "client")),
            List.of("coordinator:1"),
            client);
  }

  private CompletableFuture<SnapshotRecord> cut(Duration deadline) {
    var cut = client.fork("cut", () -> operator.snapshot(operator.newKey(), deadline));
    sim.runFor(Duration.ofSeconds(1));
    return cut;
  }

  @Test
  void aStaleGatewayNeverDisplacesTheRealOne() {
    Played real = new Played("a");
    Played stale = new Played("a", hello -> hello.setTerm(4));
    real.answer(ToBank::hasConfirm, FromBank.newBuilder().setConfirmed(false));
    sim.runFor(Duration.ofMillis(1));
    assertTrue(stale.link.closed().isDone());
    assertFalse(real.link.closed().isDone());

    Played successor = new Played("a", hello -> hello.setTerm(6));
    assertFalse(real.link.closed().isDone(), "A second of silence is only a slow link.");
    sim.runFor(Duration.ofSeconds(6));
    assertFalse(successor.link.closed().isDone());
    assertTrue(real.link.closed().isDone());
  }

  @Test
  void refusesAStrangerAnotherSchemaAnotherVersionAndAnotherLedger() {
    var scaled = SCHEMA.toMessage().toBuilder().setScales(1, 100);
    assertTrue(new Played("c").refusal().contains("not a member"));
    assertTrue(new Played("a", hello -> hello.setSchema(scaled)).refusal().contains("schema"));
    assertTrue(new Played("a", hello -> hello.setVersion(99)).refusal().contains("version 99"));
    assertTrue(new Played("a", hello -> hello.setLedgerId(2)).refusal().contains("another ledger"));
    assertEquals(List.of("a", "b"), operator.overview().getUnreachableList());
  }

  @Test
  void aLostLedgersMemberIsHeardWhateverSchemaItJoinedUnder() {
    var later = SCHEMA.toMessage().toBuilder().setScales(1, 100);
    assertEquals(
        Strangers.REFUSAL,
        new Played("a", hello -> hello.setLedgerId(2).setSchema(later)).refusal());
  }

  @Test
  void emptiedCoordinatorsMakeNoBankForgetItsLedger() {
    Played stranger = new Played("a", hello -> hello.setLedgerId(2));
    assertFalse(stranger.link.take(sim, ToBank::hasRefusal).getStartOver());
  }

  @Test
  void anEmptiedLedgerTakesItsRevocationsBackFromABankThatItRefuses() {
    var note = Authority.create("").sign(TrustNote.newBuilder().setShared(true).build());
    Played bank = new Played("a", hello -> hello.setLedgerId(2));
    bank.inbound.accept(
        FromBank.newBuilder().setTrust(SignedNotes.newBuilder().addNotes(note)).build());
    sim.runFor(Duration.ofSeconds(1));
    assertTrue(bank.refusal().contains("another ledger"));
    assertEquals(List.of(note), trust.notes());
  }

  @Test
  void aCopyThatWaitsBringsItsRevocationsOnlyToALedgerThatHasLostThem() {
    var note = Authority.create("a").sign(TrustNote.newBuilder().setShared(true).build());
    Ledger ledger = coordinator.ledger();
    long id = ledger.history().ledgerId();
    UnaryOperator<LinkHello.Builder> moved =
        hello -> hello.setLedgerId(id).setCopy(7).setIncarnation(7).setWasLinked(true);
    var _ = new Played("a", moved, note);
    assertEquals(List.of(), trust.notes());

    sim.runFor(Duration.ofSeconds(30));
    ledger.restore(ledger.merge(ledger.save()));
    log.leads = false;
    sim.runFor(Duration.ofSeconds(1));
    log.leads = true;
    sim.runFor(Duration.ofSeconds(5));
    var _ = new Played("a", hello -> moved.apply(hello).setWasLinked(false), note);
    assertEquals(List.of(), trust.notes());
    var _ = new Played("a", moved, note);
    assertEquals(List.of(note), trust.notes());
  }

  @Test
  void onlyTheHubsOwnFolderGivesABankAnotherAuthority() {
    var own =
        new ConsortiumClient(
            network.attach(client, "folder", Caller.ownClient("")),
            List.of("coordinator:1"),
            client);
    AdmitBank.Builder first = withNewAuthority("c");
    operator.change(ChangeSettings.newBuilder().setAdmit(first).build());
    operator.change(ChangeSettings.newBuilder().setRemove("c").build());
    for (boolean replace : List.of(false, true)) {
      var swap = ChangeSettings.newBuilder().setAdmit(withNewAuthority("c").setReplace(replace));
      assertThrows(Refusal.class, () -> operator.change(swap.build()));
    }
    operator.change(ChangeSettings.newBuilder().setAdmit(first).build());
    own.change(
        ChangeSettings.newBuilder().setAdmit(withNewAuthority("c").setReplace(true)).build());
  }

  private static AdmitBank.Builder withNewAuthority(String bank) {
    return AdmitBank.newBuilder()
        .setName(bank)
        .setAuthority(Pem.of(Authority.create(bank).own().chain()));
  }

  @Test
  void aMemberLinksThoughTheSchemaItJoinedUnderWasWithdrawnAfterARestore() {
    var joined = SCHEMA.toMessage().toBuilder().setScales(1, 100);
    operator.change(ChangeSettings.newBuilder().setSchema(joined).build());
    operator.change(ChangeSettings.newBuilder().setSchema(joined.clone().setScales(1, 7)).build());
    long ledger = coordinator.ledger().history().ledgerId();

    var _ = new Played("a", hello -> hello.setSchema(joined).setLedgerId(ledger));
    assertEquals(List.of("b"), operator.overview().getUnreachableList());
    assertTrue(new Played("b", hello -> hello.setSchema(joined)).refusal().contains("schema"));
  }

  private void assertShutOutBy(UnaryOperator<LinkHello.Builder> history) {
    assertTrue(new Played("a", history).refusal().contains("later history"));
    assertTrue(new Played("b").refusal().contains("shut out for good"));
    assertTrue(assertThrows(Refusal.class, operator::overview).getMessage().contains("a holds"));
  }

  @Test
  void aLedgerThatABankIsAheadOfStopsForGood() {
    assertShutOutBy(hello -> hello.setRevision(99));
  }

  @Test
  void soDoesOneThatHasReachedTheBanksRevisionByAnotherHistory() {
    var _ = cut(Duration.ofMinutes(1));
    assertShutOutBy(hello -> hello.setRevision(2).setAuthor(77));
  }

  @Test
  void aDrillsBankThatHasMetTheDrillsLedgerDoesNotStopThisOne() {
    new Played("a", hello -> hello.setIncarnation(1)).link.close();
    sim.runFor(Duration.ofMinutes(1));
    Played drill =
        new Played("a", hello -> hello.setIncarnation(2).setRestored(true).setRevision(99));
    assertTrue(drill.refusal().contains("later history"));
    assertFalse(new Played("a", hello -> hello.setIncarnation(1)).link.closed().isDone());
    assertEquals(List.of("b"), operator.overview().getUnreachableList());
  }

  @Test
  void aRestoreTakesOverOnlyOnTheOperatorsWord() {
    Played live = new Played("a", hello -> hello.setIncarnation(1));
    sim.runFor(Duration.ofMinutes(1));
    live.link.close();
    UnaryOperator<LinkHello.Builder> restored = hello -> hello.setIncarnation(2).setRestored(true);
    new Played("a", restored).link.take(sim, ToBank::hasWait);
    sim.runFor(Duration.ofMinutes(10));
    new Played("a", restored).link.take(sim, ToBank::hasWait);

    new Played("a", hello -> restored.apply(hello).setWaiting(true));
    operator.change(
        ChangeSettings.newBuilder().setTakeOver(TakeOver.newBuilder().setBank("a")).build());
    new Played("a", restored).link.take(sim, ToBank::hasWelcome);
    new Played("a", hello -> hello.setIncarnation(1).setTerm(99))
        .link.take(sim, ToBank::hasShutOut);
  }

  @Test
  void aCopyThatNeverHeldAnythingGivesWayToOneWithALoad() {
    Played drill = new Played("a", hello -> hello.setIncarnation(1));
    PositionMark load = PositionMark.newBuilder().setPosition(2).setStamp(7).build();
    new Played("a", hello -> hello.setIncarnation(2).setMark(load));
    assertTrue(drill.link.closed().isDone());
    new Played("a", hello -> hello.setIncarnation(1)).link.take(sim, ToBank::hasShutOut);
  }

  @Test
  void aBankThatWasAwayPinsTheOpenCutsInOrderAndNotTheAbandonedOne() {
    Played a = new Played("a");
    a.sync(0);
    var first = cut(Duration.ofHours(1));
    a.sync(10);
    var hurried = cut(Duration.ofSeconds(20));
    a.sync(11);
    var third = cut(Duration.ofHours(1));
    a.sync(12);
    assertEquals(List.of("b"), client.join(hurried).getWaitingForList());
    assertEquals(State.ABANDONED, client.join(hurried).getState());
    assertFalse(first.isDone());

    assertEquals(List.of(1L, 3L), new Played("b").sync(7).getPinList());
    assertEquals(List.of(10L, 7L), client.join(first).getPositionsList());
    assertEquals(List.of(12L, 7L), client.join(third).getPositionsList());
  }

  @Test
  void aSnapshotIsRetiredWhenItsRetentionEndsAndAnAbsentBankHearsOfIt() {
    assertEquals(
        Duration.ofDays(30).toMillis(), operator.overview().getSettings().getRetentionMillis());
    operator.change(ChangeSettings.newBuilder().setRetentionMillis(600_000).build());
    var cut = cut(Duration.ofMinutes(1));
    new Played("a").sync(1);
    Played b = new Played("b");
    HistoryPage known = b.sync(1).getPage();
    b.link.close();
    client.join(cut);
    sim.runFor(Duration.ofSeconds(590));
    assertEquals(State.READY, operator.snapshots(1).getFirst().getState());
    sim.runFor(Duration.ofSeconds(10));
    SyncRequest news =
        new Played(
                "b", hello -> hello.setRevision(known.getRevision()).setAuthor(known.getAuthor()))
            .sync(1);
    assertEquals(State.RETIRED, news.getPage().getSnapshots(0).getState());
  }

  private RunRecord startRun() {
    return startRun("k");
  }

  private RunRecord startRun(String key) {
    return operator.start(
        key, Question.newBuilder().setTop(1).setNeighbors(1).build(), Duration.ofMinutes(1));
  }

  @Test
  void aLateRunNamesTheUnreachableBankThoughAnotherIsBusyAndHasItsWork() {
    RunRecord started = startRun();
    Played a = new Played("a");
    a.sync(1);
    assertEquals(
        started.getQuestion(), a.link.take(sim, ToBank::hasSolve).getSolve().getQuestion());
    RunResult result = operator.await(started, _ -> {});
    assertEquals(RunRecord.Status.INCOMPLETE, result.run().getStatus());
    assertEquals(List.of("b"), result.run().getWaitingForList());
    assertEquals(List.of(), result.list());
  }

  @Test
  void aLateRunNamesTheBusyBanksIfAllAreLinkedAndKeepsTheirOwnCounts() {
    RunRecord started = startRun();
    new Played("a").sync(1);
    Played b = new Played("b");
    b.sync(1);
    var account = RunAccount.newBuilder().setRun(1).setBytesSent(1L << 33).setDisclosedRecords(5);
    b.inbound.accept(FromBank.newBuilder().addAccounts(account).build());
    b.inbound.accept(
        FromBank.newBuilder().addAccounts(account.setBytesSent(1).setDisclosedRecords(4)).build());
    RunRecord run = operator.await(started, _ -> {}).run();
    assertEquals("The deadline passed with a, b still working.", run.getReason());
    assertEquals(List.of("a", "b"), run.getWaitingForList());
    assertEquals(1L << 33, run.getTally().getBanks(1).getBytesSent());
    assertEquals(5, RunResult.disclosedRecords(run));
  }

  @Test
  void aRunThatWaitsForItsTurnNamesNoBankThatOnlyAnEndedRunWaitedFor() {
    var three = StartRun.newBuilder().setKey("three").setDeadlineMillis(60_000);
    // Only this method's lists take turns.
    three.getQuestionBuilder().setMethod(Question.Method.CLASSIC);
    for (int k = 1; k <= 3; k++) {
      three.addQuestionsBuilder().setName("k" + k).setTop(k).setNeighbors(k);
    }
    Played a = new Played("a");
    a.sync(1);
    // No bank is called for a member's run until all are ready.
    a.ask(LeaderRequest.newBuilder().setStart(three));
    a.sync(1);
    new Played("b").sync(1);
    // From here on, b is linked and has yet to answer a sync.
    var _ = new Played("b", hello -> hello.setTerm(6));
    sim.runFor(Duration.ofSeconds(6));
    assertEquals(List.of("a", "b"), operator.cancel(1).getWaitingForList());
    sim.runFor(Duration.ofSeconds(1));
    assertEquals(List.of("b"), operator.cancel(3).getWaitingForList());
  }

  private RunTally tallyAtEnd(RunRecord started) {
    return operator.await(started, _ -> {}).run().getTally();
  }

  @Test
  void overlappingRunsCountNoByteTwice() {
    List<RunRecord> runs = List.of(startRun("one"), startRun("two"));
    Played a = new Played("a");
    a.sync(1);
    a.link.send(ToBank.newBuilder().setUnavailable("x".repeat(100_000)).build());
    log.replicationBytes += 1000;
    List<RunTally> tallies = runs.stream().map(this::tallyAtEnd).toList();
    long received = tallies.stream().mapToLong(tally -> tally.getBanks(0).getBytesReceived()).sum();
    assertTrue(received >= 99_000 && received < 102_000, received + " bytes");
    assertEquals(1000, tallies.stream().mapToLong(RunTally::getReplicationBytes).sum());
  }

  @Test
  void aRunCountsItsLastWrite() {
    log.seating =
        Seating.newBuilder()
            .addAllHolders(Collections.nCopies(3, SeatHolder.getDefaultInstance()))
            .build();
    RunRecord run = operator.await(startRun(), _ -> {}).run();
    assertTrue(run.getTally().getReplicationBytes() >= 2L * run.getReason().length());
  }

  @Test
  void aFailureOfBothEndsInMidRoundKeepsTheBytes() {
    RunTally tally = tallyAfterBothEndsFail(Duration.ofSeconds(1));
    assertTrue(tally.getBanks(0).getBytesReceived() >= 500_000, tally.toString());
    assertEquals(1000, tally.getReplicationBytes());
  }

  @Test
  void aRunThatLostTheBytesOfItsLastMomentSaysAtLeast() {
    assertIsALowerBound(tallyAfterBothEndsFail(Duration.ZERO));
  }

  @Test
  void aFailureOfBothEndsLosesNoBytesFromBeforeItsLastSecond() {
    RunRecord started = startRun();
    Played a = new Played("a");
    a.sync(1);
    for (Duration untilNext :
        List.of(Duration.ofSeconds(1), Duration.ofSeconds(1), Duration.ZERO)) {
      a.link.send(ToBank.newBuilder().setUnavailable("x".repeat(500_000)).build());
      log.replicationBytes += 1000;
      sim.runFor(untilNext);
    }
    a.link.close();
    log.leads = false;
    sim.runFor(Duration.ofSeconds(15));
    log.leads = true;
    RunTally tally = tallyAtEnd(started);
    long replicated = tally.getReplicationBytes();
    long received = tally.getBanks(0).getBytesReceived();
    assertTrue(replicated >= 2000 && replicated <= 3000, tally.toString());
    assertTrue(received >= 1_000_000 && received < 1_510_000, tally.toString());
  }

  private static void assertIsALowerBound(RunTally tally) {
    assertTrue(tally.getBytesAtLeast() && tally.getReplicationBytes() <= 1000, tally.toString());
  }

  private RunTally tallyAfterBothEndsFail(Duration untilTheyFail) {
    RunRecord started = startRun();
    Played a = new Played("a");
    a.sync(1);
    a.link.send(ToBank.newBuilder().setUnavailable("x".repeat(500_000)).build());
    log.replicationBytes += 1000;
    sim.runFor(untilTheyFail);
    a.link.close();
    log.leads = false;
    sim.runFor(Duration.ofSeconds(15));
    log.leads = true;
    return tallyAtEnd(started);
  }

  @Test
  void onlyARunWhoseLeaderAndLinksHeldCallsItsBytesExact() {
    Played a = new Played("a");
    var _ = new Played("b");
    sim.runFor(Duration.ofSeconds(1));
    long calm = startRun().getQuestion().getRun();
    assertFalse(operator.cancel(calm).getTally().getBytesAtLeast());

    long redialed = startRun("again").getQuestion().getRun();
    a.link.close();
    var _ = new Played("a");
    sim.runFor(Duration.ofSeconds(1));
    assertTrue(operator.cancel(redialed).getTally().getBytesAtLeast());
  }

  @Test
  void aRunThatLostReplicatedBytesInAFailoverSaysAtLeast() {
    RunRecord started = startRun();
    sim.runFor(Duration.ofSeconds(1));
    log.replicationBytes += 1000;
    log.leads = false;
    sim.runFor(Duration.ofSeconds(15));
    log.leads = true;
    assertIsALowerBound(tallyAtEnd(started));
  }

  /** The run must end long before its deadline, although bank b is away. */
  private String failure(RunRecord started) {
    RunRecord run = operator.await(started, _ -> {}).run();
    assertEquals(RunRecord.Status.FAILED, run.getStatus());
    assertTrue(run.getEndedAt() - run.getRequestedAt() < 10_000);
    return run.getReason();
  }

  @Test
  void aBanksBrokenInvariantFailsTheRunAtOnceAndIsNamed() {
    sim.expectBugs();
    RunRecord started = startRun();
    Played a = new Played("a");
    a.sync(1);
    a.answer(ToBank::hasSolve, FromBank.newBuilder().setBroken(Invariant.RECORD_LOST));
    assertTrue(
        failure(started).contains("a record is lost between its shard and its gateway at a."));
  }

  @Test
  void soDoesOneThatKeepsItFromPinningTheSnapshot() {
    sim.expectBugs();
    RunRecord started = startRun();
    new Played("a")
        .answer(ToBank::hasSync, FromBank.newBuilder().setBroken(Invariant.UNEXPECTED_ERROR));
    assertTrue(failure(started).contains("an unexpected error occurred at a."));
  }

  @Test
  void soDoesAnAnswerOfTheWrongKind() {
    sim.expectBugs();
    RunRecord started = startRun();
    Played a = new Played("a");
    a.sync(1);
    a.answer(ToBank::hasSolve, FromBank.newBuilder().setSynced(SyncReply.getDefaultInstance()));
    assertTrue(failure(started).contains("an answer doesn't match its question at a."));
  }

  @Test
  void aBankMayNotChangeTheRetention() {
    Played a = new Played("a");
    var change = ChangeSettings.newBuilder().setKey("k").setRetentionMillis(1000);
    a.inbound.accept(
        FromBank.newBuilder().setRequest(LeaderRequest.newBuilder().setSettings(change)).build());
    assertTrue(a.refusal().contains("operator"));
  }

  @Test
  void aClientGivesUpOnSilenceWithOneSentence() {
    network.isolate("coordinator");
    assertEquals(
        "No coordinator can be reached through coordinator:1.",
        assertThrows(Unavailable.class, operator::overview).getMessage());
  }

  @Test
  void aBankMayCancelOnlyItsOwnRuns() {
    long operators = startRun().getQuestion().getRun();
    Played a = new Played("a");
    Played b = new Played("b");
    var start = StartRun.newBuilder().setKey("k").setDeadlineMillis(60_000);
    start.getQuestionBuilder().setTop(1).setNeighbors(1);
    long own =
        a.ask(LeaderRequest.newBuilder().setStart(start))
            .getReply()
            .getRuns(0)
            .getQuestion()
            .getRun();

    assertTrue(
        a.ask(LeaderRequest.newBuilder().setCancel(operators)).getRefusal().contains("Only"));
    assertTrue(b.ask(LeaderRequest.newBuilder().setCancel(own)).getRefusal().contains("Only"));
    assertEquals(2, operator.overview().getRunningCount());
    a.ask(LeaderRequest.newBuilder().setCancel(own));
    assertEquals("a cancelled the run.", operator.result(own).run().getReason());
  }

  private static LeaderRequest.Builder startOn(long snapshot, String key) {
    var question = Question.newBuilder().setTop(1).setNeighbors(1).setSnapshot(snapshot);
    return LeaderRequest.newBuilder()
        .setStart(
            StartRun.newBuilder().setKey(key).setQuestion(question).setDeadlineMillis(60_000));
  }

  @Test
  void onlyTheOperatorCutsSnapshotsWithoutLimit() {
    Played a = new Played("a");
    assertTrue(a.ask(startOn(0, "first")).hasReply());
    var cut = CutSnapshot.newBuilder().setDeadlineMillis(60_000);
    var command =
        LeaderTerm.command()
            .setFormat(Ledger.FORMAT)
            .setTerm(log.leaderTerm())
            .setNow(process.now().toEpochMilli())
            .setRequestedBy("a");
    for (int i = 1; i < RequestHandler.MAX_KEPT_FOR_MEMBERS; i++) {
      coordinator.ledger().apply(i, command.setCut(cut.setKey("" + i)).build().toByteString());
    }
    var another = LeaderRequest.newBuilder().setCut(cut.setKey("another"));
    assertTrue(a.ask(another).getRefusal().contains("10,000"));
    assertTrue(a.ask(startOn(0, "second")).getRefusal().contains("10,000"));
    assertTrue(a.ask(startOn(0, "first")).hasReply(), "a repeat");
    assertTrue(a.ask(startOn(1, "second")).hasReply());
    Question fresh = startOn(0, "").getStart().getQuestion();
    assertEquals(
        10_001, operator.start("own", fresh, Duration.ofMinutes(1)).getQuestion().getSnapshot());
  }

  private void restore(ByteString backup) {
    log.lastRestore++;
    coordinator.ledger().restore(coordinator.ledger().merge(backup));
    sim.runFor(Duration.ofSeconds(2));
  }

  private ByteString backupWithASnapshot() {
    var cut = cut(Duration.ofMinutes(1));
    List<Played> banks = List.of(new Played("a"), new Played("b"));
    banks.forEach(bank -> bank.sync(1));
    client.join(cut);
    banks.forEach(bank -> bank.link.close());
    return coordinator.ledger().save();
  }

  @Test
  void aSnapshotThatARestoreHasReplacedIsNotTakenForTheBackups() {
    operator.overview();
    ByteString empty = coordinator.ledger().save();
    ByteString backup = backupWithASnapshot();
    coordinator.ledger().restore(empty);
    var cut = cut(Duration.ofMinutes(1));
    restore(backup);
    assertThrows(Unavailable.class, () -> client.join(cut));
  }

  @Test
  void aRestoreRetiresNothingBeforeTheOperatorHasSetTheRetention() {
    ChangeSettings minute = ChangeSettings.newBuilder().setRetentionMillis(60_000).build();
    operator.change(minute);
    restore(backupWithASnapshot());
    sim.runFor(Duration.ofMinutes(5));
    assertEquals(State.READY, operator.snapshots(1).getFirst().getState());
    operator.change(minute);
    sim.runFor(Duration.ofSeconds(1));
    assertEquals(State.RETIRED, operator.snapshots(1).getFirst().getState());
  }

  @Test
  void noBankIsWelcomedBeforeARestoredLedgerDoubtsIt() {
    operator.overview();
    ByteString backup = coordinator.ledger().save();
    log.lastRestore++;
    coordinator.ledger().restore(coordinator.ledger().merge(backup));
    Played early = new Played("a");
    assertEquals(List.of(), early.link.sent.stream().filter(ToBank::hasWelcome).toList());
    assertTrue(early.link.closed().isDone());
    ToBank welcome = new Played("a").link.take(sim, ToBank::hasWelcome);
    assertTrue(welcome.getWelcome().getIncarnations().hasAwaited());
  }

  @Test
  void aRestoredLedgerTakesABankFromOneWhoseClockWasAhead() {
    operator.overview();
    restore(coordinator.ledger().save());
    long ahead = process.now().plus(Duration.ofHours(1)).toEpochMilli();
    Played a = new Played("a", hello -> hello.setRevision(ahead).setAuthor(77));
    assertTrue(a.link.take(sim, ToBank::hasWelcome).getRevision() > ahead);
  }

  @Test
  void aRestoredLedgerStillGivesWayToOneThatWasRestoredLater() {
    operator.overview();
    restore(coordinator.ledger().save());
    sim.runFor(Duration.ofMinutes(1));
    assertShutOutBy(hello -> hello.setRevision(process.now().minusSeconds(5).toEpochMilli()));
  }

  @Test
  void aLeaderWhoseClockIsAheadOfTheOthersNeitherBeginsTheNightNorEndsARun() {
    log.peerClocks = () -> Map.of(1, client.now(), 2, client.now());
    expectAClockThatIsAheadToChangeNothing();
  }

  @Test
  @KnownBug("nights-failover-to-fast-clock-skips-night")
  void norDoesOneThatIsAlone() {
    expectAClockThatIsAheadToChangeNothing();
  }

  private void expectAClockThatIsAheadToChangeNothing() {
    var time = client.now().plus(Duration.ofHours(2)).truncatedTo(ChronoUnit.MINUTES);
    var change = ChangeSettings.newBuilder();
    change
        .getScheduleBuilder()
        .setTime(time.atZone(ZoneOffset.UTC).toLocalTime().toString())
        .setZone("UTC")
        .setDeadlineMillis(60_000)
        .setQuestion(Question.newBuilder().setTop(1).setNeighbors(1));
    operator.change(change.build());
    startRun();
    sim.runFor(Duration.ofSeconds(2));
    process.skew(Duration.ofHours(9));
    sim.runFor(Duration.ofSeconds(30));
    assertEquals(
        List.of(RunRecord.Status.RUNNING),
        operator.runs(9).stream().map(RunRecord::getStatus).toList());
    sim.runFor(Duration.ofHours(2));
    assertEquals(time.getEpochSecond(), operator.runs(1).getFirst().getRequestedAt() / 1000);
  }

  @Test
  void aNewMemberIsToldNothingOfEarlierRuns() {
    long run = startRun().getQuestion().getRun();
    operator.change(
        ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName("c")).build());
    Played c = new Played("c");
    assertTrue(c.ask(LeaderRequest.newBuilder().setResult(run)).hasRefusal());
    var nothing =
        ToBank.newBuilder().setCall(-1).setReply(LeaderReply.getDefaultInstance()).build();
    assertEquals(nothing, c.ask(LeaderRequest.newBuilder().setWatchRun(run)));
    assertEquals(nothing, c.ask(LeaderRequest.newBuilder().setWatchSnapshot(1)));
    assertEquals(
        LeaderReply.getDefaultInstance(), c.ask(LeaderRequest.newBuilder().setRuns(9)).getReply());
    assertEquals(
        0,
        c.ask(LeaderRequest.newBuilder().setOverview(true))
            .getReply()
            .getOverview()
            .getRunningCount());
  }

  @Test
  void theListCommittedLastIsFoundBehindManyRuns() {
    operator.overview();
    TestLedger other = new TestLedger(log.files(Ledger.NAME));
    long listed = other.commit(other.start(Ledger.OPERATOR, TestLedger.top(2)));
    other.crowd();
    restore(other.ledger.save());
    assertEquals(listed, operator.committedLast().orElseThrow().run().getQuestion().getRun());
  }
}
