package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Score;
import aloof.model.Squares;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.testing.TestCluster;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Floats;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Times single scores through one bank's API, and checks each against pooled brute force. Only
 * {@code mvn test -Dtest=ScoresBenchmark} runs it.
 */
class ScoresBenchmark {
  private static final int BANKS = Integer.getInteger("banks", 3);
  private static final int NODES = Integer.getInteger("nodes", 3);
  private static final int RECORDS = Integer.getInteger("records", 1_000_000);
  private static final long SEED = Long.getLong("seed", 1);
  private static final Duration PHASE = Duration.ofSeconds(Integer.getInteger("seconds", 20));
  private static final int K = 50;

  /** Each has a token of their own, and so may ask ten times a second. */
  private static final int CALLERS = 64;

  /** The records that are asked for. Brute force takes a pass over all others for each. */
  private static final int SUBJECTS = 2000;

  /** The status is 0 if the connection failed. */
  private record Reply(int subject, int status, double score, double millis) {}

  private final Generator generator =
      new Generator(Workload.named("cards"), SEED, RECORDS, BANKS, false);
  private final List<Reply> all = new ArrayList<>();

  @Test
  void measure(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, BANKS, NODES, "--features", 40)) {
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
                SEED)
            .ok();
        cluster.run("policy", "--bank", bank, "--scores", 1_000_000, "--cap", 1_000_000).ok();
      }
      cluster.run("run").ok();
      Http admin = Http.admin(cluster, "bank-01");
      List<Http> callers =
          Stream.generate(() -> admin.issue("caller", "analyst"))
              .limit(CALLERS)
              .map(one -> new Http(one.client(), one.origin(), one.token(), null))
              .toList();
      phase("warming up", callers, 0);
      phase("one caller", callers.subList(0, 1), 0);
      phase("64 callers", callers, 0);
      phase(
          "256 callers",
          Collections.nCopies(4, callers).stream().flatMap(List::stream).toList(),
          0);
      phase("400 a second", callers, 400);
      JsonNode cuts = admin.get("/v1/snapshots?limit=1").ok();
      System.out.println("Snapshots: " + cuts.findValue("snapshot"));
    }
    check();
  }

  /**
   * Without a rate each caller asks again at once. With one, a request counts from when it is due,
   * also if it waits for a connection.
   */
  private void phase(String name, List<Http> callers, int rate) throws InterruptedException {
    List<Reply> replies = Collections.synchronizedList(new ArrayList<>());
    long start = System.nanoTime();
    Semaphore connections = new Semaphore(256);
    long end = start + PHASE.toNanos();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Http caller : rate == 0 ? callers : List.<Http>of()) {
        threads.execute(
            () -> {
              while (System.nanoTime() < end) {
                replies.add(ask(caller, System.nanoTime()));
              }
            });
      }
      for (int n = 0; n < rate * PHASE.toSeconds(); n++) {
        long due = start + n * 1_000_000_000L / rate;
        Http caller = callers.get(n % callers.size());
        Thread.sleep(Duration.ofNanos(due - System.nanoTime()));
        threads.execute(
            () -> {
              connections.acquireUninterruptibly();
              replies.add(ask(caller, due));
              connections.release();
            });
      }
    }
    List<Reply> scored = replies.stream().filter(reply -> reply.status == 200).toList();
    Map<Integer, Double> at =
        Quantiles.percentiles().indexes(50, 99).compute(Lists.transform(scored, Reply::millis));
    System.out.printf(
        "%tT %s: %.0f scores a second, median %.0f ms, p99 %.0f ms, by status %s%n",
        LocalTime.now(ZoneOffset.UTC),
        name,
        scored.size() * 1e9 / (System.nanoTime() - start),
        at.get(50),
        at.get(99),
        HashMultiset.create(Lists.transform(replies, Reply::status)));
    all.addAll(scored);
  }

  /** A few records are far more in demand than the rest. */
  private Reply ask(Http caller, long due) {
    int subject = (int) (SUBJECTS * Math.pow(ThreadLocalRandom.current().nextDouble(), 2));
    Map<String, String> body = Map.of("id", Long.toString(generator.id(0, subject)));
    try {
      Http.Answer answer = caller.send("POST", "/v1/scores", body);
      double score = answer.status() == 200 ? answer.json().path("score").asDouble() : Double.NaN;
      return new Reply(subject, answer.status(), score, (System.nanoTime() - due) / 1e6);
    } catch (UncheckedIOException _) {
      return new Reply(subject, 0, Double.NaN, 0);
    }
  }

  private void check() {
    List<double[]> pool = new ArrayList<>();
    float[] row = new float[Generator.FEATURES];
    for (int bank = 0; bank < BANKS; bank++) {
      for (long r = 0; r < generator.count(bank); r++) {
        generator.fill(bank, r, 1, row);
        pool.add(Doubles.toArray(Floats.asList(row)));
      }
    }
    double[] truth =
        IntStream.range(0, SUBJECTS)
            .parallel()
            .mapToDouble(subject -> score(pool, subject))
            .toArray();
    all.forEach(reply -> assertEquals(truth[reply.subject], reply.score));
    System.out.println(all.size() + " scores are those of brute force.");
  }

  private static double score(List<double[]> pool, int subject) {
    var nearest = new Squares.Smallest(K, Squares.NONE);
    for (int other = 0; other < pool.size(); other++) {
      if (other != subject) {
        nearest.add(Score.squaredDistance(pool.get(subject), pool.get(other)));
      }
    }
    return Score.of(nearest.list(), K);
  }
}
