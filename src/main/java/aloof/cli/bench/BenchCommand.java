package aloof.cli.bench;

import aloof.cli.common.Span;
import aloof.cli.load.ShapeFlags;
import aloof.cli.load.WorkloadFlags;
import aloof.ingest.SchemaFile;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.Question;
import aloof.server.local.Launcher;
import aloof.server.setup.ConsortiumPlan;
import aloof.synthetic.BankShares;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import com.google.common.base.Joiner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Starts a local consortium, loads synthetic data or files, times runs and nights, and checks them.")
final class BenchCommand implements Callable<Integer> {
  private static final long RECORDS_A_NODE = 1_000_000;
  private static final int DEFAULT_NODES = 2;

  @Parameters(paramLabel = "WORKLOAD", arity = "0..1", description = WorkloadFlags.NAMES)
  @Nullable String workload;

  @Option(
      names = "--files",
      paramLabel = "DIR",
      description = "Instead of a workload: a folder with a Parquet or CSV file for each bank.")
  @Nullable Path files;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "For --files. Default: their numeric columns, unscaled.")
  @Nullable Path schemaFile;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      description =
          "In order: cold, warm, classic, classic:BATCH, day (the newest day's list), night (load,"
              + " expire, the full list and the day's), night:NIGHTS, next (load, delete and the full"
              + " list), next:NIGHTS, audit (of the run before it) or restart (of all processes)."
              + " Default: cold,cold,cold,warm,next,audit, without next for --files.")
  @Nullable List<String> steps;

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "N",
      description = "In each bank, or a number for each, such as 6,3,3. Default: 2.")
  @Nullable List<Integer> nodes;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "Over all banks. Default: a million a node.")
  @Nullable Long records;

  @Option(names = "--seed", paramLabel = "S", description = "Default: a random one.")
  @Nullable Long seed;

  @Mixin ShapeFlags shape = new ShapeFlags();

  @Option(names = "--expire", description = "Drop a night's oldest records by time, not by id.")
  boolean expire;

  @Option(
      names = "--disclosure-cap",
      paramLabel = "R",
      description = "The most records that a bank discloses for a night.")
  @Nullable Long cap;

  @Option(names = "--top", paramLabel = "N", description = "Default: 1000.")
  int top = 1000;

  @Option(names = "--neighbors", paramLabel = "K", description = "Default: 50.")
  int neighbors = 50;

  @Option(
      names = "--per-bank",
      paramLabel = "N",
      description =
          "In a night, the length of each bank's own list of the day, or 0 for none. Default: 100.")
  int perBank = Limits.USUAL_PER_BANK;

  @Option(
      names = "--older",
      description = "In a night, ask the day's lists with neighbors-before=7d.")
  boolean older;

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

  @Option(
      names = "--rest",
      paramLabel = "TIME",
      converter = Span.class,
      description =
          "Measure the background between nights: this long, and then until the nodes are quiet.")
  Duration rest = Duration.ZERO;

  @Option(
      names = "--check",
      description = "At the end, check each list by pooling its night's records in memory.")
  boolean check;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Time another build: its script aloof.")
  Path launcher = Launcher.home().resolve("aloof");

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(launcher)) {
      throw new Refusal(launcher + " is not a file.");
    }
    if ((workload == null) == (files == null)) {
      throw new Refusal("Name either a workload, or a folder with --files.");
    }
    if (out != null && Files.exists(out)) {
      throw new Refusal(out + " exists. Name a new folder.");
    }
    Limits.check(
        Question.newBuilder().setTop(top).setNeighbors(neighbors).setPerBank(perBank).build());
    List<Integer> given = Objects.requireNonNullElse(nodes, List.of(DEFAULT_NODES));
    return files == null
        ? benchWorkload(Objects.requireNonNull(workload), given)
        : benchFiles(files, given);
  }

  private int benchWorkload(String name, List<Integer> givenNodes) throws IOException {
    if (schemaFile != null) {
      throw new Refusal("--schema goes with --files.");
    }
    // Banks of different numbers of nodes get records in proportion, unless told otherwise.
    BankShares shares =
        givenNodes.size() > 1 ? shape.shares(new BankShares(givenNodes)) : shape.shares();
    List<Integer> sizes = ConsortiumPlan.bankSizes(shares.weights().size(), givenNodes);
    long total =
        records != null ? records : RECORDS_A_NODE * sizes.stream().mapToLong(size -> size).sum();
    long chosen = seed != null ? seed : ThreadLocalRandom.current().nextInt(1_000_000);
    Workload kind = Workload.named(name);
    var data = new Generator(kind, chosen, total, shares, shape.timeline());
    return bench(
        new BenchWorkload(kind, chosen, data), sizes, steps("cold,cold,cold,warm,next,audit"));
  }

  private int benchFiles(Path folder, List<Integer> givenNodes) throws IOException {
    List<BenchStep> parsed = steps("cold,cold,cold,warm,audit");
    if (records != null
        || seed != null
        || expire
        || check
        || shape.anyGiven()
        || parsed.stream()
            .anyMatch(step -> step.beginsNight() || step.kind() == BenchStep.Kind.DAY)) {
      throw new Refusal(
          "--files goes with no option for synthetic records, and has no days or nights.");
    }
    var data = new BenchFiles(folder, schemaFile);
    return bench(data, ConsortiumPlan.bankSizes(data.banks(), givenNodes), parsed);
  }

  private List<BenchStep> steps(String usual) {
    return BenchStep.parse(steps != null ? steps : List.of(usual.split(",", -1)));
  }

  private int bench(BenchData data, List<Integer> sizes, List<BenchStep> parsed)
      throws IOException {
    boolean alike = Set.copyOf(sizes).size() == 1;
    String each = Joiner.on(',').join(alike ? sizes.subList(0, 1) : sizes);
    data.heading(sizes.size() + " banks of " + each + " nodes").forEach(System.out::println);
    var cluster = new BenchCluster(launcher, sizes.size());
    Path schema =
        Files.writeString(
            cluster.scratch().resolve("schema.json"), SchemaFile.format(data.schema()));
    List<?> bankCap = cap == null ? List.of() : List.of("--disclosure-cap", cap);
    cluster.up(List.of("--banks", sizes.size(), "--nodes", each, "--schema", schema, bankCap));
    // A bench asks many questions in a row, so only the cap holds.
    cluster.atAllBanks(_ -> List.of("policy", "--allowance", Long.MAX_VALUE));
    if (older) {
      String question =
          "top=%s,neighbors=%s,window=25h%s,%s"
              .formatted(top, neighbors, perBank == 0 ? "" : ",per-bank=" + perBank, Bench.OLDER);
      cluster.atAllBanks(_ -> List.of("policy", "--agree", question));
    }
    var settings =
        new Bench.Settings(top, neighbors, perBank, older, deadline, expire, rest, check, out);
    return new Bench(cluster, data, settings).run(parsed);
  }
}
