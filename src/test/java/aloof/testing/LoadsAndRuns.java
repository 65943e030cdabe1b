package aloof.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * In the background, loads a few records into each bank and then runs, over and over. Every load
 * and run must succeed, and every list must be that of the pooled records. The cluster has one
 * feature of scale 1, and no other records.
 */
public final class LoadsAndRuns implements AutoCloseable {
  private static final int TOP = 5;

  private final TestCluster cluster;
  private final Map<String, BankClient> banks;
  private final Random random = new Random(1);
  private final List<Double> pooled = new ArrayList<>();
  private final AtomicInteger lists = new AtomicInteger();
  private final CompletableFuture<Void> work;
  private volatile boolean stopping;

  public LoadsAndRuns(TestCluster cluster) {
    this.cluster = cluster;
    banks = Maps.toMap(cluster.folder().banks(), cluster.folder()::client);
    work = CompletableFuture.runAsync(this::repeat, Thread.ofPlatform().daemon()::start);
  }

  /** Waits for a list whose loads began after this call. */
  public void awaitList() {
    int wanted = lists.get() + 2;
    Eventually.holds("another list", () -> work.isDone() || lists.get() >= wanted);
    if (work.isDone()) {
      work.join();
    }
  }

  private void repeat() {
    while (!stopping) {
      loadAndRun();
      lists.incrementAndGet();
    }
  }

  /** One round, which may also be called after {@link #close}. */
  public void loadAndRun() {
    banks.values().forEach(this::load);
    JsonNode run = cluster.run("run", "--neighbors", 1, "--top", TOP, "--json").ok().json();
    assertEquals(pooled.size(), run.get("records").intValue());
    assertEquals(
        pooledScores(),
        run.get("outliers").valueStream().map(line -> line.get("score").doubleValue()).toList());
  }

  private void load(BankClient bank) {
    double[] values = random.ints(20, 0, 1_000_000).asDoubleStream().toArray();
    long[] ids = LongStream.range(pooled.size(), pooled.size() + values.length).toArray();
    try (Load load = bank.load(UUID.randomUUID().toString())) {
      load.add(Batch.of(ids, values));
      load.commit();
    }
    pooled.addAll(Doubles.asList(values));
  }

  private List<Double> pooledScores() {
    return IntStream.range(0, pooled.size())
        .mapToObj(this::gap)
        .sorted(Comparator.reverseOrder())
        .limit(TOP)
        .toList();
  }

  private double gap(int own) {
    return IntStream.range(0, pooled.size())
        .filter(other -> other != own)
        .mapToDouble(other -> Math.abs(pooled.get(other) - pooled.get(own)))
        .min()
        .orElseThrow();
  }

  /** Lets the round finish, and throws what any round has thrown. */
  @Override
  public void close() {
    stopping = true;
    work.join();
  }
}
