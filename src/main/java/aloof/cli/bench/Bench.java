package aloof.cli.bench;

import aloof.cli.common.ExitCodes;
import aloof.cli.load.LoadProgress;
import aloof.cli.run.RunCommands;
import aloof.gateway.ConsortiumClient;
import aloof.ingest.LoadKeys;
import aloof.ingest.Loader;
import aloof.ingest.table.Listener;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.model.Entry;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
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
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads a running local cluster, and times and checks steps on it, printing a line for each. */
final class Bench {
  private static final int AUDIT_SAMPLE = 100;

  record Timed(int night, RunRecord run) {}

  /**
   * @param expire whether a night's oldest records go by their times instead of their ids
   * @param out where to keep each night's files and each run's JSON
   */
  record Settings(int top, int neighbors, Duration deadline, boolean expire, @Nullable Path out) {}

  /** What some work cost. {@code seconds} leaves out the time that measuring takes. */
  record Cost(double seconds, NodeUsage usage, long diskBytes) {}

  private record Outcome(BenchStep step, RunResult result, Cost cost) {
    Map<String, Object> json() {
      Map<String, Object> json = RunJson.fields(RunJson.of(result));
      json.put("step", step.name());
      json.put("nodeCpuSeconds", cost.usage().cpuSeconds());
      json.put("medianNodeCpuSeconds", cost.usage().medianCpuSeconds());
      json.put("busiestGatewayCpuSeconds", cost.usage().busiestGatewayCpuSeconds());
      json.put("peakNodeMib", cost.usage().peakMib());
      json.put("diskBytes", cost.diskBytes());
      return json;
    }
  }

  private final LocalCluster cluster;
  private final ClusterFolder folder;
  private final ConsortiumClient client;
  private final int banks;
  private final BenchData data;
  private final Settings settings;
  private final List<Timed> runs = new ArrayList<>();
  private long records;
  private int night = 1;
  private @Nullable RunResult lastList;

  Bench(LocalCluster cluster, ClusterFolder folder, int banks, BenchData data, Settings settings) {
    this.cluster = cluster;
    this.folder = folder;
    this.client = folder.consortium();
    this.banks = banks;
    this.data = data;
    this.settings = settings;
  }

  /** Returns the exit code. */
  int run(List<BenchStep> steps) throws IOException {
    BenchTable.printHeader();
    keepFiles();
    time("load", this::loadFirstNight);
    for (BenchStep step : steps) {
      switch (step.kind()) {
        case COLD, WARM, CLASSIC -> keepJson(compute(step).json());
        case NEXT -> nextNight(step, ((BenchWorkload) data).data());
        case AUDIT -> audit(step);
        case RESTART ->
            time(
                step.name(),
                () -> {
                  cluster.down();
                  cluster.up();
                });
      }
    }
    return exitCode(runs);
  }

  /** One bank after another, since a large load takes all of a loader's memory. */
  private void loadFirstNight() {
    try (LoadProgress progress = data.progress()) {
      for (int bank = 0; bank < banks; bank++) {
        records += data.load(bank, loader(bank, progress)).accepted();
      }
    }
  }

  private void nextNight(BenchStep step, Generator generator) throws IOException {
    night++;
    keepFiles();
    NodeUsage before = NodeUsage.of(cluster);
    Cost load =
        timeAllBanks(
            "load",
            bank ->
                loader(bank, Listener.SILENT).add(Slice.whole(generator, bank).arrivals(night)));
    Cost delete =
        settings.expire()
            ? timeAllBanks("expire", bank -> bank(bank).expire(generator.timeline().start(night)))
            : timeAllBanks(
                "delete",
                bank ->
                    loader(bank, Listener.SILENT)
                        .delete(Slice.whole(generator, bank).deletions(night)));
    Outcome run = compute(step);
    double seconds = load.seconds() + delete.seconds() + run.cost().seconds();
    BenchTable.print("night " + night, records, costSince(before, seconds));
    Map<String, Object> json = run.json();
    json.put("loadSeconds", load.seconds());
    json.put("deleteSeconds", delete.seconds());
    json.put("nightSeconds", seconds);
    keepJson(json);
  }

  /** Each run cuts its own snapshot, as a nightly run does. */
  private Outcome compute(BenchStep step) {
    Question question =
        step.question().setTop(settings.top()).setNeighbors(settings.neighbors()).build();
    Outcome outcome =
        timeRun(step, () -> client.start(client.newKey(), question, settings.deadline()));
    lastList = outcome.result().committed() ? outcome.result() : null;
    return outcome;
  }

  private void audit(BenchStep step) throws IOException {
    RunResult audited = lastList;
    if (audited != null) {
      List<Entry> planted = data.planted(night);
      keepJson(
          timeRun(
                  step,
                  () -> client.startAudit(audited, AUDIT_SAMPLE, planted, settings.deadline()))
              .json());
    }
  }

  private Outcome timeRun(BenchStep step, Supplier<RunRecord> start) {
    NodeUsage before = NodeUsage.of(cluster);
    RunResult result = RunCommands.follow(client, start.get());
    Cost cost = costSince(before, RunResult.seconds(result.run()));
    BenchTable.print(step.name(), records, cost, result);
    runs.add(new Timed(night, result.run()));
    return new Outcome(step, result, cost);
  }

  /** The banks work at once, as they would at night. */
  private Cost timeAllBanks(String name, IntFunction<Object> work) {
    return time(
        name,
        () ->
            IntStream.range(0, banks)
                .mapToObj(bank -> folder.scheduler().fork(name, () -> work.apply(bank)))
                .toList()
                .forEach(folder.scheduler()::join));
  }

  private Cost time(String name, Runnable work) {
    NodeUsage before = NodeUsage.of(cluster);
    long start = System.nanoTime();
    work.run();
    Cost cost = costSince(before, (System.nanoTime() - start) / 1e9);
    BenchTable.print(name, records, cost);
    return cost;
  }

  private Cost costSince(NodeUsage before, double seconds) {
    return new Cost(seconds, NodeUsage.of(cluster).since(before), NodeUsage.diskBytes(cluster));
  }

  private BankClient bank(int bank) {
    String name = Generator.bankName(bank);
    return folder.client(name);
  }

  private Loader loader(int bank, Listener progress) {
    return new Loader(bank(bank), LoadKeys.random(), progress);
  }

  private void keepFiles() throws IOException {
    if (settings.out() != null) {
      data.keep(night, Files.createDirectories(settings.out().resolve("night-" + night)));
    }
  }

  private void keepJson(Map<String, Object> json) throws IOException {
    if (settings.out() != null) {
      Files.writeString(
          settings.out().resolve("night-" + night).resolve("step-" + runs.size() + ".json"),
          RunJson.text(json));
    }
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
        exit = ExitCodes.INCOMPLETE;
      } else if (run.getStatus() != RunRecord.Status.COMMITTED) {
        return ExitCodes.FAILED;
      } else if (!run.getDigest()
          .equals(digests.computeIfAbsent(timed.night(), _ -> run.getDigest()))) {
        System.err.println("The lists of night " + timed.night() + " differ.");
        return ExitCodes.FAILED;
      }
    }
    return exit;
  }
}
