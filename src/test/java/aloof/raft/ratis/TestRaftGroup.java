package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.fail;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.RaftCall;
import aloof.proto.Seating;
import aloof.raft.Drawer;
import aloof.raft.FeatureLevel;
import aloof.raft.Words;
import aloof.raft.membership.Member;
import aloof.raft.membership.MemberCalls;
import aloof.raft.membership.RaftConfig;
import aloof.raft.membership.SeatGossip;
import aloof.raft.membership.Seats;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.ThreadScheduler;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/** Real Ratis servers on real folders, joined by a network in memory whose links can be cut. */
public final class TestRaftGroup implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofSeconds(60);

  final ThreadScheduler scheduler = new ThreadScheduler();
  public volatile Duration scrubPause = Duration.ofHours(1);
  volatile List<String> names;

  /** How long each request and each reply waits on its way. */
  volatile Duration delay = Duration.ZERO;

  /** The feature levels that members support from their next start on. */
  final Map<String, Integer> levels = new ConcurrentHashMap<>();

  /** Registers further machines with each log that starts. */
  volatile Consumer<RatisLog> equip = _ -> {};

  private final Path root;
  private final Map<String, Host> hosts = new ConcurrentHashMap<>();
  private final Map<String, Node> running = new ConcurrentHashMap<>();
  private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
  private final Set<String> muted = ConcurrentHashMap.newKeySet();

  /** Members whose port takes no calls. Their own calls work. */
  final Set<String> deaf = ConcurrentHashMap.newKeySet();

  /** Members that hear from their leader, but whose disks take no entry. */
  final Set<String> stalled = ConcurrentHashMap.newKeySet();

  /** From and to, the routes whose connections look refused. */
  final Set<List<String>> rejected = ConcurrentHashMap.newKeySet();

  /** How many appends the members are working on, and how many parts of snapshots they got. */
  final AtomicInteger openAppends = new AtomicInteger();

  final AtomicInteger snapshotParts = new AtomicInteger();

  /** Is told each call's method, just before the call arrives. */
  volatile Consumer<String> onCall = _ -> {};

  /** One life of a process, with or without a seat. */
  private final class Host implements Network, Endpoint {
    final String name;
    final Seats seats = new Seats(names.stream().map(n -> new Member(n, n)).toList());
    final SeatTransfer transfer;
    private final Map<String, BiFunction<Caller, Message, Message>> handlers =
        new ConcurrentHashMap<>();

    Host(String name) {
      this.name = name;
      transfer = new SeatTransfer(Role.GATEWAY, seats, this, this, scheduler);
    }

    private Message handle(String method, Caller caller, Message request) {
      int appends = method.equals(MemberCalls.APPEND.name()) ? 1 : 0;
      openAppends.addAndGet(appends);
      try {
        return handlers.get(method).apply(caller, request);
      } finally {
        openAppends.addAndGet(-appends);
        snapshotParts.addAndGet(method.equals(MemberCalls.INSTALL.name()) ? 1 : 0);
      }
    }

    @Override
    public boolean refuses(String address) {
      return !hosts.containsKey(address) || rejected.contains(List.of(name, address));
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q extends Message, R extends Message> void serve(
        Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
      handlers.put(method.name(), (caller, request) -> handler.apply(caller, (Q) request));
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q extends Message, R extends Message> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      return scheduler
          .fork(
              "call",
              () -> {
                travel(name, address, timeout);
                if (isMuted(name) || deaf.contains(address)) {
                  throw new Unavailable("muted");
                }
                if (stalled.contains(address) && hasEntries(method, request)) {
                  throw new Unavailable("stalled");
                }
                onCall.accept(method.name());
                Host target = hosts.get(address);
                if (target == null || !equals(hosts.get(name))) {
                  throw new Unavailable("down");
                }
                if (!target.handlers.containsKey(method.name())) {
                  throw new Unavailable("no seat");
                }
                Caller caller = new Caller(Role.GATEWAY, "bank", name);
                R reply = (R) target.handle(method.name(), caller, request);
                if (!target.equals(hosts.get(address))) {
                  throw new Unavailable("killed before it answered");
                }
                travel(address, name, timeout);
                return reply;
              })
          .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(
              e -> {
                throw e instanceof Refusal refusal ? refusal : new Unavailable(e.toString());
              });
    }
  }

  /** A process while it holds a seat. */
  public final class Node {
    public final String name;
    final Words words = new Words("words");
    final Words others = new Words("others");
    final Seats seats;
    final SeatGossip gossip;
    public final RatisLog log;
    public final Drawer drawer;
    final CompletableFuture<String> stopped = new CompletableFuture<>();

    private Node(Host host, Seating known) {
      name = host.name;
      seats = host.seats;
      gossip = new SeatGossip(seats, host);
      seats.learn(known);
      RaftConfig config =
          new RaftConfig(
              Role.GATEWAY,
              seats,
              seats.current(),
              name,
              folder(name),
              levels.getOrDefault(name, FeatureLevel.SUPPORTED));
      log = new RatisLog(config, host, host, scheduler, () -> 0, stopped::complete);
      drawer = new Drawer(log.files("drawer"));
      log.register(drawer);
      log.register(words);
      log.register(others);
      equip.accept(log);
      gossip.serve(host, Role.GATEWAY, () -> !log.isFounded());
    }

    String add(String word) {
      return add(word, PATIENCE);
    }

    String add(String word, Duration timeout) {
      return log.submit(words, ByteString.copyFromUtf8(word), timeout).toStringUtf8();
    }

    public List<String> read() {
      log.catchUp(PATIENCE);
      return words.all();
    }
  }

  public TestRaftGroup(Path root, String... names) {
    this.root = root;
    this.names = List.of(names);
  }

  private static boolean hasEntries(Method<?, ?> method, Message request) throws IOException {
    return method.name().equals(MemberCalls.APPEND.name())
        && AppendEntriesRequestProto.parseFrom(((RaftCall) request).getRatis().toByteArray())
                .getEntriesCount()
            > 0;
  }

  private void travel(String from, String to, Duration timeout) {
    if (isCut(from, to)) {
      scheduler.sleep(timeout);
      throw new Unavailable("lost");
    }
    if (delay.isPositive()) {
      scheduler.sleep(delay);
    }
  }

  /** Starts every member that isn't running, and waits until all vote. */
  public TestRaftGroup up() {
    names.stream().filter(name -> !running.containsKey(name)).forEach(this::start);
    eventually("all vote", () -> names.stream().allMatch(n -> node(n).log.health().voting()));
    names.forEach(name -> node(name).read());
    return this;
  }

  public Node start(String name) {
    return start(name, Seating.getDefaultInstance());
  }

  Node start(String name, Seating known) {
    standBy(name);
    return seat(name, known);
  }

  /** Starts a process without a seat. */
  void standBy(String name) {
    hosts.put(name, new Host(name));
  }

  /** Has a running process take its seat. */
  Node seat(String name, Seating known) {
    Node node = new Node(hosts.get(name), known);
    running.put(name, node);
    hosts.get(name).transfer.take(node.log);
    node.log.start(scrubPause);
    return node;
  }

  /** Has a process leave the seat that it has lost, and run on. */
  void unseat(String name, Seating known) {
    Node node = running.remove(name);
    node.seats.learn(known);
    hosts.get(name).transfer.leave(node.log, node.log::close);
  }

  public Node node(String name) {
    return running.get(name);
  }

  public Node leader() {
    while (true) {
      eventually("a leader", () -> running.values().stream().anyMatch(n -> n.log.leaderTerm() > 0));
      for (Node node : running.values()) {
        if (node.log.leaderTerm() > 0) {
          return node;
        }
      }
    }
  }

  public List<String> followers() {
    String leader = leader().name;
    return names.stream().filter(name -> !name.equals(leader)).toList();
  }

  /** Stops a member as a kill would: without the snapshot that a clean stop writes. */
  public void kill(String name) throws IOException {
    hosts.remove(name);
    Node node = running.remove(name);
    Path atDeath = backUp(name);
    node.log.close();
    restore(name, atDeath);
  }

  public void stop(String name) {
    hosts.remove(name);
    running.remove(name).log.close();
  }

  void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  public void isolate(String name) {
    for (String other : names) {
      cut(name, other);
      cut(other, name);
    }
  }

  /** Fails the member's own requests. It still answers others. */
  void mute(String name) {
    muted.add(name);
  }

  void heal() {
    heal(() -> {});
  }

  /** Replaces all faults with new ones, and lets no message through in between. */
  synchronized void heal(Runnable newFaults) {
    cuts.clear();
    muted.clear();
    newFaults.run();
  }

  private synchronized boolean isCut(String from, String to) {
    return cuts.contains(List.of(from, to));
  }

  private synchronized boolean isMuted(String name) {
    return muted.contains(name);
  }

  /** Writes enough for a snapshot, several segments and a purge. */
  public void fill(Node node) {
    String padding = " " + "x".repeat(3000);
    IntStream.range(0, 20)
        .mapToObj(
            writer ->
                scheduler.fork(
                    "writer",
                    () ->
                        IntStream.range(0, 70)
                            .mapToObj(i -> node.add(writer + "-" + i + padding))
                            .toList()))
        .toList()
        .forEach(scheduler::join);
  }

  /** Flips a bit at this fraction of the file, not counting the zeros that pad its end. */
  public static void flip(Path file, double where) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (used > 1 && bytes[used - 1] == 0) {
      used--;
    }
    int at = (int) (used * where);
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(at);
      open.write(bytes[at] ^ 4);
    }
  }

  public Path folder(String name) {
    return root.resolve(name);
  }

  /** The member's files that hold something and whose names start so. */
  public List<Path> files(String name, String prefix) {
    while (true) {
      try {
        return list(folder(name)).stream()
            .filter(f -> Files.isRegularFile(f) && f.toFile().length() > 0)
            .filter(f -> f.toFile().getName().startsWith(prefix))
            .filter(f -> !f.getParent().endsWith("damaged"))
            .toList();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (UncheckedIOException _) {
        // A file went during the walk.
      }
    }
  }

  Path backUp(String name) throws IOException {
    while (true) {
      Path copy = Files.createTempDirectory(root, "copy").resolve("folder");
      // The mark goes first, as a crash never leaves it ahead of the log.
      byte[] mark = Files.readAllBytes(folder(name).resolve("committed"));
      try {
        List<Path> files = list(folder(name));
        copy(folder(name), copy);
        Files.write(copy.resolve("committed"), mark);
        if (files.equals(list(folder(name)))) {
          return copy;
        }
      } catch (IOException | UncheckedIOException _) {
        // A segment was rolled or purged meanwhile.
      }
    }
  }

  void restore(String name, Path copy) throws IOException {
    wipe(name);
    copy(copy, folder(name));
  }

  public void wipe(String name) throws IOException {
    MoreFiles.deleteRecursively(folder(name), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.sorted().toList();
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path file : list(from)) {
      Files.copy(file, to.resolve(from.relativize(file)));
    }
  }

  public void eventually(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        fail("Still waiting for: " + what);
      }
      scheduler.sleep(Duration.ofMillis(10));
    }
  }

  @Override
  public void close() {
    // Ratis takes a second to close, so all do it at once.
    List.copyOf(running.keySet()).stream()
        .map(name -> scheduler.fork("stop", Executors.callable(() -> stop(name))))
        .toList()
        .forEach(scheduler::join);
    scheduler.close();
  }
}
