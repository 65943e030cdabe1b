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
import aloof.proto.SchemaMessage;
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

/**
 * A bank's part in a change of schema. It carries the ledger's versions into the catalog, takes the
 * auditors' agreement, and finds out when the bank's records fit the announced version. The catalog
 * stays with its own version while the one in force lacks the bank's {@link SchemaConsent}.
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
  private final SchemaConsent consent;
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
      SchemaConsent consent,
      Signal changed,
      Scheduler scheduler) {
    this.founding = founding;
    this.log = log;
    this.history = history;
    this.bank = bank;
    this.records = records;
    this.consent = consent;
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
    return Schema.from(versionOf(snapshot).getSchema());
  }

  /** Whether the bank's records may leave under the schema of this snapshot. */
  boolean isAgreed(long snapshot) {
    return consent.covers(versionOf(snapshot), bank.head());
  }

  private SchemaVersion versionOf(long snapshot) {
    Optional<SnapshotRecord> cut = history.snapshot(snapshot);
    if (cut.isPresent() && cut.get().hasForgottenSchema()) {
      return cut.get().getForgottenSchema();
    }
    int version = cut.map(Schemas::versionOf).orElse(Integer.MAX_VALUE);
    List<SchemaVersion> versions = versions();
    if (version > versions.size() && history.isForgotten(snapshot) && history.isGone(snapshot)) {
      // Its version will never arrive, and it has no values left to name.
      return inForce(versions);
    }
    if (version > versions.size()) {
      throw new Unavailable("The schema of snapshot " + snapshot + " has not arrived yet.");
    }
    return versions.get(version - 1);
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
    boolean late = request.getAgree() == inForce(versions).getVersion();
    for (long start = scheduler.nanos();
        !follow(status, late);
        scheduler.sleep(PAUSE.dividedBy(20))) {
      if (scheduler.nanos() - start > PATIENCE.toNanos()) {
        throw new Unavailable(caller.bank() + " has yet to cut a snapshot of an earlier schema.");
      }
    }
    Optional<SchemaVersion> announced = Schemas.find(versions, State.ANNOUNCED);
    if (request.getAgree() != 0 && !late) {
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
        .setStays(!consent.follows(inForce(versions), bank.head()))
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
    if (!follow(status, false) || newest.getState() != State.ANNOUNCED) {
      return;
    }
    if (!bank.head().getSchemas().hasAgreed() && consent.takes(newest, bank.head())) {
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
   *
   * @param agreed whether the auditors have just agreed to the version in force
   */
  private boolean follow(ConsortiumStatus status, boolean agreed) {
    List<SchemaVersion> versions = versions(status);
    CatalogHead head = bank.head();
    int settled = versions.size() - (versions.getLast().getState() == State.ANNOUNCED ? 1 : 0);
    SchemaVersion inForce = inForce(versions);
    SchemaMessage own = BankSchemas.storedInForce(head);
    boolean follows = agreed || consent.follows(inForce, head);
    boolean changes = follows && !inForce.getSchema().equals(own);
    int known =
        head.getSchemas().getEra() == Schemas.era(status) ? head.getSchemas().getSettled() : 0;
    if ((versions.size() == 1 && !head.hasSchemas())
        || known > settled
        || (known == settled && !changes)) {
      return true;
    }
    if (history.kept(SnapshotRecord.State.CUTTING).stream()
        .anyMatch(
            snapshot ->
                Schemas.versionOf(snapshot) < inForce.getVersion()
                    && snapshot.getVersion() > head.getLastSnapshot())) {
      return false;
    }
    var follow = SchemaChange.Follow.newBuilder().setSettled(settled).setLate(known == settled);
    if (follows) {
      follow.setInForce(inForce).setFormer(SchemaConsent.digest(own));
    }
    bank.change(SchemaChange.newBuilder().setEra(Schemas.era(status)).setFollow(follow));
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
