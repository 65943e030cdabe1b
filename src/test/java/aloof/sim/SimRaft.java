package aloof.sim;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.raft.BulkFiles;
import aloof.raft.MemoryFiles;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.storage.catalog.Catalog;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A model of a Raft group. It takes the one committed log as given and plays out what users of it
 * can see: no commit without a majority, elections, deposed leaders that don't know it yet, lagging
 * members, commands committed twice or after their timeout, and restarts from a saved state. It
 * also checks that the state machines give equal results on all members.
 */
public final class SimRaft {
  /** A command, or the empty entry that opens a term, which has no machine. */
  static final class Command {
    final String machine;
    final ByteString bytes;
    final Consumer<Result> onCommit;
    Result result;

    /** Of a restore. */
    Saved backup;

    Command(String machine, ByteString bytes, Consumer<Result> onCommit) {
      this.machine = machine;
      this.bytes = bytes;
      this.onCommit = onCommit;
    }
  }

  /** Sees each accepted command once, when the first member applies it. */
  public interface Observer {
    void applied(String machine, ByteString command, ByteString reply) throws IOException;
  }

  /** The machine of a command that restores a backup. */
  static final String RESTORE = "restore";

  record Result(int index, ByteString reply, String refusal) {}

  /** The machines' states after an index. */
  record Saved(
      int index,
      Map<String, ByteString> states,
      Map<String, Map<String, ByteString>> files,
      long lastRestore) {}

  /** The whole group's log at one moment. */
  record Image(List<Command> log) {
    static final Image EMPTY = new Image(List.of());
  }

  /** What a member keeps across restarts. */
  private static final class Member {
    final String name;
    final int seat;
    int held;
    Saved saved;
    boolean votes = true;
    long abstainsUntil;
    Log log;

    Member(String name, int seat) {
      this.seat = seat;
      this.name = name;
    }

    boolean running() {
      return log != null && log.process.running();
    }
  }

  private final Simulation sim;
  private final SimNetwork network;
  private final Map<String, Member> members = new TreeMap<>();
  private final List<Command> committed = new ArrayList<>();
  private final List<Command> uncommitted = new ArrayList<>();
  private final List<Observer> observers = new ArrayList<>();
  private Log leader;

  /**
   * The life that first applied the newest command. After restarts all members may be behind it.
   */
  private Log furthest;

  private long term;
  private Duration readDelay = Duration.ZERO;
  private boolean stepsDown = true;
  private boolean hidesRestarts;
  private long electionAt;

  /** The members are named by their processes. */
  public SimRaft(Simulation sim, SimNetwork network, List<String> names) {
    this.sim = sim;
    this.network = network;
    names.forEach(name -> members.put(name, new Member(name, members.size())));
    tick();
  }

  /** The handle for a member's new process. */
  public Log join(SimProcess process) {
    return new Log(members.get(process.name()), process);
  }

  public void observe(Observer observer) {
    observers.add(observer);
  }

  /** The leader of the newest term, unless it has crashed or stepped down. */
  public Optional<String> leader() {
    return Optional.ofNullable(leader).filter(Log::leads).map(log -> log.member.name);
  }

  /** Empties a stopped member's disk. It won't vote until it has caught up. */
  public void wipe(String name) {
    rollBack(name, null);
  }

  /** Empties the whole group, whose members are stopped and wiped. */
  public void loseLog() {
    restore(Image.EMPTY);
  }

  /** The state of the member that has applied most, as a backup would hold it. */
  Saved backUp() {
    return Stream.concat(
            members.values().stream().map(member -> member.log), Stream.ofNullable(furthest))
        .max(Comparator.comparingInt(log -> log.applied))
        .orElseThrow()
        .save();
  }

  boolean canCommit() {
    return hasQuorum(leader);
  }

  /** Has the leader make a backup the group's state. The group must be calm. */
  void restore(Saved backup) {
    sim.check(hasQuorum(leader), "A restore found no leader");
    Command command =
        new Command(
            RESTORE, ByteString.copyFrom(Longs.toByteArray(sim.random().nextLong() | 1)), _ -> {});
    command.backup = backup;
    uncommitted.add(command);
    replicate();
  }

