package aloof.storage.replica;

import aloof.chore.Deadline;
import aloof.chore.GaveWay;
import aloof.chore.Night;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogReply;
import aloof.proto.PieceRef;
import aloof.proto.SnapshotPin;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.CompactionQuota;
import aloof.storage.catalog.Heartbeats;
import aloof.storage.load.Uploader;
import aloof.storage.piece.ErasedRows;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.SharedIds;
import aloof.storage.replica.CompactionPlan.Input;
import aloof.storage.replica.CompactionPlan.Kind;
import aloof.storage.replica.CompactionPlan.Work;
import aloof.storage.replica.SpreadTimer.Need;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compacts the partitions for which this node is the first running holder with room. Output is
 * stored like a load, and one catalog entry then swaps it in. That entry also lists the rows that
 * are erased in place, which each holder's {@link Sweeper} wipes.
 */
public final class Compactor {
  /**
   * A little waste in a large piece, and sorting by time, wait this long: for more rows to erase,
   * and for the run that follows an expiry.
   */
  private static final Duration ERASURE_DELAY = Duration.ofMinutes(10);

  /**
   * A plan reads only the ids of new pieces, and costs about as much as copying this many bytes a
   * row.
   */
  private static final int PLAN_BYTES_PER_ROW = 8;

  /**
   * A swap changes the pieces under a run's index, so it waits this long for a gap between nights.
   */
  private static final Duration WAIT_FOR_NIGHTS = Duration.ofMinutes(5);

  private static final Duration TURN_POLL = Duration.ofSeconds(1);

  /** With this many small pieces in a partition it doesn't wait. */
  private static final int CROWDED = 1000;

  /** All that a partition's plan depends on. A new bundle makes no waste while it can be undone. */
  private record Basis(
      List<PieceRef> pieces, List<SnapshotPin> pins, long lastExpiry, long undoableFrom) {}

  /** Work, the view that it was chosen in, and whether it goes on in a night. */
  private record Job(CatalogView view, int partition, Work work, boolean urgent) {
    long compactions() {
      return view.partition(partition).getCompactions();
    }

    long life() {
      return Catalog.life(view.head());
    }
  }

  private final String self;

  private final CatalogCache follower;
  private final PieceFetcher fetcher;
  private final BankCaller peers;
  private final Throttle pace;
  private final Deadline deadline;
  private final Scheduler scheduler;
  private final Map<Integer, Basis> settled = new HashMap<>();
  private final Map<Integer, Long> wasteSince = new HashMap<>();
  private final Map<Integer, Long> putOffSince = new HashMap<>();
  private final Map<Integer, SharedIds> sharedIds = new ConcurrentHashMap<>();
  private final SpreadTimer spreadTimer = new SpreadTimer(Runtime.getRuntime().maxMemory());

  /**
   * A background rewrite that overlapped a forced one could store rows again after their erasure.
   */
  private final SerialQueue rewrites;

  public Compactor(
      String self,
      CatalogCache follower,
      PieceFetcher fetcher,
      BankCaller peers,
      Throttle pace,
      Night night,
      Scheduler scheduler) {
    this.self = self;

    this.follower = follower;
    this.fetcher = fetcher;
    this.peers = peers;
    this.pace = pace;
    this.deadline = night.deadline(WAIT_FOR_NIGHTS);
    this.scheduler = scheduler;
    this.rewrites = new SerialQueue(scheduler);
  }

  /**
   * Does at most one job in each partition that has changed. It may throw {@link GaveWay}. For one
   * thread.
   */
  public void step() {
    List<Integer> partitions = follower.compactedBy(self);
    CatalogHead head = follower.current(partitions).head();
    Need need = spreadTimer.need(head, scheduler.nanos());
    if (!CompactionQuota.admits(head, scheduler.now().toEpochMilli())) {
      return;
    }
    List<Job> jobs = new ArrayList<>();
    sharedIds.keySet().retainAll(partitions);
    for (int partition : partitions) {
      if (bytes(jobs) < CompactionPlan.MAX_JOB_BYTES) {
        dueJob(partition, need).ifPresent(jobs::add);
      }
    }
    if (!jobs.isEmpty()) {
      List<Job> next = freeingFirst(jobs);
      pace.spend(need == Need.URGENT ? 0 : bytes(next));
      rewrites.take(() -> rewriteUnlessOvertaken(next));
    }
    deadline.caughtUp();
  }

