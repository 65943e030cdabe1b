package aloof.ingest.table;

import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Work on several cores that keeps its order, which resuming needs, and a bounded backlog. */
public final class Parallel {
  private static final int WIDTH = Math.min(16, Runtime.getRuntime().availableProcessors());

  private Parallel() {}

  public static <T, R> Stream<R> map(Stream<T> inputs, Function<T, R> work) {
    return inputs.gather(Gatherers.mapConcurrent(WIDTH, work));
  }
}
