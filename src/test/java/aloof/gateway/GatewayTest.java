package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.store.Memory;
import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.Members;
import aloof.ledger.RunResult;
import aloof.ledger.Stored;
import aloof.link.TrustLog;
import aloof.model.Entry;
import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.node.BankNode;
import aloof.proto.AgreedList;
import aloof.proto.AgreedQuestion;
import aloof.proto.BankFault;
import aloof.proto.BankPolicy;
import aloof.proto.BankProgress;
import aloof.proto.BankReply;
import aloof.proto.BankReport;
import aloof.proto.BankRequest;
import aloof.proto.BankSpending;
import aloof.proto.BankTally;
import aloof.proto.CatalogHead;
import aloof.proto.FromBank;
import aloof.proto.HistoryIndex;
import aloof.proto.HistoryPage;
import aloof.proto.Identify;
import aloof.proto.Incarnations;
import aloof.proto.LedgerCommand;
import aloof.proto.LinkHello;
import aloof.proto.Points;
import aloof.proto.PositionMark;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.proto.RunTally;
import aloof.proto.SchemaChange;
import aloof.proto.Seating;
import aloof.proto.SignedNotes;
import aloof.proto.SnapshotRecord;
import aloof.proto.SyncRequest;
import aloof.proto.ToBank;
import aloof.proto.TrustNote;
import aloof.raft.MemoryFiles;
import aloof.raft.MemoryLog;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.solve.bank.DisclosureLog.Candidate;
import aloof.solve.bank.Notary;
import aloof.solve.protocol.BrokenInvariant;
import aloof.storage.catalog.BankConfig;
import aloof.storage.piece.FileDisk;
import aloof.testing.KnownBug;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A one-node bank in virtual time, with the test playing the coordinators. */
class GatewayTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);
  private static final Question QUESTION =
      Question.newBuilder().setRun(1).setSnapshot(1).setTop(1).setNeighbors(1).build();

  private record Dial(HeldLink<FromBank> link, Consumer<ToBank> receiver) {}

  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("node");
  private final Map<String, Dial> dials = new TreeMap<>();
  private final History ledger = new History(new MemoryFiles());
  private final MemoryLog log = new MemoryLog();
  private final TrustLog trust = new TrustLog(log, _ -> true);
  private final MemoryTokens tokens = new MemoryTokens();
  private final BankSpending.Builder spent = BankSpending.newBuilder();
  private BankProgress known = BankProgress.getDefaultInstance();
  private BankNode node;
  private Gateway gateway;
  private PositionMark pin = PositionMark.getDefaultInstance();
  private Dial leader;

  @BeforeEach
  void start(@TempDir Path dir) {
    var port = new SimNetwork(sim).attach(process, "node:1", new Caller(Role.GATEWAY, "a", "node"));

    List<String> members = List.of("node:1");
    var config = new BankConfig("a", SCHEMA, new TreeMap<>(Map.of("node", "node:1")), members);
    node =
        new BankNode(
            config,
            "node",
            "node:1",
            new FileDisk(dir.resolve("pieces")),
            new FileDisk(dir.resolve("index")),
            new Memory(),
            log,
            port,
            port,
            process);
    gateway =
        new Gateway(
            new Gateway.Config(
                "a",
                SCHEMA,
                config::members,
                List.of("c1", "c2"),
                OptionalLong.empty(),
                false,
                dir),
            log,
            node.bank(),
            new Incarnation("a", CopyId.FIRST, true, log, process),
            tokens,
            (address, receiver) -> {
              var link = new HeldLink<FromBank>(new Caller(Role.COORDINATOR, "", address));
              dials.put(address, new Dial(link, receiver));
              return link;
            },
            port,
            port,
            process,
            trust,
            _ -> Notary.NONE,
            _ -> {});
    node.start();
    gateway.start();
    ledger.found(7);
    welcome("c2");
  }

  private LinkHello welcome(String coordinator) {
    sim.runFor(Duration.ofSeconds(1));
    leader = dials.get(coordinator);
    LinkHello hello = leader.link.take(sim, FromBank::hasHello).getHello();
    leader.receiver.accept(ToBank.newBuilder().setWelcome(known).setSpent(spent).build());
    sim.runFor(Duration.ofMillis(1));
    return hello;
  }

  private FromBank call(ToBank.Builder request) {
    leader.receiver.accept(request.setCall(9).build());
    return leader.link.take(sim, message -> message.getCall() == 9);
  }

  private FromBank sync(Long... pins) {
    var sync =
        SyncRequest.newBuilder().setPage(ledger.page("a", 0, 1 << 20)).addAllPin(List.of(pins));
    return call(ToBank.newBuilder().setSync(sync));
  }

  private FromBank solve(Question question) {
    return call(
        ToBank.newBuilder().setSolve(BankRequest.newBuilder().setQuestion(question)).setPin(pin));
  }

  private RunRecord.Builder run() {
    return RunRecord.newBuilder()
        .setQuestion(QUESTION)
        .setRequestedBy(Ledger.OPERATOR)
        .setTally(RunTally.newBuilder().addBanks(BankTally.newBuilder().setBank("a")))
        .setRequestedAt(process.now().toEpochMilli())
        .setDeadline(process.now().plusSeconds(60).toEpochMilli());
  }

  @Test
  void keepsOnlyTheLinkToTheLeaderAndDialsAgainWhenItBreaks() {
    assertTrue(
        sim.runUntil(gateway::linked, Duration.ofMillis(90))
            && dials.get("c1").link.closed().isDone());
    ledger.change(run());
    sync();
    leader.link.close();
    LinkHello hello = welcome("c1");
    assertEquals(1, hello.getRevision());
    assertEquals(7, hello.getLedgerId());
    assertTrue(gateway.bankLinked());
  }

  @Test
  void givesTheConsortiumsRevocationsBackWithEachHello() {
    var notes =
        SignedNotes.newBuilder()
            .addNotes(Authority.create("").sign(TrustNote.newBuilder().setShared(true).build()))
            .build();
    leader.receiver.accept(ToBank.newBuilder().setTrust(notes).build());
    sim.runFor(Duration.ofSeconds(1));
    leader.link.close();
    sim.runFor(Duration.ofSeconds(1));
    assertEquals(notes, dials.get("c1").link.take(sim, FromBank::hasTrust).getTrust());
  }

  @Test
  void offersItsOwnRevocationsBeforeEachHello() {
    var notes =
        SignedNotes.newBuilder()
            .addNotes(Authority.create("a").sign(TrustNote.newBuilder().setShared(true).build()))
            .build();
    leader.receiver.accept(ToBank.newBuilder().setTrust(notes).build());
    sim.runFor(Duration.ofSeconds(1));
    leader.link.close();
    sim.runFor(Duration.ofSeconds(1));
    assertEquals(notes, dials.get("c1").link.take(sim, _ -> true).getTrust());
  }

  @Test
  void aRestoreShutsTheGateUntilALedgerHasNoDoubtOfIt() {
    assertTrue(sim.runUntil(gateway.tokens()::isOpen, Duration.ofSeconds(5)));
    log.lastRestore = 5;
    known =
        BankProgress.newBuilder().setIncarnations(Incarnations.newBuilder().setAwaited(1)).build();
    welcome("c2");
    sim.runFor(Duration.ofSeconds(5));
    assertTrue(gateway.linked());
    assertFalse(gateway.tokens().isOpen());
    leader.receiver.accept(ToBank.newBuilder().setDoubtEnded(true).build());
    assertTrue(sim.runUntil(gateway.tokens()::isOpen, Duration.ofSeconds(5)));
  }

  /** Or the ledger would send no history, for which a restored bank waits. */
  @Test
  void aHelloDuringARestoreNamesTheBackupsRevision() {
    ledger.change(run());
    sync();
    log.lastRestore = 5;
    log.unapplied =
        () ->
            gateway
                .history()
                .restore(HistoryPage.getDefaultInstance(), HistoryIndex.getDefaultInstance());
    assertEquals(0, welcome("c2").getRevision());
  }

  private void tellMoved(String coordinator, long version, String address) {
    var seating = Seating.newBuilder().setVersion(version);
    seating.addHoldersBuilder().setName("c3").setAddress(address).setSince(version);
    dials.get(coordinator).receiver.accept(ToBank.newBuilder().setCoordinators(seating).build());
    sim.runFor(Duration.ofSeconds(1));
  }

  @Test
  void findsAMovedLeaderThroughAFollowerAndIgnoresOlderNews() {
    leader.link.close();
    sim.runFor(Duration.ofSeconds(1));
    tellMoved("c1", 2, "new:7400");
    tellMoved("c2", 1, "old:7400");
    welcome("new:7400");
    assertTrue(gateway.linked());
    assertEquals(Set.of("c1", "c2", "new:7400"), dials.keySet());
  }

  @Test
  void answersOnlyTheQuestionOfARegisteredRunThatHasNotEnded() {
    assertEquals(BankFault.RUN_NOT_REGISTERED, solve(QUESTION).getFault());
    ledger.change(run());
    sync(1L);
    assertNotEquals(BankFault.RUN_NOT_REGISTERED, solve(QUESTION).getFault());
    assertEquals(
        BankFault.RUN_NOT_REGISTERED, solve(QUESTION.toBuilder().setTop(9).build()).getFault());
    ledger.change(run().setStatus(RunRecord.Status.CANCELLED));
    sync();
    assertEquals(BankFault.RUN_NOT_REGISTERED, solve(QUESTION).getFault());
  }

  @Test
  void aRunGoesOnWhileTheGatewaysClockIsAheadAndAfterward() {
    ledger.change(SnapshotRecord.newBuilder().setVersion(1).addBanks("a"));
    ledger.change(run());
    sync(1L);
    assertTrue(solve(QUESTION).hasSolved());
    for (Duration skew : List.of(Duration.ofHours(7), Duration.ZERO)) {
      process.skew(skew);
      sim.runFor(Duration.ofSeconds(12));
      assertTrue(solve(QUESTION).hasSolved());
    }
  }

  @Test
  void aRunThatTheLedgerNeverEndsIsGivenUpAfterItsTime() {
    ledger.change(SnapshotRecord.newBuilder().setVersion(1).addBanks("a"));
    ledger.change(run());
    sync(1L);
    assertTrue(solve(QUESTION).hasSolved());
    sim.runFor(Duration.ofMinutes(7));
    assertEquals(BankFault.RUN_NOT_REGISTERED, solve(QUESTION).getFault());
  }

  @Test
  void aBugIsReportedAsOneAndAgainForAsLongAsTheRunLasts() {
    sim.expectBugs();
    ledger.change(SnapshotRecord.newBuilder().setVersion(1).addBanks("a"));
    ledger.change(run());
    sync(1L);
    // A token has four bytes.
    var request =
        BankRequest.newBuilder()
            .setQuestion(QUESTION)
            .setIdentify(Identify.newBuilder().addTokens(ByteString.EMPTY));
    assertTrue(call(ToBank.newBuilder().setSolve(request).setPin(pin)).hasBroken());
    assertTrue(solve(QUESTION).hasBroken());
  }

  @Test
  void aReplyThatWouldBreakTheLinkIsABugAndIsNotSent() {
    var reply = BankReply.newBuilder().setHopeless("x".repeat(Network.MAX_MESSAGE_BYTES)).build();
    Egress egress = new Egress(leader.link, List::of, _ -> {});
    assertThrows(BrokenInvariant.class, () -> egress.solved(1, reply, Points.getDefaultInstance()));
    assertTrue(leader.link.sent.stream().noneMatch(FromBank::hasSolved));
  }

  @Test
  void tellsAtOnceThatItDeclinesARunAndThenAnswersNothing() {
    ledger.change(run().setRequestedBy("b"));
    assertEquals(RunAccount.Rule.STANDING_ONLY, sync(1L).getAccounts(0).getDeclined());
    assertEquals(BankFault.RUN_NOT_REGISTERED, solve(QUESTION).getFault());
  }

  @Test
  void countsARunningRunsDisclosuresFromItsOwnLogWithoutAnyLink() {
    RunRecord.Builder run = run();
    ledger.change(run);
    sync();
    process.start(
        "disclose",
        () ->
            gateway
                .privacy()
                .limits()
                .record(
                    1,
                    List.of(new Candidate(RecordId.of(1), 0), new Candidate(RecordId.of(2), 0)),
                    9));
    leader.link.close();
    sim.runFor(Duration.ofSeconds(10));
    assertEquals(2, RunResult.disclosedRecords(gateway.result(1).orElseThrow().run()));
  }

  @Test
  void releasesSnapshotsThatTheLedgerRetiredOrAbandoned() {
    var snapshot = SnapshotRecord.newBuilder().addBanks("a");
    assertEquals(0, sync(1L).getSynced().getPinsCount(), "Its time has not arrived.");
    for (long version = 1; version <= 3; version++) {
      ledger.change(snapshot.setVersion(version).setState(SnapshotRecord.State.CUTTING));
    }
    assertEquals(3, sync(1L, 2L, 3L).getSynced().getPinsCount());
    ledger.change(snapshot.setVersion(1).setState(SnapshotRecord.State.RETIRED));
    ledger.change(snapshot.setVersion(2).setState(SnapshotRecord.State.READY));
    ledger.change(snapshot.setVersion(3).setState(SnapshotRecord.State.ABANDONED));
    sync();
    sim.runFor(Duration.ofSeconds(1));
    assertEquals(List.of(2L), node.bank().pinned());
    assertEquals(BankFault.BANK_REFUSED, sync(1L).getFault());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedBankReleasesItsSnapshotsUnlessTheMembersAreUnchecked(boolean unchecked) {
    ledger.change(SnapshotRecord.newBuilder().addBanks("a").setVersion(1));
    sync(1L);
    leader.link.close();
    sim.runFor(Duration.ofSeconds(1));
    var left = ToBank.newBuilder().setLeft(true).setUnchecked(unchecked);
    dials.get("c2").receiver.accept(left.build());
    sim.runFor(Duration.ofSeconds(1));
    assertTrue(gateway.hasLeft());
    assertEquals(unchecked, node.bank().pinned().contains(1L));
  }

  @Test
  void servesItsCopyOfAListWithoutAnyLink() {
    List<Entry> list = List.of(new Entry("b", RecordId.of(4), 2.5));
    ledger.commit(
        run().setStatus(RunRecord.Status.COMMITTED).setDigest(Entry.digest(list)),
        Stored.pack(list));
    sync();
    leader.link.close();
    sim.runFor(Duration.ofSeconds(10));
    assertFalse(gateway.bankLinked());
    assertEquals(list, gateway.latest().orElseThrow().list());
  }

  private String complaint() {
    var client = gateway.consortium().withPatience(Duration.ofSeconds(3));
    return assertThrows(Unavailable.class, client::overview).getMessage();
  }

  @Test
  void aBankIsToldWhyItHasNoLink() {
    leader.link.close();
    assertTrue(complaint().startsWith("a can reach no coordinator"));

    dials.get("c1").receiver.accept(ToBank.newBuilder().setRefusal("It is not a member.").build());
    assertEquals("The coordinators refuse a: It is not a member.", complaint());

    log.leads = false;
    assertTrue(complaint().startsWith("The gateways of a have no quorum"));
  }

  @Test
  void aCopyThatMustWaitHasItsRevocationsBeforeItCountsAsAnswered() {
    leader.link.close();
    sim.runFor(Duration.ofSeconds(1));
    var note = Authority.create("a").sign(TrustNote.newBuilder().setShared(true).build());
    var notes = SignedNotes.newBuilder().addNotes(note);
    dials.get("c1").receiver.accept(ToBank.newBuilder().setWait(true).setOwnNotes(notes).build());
    assertTrue(sim.runUntil(() -> gateway.closed().isPresent(), Duration.ofSeconds(1)));
    assertEquals(List.of(note), trust.notes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatTheLedgerKnowsKeepsItsDateAndAnotherIsDatedAnew(boolean same) {
    ByteString key = ByteString.copyFrom(new byte[Pseudonyms.KEY_BYTES]);
    process.start("on", () -> node.bank().change(SchemaChange.newBuilder().setPseudonymKey(key)));
    assertTrue(sim.runUntil(() -> gateway.schema().pseudonyms().areOn(), Duration.ofSeconds(1)));
    var report = LedgerCommand.Report.newBuilder().setReport(relink());
    var progress = Members.after(known, report).toBuilder().setHighest(8);
    progress.getMarkBuilder().setPosition(8).setStamp(1);
    if (!same) {
      progress.getSafeguardsBuilder().setKeyDigest(7);
    }
    known = progress.build();

    assertEquals(1, relink().getLackingCount());
    assertEquals(!same, gateway.schema().pseudonyms().cameAfter(8));
  }

  @Test
  void anEmptiedBankAwaitsItsRestoreFromTheOpeningOfItsGateUntilItsLossIsAccepted() {
    relink();
    assertFalse(gateway.mayAwaitRestore());

    var mark = PositionMark.newBuilder().setPosition(8).setStamp(1);
    known = BankProgress.newBuilder().setMark(mark).setHighest(8).build();
    relink();
    assertTrue(gateway.tokens().isOpen() && gateway.behind().isEmpty());
    assertTrue(gateway.mayAwaitRestore());

    known = known.toBuilder().clearMark().build();
    relink();
    assertTrue(sim.runUntil(() -> !gateway.mayAwaitRestore(), Duration.ofSeconds(1)));
  }

  @Test
  void emptiedFoldersAwaitARestoreWithoutAnyLinkUntilTheirFirstLoad() {
    var emptied = new Incarnation("a", CopyId.FIRST, false, new MemoryLog(), process);
    assertTrue(emptied.mayAwaitRestore(CatalogHead.getDefaultInstance(), false));
    assertFalse(emptied.mayAwaitRestore(CatalogHead.newBuilder().setLastTicket(1).build(), true));
  }

  @Test
  @KnownBug("ops6-verdict-before-bank-hears-behind")
  void soDoCopiesOfSetupsOwnEmptyFolders() {
    var putBack = new Incarnation("a", CopyId.FIRST, true, new MemoryLog(), process);
    assertTrue(putBack.mayAwaitRestore(CatalogHead.getDefaultInstance(), false));
  }

  private BankReport relink() {
    leader.link.close();
    welcome("c2");
    return leader.link.take(sim, FromBank::hasReport).getReport();
  }

  @Test
  void aBankThatLacksAMarkSaysSoSkipsItsPositionsAndTakesBackItsSafeguards() {
    var mark = PositionMark.newBuilder().setPosition(8).setStamp(1).build();
    BankProgress.Builder progress = BankProgress.newBuilder().setMark(mark).setHighest(8);
    progress
        .getSafeguardsBuilder()
        .addRevokedTokens(77)
        .setPolicyChange(5)
        .getPolicyBuilder()
        .setCap(40)
        .setScores(1_000_000)
        .setMemberRuns(BankPolicy.MemberRuns.ANY);
    known = progress.build();

    assertEquals(List.of(mark), relink().getLackingList());
    assertEquals(List.of(77L), tokens.ids());
    var usual = AgreedQuestion.newBuilder().setTop(1000).setNeighbors(50).build();
    // Nothing from another site may loosen the policy, nor do the emptied bank's new defaults.
    assertEquals(
        BankPolicy.newBuilder()
            .setCap(40)
            .setConfigured(true)
            .setNewDefaults(true)
            .setLateDefaults(true)
            .setAgreed(
                AgreedList.newBuilder()
                    .addQuestions(usual)
                    .addQuestions(usual.toBuilder().setWindowHours(25)))
            .setSpareNight(false)
            .build(),
        gateway.privacy().report().getPolicy());
    long position = node.bank().position();
    assertTrue(position > 8);

    assertEquals(List.of(mark), relink().getLackingList());
    assertEquals(position, node.bank().position());
    assertEquals(1, gateway.privacy().report().getChangesCount());
  }

  @Test
  void answersForNoSnapshotThatItPinnedElsewhereOrNotAtAll() {
    ledger.change(run());
    sync();
    assertEquals(BankFault.SNAPSHOT_GONE, solve(QUESTION).getFault());
    sync(1L);
    pin = PositionMark.newBuilder().setPosition(3).build();
    assertEquals(BankFault.SNAPSHOT_GONE, solve(QUESTION).getFault());
  }

  @Test
  void disclosuresThatTheLogHasLostStillCountAgainstTheCap() {
    for (int id = 2; id <= 3; id++) {
      RunRecord.Builder lost =
          run().setStatus(RunRecord.Status.CANCELLED).setEndedAt(process.now().toEpochMilli());
      lost.setRequestedAt(lost.getEndedAt()).getQuestionBuilder().setRun(id);
      lost.getTallyBuilder().getBanksBuilder(0).setDisclosedRecords(3000);
      spent
          .addRunsBuilder()
          .setRun(id)
          .setAt(lost.getEndedAt())
          .setRecords(3000)
          .setInDay(1000 + 1000 * id);
      ledger.change(lost);
    }
    var _ = relink();
    ledger.change(run());
    sync();
    assertEquals(
        1000,
        process.join(process.fork("room", () -> gateway.privacy().limits().room(1, 9000))).fresh());
    assertEquals(6000, gateway.disclosures().totals().getLostEntries());
  }
}
