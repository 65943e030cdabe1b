package aloof.storage.replica;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogReply;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.SnapshotPin;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.catalog.Placement;
import aloof.storage.load.Uploader;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.replica.CompactionPlan.Input;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Rewrites the partitions for which this node is the first running holder. Output is stored like a
 * load, and one catalog entry then swaps it in.
 */
public final class Compactor {
  /** A little waste in a large piece waits this long, so that one rewrite erases many rows. */
  private static final Duration ERASURE_DELAY = Duration.ofMinutes(10);

  /** A plan reads only ids, and costs about as much as copying this many bytes a row. */
  private static final int PLAN_BYTES_PER_ROW = 8;

  /**
   * A swap changes the pieces under a run's index, so it waits this long for a gap between runs.
   */
  private static final Duration WAIT_FOR_RUNS = Duration.ofMinutes(5);

  /** With this many pieces in a partition it doesn't wait. */
  private static final int CROWDED = 1000;

  /** All that a partition's plan depends on. */
  private record Basis(long revision, List<SnapshotPin> pins, long lastExpiry) {}

  private final String self;
  private final Schema schema;
  private final CatalogCache follower;
  private final Copies copies;
  private final BankCaller peers;
  private final Throttle pace;
  private final Scheduler scheduler;
  private final Map<Integer, Basis> settled = new HashMap<>();
  private final Map<Integer, Long> wasteSince = new HashMap<>();
  private long idleAt;

  /**
   * A background rewrite that overlapped a forced one could store rows again after their erasure.
   */
  private final SerialQueue rewrites;

  public Compactor(
      String self,
      Schema schema,
      CatalogCache follower,
      Copies copies,
      BankCaller peers,
      Throttle pace,
      Scheduler scheduler) {
    this.self = self;
    this.schema = schema;
    this.follower = follower;
    this.copies = copies;
    this.peers = peers;
    this.pace = pace;
    this.scheduler = scheduler;
    this.idleAt = scheduler.nanos();
    this.rewrites = new SerialQueue(scheduler);
  }

  /** Does at most one job in each partition that has changed. For one thread. */
  public void step() {
    if (!pace.inRun()) {
      idleAt = scheduler.nanos();
    }
    for (int partition : partitions()) {
      CatalogView view = follower.current(List.of(partition));
      var expiries = view.head().getExpiriesList();
      Basis basis =
          new Basis(
              view.partition(partition).getRevision(),
              view.head().getPinsList(),
              expiries.isEmpty() ? 0 : expiries.getLast().getPosition());
      long now = scheduler.nanos();
      boolean thorough = now - wasteSince.getOrDefault(partition, now) > ERASURE_DELAY.toNanos();
      List<PieceRef> refs = view.partition(partition).getPiecesList();
      boolean yields =
          pace.inRun() && now - idleAt < WAIT_FOR_RUNS.toNanos() && refs.size() < CROWDED;
      if (yields
          || (basis.equals(settled.get(partition)) && !thorough)
          || !copies.missing(refs).isEmpty()) {
        continue;
      }
      pace.spend(PLAN_BYTES_PER_ROW * refs.stream().mapToLong(PieceRef::getRows).sum());
      CompactionPlan plan = plan(view, partition);
      Optional<List<Input>> job = plan.nextJob(thorough);
      if (plan.hasWaste()) {
        wasteSince.putIfAbsent(partition, now);
      } else {
        wasteSince.remove(partition);
      }
      if (job.isPresent()) {
        pace.spend(PieceLists.bytes(job.get().stream().map(Input::ref).toList()));
        rewrites.take(() -> rewriteUnlessOvertaken(view, partition, job.get()));
      } else {
        settled.put(partition, basis);
      }
    }
  }

  /** Works at full speed until nothing that was stored before the call is left to do. */
  public void finish() {
    long position = follower.latest(List.of()).head().getPosition();
    for (int partition : partitions()) {
      // Loads may keep adding work. Two passes after the first of them still clear the old.
      for (int spare = 2; spare > 0; ) {
        Optional<List<Input>> job = rewrites.take(() -> rewriteNext(partition));
        if (job.isEmpty()) {
          break;
        }
        spare -=
            job.get().stream().anyMatch(input -> input.ref().getPosition() <= position) ? 0 : 1;
      }
    }
  }

