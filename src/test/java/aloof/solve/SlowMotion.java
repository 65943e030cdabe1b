package aloof.solve;

import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.RunScheduler;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Gives each machine of a consortium in memory one core of uneven speed, and the hub a distance. It
 * slows the clock so that a few real cores can play hundreds. The prices are rough ones from
 * trials: it compares orders of steps, and predicts no seconds.
 */
final class SlowMotion extends RunScheduler implements MemoryConsortium.Hardware {
  /** How many times as long a full node's searches take as those in its outskirts. */
  private static final double SEARCH = Double.parseDouble(System.getProperty("search", "3"));

  // In nanoseconds.
  private static final double HUB_CALL = 700_000;
  private static final double CALL = 300_000;
  private static final double BYTE = 20;
  private static final double STORED_VALUE = 100_000;
  private static final long ONE_WAY = 20_000_000;
  private static final long SLICE = 10_000_000;

  /** In a bank with more nodes, the gateway has a machine of its own. */
  private static final int SHARING = 4;

  private final List<Integer> sizes;
  private final Map<List<Integer>, Core> cores = new ConcurrentHashMap<>();
  private final Core hub = new Core(1);
  private final LongAdder calls = new LongAdder();

  /** How many times as slow the clock is. At 1 nothing is charged. */
  private volatile int factor = 1;

  SlowMotion(List<Integer> sizes) {
    super(new ThreadScheduler(1));
    this.sizes = sizes;
  }

  private final class Core {
    private final double slowness;
    private final LongAdder busy = new LongAdder();
    private long freeAt = System.nanoTime();

    Core(double slowness) {
      this.slowness = slowness;
    }

    /** Tasks take turns in slices. */
    void spend(double nanos) {
      long all = factor == 1 ? 0 : (long) (slowness * nanos);
      busy.add(all);
      for (long left = all; left > 0; left -= SLICE) {
        long until;
        synchronized (this) {
          freeAt = Math.max(freeAt, System.nanoTime() - 200_000) + factor * Math.min(left, SLICE);
          until = freeAt;
        }
        LockSupport.parkNanos(until - System.nanoTime());
      }
    }
  }

  private Core core(int bank, int node) {
    return cores.computeIfAbsent(
        List.of(bank, node),
        _ -> {
          var random = new SplittableRandom(1000L * bank + node);
          return new Core(1 + 1.2 * Math.pow(random.nextDouble(), 8));
        });
  }

  void slowBy(int times) {
    factor = times;
  }

  @Override
  public long nanos() {
    return super.nanos() / factor;
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    return super.await(future, timeout.multipliedBy(factor));
  }

  @Override
  public Scheduler scheduler(int bank, int node) {
    return new RunScheduler(this) {
      @Override
      public void parallel(int count, IntConsumer task) {
        var clock = ManagementFactory.getThreadMXBean();
        long start = clock.getCurrentThreadCpuTime();
        for (int number = 0; number < count; number++) {
          task.accept(number);
        }
        core(bank, node).spend(SEARCH * (double) (clock.getCurrentThreadCpuTime() - start));
      }
    };
  }

  @Override
  public ShardReply atNode(int bank, int node, ShardRequest request, Supplier<ShardReply> work) {
    core(bank, node).spend(CALL + 2 * BYTE * request.getSerializedSize());
    ShardReply reply = work.get();
    core(bank, node)
        .spend(
            CALL
                + 2 * BYTE * reply.getSerializedSize()
                + STORED_VALUE
                    * reply.getDistances().getSquaresCount()
                    / Math.max(1, request.getSpanCount()));
    return reply;
  }

  @Override
  public BankReply atGateway(int bank, BankRequest request, Supplier<BankReply> work) {
    Core gateway = core(bank, sizes.get(bank) > SHARING ? -1 : 0);
    calls.increment();
    cross(hub, gateway, request.getSerializedSize());
    BankReply reply = work.get();
    cross(gateway, hub, reply.getSerializedSize());
    return reply;
  }

  /** A gateway also opens what it gets, and passes it on. */
  private void cross(Core from, Core to, int bytes) {
    from.spend(from == hub ? HUB_CALL / 2 + BYTE * bytes : CALL + 4 * BYTE * bytes);
    LockSupport.parkNanos(factor == 1 ? 0 : factor * ONE_WAY);
    to.spend(to == hub ? HUB_CALL / 2 + BYTE * bytes : CALL + 4 * BYTE * bytes);
  }

  /** The busy seconds since the last report. */
  String report() {
    double[] nodes = busy(cores.values());
    return String.format(
        "hub %.1f s in %d calls, machines: median %.1f s, most %.1f s",
        busy(List.of(hub))[0],
        calls.sumThenReset(),
        nodes[nodes.length / 2],
        nodes[nodes.length - 1]);
  }

  private static double[] busy(Collection<Core> some) {
    return some.stream().mapToDouble(core -> core.busy.sumThenReset() / 1e9).sorted().toArray();
  }
}
