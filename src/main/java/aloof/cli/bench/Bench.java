package aloof.cli.bench;

import aloof.cli.common.ExitCodes;
import aloof.model.Spans;
import aloof.synthetic.Generator;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Loads a running local cluster, and times and checks steps on it, printing a line for each. */
final class Bench {
  static final String OLDER = "neighbors-before=7d";

  private static final Duration QUIET_SPELL = Duration.ofSeconds(5);

  /** Of a core. An idle gateway takes about a fiftieth. */
  private static final double QUIET_SHARE = 0.15;

  record Timed(int night, ObjectNode run) {
    boolean is(String status) {
      return run.path("status").asString().equals(status);
    }

    /** A group's runs, or this one. */
    List<Timed> members() {
      return run.has("lists")
          ? run.path("lists")
              .valueStream()
              .map(member -> new Timed(night, (ObjectNode) member))
              .toList()
          : List.of(this);
    }
  }

  /**
   * @param older whether a night's lists of the day have only older neighbors
   * @param expire whether the step next drops its oldest records by their times, not their ids
   * @param rest the least time for background work before each night, and after the last
   * @param check whether to compute each list by pooling too
   * @param out where to keep each night's files and each run's JSON
   */
  record Settings(
      int top,
      int neighbors,
      int perBank,
      boolean older,
      Duration deadline,
      boolean expire,
      Duration rest,
      boolean check,
      @Nullable Path out) {}

  /** What some work cost. {@code seconds} leaves out the time that measuring takes. */
  record Cost(double seconds, NodeUsage usage, long diskBytes) {}

  private final BenchCluster cluster;
  private final BenchData data;
  private final Settings settings;
  private final boolean grantsNights;
  private final boolean refusesDrift;
  private final boolean asksTogether;
  private final List<Timed> runs = new ArrayList<>();
  private NodeMeter nodes;
  private long records;
  private int night = 1;
  private @Nullable Timed lastList;

  Bench(BenchCluster cluster, BenchData data, Settings settings) {
    this.cluster = cluster;
    this.data = data;
    this.settings = settings;
    grantsNights = cluster.offers("policy", "--grant-night");
    asksTogether = cluster.offers("run", "--per-bank");
    refusesDrift = cluster.offers("ingest", "--accept-drift");
    nodes = new NodeMeter(cluster.status());
  }

  /** Returns the exit code. */
  int run(List<BenchStep> steps) throws IOException {
    BenchTable.printHeader();
    loadFirstNight();
    for (BenchStep step : steps) {
      switch (step.kind()) {
        case COLD, WARM, CLASSIC -> compute(step.name(), step.options());
        case DAY -> compute(step.name(), workload().newestDay(night));
        case NEXT, NIGHT -> nextNight(step.kind() == BenchStep.Kind.NIGHT);
        case AUDIT -> audit();
        case RESTART -> time(step.name(), this::restart);
      }
      keepRuns();
    }
    rest();
    boolean pooled = !settings.check() || agreesWithPooling();
    return pooled ? exitCode(runs) : ExitCodes.FAILED;
  }

  /** One bank after another, since a large load takes all of a loader's memory. */
  private void loadFirstNight() throws IOException {
    keepFiles();
    NodeUsage before = nodes.usage();
    double seconds = 0;
    for (int bank = 0; bank < cluster.banks(); bank++) {
      List<?> source = data.deliver(bank, cluster.scratch());
      long start = System.nanoTime();
      records += cluster.ingest(bank, source);
      seconds += secondsSince(start);
    }
    BenchTable.print("load", records, costSince(before, seconds));
  }

