package aloof.sim;

import aloof.backup.FromBanks;
import aloof.coordinator.Strangers;
import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.RunResult;
import aloof.ledger.Schemas;
import aloof.ledger.Stored;
import aloof.model.Schema;
import aloof.proto.ChangeSettings;
import aloof.proto.LedgerState;
import aloof.proto.LoadReceipt;
import aloof.proto.RunRecord;
import aloof.proto.SchemaVersion;
import aloof.raft.MemoryFiles;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * All coordinators lose their disks while a run is under way or its list is being handed out. The
 * operator follows the runbook of {@code aloof restore --ledger}, from the banks or a backup.
 */
final class LostHub {
  private static final Duration LINK_TIME = Duration.ofSeconds(30);

  private final Trial trial;
  private final Simulation sim;
  private final World world;
  private final Analyst analyst;
  private final Disasters disasters;
  private final List<SimRaft.Saved> backups = new ArrayList<>();
  private boolean lost;

  LostHub(Trial trial, Disasters disasters) {
    this.trial = trial;
    this.disasters = disasters;
    sim = trial.sim;
    world = trial.world;
    analyst = trial.analyst;
  }

  void loseAndRebuild() {
    // A bank that has never linked has no copy, and the command would rightly wait for it.
    trial.checkRecovered(trial.checkRunEnds());
    boolean stormy = sim.chance(0.5);
    RunRecord run =
        trial.obtain("a start", () -> analyst.start(analyst.question(0), Analyst.LONG_DEADLINE));
    if (stormy) {
      trial.nemesis.begin();
    }
    awaitABadMoment(run.getQuestion().getRun());
    emptyCoordinators();
    rebuild(sim.millis(0, 60_000));
    sim.mark(stormy ? "hub rebuilt in a storm" : "hub rebuilt");
    RunRecord next = resume(stormy);
    sim.check(
        next.getQuestion().getRun() > run.getQuestion().getRun(), "A run's number was used again");
  }

  /** The operator repeats the command until it succeeds. */
  void rebuild(Duration faultsLast) {
    var rebuilt = new AtomicReference<SimRaft.Saved>();
    var command =
        trial.fork(
            () -> {
              analyst.membership.repeatChanges();
              rebuilt.set(analyst.persist(this::readCopies));
            });
    sim.runUntil(command::isDone, faultsLast);
    trial.nemesis.freeze();
    world.network.heal();
    trial.nemesis.mend();
    trial.finish("the rebuild", List.of(command));
    install(rebuilt.get());
    checkLists();
    trial.referee.forgetSnapshotsNotIn(ledgers().getFirst());
    world.sites.forEach(site -> site.missedRebuild = analyst.membership.hasLeft(site));
  }

  /** The rest of the runbook. Returns the first run after it. */
  RunRecord resume(boolean stormy) {
    sim.runFor(LINK_TIME);
    disasters.checkAndStopCopies();
    members().forEach(site -> endDoubt(site, stormy));
    change(ChangeSettings.newBuilder().setResume(true));
    RunRecord next = trial.checkRunEnds();
    sim.check(!analyst.membership.explains(next), "A run still waits after a rebuild: %s", next);
    trial.checkRecovered(next);
    checkLists();
    return next;
  }

  /** After a storm, in which banks that were out during a rebuild may have been admitted again. */
  void endLaterDoubts() {
    for (Site site : members()) {
      if (site.missedRebuild) {
        sim.runFor(LINK_TIME);
        if (whyBehind(site).contains("may have lost")) {
          change(ChangeSettings.newBuilder().setAcceptLoss(site.name));
        }
        site.missedRebuild = false;
      }
    }
  }

  private List<Site> members() {
    return world.sites.stream().filter(analyst.membership::isMember).toList();
  }

  /** In mid-run, or when only some banks, or only some of a bank's gateways, have the list. */
  private void awaitABadMoment(long run) {
    Duration limit = sim.chance(0.25) ? sim.millis(0, 1500) : Duration.ofMinutes(1);
    sim.runUntil(
        () ->
            ledgers().stream()
                .anyMatch(ledger -> !ledger.isRunning(run) && ledger.run(run).isPresent()),
        limit);
    for (Site site : members()) {
      if (sim.chance(0.5)) {
        world.network.cut(world.coordinators, site.hosts);
      }
    }
    sim.runFor(sim.millis(0, sim.pick(List.of(100.0, 1000.0, 10_000.0))));
  }

  void emptyCoordinators() {
    world.coordinators.forEach(Host::wipe);
    world.ledger.loseLog();
    trial.nemesis.forgetBackups(world.coordinators);
    trial.referee.forgetEndsThatNoBankShowed();
    world.coordinators.forEach(Host::start);
  }

  void keepBackup() {
    trial.checkRecovered(trial.checkRunEnds());
    backups.add(world.ledger.backUp());
  }

