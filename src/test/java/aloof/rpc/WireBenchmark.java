package aloof.rpc;

import aloof.task.ThreadScheduler;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * The CPU time of calls and links, with both ends in one JVM. Run it on one core and under a node's
 * flags, from the class path of the tests: {@code taskset -c 0 java FLAGS aloof.rpc.WireBenchmark}.
 * Given the argument {@code crowd}, it instead has 221 callers connect at once beside busy threads.
 */
final class WireBenchmark {
  private static final BytesValue EMPTY = BytesValue.getDefaultInstance();
  private static final Set<Role> ROLES = Set.of(Role.NODE, Role.GATEWAY);
  private static final Method<BytesValue, BytesValue> TAKE =
      new Method<>("take", EMPTY, EMPTY, ROLES);
  private static final Method<BytesValue, BytesValue> WAIT =
      new Method<>("wait", EMPTY, EMPTY, ROLES);
  private static final Method<BytesValue, BytesValue> STREAM =
      new Method<>("stream", EMPTY, EMPTY, ROLES);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int PEERS = 221;
  private static final int BANKS = 50;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final Authority consortium = Authority.create("");
  private final Authority bank = Authority.create("north");
  private final ThreadScheduler scheduler = new ThreadScheduler();
  private final CompletableFuture<BytesValue> release = new CompletableFuture<>();
  private final List<Link<BytesValue>> accepted = new CopyOnWriteArrayList<>();
  private int holders;

  public static void main(String[] arguments) {
    if (List.of(arguments).contains("crowd")) {
      new WireBenchmark().crowd();
    } else {
      new WireBenchmark().prices();
    }
    System.exit(0);
  }

  private Credentials holder(Role role) {
    return role == Role.COORDINATOR
        ? consortium.credentials(new Caller(role, "", "hub"), bank)
        : bank.credentials(new Caller(role, "north", "holder-" + holders++), consortium);
  }

  private static TlsNetwork network(Credentials holder) {
    return new TlsNetwork(holder, CopyId.FIRST, null, Map.of(), null, new Traffic());
  }

  private String serve(Credentials holder) {
    var endpoint = new TlsEndpoint(holder, CopyId.FIRST, "127.0.0.1", 0, new Traffic());
    endpoint.serve(TAKE, (_, _) -> EMPTY);
    endpoint.serve(WAIT, (_, _) -> scheduler.join(release));
    endpoint.accept(
        STREAM,
        link -> {
          accepted.add(link);
          return _ -> {};
        });
    endpoint.start();
    return "127.0.0.1:" + endpoint.port();
  }

  private static BytesValue filled(int bytes) {
    return BytesValue.of(ByteString.copyFrom(new byte[bytes]));
  }

  private static void time(String what, double units, Runnable work) {
    long cpu = SYSTEM.getProcessCpuTime();
    long start = System.nanoTime();
    work.run();
    System.out.printf(
        "%-52s %10.1f us of CPU each, %6.2f s in all%n",
        what, (SYSTEM.getProcessCpuTime() - cpu) / 1e3 / units, (System.nanoTime() - start) / 1e9);
  }

  private void call(Network from, String to, BytesValue request, int rounds, int atOnce) {
    for (int round = 0; round < rounds; round++) {
      Stream.generate(() -> from.call(to, TAKE, request, PATIENCE))
          .limit(atOnce)
          .toList()
          .forEach(scheduler::join);
    }
  }

  private void prices() {
    Credentials server = holder(Role.NODE);
    Credentials client = holder(Role.GATEWAY);
    BytesValue small = filled(200);
    time(
        "The first call, with both ends' start",
        1,
        () -> call(network(client), serve(server), small, 1, 1));
    String node = serve(server);
    TlsNetwork network = network(client);
    time("The first 2,000 small calls", 2000, () -> call(network, node, small, 2000, 1));
    time("The next 10,000", 10_000, () -> call(network, node, small, 10_000, 1));
    time("The next 22,100, 221 at once", 22_100, () -> call(network, node, small, 100, PEERS));
    System.out.println("Most threads: " + ManagementFactory.getThreadMXBean().getPeakThreadCount());
    for (int bytes : new int[] {1_000_000, 100_000, 4_000_000}) {
      BytesValue large = filled(bytes);
      time(
          "A MB in calls of " + bytes,
          400,
          () -> call(network, node, large, 100_000_000 / bytes, 4));
    }

    List<TlsNetwork> peers =
        Stream.generate(() -> network(holder(Role.NODE))).limit(PEERS).toList();
    time(
        "A new peer's first call",
        PEERS,
        () -> peers.forEach(peer -> call(peer, node, small, 1, 1)));
    time("A second with 221 idle connections", 3, () -> scheduler.sleep(Duration.ofSeconds(3)));
    var waiting = peers.stream().map(peer -> peer.call(node, WAIT, EMPTY, PATIENCE)).toList();
    scheduler.sleep(Duration.ofSeconds(2));
    time("A second with a call waiting on each", 4, () -> scheduler.sleep(Duration.ofSeconds(4)));
    release.complete(EMPTY);
    waiting.forEach(scheduler::join);
    links(network);
  }

  /** A coordinator sends the same messages to all banks. */
  private void links(TlsNetwork gateway) {
    String hub = serve(holder(Role.COORDINATOR));
    Semaphore arrived = new Semaphore(0);
    for (int link = 0; link < BANKS; link++) {
      gateway.open(hub, STREAM, _ -> arrived.release()).send(EMPTY);
    }
    while (accepted.size() < BANKS) {
      scheduler.sleep(Duration.ofMillis(10));
    }
    for (int bytes : new int[] {200, 1_000_000, 100_000, 4_000_000}) {
      BytesValue message = filled(bytes);
      int rounds = Math.min(200, 16_000_000 / bytes);
      time(
          (bytes > 200 ? "A MB on links, in messages of " : "A message on links, of ") + bytes,
          BANKS * rounds * (bytes > 200 ? bytes / 1e6 : 1),
          () -> {
            for (int round = 0; round < rounds; round++) {
              accepted.forEach(link -> link.send(message));
              arrived.acquireUninterruptibly(BANKS);
            }
          });
    }
  }

  private void crowd() {
    String node = serve(holder(Role.NODE));
    List<TlsNetwork> peers =
        Stream.generate(() -> network(holder(Role.NODE))).limit(PEERS).toList();
    AtomicBoolean over = new AtomicBoolean();
    for (int thread = 0; thread < 5; thread++) {
      scheduler.start(
          "busy",
          () -> {
            while (!over.get()) {
              Thread.onSpinWait();
            }
          });
    }
    time(
        "221 first calls beside five busy threads",
        PEERS,
        () -> {
          var calls = peers.stream().map(peer -> peer.call(node, TAKE, EMPTY, PATIENCE)).toList();
          calls.forEach(call -> scheduler.await(call, PATIENCE));
          System.out.println(
              calls.stream().filter(CompletableFuture::isCompletedExceptionally).count()
                  + " failed");
        });
    over.set(true);
  }
}