  /** The clock starts when the night's files are written, and stops at its last list. */
  private void nextNight(boolean whole) throws IOException {
    rest();
    night++;
    keepFiles();
    boolean expire = whole || settings.expire();
    List<List<?>> loads = new ArrayList<>();
    List<List<?>> drops = new ArrayList<>();
    for (int bank = 0; bank < cluster.banks(); bank++) {
      List<?> load = workload().load(bank, night, cluster.scratch());
      boolean drifts = refusesDrift && workload().data().drifts(bank, night);
      loads.add(drifts ? List.of(load, "--accept-drift") : load);
      drops.add(
          expire ? workload().expiry(night) : workload().deletion(bank, night, cluster.scratch()));
    }
    if (grantsNights) {
      cluster.atAllBanks(_ -> List.of("policy", "--grant-night"));
    }

    NodeUsage before = nodes.usage();
    double load = time("load", () -> cluster.atAllBanks(loads::get)).seconds();
    double drop =
        time(expire ? "expire" : "delete", () -> cluster.atAllBanks(drops::get)).seconds();
    List<ObjectNode> lists = whole ? bothLists() : List.of(compute("next", List.of()));
    String clock = whole ? "commandSeconds" : "seconds";
    double seconds =
        load + drop + lists.stream().mapToDouble(run -> run.path(clock).asDouble(0)).sum();
    Cost cost = costSince(before, seconds);
    BenchTable.print("night " + night, records, cost, workload().data().event(night));
    for (ObjectNode run : lists) {
      run.put("loadSeconds", load)
          .put("deleteSeconds", drop)
          .put("nightSeconds", seconds)
          .put("nightCpuSeconds", cost.usage().cpuSeconds());
      if (whole) {
        BenchTable.printRungs(run);
      }
    }
  }

  /** One group, or two runs for a release before 0.5.0. */
  private List<ObjectNode> bothLists() {
    if (asksTogether) {
      String day =
          workload().dayQuestion(night, settings.perBank()) + (settings.older() ? "," + OLDER : "");
      ObjectNode group = compute("lists", List.of("--question", "full", "--question", day));
      addOwnLists((ObjectNode) group.at("/lists/day"));
      BenchTable.printGroup(group);
      return List.of(group);
    }
    ObjectNode full = compute("full", List.of());
    JsonNode snapshot = full.path("snapshot");
    List<?> same = snapshot.asLong(0) > 0 ? List.of("--snapshot", snapshot) : List.of();
    return List.of(full, compute("day", List.of(same, workload().newestDay(night))));
  }

  private void addOwnLists(ObjectNode run) {
    for (int bank = 0;
        run.has("perBank") && run.has("outliers") && bank < cluster.banks();
        bank++) {
      String name = Generator.bankName(bank);
      JsonNode own =
          cluster.run(List.of("results", "--run", run.path("run").asString(), "--bank", name));
      run.withObjectProperty("ownLists").set(name, own.path("outliers"));
    }
  }

  private ObjectNode compute(String name, List<?> options) {
    Timed timed =
        timeRun(
            name,
            List.of("run", "--top", settings.top(), "--neighbors", settings.neighbors(), options));
    lastList = timed.members().getLast();
    return timed.run();
  }

  private void audit() throws IOException {
    if (lastList != null && lastList.is("committed")) {
      String run = lastList.run().path("run").asString();
      Path planted = Files.write(cluster.scratch().resolve("planted.csv"), data.planted(night));
      timeRun("audit", List.of("audit", "--run", run, "--suspects", planted));
    }
  }

  private void restart() {
    cluster.down();
    cluster.up(List.of());
    nodes = new NodeMeter(cluster.status());
  }

  /** Lets the nodes do what they do between nights, and charges it to the run before. */
  private void rest() throws IOException {
    if (settings.rest().isZero() || runs.isEmpty()) {
      return;
    }
    NodeUsage used = time("background", this::awaitQuiet).usage();
    runs.getLast()
        .run()
        .put("backgroundCpuSeconds", used.cpuSeconds())
        .put("backgroundReadBytes", used.readBytes())
        .put("backgroundWrittenBytes", used.writtenBytes());
    keepRuns();
  }

