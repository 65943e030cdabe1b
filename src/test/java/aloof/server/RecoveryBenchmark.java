package aloof.server;

import aloof.gateway.ConsortiumClient;
import aloof.ledger.RunResult;
import aloof.model.Unavailable;
import aloof.proto.ProcessEntry;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.server.monitoring.ClusterStatus;
import aloof.server.monitoring.RaftGroupStatus;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.task.Scheduler;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import com.google.common.base.Preconditions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What each kind of failure costs a run and a stream of loads, on 3 banks of 5 real processes. Each
 * run must give the digest of the undisturbed one. Run it with {@code aloof test
 * -Dtest=RecoveryBenchmark}. Properties: {@code records}, {@code repeats}, {@code away} (seconds)
 * and {@code only} (a pattern of names).
 */
final class RecoveryBenchmark {
  private static final String BANK = "bank-02";
  private static final int REPEATS = Integer.getInteger("repeats", 3);
  private static final Duration AWAY = Duration.ofSeconds(Long.getLong("away", 20));
  private static final Duration DEADLINE = Duration.ofMinutes(10);

  /** Whom it strikes and how. Unless it lasts for a time, it lasts until the measurement ends. */
  private record Fault(
      String name, Supplier<List<String>> victims, Consumer<String> strike, Duration lasts) {}

  private final Question question =
      Question.newBuilder().setTop(1000).setNeighbors(50).setCold(true).build();
  private final TestCluster cluster;
  private final Scheduler scheduler;
  private final ConsortiumClient consortium;

  RecoveryBenchmark(@TempDir Path root) {
    cluster = TestCluster.start(root, 3, 5, "--features", 40);
    ClusterFolder folder = cluster.folder();
    scheduler = folder.scheduler();
    consortium = new ConsortiumClient(folder.operator(), folder.coordinators(), scheduler);
  }

  @Test
  void measure(@TempDir Path data) {
    try (cluster) {
      long records = Long.getLong("records", 6_000_000);
      Aloof.run("generate", "cards", "--records", records, "--banks", 3, "--out", data).ok();
      for (String bank : cluster.folder().banks()) {
        cluster.run("ingest", "--bank", bank, data.resolve(bank + ".parquet")).ok();
      }
      timeRuns();
      timeLoads();
    }
  }

  /** A pause stands for a machine that vanishes without closing its connections. */
  private List<Fault> faults(String kind) {
    Supplier<List<String>> node = () -> List.of(BANK + "-node-05");
    Supplier<List<String>> gateway = () -> List.of(leader(status().banks().get(BANK)));
    Supplier<List<String>> coordinator = () -> List.of(leader(status().ledger().orElseThrow()));
    Supplier<List<String>> bank =
        () ->
            cluster.local().processes().stream()
                .filter(process -> process.getBank().equals(BANK))
                .map(ProcessEntry::getName)
                .toList();
    List<Fault> faults = new ArrayList<>();
    for (String how : List.of("killed", "paused")) {
      Consumer<String> strike = how.equals("killed") ? cluster::kill : cluster::pause;
      faults.add(new Fault(kind + ": node " + how, node, strike, Duration.ZERO));
      faults.add(new Fault(kind + ": bank's leader " + how, gateway, strike, Duration.ZERO));
      if (kind.equals("run")) {
        faults.add(new Fault("run: coordinator " + how, coordinator, strike, Duration.ZERO));
        faults.add(new Fault("run: whole bank " + how, bank, strike, AWAY));
      }
    }
    faults.removeIf(fault -> !fault.name().matches(".*(" + System.getProperty("only", "") + ").*"));
    return faults;
  }

