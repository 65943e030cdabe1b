package aloof.gateway;

import aloof.ledger.History;
import aloof.ledger.Schemas;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogHead;
import aloof.proto.ConsortiumStatus;
import aloof.proto.Misfits;
import aloof.proto.SchemaChange;
import aloof.proto.SchemaReport;
import aloof.proto.SchemaRequest;
import aloof.proto.SchemaVersion;
import aloof.proto.SchemaVersion.State;
import aloof.proto.SnapshotRecord;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Caller;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.load.StoredRecords;
import aloof.task.Scheduler;
import aloof.task.Signal;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A bank's part in a change of schema. It carries the ledger's versions into the catalog, takes the
 * auditors' agreement, and finds out when the bank's records fit the announced version.
 */
public final class SchemaKeeper {
  public static final Method<SchemaRequest, SchemaReport> ASK =
      new Method<>(
          "gateway.Schema",
          SchemaRequest.getDefaultInstance(),
          SchemaReport.getDefaultInstance(),
          Set.of(Role.CLIENT, Role.AUDITOR));

  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Schema founding;
  private final ReplicatedLog log;
  private final History history;
  private final Bank bank;
  private final StoredRecords records;
  private final BooleanSupplier agreesToAny;
  private final Signal changed;
  private final Scheduler scheduler;

  /**
   * The catalog's revision when records were last found not to fit. For the background's thread.
   */
  private long misfitAt;

  SchemaKeeper(
      Schema founding,
      ReplicatedLog log,
      History history,
      Bank bank,
      StoredRecords records,
      BooleanSupplier agreesToAny,
      Signal changed,
      Scheduler scheduler) {
    this.founding = founding;
    this.log = log;
    this.history = history;
    this.bank = bank;
    this.records = records;
    this.agreesToAny = agreesToAny;
    this.changed = changed;
    this.scheduler = scheduler;
  }

  /** As far as the bank has heard of them. */
  public List<SchemaVersion> versions() {
    return versions(history.status());
  }

  private List<SchemaVersion> versions(ConsortiumStatus status) {
    return Schemas.orFirst(status.getSchemasList(), founding.toMessage());
  }

  /** The schema of a snapshot that the bank has heard of. */
  public Schema of(long snapshot) {
    int version = history.snapshot(snapshot).map(Schemas::versionOf).orElse(Integer.MAX_VALUE);
    List<SchemaVersion> versions = versions();
    if (version > versions.size()) {
      throw new Unavailable("The schema of snapshot " + snapshot + " has not arrived yet.");
    }
    return Schema.from(versions.get(version - 1).getSchema());
  }

  SchemaReport answer(Caller caller, SchemaRequest request) {
    if (request.getAgree() != 0 && caller.role() != Role.AUDITOR) {
      throw new Refusal(
          "Only an auditor's key can agree to a schema for %s. Its administrator issues one with 'aloof setup key'."
              .formatted(caller.bank()));
    }
    log.catchUp(PATIENCE);
    if (!changed.until(() -> history.revision() >= request.getRevision(), PATIENCE)) {
      throw new Unavailable(caller.bank() + " has not heard from the coordinators yet.");
    }
    ConsortiumStatus status = history.status();
    List<SchemaVersion> versions = versions(status);
    for (long start = scheduler.nanos(); !follow(status); scheduler.sleep(PAUSE.dividedBy(20))) {
      if (scheduler.nanos() - start > PATIENCE.toNanos()) {
        throw new Unavailable(caller.bank() + " has yet to cut a snapshot of an earlier schema.");
      }
    }
    Optional<SchemaVersion> announced = Schemas.find(versions, State.ANNOUNCED);
    if (request.getAgree() != 0 && request.getAgree() != inForce(versions).getVersion()) {
      agree(
          status,
          announced
              .filter(version -> version.getVersion() == request.getAgree())
              .orElseThrow(() -> new Refusal(BankSchemas.notAnnounced(request.getAgree()))),
          caller.name() + " (key)");
    }
    return SchemaReport.newBuilder()
        .addAllVersions(versions)
        .setMisfits(check(status, announced.orElseGet(() -> inForce(versions))))
        .setAgreedBy(bank.head().getSchemas().getAgreedBy())
        .build();
  }

  void keepForever() {
    while (true) {
      CompletableFuture<Void> change = changed.next();
      try {
        if (log.leaderTerm() != 0) {
          step();
        }
      } catch (Unavailable | Refusal e) {
        LOG.log(Level.INFO, "The change of schema will be tried again: " + e.getMessage());
      }
      scheduler.await(change, PAUSE);
    }
  }

  private void step() {
    ConsortiumStatus status = history.status();
    SchemaVersion newest = versions(status).getLast();
    if (!follow(status) || newest.getState() != State.ANNOUNCED) {
      return;
    }
    if (!bank.head().getSchemas().hasAgreed() && agreesToAny.getAsBoolean()) {
      agree(status, newest, "its policy");
    }
    CatalogHead head = bank.head();
    if (head.getSchemas().hasAgreed()
        && !head.getSchemas().getReady()
        && head.getRevision() != misfitAt) {
      var _ = check(status, newest);
      misfitAt = head.getRevision();
    }
  }

  /**
   * False if it must wait: once loads may leave out a dropped feature, a snapshot that still needs
   * it must not be pinned.
   */
  private boolean follow(ConsortiumStatus status) {
    List<SchemaVersion> versions = versions(status);
    CatalogHead head = bank.head();
    int settled = versions.size() - (versions.getLast().getState() == State.ANNOUNCED ? 1 : 0);
    if ((versions.size() == 1 && !head.hasSchemas())
        || (head.getSchemas().getEra() == Schemas.era(status)
            && head.getSchemas().getSettled() >= settled)) {
      return true;
    }
    SchemaVersion inForce = inForce(versions);
    if (history.kept(SnapshotRecord.State.CUTTING).stream()
        .anyMatch(
            snapshot ->
                Schemas.versionOf(snapshot) < inForce.getVersion()
                    && snapshot.getVersion() > head.getLastSnapshot())) {
      return false;
    }
    bank.change(
        SchemaChange.newBuilder()
            .setEra(Schemas.era(status))
            .setFollow(SchemaChange.Follow.newBuilder().setInForce(inForce).setSettled(settled)));
    return true;
  }

  private static SchemaVersion inForce(List<SchemaVersion> versions) {
    return Schemas.find(versions, State.IN_FORCE).orElseThrow();
  }

  private void agree(ConsortiumStatus status, SchemaVersion version, String by) {
    bank.change(
        SchemaChange.newBuilder()
            .setEra(Schemas.era(status))
            .setAgree(SchemaChange.Agree.newBuilder().setVersion(version).setBy(by)));
    LOG.log(Level.INFO, "Version " + version.getVersion() + " of the schema is agreed by " + by);
  }

  /** Without a misfit, a bank that has agreed is ready, unless a load has just brought one. */
  private Misfits check(ConsortiumStatus status, SchemaVersion announced) {
    StoredRecords.Checked checked = records.misfits(Schema.from(announced.getSchema()));
    if (checked.misfits().equals(Misfits.getDefaultInstance())
        && bank.head().getSchemas().hasAgreed()) {
      bank.change(
          SchemaChange.newBuilder()
              .setEra(Schemas.era(status))
              .setReady(
                  SchemaChange.Ready.newBuilder()
                      .setVersion(announced.getVersion())
                      .setPosition(checked.position())));
    }
    return checked.misfits();
  }
}