  private void awaitQuiet() {
    Uninterruptibles.sleepUninterruptibly(settings.rest());
    NodeUsage before;
    do {
      before = nodes.usage();
      Uninterruptibles.sleepUninterruptibly(QUIET_SPELL);
    } while (nodes.usage().since(before).busiestCpuSeconds()
        > QUIET_SHARE * QUIET_SPELL.toSeconds());
  }

  /** After all steps, so that it takes no core and no memory from them. */
  private boolean agreesWithPooling() {
    boolean all = true;
    PooledLists pooled = null;
    for (Timed timed : members(runs)) {
      if (timed.is("committed")) {
        if (pooled == null || pooled.night() != timed.night()) {
          pooled = new PooledLists(workload().data(), timed.night());
        }
        boolean same = pooled.confirms(timed.run());
        BenchTable.printCheck(timed, same);
        all &= same;
      }
    }
    return all;
  }

  private Timed timeRun(String name, List<?> command) {
    NodeUsage before = nodes.usage();
    long start = System.nanoTime();
    ObjectNode run =
        cluster.run(List.of(command, "--deadline", Spans.format(settings.deadline().toMillis())));
    run.put("commandSeconds", secondsSince(start));
    Cost cost = costSince(before, run.path("seconds").asDouble(0));
    run.path("lists")
        .forEachEntry((question, member) -> ((ObjectNode) member).put("step", question));
    run.put("step", name)
        .put("nodeCpuSeconds", cost.usage().cpuSeconds())
        .put("medianNodeCpuSeconds", cost.usage().medianCpuSeconds())
        .put("busiestGatewayCpuSeconds", cost.usage().busiestGatewayCpuSeconds())
        .put("peakNodeMib", cost.usage().peakMib())
        .put("diskBytes", cost.diskBytes())
        .put("readBytes", cost.usage().readBytes())
        .put("writtenBytes", cost.usage().writtenBytes());
    BenchTable.print(name, records, cost, run);
    runs.add(new Timed(night, run));
    return runs.getLast();
  }

  private Cost time(String name, Runnable work) {
    NodeUsage before = nodes.usage();
    long start = System.nanoTime();
    work.run();
    Cost cost = costSince(before, secondsSince(start));
    BenchTable.print(name, records, cost);
    return cost;
  }

  private static double secondsSince(long start) {
    return (System.nanoTime() - start) / 1e9;
  }

  private Cost costSince(NodeUsage before, double seconds) {
    return new Cost(seconds, nodes.usage().since(before), nodes.diskBytes());
  }

  /** The command has refused the steps that files don't have. */
  private BenchWorkload workload() {
    return (BenchWorkload) data;
  }

  private void keepFiles() throws IOException {
    if (settings.out() != null) {
      data.keep(night, Files.createDirectories(settings.out().resolve("night-" + night)));
    }
  }

  private void keepRuns() throws IOException {
    for (int at = 0; at < runs.size(); at++) {
      if (settings.out() != null && runs.get(at).night() == night) {
        Files.writeString(
            settings.out().resolve("night-" + night).resolve("step-" + (at + 1) + ".json"),
            runs.get(at).run().toPrettyString());
      }
    }
  }

  private static List<Timed> members(List<Timed> runs) {
    return runs.stream().flatMap(timed -> timed.members().stream()).toList();
  }

  static int exitCode(List<Timed> runs) {
    int exit = 0;
    Map<List<?>, JsonNode> digests = new HashMap<>();
    for (Timed timed : members(runs)) {
      JsonNode digest = timed.run().path("digest");
      List<?> question =
          List.of(timed.night(), timed.run().path("since"), timed.run().path("neighborsBefore"));
      if (timed.is("passed")) {
        continue;
      }
      if (timed.is("incomplete")) {
        exit = ExitCodes.INCOMPLETE;
      } else if (!timed.is("committed")) {
        return ExitCodes.FAILED;
      } else if (!digest.equals(digests.computeIfAbsent(question, _ -> digest))) {
        System.err.println("The lists of night " + timed.night() + " differ.");
        return ExitCodes.FAILED;
      }
    }
    return exit;
  }
}
