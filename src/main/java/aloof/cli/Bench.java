package aloof.cli;

import aloof.gateway.ConsortiumClient;
import aloof.ingest.LoadKeys;
import aloof.ingest.Loader;
import aloof.ingest.table.Listener;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.server.ClusterFolder;
import aloof.server.LocalCluster;
import aloof.storage.load.BankClient;
import aloof.synthetic.GeneratedFiles;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads a running local cluster, and times and checks runs on it, printing a line for each. */
final class Bench {
  private static final String ROW = "%-13s %8s %7s %8s %7s %6s %9s %8s  %s%n";
  private static final int AUDIT_SAMPLE = 100;

  record Timed(int night, RunRecord run) {}

  private final LocalCluster cluster;
  private final ClusterFolder folder;
  private final ConsortiumClient client;
  private final Generator data;
  private final Duration deadline;
  private final @Nullable Path out;
  private final List<Timed> runs = new ArrayList<>();
  private int night;

  Bench(
      LocalCluster cluster,
      ClusterFolder folder,
      Generator data,
      Duration deadline,
      @Nullable Path out) {
    this.cluster = cluster;
    this.folder = folder;
    this.client =
        new ConsortiumClient(folder.operator(), folder.coordinators(), folder.scheduler());
    this.data = data;
    this.deadline = deadline;
    this.out = out;
  }

  /** Returns the exit code. */
  int run(List<BenchStep> steps, int top, int neighbors) throws IOException {
    System.out.printf(
        ROW,
        "step",
        "seconds",
        "CPU/M",
        "peak MiB",
        "own MiB",
        "rounds",
        "disclosed",
        "MB",
        "digest");
    loadNight();
    RunResult last = null;
    for (BenchStep step : steps) {
      if (step.startsNextNight()) {
        loadNight();
      }
      if (!step.audits()) {
        // Each run cuts its own snapshot, as a nightly run does.
        Question question = step.question().setTop(top).setNeighbors(neighbors).build();
        last = time(step, () -> client.start(client.newKey(), question, deadline));
      } else if (last != null && last.committed()) {
        RunResult audited = last;
        time(step, () -> client.startAudit(audited, AUDIT_SAMPLE, planted(), deadline));
      }
    }
    return exitCode(runs);
  }

  private void loadNight() {
    boolean next = ++night > 1;
    if (out != null) {
      GeneratedFiles.write(data, next, out.resolve("night-" + night), _ -> {});
    }
    long start = System.nanoTime();
    long rows = 0;
    for (int bank = 0; bank < data.banks(); bank++) {
      rows += next ? 2 * data.turnover(bank) : data.count(bank);
    }
    try (var progress = LoadProgress.ofRows("Loading", rows)) {
      for (int bank = 0; bank < data.banks(); bank++) {
        load(new Slice(data, bank, 0, 1), next, progress);
      }
    }
    NodeUsage usage = NodeUsage.of(cluster);
    String seconds = decimal((System.nanoTime() - start) / 1e9);
    System.out.printf(ROW, "load", seconds, "", usage.peakMib(), usage.ownMib(), "", "", "", "");
  }

  private void load(Slice slice, boolean next, Listener progress) {
    String name = Generator.bankName(slice.bank());
    var bank = new BankClient(folder.gateways(name), folder.bank(name), folder.scheduler());
    var loader = new Loader(bank, LoadKeys.random(), progress);
    if (next) {
      loader.nextNight(slice);
    } else {
      loader.firstNight(slice);
    }
  }

  private List<Entry> planted() {
    List<Entry> planted = new ArrayList<>();
    for (int bank = 0; bank < data.banks(); bank++) {
      for (long id : data.plantedIds(bank, night > 1)) {
        planted.add(new Entry(Generator.bankName(bank), RecordId.of(id), 0));
      }
    }
    return planted;
  }

  private RunResult time(BenchStep step, Supplier<RunRecord> start) throws IOException {
    NodeUsage before = NodeUsage.of(cluster);
    RunResult result = RunCommands.follow(client, start.get());
    NodeUsage after = NodeUsage.of(cluster);
    RunRecord run = result.run();
    long records = Math.max(1, IntStream.range(0, data.banks()).mapToLong(data::count).sum());
    double cpuSeconds = after.cpuSeconds() - before.cpuSeconds();
    System.out.printf(
        ROW,
        step.name(),
        decimal(RunResult.seconds(run)),
        decimal(cpuSeconds * 1e6 / records),
        after.peakMib(),
        after.ownMib(),
        run.getTally().getProgress().getRound(),
        RunResult.disclosedRecords(run),
        decimal(RunResult.crossSiteBytes(run) / 1e6),
        result.committed()
            ? run.getDigest().substring(0, 8)
            : (RunJson.word(run.getStatus()) + " " + run.getReason()).strip());
    runs.add(new Timed(night, run));
    if (out != null) {
      Map<String, Object> json = RunJson.fields(RunJson.of(result));
      json.put("step", step.name());
      json.put("nodeCpuSeconds", cpuSeconds);
      json.put("peakNodeMib", after.peakMib());
      Files.writeString(
          out.resolve("night-" + night).resolve("step-" + runs.size() + ".json"),
          RunJson.text(json));
    }
    return result;
  }

  static int exitCode(List<Timed> runs) {
    int exit = 0;
    Map<Integer, String> digests = new HashMap<>();
    for (Timed timed : runs) {
      RunRecord run = timed.run();
      if (run.getStatus() == RunRecord.Status.PASSED) {
        continue;
      }
      if (run.getStatus() == RunRecord.Status.INCOMPLETE) {
        exit = Main.INCOMPLETE;
      } else if (run.getStatus() != RunRecord.Status.COMMITTED) {
        return Main.FAILED;
      } else if (!run.getDigest()
          .equals(digests.computeIfAbsent(timed.night(), _ -> run.getDigest()))) {
        System.err.println("The lists of night " + timed.night() + " differ.");
        return Main.FAILED;
      }
    }
    return exit;
  }

  private static String decimal(double value) {
    return RunPrinter.format("%.2f", value);
  }
}
