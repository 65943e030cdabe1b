package aloof.gateway;

import aloof.ledger.Stored;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.CapChange;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureCommand;
import aloof.proto.DisclosureState;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.task.Scheduler;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * A bank's log of the records that were cleared to leave it, and its cap. Both live in the bank's
 * own Raft log, and nothing from another site can change the cap.
 */
public final class Disclosures {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  /** A record was cleared to leave. If a link broke just then, it may not have arrived. */
  public record Disclosure(RecordId id, long run, long snapshot, Instant at) {}

  public record RunTotal(long run, long snapshot, long records, Instant first, Instant last) {}

  private final ReplicatedLog log;
  private final OptionalLong configuredCap;
  private final Scheduler scheduler;
  private final Machine machine = new Machine();

  // Guarded by this. A batch holds only the ids that were new to its run.
  private final NavigableMap<Long, List<DisclosureBatch>> byRun = new TreeMap<>();
  private final Map<ByteString, List<DisclosureBatch>> byRecord = new HashMap<>();
  private final List<CapChange> capChanges = new ArrayList<>();

  /** Registers its state machine with the log. */
  public Disclosures(ReplicatedLog log, OptionalLong configuredCap, Scheduler scheduler) {
    this.log = log;
    this.configuredCap = configuredCap;
    this.scheduler = scheduler;
    log.register(machine);
  }

  public long cap(long records) {
    return ownCap().orElse(Limits.defaultDisclosureCap(records));
  }

  /** The cap that was set last, or else the configured one. Empty if the default rule applies. */
  public OptionalLong ownCap() {
    OptionalLong logged = loggedCap();
    return logged.isPresent() ? logged : configuredCap;
  }

  private synchronized OptionalLong loggedCap() {
    return capChanges.isEmpty() || !capChanges.getLast().hasCap()
        ? OptionalLong.empty()
        : OptionalLong.of(capChanges.getLast().getCap());
  }

  /** Takes effect at once, also in a running run. Empty returns to the configured cap. */
  public void setCap(OptionalLong cap) {
    CapChange.Builder change = CapChange.newBuilder().setKey(scheduler.randomLong());
    cap.ifPresent(change::setCap);
    change(change.build());
  }

  void change(CapChange change) {
    if (change.getCap() < 0) {
      throw new Refusal("A disclosure cap can't be negative.");
    }
    submit(DisclosureCommand.newBuilder().setChange(change));
  }

  public synchronized long count(long run) {
    return batches(run).stream().mapToLong(DisclosureBatch::getIdsCount).sum();
  }

  public List<RecordId> ids(long run) {
    return inRun(run).stream().map(Disclosure::id).toList();
  }

  public int record(long run, long snapshot, List<RecordId> ids, long cap) {
    if (ids.stream().allMatch(id -> isLogged(run, id.bytes()))) {
      return ids.size();
    }
    DisclosureBatch.Builder batch =
        DisclosureBatch.newBuilder()
            .setRun(run)
            .setSnapshot(snapshot)
            .setAt(scheduler.now().toEpochMilli());
    ids.forEach(id -> batch.addIds(id.bytes()));
    ByteString length = submit(DisclosureCommand.newBuilder().setBatch(batch).setCap(cap));
    return length.asReadOnlyByteBuffer().getInt();
  }

  /** Each time that this record left, oldest run first. */
  public synchronized List<Disclosure> of(RecordId id) {
    return byRecord.getOrDefault(id.bytes(), List.of()).stream()
        .map(batch -> disclosure(id.bytes(), batch))
        .sorted(Comparator.comparingLong(Disclosure::run))
        .toList();
  }

  /** In the order in which they left. */
  public synchronized List<Disclosure> inRun(long run) {
    return batches(run).stream()
        .flatMap(batch -> batch.getIdsList().stream().map(id -> disclosure(id, batch)))
        .toList();
  }

  /** The runs in which something left, newest first. */
  public synchronized List<RunTotal> runs() {
    return byRun.descendingMap().values().stream()
        .map(
            batches ->
                new RunTotal(
                    batches.getFirst().getRun(),
                    batches.getFirst().getSnapshot(),
                    count(batches.getFirst().getRun()),
                    Instant.ofEpochMilli(batches.getFirst().getAt()),
                    Instant.ofEpochMilli(batches.getLast().getAt())))
        .toList();
  }

  /** How many different records have ever left. */
  public synchronized long distinctTotal() {
    return byRecord.size();
  }

  private static Disclosure disclosure(ByteString id, DisclosureBatch batch) {
    return new Disclosure(
        new RecordId(id), batch.getRun(), batch.getSnapshot(), Instant.ofEpochMilli(batch.getAt()));
  }

  private ByteString submit(DisclosureCommand.Builder command) {
    return log.submit(
        machine, command.setFormat(Stored.FORMAT).build().toByteString(), WRITE_TIMEOUT);
  }

  private List<DisclosureBatch> batches(long run) {
    return byRun.getOrDefault(run, List.of());
  }

  synchronized boolean isLogged(long run, ByteString id) {
    return byRecord.getOrDefault(id, List.of()).reversed().stream()
        .anyMatch(batch -> batch.getRun() == run);
  }

  private synchronized int admit(DisclosureBatch batch, long askedCap) {
    long room = Math.min(askedCap, loggedCap().orElse(askedCap)) - count(batch.getRun());
    Set<ByteString> fresh = new LinkedHashSet<>();
    int length = 0;
    for (ByteString id : batch.getIdsList()) {
      if (!fresh.contains(id) && !isLogged(batch.getRun(), id)) {
        if (fresh.size() >= room) {
          break;
        }
        fresh.add(id);
      }
      length++;
    }
    if (!fresh.isEmpty()) {
      add(batch.toBuilder().clearIds().addAllIds(fresh).build());
    }
    return length;
  }

  private void add(DisclosureBatch batch) {
    byRun.computeIfAbsent(batch.getRun(), _ -> new ArrayList<>()).add(batch);
    for (ByteString id : batch.getIdsList()) {
      byRecord.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(batch);
    }
  }

  private synchronized void changeCap(CapChange change) {
    if (!capChanges.contains(change)) {
      capChanges.add(change);
    }
  }

  private synchronized DisclosureState state() {
    DisclosureState.Builder state =
        DisclosureState.newBuilder().setFormat(Stored.FORMAT).addAllChanges(capChanges);
    byRun.values().forEach(state::addAllBatches);
    return state.build();
  }

  private synchronized void replace(DisclosureState state) {
    Stored.checkFormat(state.getFormat());
    byRun.clear();
    byRecord.clear();
    capChanges.clear();
    state.getBatchesList().forEach(this::add);
    capChanges.addAll(state.getChangesList());
  }

  private final class Machine implements StateMachine {
    @Override
    public String name() {
      return "disclosures";
    }

    @Override
    public ByteString apply(long index, ByteString bytes) {
      DisclosureCommand command = Stored.parse(DisclosureCommand.parser(), bytes);
      Stored.checkFormat(command.getFormat());
      if (command.hasChange()) {
        changeCap(command.getChange());
        return ByteString.EMPTY;
      }
      if (!command.hasBatch()) {
        throw StateMachine.unknownCommand();
      }
      int length = admit(command.getBatch(), command.getCap());
      return ByteString.copyFrom(Ints.toByteArray(length));
    }

    @Override
    public ByteString save() {
      return state().toByteString();
    }

    @Override
    public void restore(ByteString saved) {
      replace(Stored.parse(DisclosureState.parser(), saved));
    }
  }
}