  private void timeRuns() {
    String digest = consortium.run(question, DEADLINE).run().getDigest();
    for (Fault fault : faults("run")) {
      List<Double> plain = new ArrayList<>();
      List<Double> added = new ArrayList<>();
      for (int i = 0; i < REPEATS; i++) {
        // A restarted process is slow in its first run, so that one is not the yardstick.
        finish(start(), digest);
        plain.add(finish(start(), digest));
        List<String> victims = fault.victims().get();
        RunRecord run = start();
        scheduler.sleep(
            Duration.ofMillis((long) (plain.getLast() * 1000 * (i + 1) / (REPEATS + 1))));
        victims.forEach(fault.strike());
        if (fault.lasts().isPositive()) {
          scheduler.sleep(fault.lasts());
          revive(victims);
        }
        added.add(finish(run, digest) - plain.getLast() - (double) fault.lasts().toSeconds());
        revive(victims);
        awaitWhole();
      }
      String away = fault.lasts().isPositive() ? fault.lasts().toSeconds() + " s and " : "";
      System.out.printf(
          "%-28s adds %s%s s to runs of %s s%n", fault.name(), away, list(added), list(plain));
    }
  }

  private RunRecord start() {
    return consortium.start(consortium.newKey(), question, DEADLINE);
  }

  private double finish(RunRecord started, String digest) {
    RunResult result = consortium.await(started, _ -> {});
    Preconditions.checkState(
        result.committed() && result.run().getDigest().equals(digest), "%s", result.run());
    return RunResult.seconds(result.run());
  }

  private void timeLoads() {
    ClusterFolder folder = cluster.folder();
    BankClient client = new BankClient(folder.gateways(BANK), folder.bank(BANK), scheduler);
    for (Fault fault : faults("load")) {
      List<Double> gaps = new ArrayList<>();
      List<Double> rejoins = new ArrayList<>();
      for (int i = 0; i < REPEATS; i++) {
        List<String> victims = fault.victims().get();
        AtomicBoolean stop = new AtomicBoolean();
        var loader = scheduler.fork("loads", () -> longestLoad(client, stop));
        scheduler.sleep(Duration.ofSeconds(1));
        victims.forEach(fault.strike());
        scheduler.sleep(Duration.ofSeconds(12));
        stop.set(true);
        gaps.add(scheduler.join(loader));
        long start = System.nanoTime();
        revive(victims);
        awaitWhole();
        rejoins.add((System.nanoTime() - start) / 1e9);
      }
      System.out.printf(
          "%-28s longest wait for an acknowledgement %s s; whole again %s s after its return%n",
          fault.name(), list(gaps), list(rejoins));
    }
  }

  /** Loads 100 rows again and again, and returns the seconds that the slowest load took. */
  private double longestLoad(BankClient client, AtomicBoolean stop) {
    Batch batch = Batch.of(LongStream.range(-100, 0).toArray(), new float[100 * 40]);
    List<Double> seconds = new ArrayList<>();
    while (!stop.get()) {
      String key = UUID.randomUUID().toString();
      long start = System.nanoTime();
      while (!tryLoad(client, key, batch)) {
        System.out.println("A load failed and is repeated.");
      }
      seconds.add((System.nanoTime() - start) / 1e9);
      scheduler.sleep(Duration.ofMillis(100));
    }
    return Collections.max(seconds);
  }

  private static boolean tryLoad(BankClient client, String key, Batch batch) {
    try (Load load = client.load(key)) {
      load.add(batch);
      load.commit();
      return true;
    } catch (Unavailable _) {
      return false;
    }
  }

  private void revive(List<String> victims) {
    for (String name : victims) {
      if (cluster.local().running(name).isPresent()) {
        cluster.resume(name);
      } else {
        cluster.local().start(name);
      }
    }
  }

  private void awaitWhole() {
    cluster.up();
    Eventually.holds(
        "three copies",
        () -> {
          RaftGroupStatus bank = status().banks().get(BANK);
          return bank.survivable() && bank.bank().orElseThrow().getPartitionsShort() == 0;
        });
  }

  private ClusterStatus status() {
    return ClusterStatus.ask(cluster.folder());
  }

  private static String leader(RaftGroupStatus group) {
    return group.members().stream()
        .filter(seat -> seat.state() == RaftGroupStatus.State.LEADER)
        .findFirst()
        .orElseThrow()
        .name();
  }

  private static List<String> list(List<Double> seconds) {
    return seconds.stream().map("%.1f"::formatted).toList();
  }
}