  /** Gives a stopped member's seat to a process with an empty log, if the two others vote. */
  boolean handOver(String lost, String successor) {
    if (members.values().stream()
            .filter(
                m -> !m.name.equals(lost) && m.votes && leader != null && linked(leader.member, m))
            .count()
        < 2) {
      return false;
    }
    members.put(successor, new Member(successor, members.remove(lost).seat));
    wipe(successor);
    return true;
  }

  long lastRestore(String name) {
    return members.get(name).log.lastRestore;
  }

  /** The last state that a member saved, or null. */
  Saved saved(String name) {
    return members.get(name).saved;
  }

  /** Gives a stopped member an old disk. It won't vote until it has caught up. */
  void rollBack(String name, Saved saved) {
    Member member = members.get(name);
    member.held = saved == null ? 0 : saved.index;
    member.saved = saved;
    member.votes = false;
  }

  /** Returns what has the stopped members start from their states of now, and replay the rest. */
  public Runnable saveStates() {
    Saved state = backUp();
    return () -> members.values().forEach(member -> member.saved = state);
  }

  /** Returns what takes the group back to this moment, once all its members have stopped. */
  public Runnable copyFolders() {
    Image image = image();
    return () -> {
      members.keySet().forEach(this::wipe);
      restore(image);
    };
  }

  /** The commands that some member has applied. */
  Image image() {
    return new Image(
        committed.stream()
            .takeWhile(command -> command.machine == null || command.result != null)
            .toList());
  }

  /** Puts the whole group back, once each stopped member has been given its disk of that time. */
  void restore(Image image) {
    committed.clear();
    committed.addAll(image.log);
    uncommitted.clear();
    leader = null;
    furthest = null;
    for (Member member : members.values()) {
      member.held = committed.size();
      member.votes = true;
    }
  }

  private boolean linked(Member a, Member b) {
    return a.running()
        && b.running()
        && network.reaches(a.name, b.name)
        && network.reaches(b.name, a.name);
  }

  private boolean majority(long count) {
    return count > members.size() / 2;
  }

  /** Has each later catch-up take this long, as with members that are slow to apply. */
  void delayReads(Duration delay) {
    readDelay = delay;
  }

  /** From now on, a leader believes that it leads until it hears from its successor. */
  void keepDeposedLeaders() {
    stepsDown = false;
  }

  /** From now on, each member believes that it has joined two voters. */
  public void hideRestarts() {
    hidesRestarts = true;
  }

  private boolean hasQuorum(Log log) {
    return log != null
        && log == leader
        && log.leads()
        && majority(
            members.values().stream().filter(m -> m.votes && linked(log.member, m)).count());
  }

  private void tick() {
    if (hasQuorum(leader) && !sim.chance(network.weather().loss() / 10)) {
      electionAt = sim.nanos() + sim.millis(1000, 3000).toNanos();
      replicate();
    } else if (sim.nanos() >= electionAt || hasQuorum(leader)) {
      elect();
    }
    for (Member member : members.values()) {
      if (stepsDown && member.running() && !hasQuorum(member.log) && sim.chance(0.1)) {
        member.log.leadingTerm = 0;
        if (leader == null || !linked(leader.member, member)) {
          member.log.believedLeader = null;
        }
      }
    }
    sim.after(sim.millis(150, 350), this::tick);
  }

  private void elect() {
    List<Member> candidates = members.values().stream().filter(this::electable).toList();
    if (candidates.isEmpty()) {
      return;
    }
    leader = sim.pick(candidates).log;
    term++;
    sim.note(leader.member.name + " leads term " + term);
    sim.mark("election");
    // The winner may hold any prefix of what the last leader had not committed.
    uncommitted.subList(sim.random().nextInt(uncommitted.size() + 1), uncommitted.size()).clear();
    uncommitted.add(new Command(null, ByteString.EMPTY, _ -> {}));
    leader.leadingTerm = term;
    leader.readyAt = committed.size() + uncommitted.size();
    electionAt = sim.nanos() + sim.millis(1000, 3000).toNanos();
    leader.process.after(sim.millis(1, 30), this::replicate);
  }

  private boolean electable(Member candidate) {
    return candidate.votes
        && sim.nanos() >= candidate.abstainsUntil
        && candidate.held == committed.size()
        && majority(members.values().stream().filter(m -> m.votes && linked(candidate, m)).count());
  }

