package aloof.raft.ratis;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.WARNING;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.RaftStanding;
import aloof.raft.DeviceCheck;
import aloof.raft.membership.MemberCalls;
import aloof.raft.membership.RaftConfig;
import aloof.raft.ratis.LogFolder.Verdict;
import aloof.task.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member in its group: opens its {@link Replica}, compares logs with the others, looks for
 * damage now and then, and starts over when the replica has failed, as it does on a full disk.
 */
final class MemberSupervisor implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger("aloof.raft");
  private static final Duration ASK = Duration.ofSeconds(2);
  private static final Duration JOIN_PAUSE = Duration.ofMillis(100);
  private static final Duration WATCH_PAUSE = Duration.ofSeconds(1);
  private static final Duration COMPLAINT_PAUSE = Duration.ofSeconds(10);

  private final RaftConfig config;
  private final StateMachines machines;
  private final MemberCalls peers;
  private final Scheduler scheduler;
  private final Duration scrubPause;
  private final CompletableFuture<Void> superseded;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile @Nullable Replica replica;
  private @Nullable LogFolder folder;
  private volatile boolean joinedVoters;

  MemberSupervisor(
      RaftConfig config,
      StateMachines machines,
      MemberCalls peers,
      Scheduler scheduler,
      Duration scrubPause,
      CompletableFuture<Void> superseded) {
    this.superseded = superseded;
    this.config = config;
    this.machines = machines;
    this.peers = peers;
    this.scheduler = scheduler;
    this.scrubPause = scrubPause;
  }

  /**
   * @param inherited stands in for the first comparison, if the folder holds all that it covers
   */
  void start(@Nullable VoteFloor inherited) {
    try {
      Replica opened = open();
      scheduler.await(machines.reaching(opened.replay()), Duration.ofMinutes(1));
      if (inherited != null && inherited.allowsCandidateWith(opened.last())) {
        // A seat is handed over only while all who stay vote.
        joinedVoters = true;
        opened.compared(inherited);
      }
    } catch (IOException | UncheckedIOException e) {
      // Until then it is like a member with an empty folder.
      LOG.log(ERROR, "Raft failed and will be opened again: " + e);
    }
    scheduler.start("raft keeper", this::keep);
  }

  /** The open replica, if it works. */
  @Nullable Replica replica() {
    Replica open = replica;
    return open != null && !machines.stopped() && open.isAlive() ? open : null;
  }

  private synchronized LogFolder folder() throws IOException {
    if (folder == null) {
      FolderCopy.dropUnfinished(config.folder());
      folder = new LogFolder(config.folder(), config.size(), DeviceCheck.REAL);
    }
    return folder;
  }

  /**
   * A committed entry is on two members, and one that has forgotten it votes again only once it has
   * it back. So the entry is lost only if the second starts while the first doesn't vote.
   */
  boolean mayHaveGoneBack() {
    return !joinedVoters;
  }

  private synchronized Replica open() throws IOException {
    if (closed.isDone() || machines.stopped()) {
      throw new CancellationException("stopping");
    }
    Replica opened = new Replica(config, folder(), machines, peers);
    if (peers.others().isEmpty() && !opened.last().reaches(folder().mark().place())) {
      opened.close();
      throw new Refusal(
          config.folder() + " has lost committed entries, and no other member has a copy.");
    }
    replica = opened;
    return opened;
  }

  private synchronized void shut() throws IOException {
    Replica open = replica;
    replica = null;
    if (open != null) {
      open.close();
    }
  }

  private void keep() {
    do {
      try {
        Replica open = replica;
        if (open == null) {
          open = open();
        }
        if (!open.standing().getVoting()) {
          join(open);
        }
        watch(open);
      } catch (CancellationException _) {
        return;
      } catch (IOException | RuntimeException e) {
        LOG.log(closed.isDone() ? DEBUG : ERROR, "Raft failed and will be opened again: " + e);
      }
      try {
        shut();
      } catch (IOException e) {
        LOG.log(WARNING, "Raft did not close cleanly: " + e);
      }
    } while (!scheduler.await(closed, WATCH_PAUSE));
  }

  /** Compares logs until this member votes and has seen a leader. */
  private void join(Replica open) throws IOException {
    long complainAt = scheduler.nanos() + COMPLAINT_PAUSE.toNanos();
    boolean stood = false;
    while (open.isAlive() && !(open.standing().getVoting() && open.leaderSeat().isPresent())) {
      String trouble;
      try {
        List<RaftStanding> everyone = askEveryone(open);
        if (isSuperseded(everyone)) {
          superseded.complete(null);
          throw new Unavailable("them with a log from before their founding");
        }
        VoteFloor floor = VoteFloor.of(everyone);
        if (!everyone.get(config.seat()).getCompared()) {
          joinedVoters =
              everyone.size() > 1
                  && peers.others().stream().allMatch(seat -> everyone.get(seat).getVoting());
        }
        open.compared(floor);
        int best =
            IntStream.range(0, everyone.size())
                .filter(seat -> LogPosition.of(everyone.get(seat).getLast()).reaches(floor.log()))
                .findFirst()
                .orElse(-1);
        if (!stood && best == config.seat() && othersAwaitLeader(everyone)) {
          stood = true;
          open.stand();
        }
        trouble = best < 0 ? "every member has lost committed entries" : "it is catching up";
      } catch (Unavailable e) {
        trouble = "it must hear from every member, and can't from " + e.getMessage();
      }
      if (scheduler.nanos() > complainAt) {
        LOG.log(WARNING, config.self() + " has not joined its Raft group: " + trouble);
        complainAt += COMPLAINT_PAUSE.toNanos();
      }
      pause(JOIN_PAUSE);
    }
  }

  /**
   * A log without a founding may be from before its site was emptied. If it is not, it ends before
   * an entry that all the other members have applied, so it holds nothing that they need.
   */
  private boolean isSuperseded(List<RaftStanding> everyone) {
    RaftStanding own = everyone.get(config.seat());
    return peers.founding() == 0
        && !own.getCompared()
        && !LogPosition.NONE.reaches(LogPosition.of(own.getLast()))
        && everyone.size() > 1
        && peers.others().stream().allMatch(seat -> everyone.get(seat).getFounding() != 0);
  }

  private boolean othersAwaitLeader(List<RaftStanding> everyone) {
    return everyone.stream().noneMatch(RaftStanding::getKnowsLeader)
        && peers.others().stream().allMatch(seat -> everyone.get(seat).getCompared());
  }

  /** Returns when the replica must be opened again. */
  private void watch(Replica open) throws IOException {
    long scrubAt = scheduler.nanos() + scrubPause.toNanos();
    while (open.isAlive()) {
      pause(WATCH_PAUSE);
      if (scheduler.nanos() > scrubAt) {
        scrubAt = scheduler.nanos() + scrubPause.toNanos();
        machines.files().scrub();
        Verdict verdict = checkFolder();
        if (verdict == Verdict.SOUND) {
          folder().dropDamaged();
        } else if (verdict == Verdict.DAMAGED && everyoneVotes(open)) {
          // Memory is intact, so nothing applied is lost when the damaged files are set aside.
          LOG.log(WARNING, config.folder() + " is damaged and will be written again.");
          folder().snapshots().write(machines);
          return;
        }
      }
    }
    throw new IOException("its server has stopped");
  }

  /** Looks twice, because a roll or a snapshot from the leader takes several steps. */
  private Verdict checkFolder() throws IOException {
    Verdict first = folder().check();
    if (first != Verdict.DAMAGED) {
      return first;
    }
    pause(WATCH_PAUSE);
    return folder().check();
  }

  private boolean everyoneVotes(Replica open) {
    try {
      return askEveryone(open).stream().allMatch(RaftStanding::getVoting);
    } catch (Unavailable _) {
      return false;
    }
  }

  /** All members' standings, by seat. */
  private List<RaftStanding> askEveryone(Replica open) {
    var asked = peers.others().stream().map(seat -> peers.standing(seat, ASK)).toList();
    List<RaftStanding> everyone = new ArrayList<>(asked.stream().map(scheduler::join).toList());
    everyone.add(config.seat(), open.standing());
    return everyone;
  }

  private void pause(Duration time) {
    if (scheduler.await(closed, time)) {
      throw new CancellationException("stopping");
    }
  }

  @Override
  public void close() throws IOException {
    closed.complete(null);
    synchronized (this) {
      try (var _ = folder) {
        shut();
      }
    }
  }
}
