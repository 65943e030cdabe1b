package aloof.ingest.table;

import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Work on several cores that keeps its order, which resuming needs, and a bounded backlog. */
public final class Parallel {
  private static final long HEAP_BYTES_PER_TASK = 64 << 20;
  private static final int WIDTH =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TASK,
          1,
          Math.min(16, Runtime.getRuntime().availableProcessors()));

  /** Whether there is another core to hand work to. */
  public static final boolean SEVERAL = WIDTH > 1;

  private Parallel() {}

  public static <T, R> Stream<R> map(Stream<T> inputs, Function<T, R> work) {
    return !SEVERAL ? inputs.map(work) : inputs.gather(Gatherers.mapConcurrent(WIDTH, work));
  }
}