  /** Those that write nothing, if there are any, since one refused write aborts a whole swap. */
  private static List<Job> freeingFirst(List<Job> jobs) {
    List<Job> freeing = jobs.stream().filter(job -> job.work().bytes() == 0).toList();
    return freeing.isEmpty() ? jobs : freeing;
  }

  private static long bytes(List<Job> jobs) {
    return jobs.stream().mapToLong(job -> job.work().bytes()).sum();
  }

  private SharedIds sharedIds(int partition) {
    return sharedIds.computeIfAbsent(partition, _ -> new SharedIds());
  }

  private CompactionPlan plan(CatalogView view, int partition) {
    return new CompactionPlan(view, fetcher.all(view, partition), sharedIds(partition));
  }

  private Optional<Job> dueJob(int partition, Need need) {
    CatalogView view = follower.current(List.of(partition));
    CatalogHead head = view.head();
    List<PieceRef> refs = view.pieces(partition, Long.MAX_VALUE);
    Basis basis =
        new Basis(refs, head.getPinsList(), CatalogView.lastExpiry(head), view.undoableFrom());
    long now = scheduler.nanos();
    boolean thorough = now - wasteSince.getOrDefault(partition, now) > ERASURE_DELAY.toNanos();
    boolean spread = need != Need.NONE && !view.bundles(partition, Long.MAX_VALUE).isEmpty();
    long small = refs.stream().filter(ref -> ref.getBytes() < CompactionPlan.LARGE_BYTES).count();
    boolean urgent = small >= CROWDED || (spread && need == Need.URGENT);
    if (basis.equals(settled.get(partition)) && !thorough && !spread) {
      return Optional.empty();
    }
    if (!urgent && !deadline.admits()) {
      putOffSince.putIfAbsent(partition, now);
      return Optional.empty();
    }
    if (!fetcher.missing(refs).isEmpty()) {
      return Optional.empty();
    }
    long newRows =
        refs.stream()
            .filter(ref -> !sharedIds(partition).knows(PieceName.of(ref)))
            .mapToLong(PieceRef::getRows)
            .sum();
    pace.spend(urgent ? 0 : PLAN_BYTES_PER_ROW * newRows);
    CompactionPlan plan = plan(view, partition);
    // Putting off the plan must not put off the erasure that it finds.
    long since = Objects.requireNonNullElse(putOffSince.remove(partition), now);
    if (plan.hasChores()) {
      wasteSince.putIfAbsent(partition, since);
    } else {
      wasteSince.remove(partition);
    }
    Optional<Work> work = plan.nextJob(thorough, spread);
    if (work.isEmpty()) {
      settled.put(partition, basis);
    }
    return work.map(chosen -> new Job(view, partition, chosen, urgent));
  }

  /**
   * Works at full speed until nothing that was stored before the call is left to do.
   *
   * @param leftOut the machines that are not asked to. Members may differ on who is down
   */
  public void finish(List<String> leftOut) {
    long position = follower.latest(List.of()).head().getPosition();
    // Loads may keep adding work. Two passes after the first of them still clear the old.
    for (int spare = 2; spare > 0; ) {
      List<Job> jobs =
          follower.withView(0, List.of(), _ -> rewrites.take(() -> rewriteNext(leftOut)));
      if (jobs.isEmpty()) {
        return;
      }
      spare -= jobs.stream().anyMatch(job -> job.work().touches(position)) ? 0 : 1;
    }
  }

  /** Returns the jobs that it did. */
  private List<Job> rewriteNext(List<String> leftOut) {
    List<Integer> partitions = follower.compactedBy(self, leftOut);
    CatalogView view = follower.latest(partitions);
    List<Job> jobs = new ArrayList<>();
    for (int partition : partitions) {
      plan(view, partition)
          .nextJob(true, true)
          .ifPresent(work -> jobs.add(new Job(view, partition, work, true)));
    }
    return rewrite(freeingFirst(jobs), true);
  }

  /**
   * Leaves out a job if another compaction or life of the catalog has come since it was planned. It
   * doesn't wait for a turn, since a run may have begun by then.
   */
  private List<Job> rewriteUnlessOvertaken(List<Job> jobs) {
    CatalogView now = follower.latest(Lists.transform(jobs, Job::partition));
    return rewrite(
        jobs.stream()
            .filter(job -> Catalog.life(now.head()) == job.life())
            .filter(job -> now.partition(job.partition()).getCompactions() == job.compactions())
            .toList(),
        false);
  }

