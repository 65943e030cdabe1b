package aloof.cli;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.server.ClusterFolder;
import aloof.server.ConsortiumPlan;
import aloof.server.LocalCluster;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    sortOptions = false,
    description = "Starts a local consortium, loads synthetic data, times runs and checks them.")
final class BenchCommand implements Callable<Integer> {
  private static final long RECORDS_A_NODE = 1_000_000;

  @Parameters(paramLabel = "WORKLOAD", description = WorkloadFlags.NAMES)
  String workload = "";

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      defaultValue = "cold,cold,cold,warm,next,audit",
      description =
          "The runs, in order: cold, warm, classic, classic:BATCH, next (a warm run after 2%% of"
              + " the records are replaced) or audit (of the run before it)."
              + " Default: ${DEFAULT-VALUE}.")
  List<String> steps = List.of();

  @Option(names = "--banks", paramLabel = "B", description = "Default: 14.")
  int banks = 14;

  @Option(names = "--nodes", paramLabel = "N", description = "In each bank. Default: 2.")
  int nodes = 2;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "Over all banks. Default: a million a node.")
  @Nullable Long records;

  @Option(names = "--seed", paramLabel = "S", description = "Default: a random one.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--uneven", description = "Make each bank smaller than the one before.")
  boolean uneven;

  @Option(
      names = "--disclosure-cap",
      paramLabel = "R",
      description = "The most records that a bank discloses in one run.")
  @Nullable Long cap;

  @Option(names = "--top", paramLabel = "N", description = "Default: 1000.")
  int top = 1000;

  @Option(names = "--neighbors", paramLabel = "K", description = "Default: 50.")
  int neighbors = 50;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Span.class,
      description = "For each run. Default: 1h.")
  Duration deadline = Duration.ofHours(1);

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "A new folder for each night's pooled Parquet files and each step's JSON.")
  @Nullable Path out;

  @Override
  public Integer call() throws IOException {
    List<BenchStep> parsed = steps.stream().map(BenchStep::parse).toList();
    if (parsed.stream().filter(BenchStep::startsNextNight).count() > 1) {
      throw new Refusal("The step next can be taken only once.");
    }
    if (parsed.isEmpty() || parsed.getFirst().audits()) {
      throw new Refusal("The first step must compute a list.");
    }
    if (out != null && Files.exists(out)) {
      throw new Refusal(out + " exists. Name a new folder.");
    }
    Limits.checkQuestion(top, neighbors);
    OptionalLong bankCap = cap == null ? OptionalLong.empty() : OptionalLong.of(cap);
    ConsortiumPlan plan = ConsortiumPlan.local(Generator.SCHEMA, banks, nodes, bankCap, false);
    long total = records == null ? RECORDS_A_NODE * banks * nodes : records;
    var data = new Generator(Workload.named(workload), seed, total, banks, uneven);
    System.out.println(
        RunPrinter.format(
            "%s: %,d records, %d banks of %d nodes, seed %d", workload, total, banks, nodes, seed));
    data.summary().ifPresent(System.out::println);
    LocalCluster cluster = ScratchCluster.create("aloof-bench-", plan);
    cluster.up();
    try (ClusterFolder folder = ClusterFolder.open(cluster.layout().dir())) {
      return new Bench(cluster, folder, data, deadline, out).run(parsed, top, neighbors);
    }
  }
}