  /** Commits what the leader holds, and tells the members that it can reach. */
  private void replicate() {
    if (!hasQuorum(leader)) {
      return;
    }
    committed.addAll(uncommitted);
    uncommitted.clear();
    int index = committed.size();
    Log sender = leader;
    for (Member member : members.values()) {
      if (linked(sender.member, member)) {
        Log log = member.log;
        member.held = index;
        member.votes = true;
        if (log != sender) {
          log.leadingTerm = 0;
          log.followedProcess = sender.number;
        }
        if (log.applied < index || !sender.member.name.equals(log.believedLeader)) {
          Duration lag = log == sender || sim.chance(0.7) ? Duration.ZERO : sim.millis(0, 300);
          log.process.after(lag.plus(network.latency()), () -> log.learn(sender.member, index));
        }
      }
    }
  }

  private void report(Command command) {
    try {
      if (command.result.refusal == null) {
        for (Observer observer : observers) {
          observer.applied(command.machine, command.bytes, command.result.reply);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One life of a member. */
  public final class Log implements ReplicatedLog {
    private final Member member;
    private final SimProcess process;
    private final Map<String, StateMachine> machines = new TreeMap<>();
    private final TreeMap<Integer, CompletableFuture<Boolean>> awaited = new TreeMap<>();
    private final Map<String, MemoryFiles> files = new TreeMap<>();
    private boolean applying;
    private int applied;
    private long leadingTerm;
    private int readyAt;
    private String believedLeader;
    private final long number;
    private long followedProcess;
    private long lastRestore;
    private boolean mayHaveGoneBack;

    private Log(Member member, SimProcess process) {
      this.member = member;
      this.process = process;
      number = process.randomLong() | 1;
    }

    @Override
    public void register(StateMachine machine) {
      sim.check(member.log != this, "%s was registered after the start", machine.name());
      sim.check(machines.put(machine.name(), machine) == null, "Two of %s", machine.name());
    }

    @Override
    public BulkFiles files(String machine) {
      return files.computeIfAbsent(
          machine,
          _ ->
              new MemoryFiles(
                  () -> sim.check(applying, "%s changed a file outside its log", machine)));
    }

    public void start() {
      member.log = this;
      mayHaveGoneBack =
          members.size() == 1
              || members.values().stream().anyMatch(m -> m != member && !(m.running() && m.votes));
      if (member.saved != null) {
        restore(member.saved);
      }
    }

    private boolean leads() {
      return leadingTerm != 0 && !process.crashed();
    }

    private void restore(Saved saved) {
      files.forEach((name, own) -> own.restore(saved.files.get(name)));
      applying = true;
      machines.forEach((name, machine) -> machine.restore(saved.states.get(name)));
      applying = false;
      applied = saved.index;
      lastRestore = saved.lastRestore;
      member.saved = saved;
      sim.mark("state restored");
    }

    private void learn(Member sender, int index) {
      believedLeader = sender.name;
      // A late message's sender may have saved a later term's state, whose news would depose us.
      if (leadingTerm == 0 && sender.saved != null && sender.saved.index > applied + 1) {
        restore(sender.saved);
      }
      while (applied < index) {
        Command command = committed.get(applied++);
        if (command.machine != null) {
          apply(command);
        }
        if (sim.chance(0.05)) {
          member.saved = save();
        }
      }
      while (!awaited.isEmpty() && awaited.firstKey() <= applied) {
        awaited.pollFirstEntry().getValue().complete(true);
      }
    }

    private Saved save() {
      Map<String, ByteString> states = new TreeMap<>();
      machines.forEach((name, machine) -> states.put(name, machine.save()));
      Map<String, Map<String, ByteString>> bulk = new TreeMap<>();
      files.forEach((name, own) -> bulk.put(name, own.save()));
      return new Saved(applied, states, bulk, lastRestore);
    }

    /** As the real log's restorer does. Its reply is the catalog's new state. */
    private ByteString takeBackup(Command command) {
      Map<String, ByteString> merged = new TreeMap<>();
      machines.values().forEach(StateMachine::requireEmpty);
      command.backup.states.forEach(
          (name, state) -> merged.put(name, machines.get(name).merge(state)));
      lastRestore = Longs.fromByteArray(command.bytes.toByteArray());
      command.backup.files.forEach((name, saved) -> files.get(name).restore(saved));
      merged.forEach((name, state) -> machines.get(name).restore(state));
      return merged.get(Catalog.NAME);
    }

    @Override
    public boolean mayHaveGoneBack() {
      return mayHaveGoneBack && !hidesRestarts;
    }

    @Override
    public long lastRestore() {
      return lastRestore;
    }

    private void apply(Command command) {
      Result result;
      applying = true;
      try {
        result =
            new Result(
                applied,
                command.backup != null
                    ? takeBackup(command)
                    : machines.get(command.machine).apply(applied, command.bytes),
                null);
      } catch (Refusal e) {
        result = new Result(applied, null, e.getMessage());
      }
      applying = false;
      if (command.result == null) {
        command.result = result;
        furthest = this;
        report(command);
      }
      sim.check(
          command.result.equals(result),
          "%s's %s differs from another member's at index %d: %s, not %s",
          member.name,
          command.machine,
          applied,
          result,
          command.result);
      if (leads()) {
        command.onCommit.accept(result);
      }
    }

    /** Like the real one, it returns only once this member has applied the command too. */
    @Override
    public ByteString submit(
        StateMachine machine, int level, ByteString command, Duration timeout) {
      CompletableFuture<Result> answer = new CompletableFuture<>();
      askLeader(
          answer,
          timeout,
          target -> {
            uncommitted.add(
                new Command(
                    machine.name(),
                    command,
                    result ->
                        network.send(
                            target.process,
                            process,
                            () -> whenApplied(result.index, () -> answer.complete(result)))));
            target.process.after(sim.millis(1, 20), SimRaft.this::replicate);
          });
      Result result = answer.join();
      if (result.refusal != null) {
        throw new Refusal(result.refusal);
      }
      return result.reply;
    }

    @Override
    public void catchUp(Duration timeout) {
      if (readDelay.isPositive()) {
        process.sleep(Comparators.min(readDelay, timeout));
        if (readDelay.compareTo(timeout) > 0) {
          throw new Unavailable("It is still catching up.");
        }
      }
      CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
      askLeader(
          caughtUp,
          timeout,
          target -> {
            if (hasQuorum(target)) {
              int index = committed.size();
              network.send(
                  target.process, process, () -> whenApplied(index, () -> caughtUp.complete(true)));
            }
          });
    }

    private void whenApplied(int index, Runnable action) {
      if (applied >= index) {
        action.run();
      } else {
        var _ = awaited.computeIfAbsent(index, _ -> new CompletableFuture<>()).thenRun(action);
      }
    }

    /** Repeats a request, as a Raft client does, until it is answered. */
    private void askLeader(CompletableFuture<?> answer, Duration timeout, Consumer<Log> request) {
      long end = sim.nanos() + timeout.toNanos();
      do {
        Log target = leader;
        if (target != null) {
          network.send(
              process,
              target.process,
              () -> {
                if (target == leader && target.leads()) {
                  request.accept(target);
                }
              });
        }
        long wait = Math.min(end - sim.nanos(), sim.millis(300, 1000).toNanos());
        if (process.await(answer, Duration.ofNanos(wait))) {
          return;
        }
      } while (sim.nanos() < end);
      throw new Unavailable("The group of " + member.name + " did not answer in time.");
    }

    @Override
    public long leaderTerm() {
      return applied >= readyAt ? leadingTerm : 0;
    }

    @Override
    public Map<Integer, Instant> peerClocks(Duration timeout) {
      Map<Integer, Instant> clocks = new TreeMap<>();
      for (Member peer : members.values()) {
        if (peer != member && linked(member, peer)) {
          clocks.put(peer.seat, peer.log.process.now());
        }
      }
      return clocks;
    }

    @Override
    public void resign(String why) {
      if (leaderTerm() != 0) {
        sim.note(member.name + " gives up the lead: " + why);
        sim.mark("resignation");
        leadingTerm = 0;
        member.abstainsUntil = sim.nanos() + Duration.ofSeconds(15).toNanos();
      }
    }

    @Override
    public Optional<String> leader() {
      return Optional.ofNullable(believedLeader);
    }

    @Override
    public long process() {
      return number;
    }

    @Override
    public long followedProcess() {
      return followedProcess;
    }
  }
}
