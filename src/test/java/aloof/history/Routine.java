package aloof.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Keeps loading and running by the command line, and checks each list against the pooled records.
 * Loads only add, so a bank's count in a run says which of its records the snapshot holds.
 */
final class Routine implements AutoCloseable {
  /** The scales of the features a, b and c in each version of the schema. */
  static final List<double[]> SCALES =
      List.of(new double[] {1, 1}, new double[] {1, 40}, new double[] {1, 40, 0.5});

  private static final int LOAD_ROWS = 7;
  private static final int TOP = 12;
  private static final int NEIGHBORS = 3;

  private final TestCluster cluster;
  private final Random random = new Random(1);
  private final Map<String, List<double[]>> sent = new ConcurrentHashMap<>();
  private final Map<String, Integer> acknowledged = new ConcurrentHashMap<>();
  private final Set<String> fed = new ConcurrentSkipListSet<>();
  private final Lock loading = new ReentrantLock(true);
  private final AtomicInteger loadRounds = new AtomicInteger();
  private final AtomicInteger runs = new AtomicInteger();
  private final List<CompletableFuture<Void>> work;
  private volatile @Nullable Result lastRun;
  private volatile boolean stopping;

  /** The bank whose absence may cost a run its list, if any. */
  private volatile String excused = "";

  Routine(TestCluster cluster) {
    this.cluster = cluster;
    cluster.folder().banks().forEach(bank -> feed(bank, () -> {}));
    work = List.of(repeat(this::loadAll, loadRounds), repeat(this::runAndCheck, runs));
  }

  private CompletableFuture<Void> repeat(Runnable step, AtomicInteger count) {
    return CompletableFuture.runAsync(
        () -> {
          while (!stopping) {
            step.run();
            count.incrementAndGet();
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  /** Gives a bank its first records under these options, and more once it has joined. */
  void feed(String bank, Runnable join, Object... options) {
    sent.put(bank, new CopyOnWriteArrayList<>());
    load(bank, options);
    join.run();
    fed.add(bank);
  }

  void stopFeeding(String bank) {
    betweenLoads(() -> fed.remove(bank));
  }

  void betweenLoads(Runnable step) {
    holding(loading, step);
  }

  private static void holding(Lock lock, Runnable step) {
    lock.lock();
    try {
      step.run();
    } finally {
      lock.unlock();
    }
  }

  private void loadAll() {
    for (String bank : fed) {
      betweenLoads(
          () -> {
            if (fed.contains(bank)) {
              load(bank);
            }
          });
    }
  }

  private void load(String bank, Object... options) {
    int from = sent.get(bank).size();
    for (int i = 0; i < LOAD_ROWS; i++) {
      sent.get(bank).add(random.doubles(3, -100, 100).toArray());
    }
    ingest(bank, from, options);
  }

  void reload(String bank) {
    betweenLoads(() -> ingest(bank, 0));
  }

  private void ingest(String bank, int from, Object... options) {
    List<double[]> rows = List.copyOf(sent.get(bank));
    String csv =
        IntStream.range(from, rows.size())
            .mapToObj(id -> id + "," + Doubles.join(",", rows.get(id)) + "\n")
            .collect(Collectors.joining("", "id,a,b,c\n", ""));
    try {
      Path file = Files.writeString(cluster.dir().resolveSibling(bank + ".csv"), csv);
      Object[] command = {"ingest", "--bank", bank, file};
      cluster.run(ObjectArrays.concat(command, options, Object.class)).ok();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    acknowledged.put(bank, rows.size());
  }

  private void runAndCheck() {
    Map<String, Integer> before = Map.copyOf(acknowledged);
    Result result = cluster.run("run", "--top", TOP, "--neighbors", NEIGHBORS, "--json");
    lastRun = result;
    if (result.exit() != 0 && !excused.isEmpty()) {
      assertTrue(result.json().get("reason").stringValue().contains(excused), result::out);
      assertFalse(result.json().has("outliers"), result::out);
      return;
    }
    JsonNode run = result.ok().json();
    List<BruteForce.Point> pool = new ArrayList<>();
    double[] scales = SCALES.get(schemaVersion(run) - 1);
    for (JsonNode tally : run.get("banks")) {
      String bank = tally.get("bank").stringValue();
      int records = tally.get("records").intValue();
      assertTrue(records >= before.getOrDefault(bank, 0) && records % LOAD_ROWS == 0, result::out);
      for (int id = 0; id < records; id++) {
        double[] values = Arrays.copyOf(sent.get(bank).get(id), scales.length);
        pool.add(new BruteForce.Point(bank, Integer.toString(id), values));
      }
    }
    assertEquals(
        BruteForce.rank(pool, NEIGHBORS, new Event.Setup(List.of(), scales, false, 0)).stream()
            .limit(TOP)
            .toList(),
        run.get("outliers")
            .valueStream()
            .map(
                line ->
                    new Run.Outlier(
                        line.get("rank").intValue(),
                        line.get("bank").stringValue(),
                        line.get("id").stringValue(),
                        line.get("score").doubleValue()))
            .toList());
  }

  int schemaVersion(JsonNode run) {
    return cluster.run("snapshots", "--json").ok().json().findParents("schemaVersion").stream()
        .filter(snapshot -> snapshot.get("snapshot").equals(run.get("snapshot")))
        .findAny()
        .orElseThrow()
        .get("schemaVersion")
        .intValue();
  }

  /** Does something during which runs may end without a list because of this bank. */
  JsonNode without(String bank, Runnable event) {
    excused = bank;
    event.run();
    await(runs, 1);
    excused = "";
    return nextList();
  }

  /** A checked list of a run that began after this call. */
  JsonNode nextList() {
    await(runs, 2);
    return Objects.requireNonNull(lastRun).ok().json();
  }

  /** Returns when no command that began before this call is left. */
  void awaitNewCommands() {
    await(loadRounds, 1);
    await(runs, 1);
  }

  private void await(AtomicInteger count, int more) {
    int wanted = count.get() + more;
    Eventually.holds(
        "more loads and runs",
        () -> {
          assertFalse(
              work.stream().anyMatch(CompletableFuture::isDone), "see the suppressed failure");
          return count.get() >= wanted;
        });
  }

  @Override
  public void close() {
    stopping = true;
    work.forEach(CompletableFuture::join);
  }
}
