package aloof.storage.catalog;

import static aloof.model.Limits.COPIES;

import aloof.proto.BankHealth;
import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.CatalogHead;
import aloof.proto.MachineHealth;
import aloof.proto.NodeHeartbeat;
import aloof.proto.NodeReport;
import aloof.proto.PartitionPieces;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.task.Scheduler;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What one member has heard from the bank's nodes. Each member has its own, in memory only. */
public final class Roster {
  // These three are for a heartbeat each second, and grow with its period.
  private static final Duration DOWN_AFTER = Duration.ofMillis(3500);

  /** Ticks come every second. For the rest of a longer gap this process was paused or swamped. */
  private static final Duration LONGEST_TICK = Duration.ofMillis(1250);

  /**
   * A swamped machine's heartbeats can be this late. Until then no record is said to be without it.
   */
  private static final Duration GONE_AFTER = Duration.ofSeconds(10);

  /** After its neighbor's second, and the one before that ping, this makes {@link #DOWN_AFTER}. */
  private static final Duration DOUBT_TIME = Duration.ofMillis(1500);

  /** So long a summary may miss that a node has fallen silent. */
  private static final Duration SUMMARY_LIFE = Duration.ofMillis(100);

  /** A machine that has just come back has yet to be pinged by those that it failed. */
  private static final Duration SETTLED_AFTER = Duration.ofSeconds(10);

  /**
   * By the clock of {@link #listened}, it was last heard then, has been up since then, was last at
   * full speed then, and last had a working disk then.
   */
  private record Heard(
      long nanos, long listened, long since, long quickAt, long soundAt, NodeHeartbeat beat) {}

  /** The last tick by the process's clock and by {@link #listened}, and when listening began. */
  private record Tick(long nanos, long listened, long listeningSince) {}

  /** What every heartbeat is told: the names of the down and the full, and the slow's addresses. */
  record Summary(List<String> down, List<String> full, List<String> slow) {}

  private record Summarized(Summary summary, long epoch, long changes, long nanos) {}

  private final Scheduler scheduler;
  private final AtomicLong changes = new AtomicLong();
  private volatile @Nullable Summarized summarized;
  private final Map<String, Heard> heard = new ConcurrentHashMap<>();

  /** By the clock of {@link #listened}. */
  private final Map<String, Long> doubtedAt = new ConcurrentHashMap<>();

  private volatile Tick tick;
  private volatile int machines;

  public Roster(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.tick = new Tick(scheduler.nanos(), 0, 0);
  }

  /**
   * Called when this member hears its own heartbeat, which waits in the same queues as the others'.
   * After a long pause of this process, they need time to reconnect.
   */
  synchronized void tick() {
    long now = scheduler.nanos();
    long listened = listened();
    boolean paused = now - tick.nanos() > scaled(DOWN_AFTER).toNanos();
    tick = new Tick(now, listened, paused ? listened : tick.listeningSince());
    if (paused) {
      doubtedAt.clear();
    }
  }

  /** Takes the size of the bank, which sets the pace of its heartbeats. */
  void expect(int count) {
    machines = count;
  }

  /** See {@link Heartbeats#scaled}. */
  Duration scaled(Duration time) {
    return Heartbeats.scaled(time, machines);
  }

  /** A clock that stands still while this process is paused and can hear no one. */
  private long listened() {
    Tick last = tick;
    return last.listened()
        + Math.min(scheduler.nanos() - last.nanos(), scaled(LONGEST_TICK).toNanos());
  }

  /**
   * The node is down unless it soon answers this member, or sends a heartbeat. Says whether the
   * doubt is new.
   */
  boolean doubt(String node) {
    return doubtedAt.putIfAbsent(node, listened()) == null;
  }

  void endDoubt(String node) {
    boolean wasDown = isInDoubt(node, Duration.ZERO);
    doubtedAt.remove(node);
    if (wasDown) {
      changes.incrementAndGet();
    }
  }

  private boolean isInDoubt(String node, Duration time) {
    Long since = doubtedAt.get(node);
    return since != null && listened() - since >= DOUBT_TIME.plus(time).toNanos();
  }

