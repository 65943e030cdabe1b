package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.testing.TestKeys;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times 200 readers of the list, 170 of them at one member of one bank, while the cluster is idle,
 * during runs and with the coordinators down. Only {@code mvn test -Dtest=ReadersBenchmark} runs
 * it. It prints its figures and asserts only that every answer was a success.
 */
class ReadersBenchmark {
  private static final int BANKS = Integer.getInteger("banks", 4);
  private static final int NODES = Integer.getInteger("nodes", 3);
  private static final long RECORDS = Long.getLong("records", 12_000_000);
  private static final Duration PHASE = Duration.ofSeconds(Integer.getInteger("seconds", 15));
  private static final int READERS = 200;
  private static final int AT_ONE_MEMBER = 170;
  private static final String LIST = "/v1/results/latest";
  private static final String PAGE = "/v1/results/latest/review?limit=50";

  /** Costs the server nothing, so its times are those of the machine, the JVM and TLS. */
  private static final String CONTROL = "/icon.svg";

  /** The pause between a reader's requests averages this. */
  private static final int PAUSE_MILLIS = Integer.getInteger("pause", 500);

  /** The member with most readers. */
  private static ProcessHandle busiest;

  @Test
  void measure(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, BANKS, NODES, "--features", 40)) {
      List<Http> admins = new ArrayList<>();
      for (String bank : cluster.folder().banks()) {
        cluster
            .run(
                "ingest",
                "--bank",
                bank,
                "--generate",
                "cards",
                "--records",
                RECORDS,
                "--banks",
                BANKS,
                "--seed",
                1)
            .ok();
        admins.add(Http.admin(cluster, bank));
      }
      cluster.run("run").ok();
      admins.forEach(admin -> Eventually.holds("a list", () -> admin.get(LIST).status() == 200));
      Path authorities = cluster.folder().caCertificate();
      // Each has a token and a connection of their own, as people at their desks do.
      List<Http> readers =
          IntStream.range(0, READERS)
              .mapToObj(r -> admins.get(r < AT_ONE_MEMBER ? 0 : 1 + r % (BANKS - 1)))
              .map(admin -> admin.issue("reader", "analyst"))
              .map(r -> new Http(TestKeys.browser(authorities), r.origin(), r.token(), null))
              .toList();

      busiest = cluster.local().running("bank-01-node-01").orElseThrow();
      phase("first requests", readers, PAUSE_MILLIS, LIST, PAGE, CONTROL);
      phase("idle", readers, PAUSE_MILLIS, LIST, PAGE, CONTROL);
      AtomicBoolean enough = new AtomicBoolean();
      var runs = CompletableFuture.supplyAsync(() -> runUntil(enough, admins.getLast()));
      phase("during runs", readers, PAUSE_MILLIS, LIST, PAGE, CONTROL);
      phase("during runs, later", readers, PAUSE_MILLIS, LIST, PAGE, CONTROL);
      enough.set(true);
      System.out.println("Seconds of the runs: " + runs.join());
      for (String path : List.of(LIST, PAGE)) {
        phase("no pause", readers, 0, path);
      }
      cluster.kill("coordinator-1", "coordinator-2", "coordinator-3");
      phase("coordinators down", readers, PAUSE_MILLIS, LIST);
    }
  }

  private static List<Double> runUntil(AtomicBoolean enough, Http operator) {
    List<Double> seconds = new ArrayList<>();
    while (!enough.get()) {
      String path =
          "/v1/runs/"
              + operator
                  .send("POST", "/v1/runs", Map.of("cold", true))
                  .is(202)
                  .json()
                  .path("run")
                  .asString();
      Eventually.holds("the run's end", () -> operator.get(path).json().has("endedAt"));
      assertEquals("committed", operator.get(path).ok().path("status").asString());
      seconds.add(operator.get(path).ok().path("seconds").asDouble());
    }
    return seconds;
  }

  /** The readers share the paths among them, so that all paths meet the same disturbances. */
  private static void phase(String name, List<Http> readers, int pauseMillis, String... paths)
      throws Exception {
    Duration cpu = busiest.info().totalCpuDuration().orElseThrow();
    long end = System.nanoTime() + PHASE.toNanos();
    ListMultimap<String, Double> millis = LinkedListMultimap.create();
    List<Future<List<Double>>> times = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Http reader : readers) {
        String path = paths[times.size() % paths.length];
        times.add(threads.submit(() -> read(reader, path, pauseMillis, end)));
      }
    }
    for (int r = 0; r < times.size(); r++) {
      millis.putAll(paths[r % paths.length], times.get(r).get());
    }
    System.out.printf(
        "%s: %,d requests a second, %.1f s of the busiest member's CPU%n",
        name,
        millis.size() / PHASE.toSeconds(),
        busiest.info().totalCpuDuration().orElseThrow().minus(cpu).toMillis() / 1e3);
    millis
        .asMap()
        .forEach(
            (path, taken) -> {
              Map<Integer, Double> at = Quantiles.percentiles().indexes(50, 99, 100).compute(taken);
              System.out.printf(
                  "  %-36s median %.1f ms, p99 %.1f ms, worst %.1f ms%n",
                  path, at.get(50), at.get(99), at.get(100));
            });
  }

  private static List<Double> read(Http reader, String path, int pauseMillis, long end)
      throws Exception {
    HttpClient client = reader.client();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(reader.origin() + path))
            .header("Authorization", "Bearer " + reader.token())
            .header("Accept-Encoding", "gzip")
            .build();
    List<Double> millis = new ArrayList<>();
    while (System.nanoTime() < end) {
      Thread.sleep(ThreadLocalRandom.current().nextInt(2 * pauseMillis + 1));
      long start = System.nanoTime();
      assertEquals(200, client.send(request, HttpResponse.BodyHandlers.ofByteArray()).statusCode());
      millis.add((System.nanoTime() - start) / 1e6);
    }
    return millis;
  }
}