  /** Returns the job that it did, if there was one. */
  private Optional<List<Input>> rewriteNext(int partition) {
    CatalogView view = follower.latest(List.of(partition));
    Optional<List<Input>> job = plan(view, partition).nextJob(true);
    job.ifPresent(inputs -> rewrite(view, partition, inputs));
    return job;
  }

  /**
   * Returns false, and writes nothing, if another compaction has come since the job was planned.
   */
  private boolean rewriteUnlessOvertaken(CatalogView view, int partition, List<Input> job) {
    CatalogView now = follower.latest(List.of(partition));
    if (now.partition(partition).getCompactions() != view.partition(partition).getCompactions()) {
      return false;
    }
    rewrite(view, partition, job);
    return true;
  }

  private List<Integer> partitions() {
    Placement placement = follower.current(List.of()).placement();
    List<String> down = follower.down();
    return placement.partitionsOf(self).stream()
        .filter(p -> placement.firstUp(p, down).filter(m -> m.getName().equals(self)).isPresent())
        .toList();
  }

  private CompactionPlan plan(CatalogView view, int partition) {
    List<PieceRef> refs = view.pieces(partition, view.head().getPosition());
    return new CompactionPlan(view, refs, copies.open(view, refs));
  }

  private void rewrite(CatalogView view, int partition, List<Input> job) {
    CatalogReply begun = command(CatalogCommand.newBuilder().setBeginCompaction(partition));
    long ticket = begun.getResult().getTicket();
    var uploader = new Uploader(ticket, false, begun.getUpdate(), peers, scheduler);
    try {
      List<PieceRef> outputs = new ArrayList<>(write(job, false, partition, uploader));
      outputs.addAll(write(job, true, partition, uploader));
      var swap =
          CatalogCommand.Swap.newBuilder()
              .setWritten(uploader.written(outputs))
              .setPartition(partition)
              .setCompactions(view.partition(partition).getCompactions())
              .setPosition(job.getFirst().stripe())
              .addAllInputs(job.stream().map(Input::ref).toList());
      command(CatalogCommand.newBuilder().setSwap(swap));
    } catch (Refusal e) {
      // A cut or another compaction came first, or the swap arrived twice. The next plan will tell.
      command(CatalogCommand.newBuilder().setAbortTicket(ticket));
    } catch (Unavailable e) {
      command(CatalogCommand.newBuilder().setAbortTicket(ticket));
      throw e;
    }
  }

  /** Stores the job's live rows, or its tombstones. */
  private List<PieceRef> write(
      List<Input> job, boolean tombstones, int partition, Uploader uploader) {
    List<PieceRef> outputs = new ArrayList<>();
    PieceBuilder output = new PieceBuilder(schema, tombstones);
    double[] values = new double[schema.size()];
    for (Input input : job) {
      BitSet rows = tombstones ? input.tombstones() : input.liveRows();
      long[] times = input.piece().times();
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        RecordId id = input.piece().id(row);
        output.addId(
            IdKeys.of(id, schema.textIds()),
            schema.textIds() ? id.bytes().toByteArray() : null,
            tombstones ? Batch.NO_TIME : times[row]);
        if (!tombstones) {
          input.piece().read(row, 1, values);
          output.addValues(values, 0);
        }
        if (output.full()) {
          outputs.add(store(output, partition, uploader));
          output = new PieceBuilder(schema, tombstones);
        }
      }
    }
    if (output.rows() > 0) {
      outputs.add(store(output, partition, uploader));
    }
    return outputs;
  }

  private static PieceRef store(PieceBuilder output, int partition, Uploader uploader) {
    PieceFile file = output.encode(partition, uploader.ticket());
    uploader.store(List.of(file));
    return file.getRef();
  }

  private CatalogReply command(CatalogCommand.Builder command) {
    return peers.askCatalog(BankCalls.COMMAND, command.build());
  }
}