  void hear(String node, NodeHeartbeat beat) {
    endDoubt(node);
    Heard last = heard.get(node);
    boolean stayed = last != null && heardWithin(node, scaled(DOWN_AFTER));
    long since = last != null && stayed ? last.since() : listened();
    long quickAt = last != null && beat.getSlow() ? last.quickAt() : listened();
    long soundAt = last != null && beat.getReport().getFailing() ? last.soundAt() : listened();
    heard.put(node, new Heard(scheduler.nanos(), listened(), since, quickAt, soundAt, beat));
    if (last == null
        || !stayed
        || last.beat().getSlow() != beat.getSlow()
        || isFull(last.beat().getReport()) != isFull(beat.getReport())) {
      changes.incrementAndGet();
    }
  }

  /** Callers share it, since a pass over all nodes for each would cost the square of a bank. */
  Summary summary(BankLayout layout) {
    Summarized known = summarized;
    long changed = changes.get();
    long now = scheduler.nanos();
    if (known == null
        || known.epoch() != layout.getEpoch()
        || known.changes() != changed
        || now - known.nanos() > scaled(SUMMARY_LIFE).toNanos()) {
      var fresh = new Summary(down(layout.getMachinesList()), full(), slowAddresses());
      known = new Summarized(fresh, layout.getEpoch(), changed, now);
      summarized = known;
    }
    return known.summary();
  }

  /**
   * Whether a node has called itself slow for longer than this. That counts only while at most a
   * third do, since the others must be able to take on their work.
   */
  boolean isSlow(String node, Duration time) {
    Heard last = heard.get(node);
    return last != null && isSlow(last, time) && areFewSlow();
  }

  private boolean isSlow(Heard last, Duration time) {
    return last.beat().getSlow() && listened() - last.quickAt() > time.toNanos();
  }

  private boolean areFewSlow() {
    return 3 * heard.values().stream().filter(last -> last.beat().getSlow()).count()
        <= heard.size();
  }

  private List<String> slowAddresses() {
    boolean few = areFewSlow();
    return heard.values().stream()
        .filter(last -> few && isSlow(last, Duration.ZERO))
        .map(last -> last.beat().getAddress())
        .sorted()
        .toList();
  }

  static boolean isFull(NodeReport report) {
    return report.getCannotStore()
        || report.getFailing()
        || !PieceStore.hasRoom(report.getFreeBytes());
  }