  /** Where the disks are too full for the jobs, it takes their partitions' waste out in steps. */
  private List<Job> rewrite(List<Job> jobs, boolean waits) {
    try {
      rewrite(jobs, false, waits);
    } catch (Uploader.DisksFull e) {
      long steps = jobs.stream().mapToLong(job -> free(job.partition())).sum();
      if (steps == 0) {
        throw e;
      }
    }
    return jobs;
  }

  /** Returns the number of steps, which is at most that of the pieces. */
  private int free(int partition) {
    CatalogView view = follower.latest(List.of(partition));
    int most = view.partition(partition).getPiecesCount();
    for (int steps = 0; ; steps++) {
      Optional<Work> work = plan(view, partition).nextSmallJob();
      if (work.isEmpty() || steps == most) {
        return steps;
      }
      rewrite(List.of(new Job(view, partition, work.get(), true)), true, true);
      view = follower.latest(List.of(partition));
    }
  }

  /**
   * Jobs of one life, under one ticket and one swap, since all nodes spread bundles at the same
   * time.
   */
  private void rewrite(List<Job> jobs, boolean frees, boolean waits) {
    long ticket = jobs.isEmpty() ? 0 : begin(jobs, waits);
    if (ticket == 0) {
      return;
    }
    var uploader = new Uploader(ticket, false, follower::target, peers, scheduler);
    if (frees) {
      uploader.freeing();
    }
    Runnable giveWay = jobs.stream().anyMatch(Job::urgent) ? () -> {} : deadline::check;
    try {
      var swaps = CatalogCommand.Swaps.newBuilder();
      List<PieceRef> outputs = new ArrayList<>();
      for (Job job : jobs) {
        for (Kind kind : Kind.values()) {
          outputs.addAll(write(job, kind, uploader, giveWay));
        }
        swaps.addSwaps(swap(job));
      }
      giveWay.run();
      swaps.setWritten(uploader.written(outputs));
      var swap = CatalogCommand.newBuilder().setSwaps(swaps).setIfLife(jobs.getFirst().life());
      if (command(swap).getResult().getOvertaken()) {
        command(CatalogCommand.newBuilder().setAbortTicket(ticket));
      }
    } catch (Refusal e) {
      // A cut or another compaction came first, or the swap arrived twice. The next plan will tell.
      command(CatalogCommand.newBuilder().setAbortTicket(ticket));
    } catch (Unavailable | GaveWay e) {
      command(CatalogCommand.newBuilder().setAbortTicket(ticket));
      throw e;
    }
  }

  /** The jobs' ticket, or 0 if the {@link CompactionQuota} has no room and they don't wait. */
  private long begin(List<Job> jobs, boolean waits) {
    var begin = CatalogCommand.newBuilder();
    begin.getBeginCompactionsBuilder().addAllPartitions(Lists.transform(jobs, Job::partition));
    while (true) {
      long ticket = command(begin).getResult().getTicket();
      if (ticket != 0 || !waits) {
        return ticket;
      }
      int machines = follower.view().head().getLayout().getMachinesCount();
      scheduler.sleep(Heartbeats.scaled(TURN_POLL, machines));
    }
  }

  private static CatalogCommand.Swap swap(Job job) {
    var swap =
        CatalogCommand.Swap.newBuilder()
            .setPartition(job.partition())
            .setCompactions(job.compactions())
            .setPosition(job.work().stripe());
    for (Input input : job.work().inputs()) {
      if (input.listed().slice()) {
        swap.setSpreadThrough(input.ref().getPosition());
      } else {
        swap.addInputs(input.ref());
      }
    }
    for (Input input : job.work().erasures()) {
      swap.addErasures(input.ref().toBuilder().setErased(ErasedRows.of(input.gone()).encoded()));
    }
    return swap.build();
  }

  private List<PieceRef> write(Job job, Kind kind, Uploader uploader, Runnable giveWay) {
    var writer =
        new PieceWriter(job.view().head(), kind, job.partition(), uploader, scheduler.randomLong());
    boolean withOrigins = job.work().stripe() >= job.view().undoableFrom();
    return Lists.transform(
        new Rewrite(job.work().inputs(), kind, withOrigins, giveWay).into(writer),
        ref -> ref.toBuilder().setByTime(true).build());
  }

  private CatalogReply command(CatalogCommand.Builder command) {
    return peers.askCatalog(BankCalls.COMMAND, command.build());
  }
}