  /** The whole runbook with any of the backups, while the banks' loaders go on. */
  void loseAndRestoreUnderLoad() {
    sim.runFor(LINK_TIME);
    lost = true;
    List<CompletableFuture<?>> loads =
        trial.loaders.stream().<CompletableFuture<?>>map(this::keepLoading).toList();
    sim.runFor(sim.millis(0, 5000));
    // Only now, since a version may have taken effect meanwhile.
    Schema inForce = inForce();
    loseAndRestore(sim.pick(backups));
    trial.referee.forgetSnapshotsNotIn(ledgers().getFirst());
    sim.mark(inForce().equals(inForce) ? "hub restored" : "hub restored to an older schema");
    for (Site site : world.sites) {
      var loadsUnder =
          trial.obtain("the schema", () -> site.client(trial.driver).columns().inForce());
      sim.check(loadsUnder.equals(inForce), "A restore changed the schema of %s", site.name);
    }
    lost = false;
    trial.finish("the loads", loads);
    trial.perform("step 3", () -> new SchemaChanges(world, analyst).putInForce(inForce));
    sim.runFor(LINK_TIME);
    members().forEach(site -> endDoubt(site, false));
    change(ChangeSettings.newBuilder().setResume(true));
    RunRecord next = trial.checkRunEnds();
    sim.check(!analyst.membership.explains(next), "A run still waits after a restore: %s", next);
    trial.checkRecovered(next);
  }

  private CompletableFuture<?> keepLoading(Loader loader) {
    return trial.fork(
        () -> {
          while (lost) {
            loader.act();
            trial.driver.sleep(sim.millis(0, 10_000));
          }
        });
  }

  private Schema inForce() {
    var versions =
        Schemas.orFirst(
            ledgers().getFirst().status().getSchemasList(), world.plan.schema().toMessage());
    return Schema.from(
        Schemas.find(versions, SchemaVersion.State.IN_FORCE).orElseThrow().getSchema());
  }

  /** Steps 1 and 2 of "Restoring the ledger". */
  void loseAndRestore(SimRaft.Saved backup) {
    emptyCoordinators();
    sim.runFor(Duration.ofSeconds(10));
    install(backup);
    sim.runFor(LINK_TIME);
  }

  SimRaft.Saved readCopies() {
    SimProcess process = sim.process("restore");
    MemoryFiles files = new MemoryFiles();
    LedgerState state =
        FromBanks.rebuild(
            () ->
                Stored.parse(LedgerState.parser(), world.ledger.backUp().states().get(Ledger.NAME)),
            query -> world.askCoordinators(process, Strangers.READ_COPY, query),
            files,
            process,
            sim::note);
    return new SimRaft.Saved(
        0, Map.of(Ledger.NAME, state.toByteString()), Map.of(Ledger.NAME, files.save()), 0);
  }

  private void install(SimRaft.Saved rebuilt) {
    trial.expect("a leading coordinator", world.ledger::canCommit);
    world.ledger.restore(rebuilt);
    trial.expect(
        "the rebuilt ledger",
        () ->
            world.coordinators.stream().allMatch(host -> world.ledger.lastRestore(host.name) != 0));
  }

  private List<History> ledgers() {
    return world.coordinators.stream().map(host -> world.histories.get(host.name)).toList();
  }

  private void checkLists() {
    History ledger = ledgers().getFirst();
    for (Site site : members()) {
      for (RunResult received : trial.referee.listsReceivedBy(site)) {
        long run = received.run().getQuestion().getRun();
        sim.check(
            ledger
                .run(run)
                .filter(
                    held -> RunResult.hasList(held) && ledger.list(held).equals(received.list()))
                .isPresent(),
            "The rebuilt ledger lacks the list of run %d, which %s had received",
            run,
            site.name);
        boolean everywhere =
            members().stream()
                .allMatch(bank -> trial.referee.listsReceivedBy(bank).contains(received));
        sim.mark(everywhere ? "list rebuilt" : "list rebuilt that a bank lacked");
      }
    }
  }

  /** The administrator's word must do where the ledger asks for it. */
  private void endDoubt(Site site, boolean stormy) {
    String why = whyBehind(site);
    if (why.isEmpty()) {
      return;
    }
    Books books = trial.referee.books(site);
    sim.check(stormy || books.rolledBack, "A bank that kept running is in doubt: %s", why);
    if (why.contains("aloof confirm") && !books.newestKeys(1).isEmpty()) {
      LoadReceipt last = trial.obtain("a receipt", trial.loaders.get(site.number)::newestReceipt);
      String said = new CopyKeeper(trial, site, disasters).vouch(last) + whyBehind(site);
      sim.check(said.isEmpty(), "The last receipt ended no doubt: %s", said);
      sim.mark("doubt ended by a receipt");
    } else {
      sim.check(books.rolledBack, "A bank that lost nothing is behind: %s", why);
      change(ChangeSettings.newBuilder().setAcceptLoss(site.name));
      sim.mark("doubt ended by the operator");
    }
  }

  private String whyBehind(Site site) {
    return trial
        .obtain("the status", () -> analyst.persist(analyst.client()::overview))
        .getStatus()
        .getBehindOrDefault(site.name, "");
  }

  private void change(ChangeSettings.Builder change) {
    trial.perform("the operator's word", () -> analyst.membership.commit(change));
  }
}