  /** By name. */
  private List<String> full() {
    return heard.entrySet().stream()
        .filter(last -> isFull(last.getValue().beat().getReport()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private Duration silence(String node) {
    return since(node, Heard::listened);
  }

  /** How long a node has been silent or without a working disk. */
  Duration outage(String node) {
    return since(node, Heard::soundAt);
  }

  /** The same, if that makes it unfit by now. */
  Optional<Duration> unfitFor(String node) {
    return Optional.of(outage(node)).filter(time -> time.compareTo(scaled(DOWN_AFTER)) >= 0);
  }

  private Duration since(String node, ToLongFunction<Heard> event) {
    Heard last = heard.get(node);
    return Duration.ofNanos(
        listened() - Math.max(tick.listeningSince(), last == null ? 0 : event.applyAsLong(last)));
  }

  /** Gives the benefit of the doubt just after this member's own start. */
  boolean isUp(String node) {
    return !isDown(node, Duration.ZERO);
  }

  /** Whether a node has been down for at least this long. */
  boolean isDown(String node, Duration time) {
    return silence(node).compareTo(scaled(DOWN_AFTER).plus(time)) >= 0 || isInDoubt(node, time);
  }

  private List<String> down(List<BankMachine> machines) {
    return machines.stream().map(BankMachine::getName).filter(name -> !isUp(name)).toList();
  }

  /** The nodes that really were heard just now with a working disk, by name, in their own words. */
  List<BankMachine> present() {
    return new TreeMap<>(heard)
        .entrySet().stream()
            .filter(
                last -> scheduler.nanos() - last.getValue().nanos() < scaled(DOWN_AFTER).toNanos())
            .filter(last -> !last.getValue().beat().getReport().getFailing())
            .map(last -> sender(last.getKey(), last.getValue().beat()))
            .toList();
  }

  static BankMachine sender(String node, NodeHeartbeat beat) {
    return BankMachine.newBuilder()
        .setName(node)
        .setAddress(beat.getAddress())
        .setCopy(beat.getCopy())
        .setRack(beat.getRack())
        .build();
  }

  /**
   * @param members the addresses of the catalog's members
   */
  List<MachineHealth> machines(Placement placement, List<String> members) {
    List<MachineHealth> machines = new ArrayList<>();
    for (BankMachine machine : placement.machines()) {
      Heard last = heard.get(machine.getName());
      NodeHeartbeat beat = last == null ? NodeHeartbeat.getDefaultInstance() : last.beat();
      boolean member = members.contains(machine.getAddress());
      // Just after a move or a relocation, it was last heard at another address than the listed.
      boolean there = beat.getAddress().equals(machine.getAddress());
      machines.add(
          MachineHealth.newBuilder()
              .setName(machine.getName())
              .setAddress(machine.getAddress())
              .setUp(
                  there
                      && heardWithin(machine.getName(), scaled(DOWN_AFTER))
                      && !isInDoubt(machine.getName(), Duration.ZERO))
              .setMember(member)
              .setVoting(member && beat.getVoting())
              .setStandby(beat.getStandby())
              .setSlow(beat.getSlow())
              .setRack(machine.getRack())
              .setRetired(machine.getState() == BankMachine.State.RETIRED)
              .setReport(beat.getReport())
              .build());
    }
    return machines;
  }

  BankHealth health(
      CatalogHead head,
      Placement placement,
      List<PartitionPieces> partitions,
      List<String> members) {
    if (head.getRevision() == 0) {
      return BankHealth.newBuilder().setSummary("The bank's catalog is starting.").build();
    }
    var health =
        BankHealth.newBuilder()
            .setPosition(head.getPosition())
            .setPartitions(partitions.size())
            .setFewestCopies(placement.copies())
            .setOpenLoads(
                (int) head.getOpenTicketsList().stream().filter(t -> !t.getKey().isEmpty()).count())
            .addAllMachines(machines(placement, members));
    // After a restore, a machine's last report may be about other lists.
    health.getMachinesBuilderList().stream()
        .map(MachineHealth.Builder::getReportBuilder)
        .filter(report -> report.hasHistory() && report.getHistory() != head.getHistory())
        .forEach(NodeReport.Builder::clearPartitions);
    List<MachineHealth> up =
        health.getMachinesList().stream().filter(MachineHealth::getUp).toList();
    var count = new CopyCount(placement, health.getMachinesList(), MachineHealth::getUp);
    var withLate =
        new CopyCount(
            placement, health.getMachinesList(), m -> heardWithin(m.getName(), scaled(GONE_AFTER)));
    boolean starting = false;
    int fewestDomains = COPIES;
    for (PartitionPieces partition : partitions) {
      CopyCount.Copies copies = count.of(partition);
      fewestDomains = Math.min(fewestDomains, copies.domains());
      int running =
          copies.running() > 0 ? copies.running() : Math.min(1, withLate.of(partition).running());
      starting |=
          running == 0
              && awaitsReport(health.getMachinesList(), placement, partition.getPartition());
      health
          .setFewestCopies(Math.min(health.getFewestCopies(), running))
          .setPartitionsShort(
              health.getPartitionsShort() + (copies.atHolders() < placement.copies() ? 1 : 0))
          .setPieces(health.getPieces() + partition.getPiecesCount())
          .setBytes(health.getBytes() + PieceLists.bytes(partition.getPiecesList()));
    }
    if (starting) {
      return health.setSummary("The bank's machines are starting.").build();
    }
    List<MachineHealth> serving = up.stream().filter(node -> !node.getRetired()).toList();
    List<String> full =
        serving.stream()
            .filter(node -> isFull(node.getReport()))
            .map(MachineHealth::getName)
            .toList();
    List<String> withRoom =
        serving.stream()
            .map(MachineHealth::getName)
            .filter(name -> !full.contains(name) && !placement.isSpared(name))
            .toList();
    List<MachineHealth> voters = up.stream().filter(MachineHealth::getVoting).toList();
    int spareMembers = voters.size() - (members.size() / 2 + 1);
    // A full member may still append to its log, but a vote needs a new file.
    if (voters.stream().anyMatch(member -> isFull(member.getReport()))) {
      spareMembers = Math.min(0, spareMembers);
    }
    judge(
        health,
        placement.copies(),
        placement.domainsName(),
        placement.domains(withRoom),
        spareMembers,
        cut(up));
    if (health.getFewestCopies() == 0) {
      CopyCount.lost(placement, health.getMachinesList(), partitions)
          .findFirst()
          .ifPresent(
              piece ->
                  health.setSummary(
                      "%s No machine has a sound %s: put that file back, or restore the bank."
                          .formatted(health.getSummary(), PieceName.of(piece).file())));
    }
    if (placement.machines().stream().anyMatch(machine -> !machine.getRack().isEmpty())) {
      Optional<String> risk =
          placement
              .racks()
              .risk(health.getMachinesList(), members.size() / 2 + 1, fewestDomains)
              .or(() -> cut(up));
      health
          .setRackSurvivable(risk.isEmpty())
          .setRacks(
              risk.map("A lost rack is not survivable: %s."::formatted)
                  .orElse("A lost rack is survivable."));
    }
    if (!full.isEmpty()) {
      health.setSummary(
          health.getSummary() + " Full or failing disks: " + String.join(", ", full) + ".");
    }
    return health.build();
  }

  /** The first of the routes that fail between machines that are up and in use. */
  private Optional<String> cut(List<MachineHealth> up) {
    Map<String, NodeHeartbeat> settled = new LinkedHashMap<>();
    for (MachineHealth machine : up) {
      Heard last = Objects.requireNonNull(heard.get(machine.getName()));
      if ((machine.getMember() || !machine.getRetired())
          && listened() - last.since() > SETTLED_AFTER.toNanos()) {
        settled.put(machine.getName(), last.beat());
      }
    }
    return settled.entrySet().stream()
        .flatMap(
            from ->
                from.getValue().getCannotCallList().stream()
                    .filter(settled::containsKey)
                    .map(to -> from.getKey() + " can't reach " + to))
        .findFirst();
  }

  private boolean heardWithin(String node, Duration time) {
    Heard last = heard.get(node);
    return last != null && listened() - last.listened() < time.toNanos();
  }

  /** Whether a holder may be up, and has yet to say what it has. */
  private boolean awaitsReport(List<MachineHealth> machines, Placement placement, int partition) {
    return placement.holders(partition).stream()
        .map(holder -> machines.get(placement.indexOf(holder.getName())))
        .anyMatch(holder -> isUp(holder.getName()) && !CopyCount.isInformed(holder.getReport()));
  }

  /** The summary for a fault that would matter once another machine is lost. */
  public static String atRisk(String fault) {
    return "Another lost machine may not be survivable: " + fault + ".";
  }

  @CanIgnoreReturnValue
  private static BankHealth.Builder judge(
      BankHealth.Builder health,
      int copies,
      String units,
      long serving,
      long spareMembers,
      Optional<String> cut) {
    if (spareMembers < 0) {
      return health.setSummary("Most of the catalog's members are down, so loads and runs wait.");
    }
    if (health.getFewestCopies() == 0) {
      return health.setSummary("Some records have no copy on a running machine.");
    }
    if (serving < Math.min(2, copies)) {
      return health.setSummary("Fewer than two " + units + " are up and have room, so loads fail.");
    }
    health.setReady(true);
    if (copies < COPIES) {
      return health.setSummary(
          "A bank of fewer than three machines is for trials: it can't survive a lost machine.");
    }
    String risk = "Another lost machine is not survivable: ";
    if (spareMembers == 0) {
      return health.setSummary(risk + "the catalog has no member to spare.");
    }
    if (health.getFewestCopies() < 2) {
      return health.setSummary(risk + "some records have only one copy.");
    }
    if (serving < 3) {
      return health.setSummary(risk + "loads need two " + units + ".");
    }
    if (cut.isPresent()) {
      return health.setSummary(atRisk(cut.get()));
    }
    return health
        .setSurvivable(true)
        .setSummary(
            health.getPartitionsShort() == 0
                ? "Every record has three copies, and a lost machine is survivable."
                : "Another lost machine is survivable, but "
                    + health.getPartitionsShort()
                    + " partitions are waiting for a copy.");
  }
}
