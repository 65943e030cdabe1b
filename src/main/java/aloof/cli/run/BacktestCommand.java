package aloof.cli.run;

import aloof.cli.common.ClusterOption;
import aloof.cli.common.ExitCodes;
import aloof.cli.common.Text;
import aloof.cli.load.ReadFlags;
import aloof.gateway.BacktestClient;
import aloof.ingest.IdList;
import aloof.ingest.SchemaFile;
import aloof.ingest.table.ReadOptions;
import aloof.ledger.RunJson;
import aloof.model.Entry;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.TimeWindows;
import aloof.proto.BacktestReply;
import aloof.proto.BacktestRequest;
import aloof.proto.KnownCount;
import aloof.proto.KnownRecords;
import aloof.proto.Question;
import aloof.server.setup.ClusterFolder;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backtest",
    sortOptions = false,
    description =
        "Tries a schema or replays nights on one bank's records alone, and counts the known frauds and verdicts in"
            + " the list. Nothing leaves the bank.")
final class BacktestCommand implements Callable<Integer> {
  private static final int USUAL_NIGHTS = 7;

  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--bank", required = true, paramLabel = "NAME", description = "Your bank.")
  String bank = "";

  @Option(names = "--schema", paramLabel = "FILE", description = "Default: the one in force.")
  @Nullable Path schema;

  @Option(
      names = "--neighbors",
      paramLabel = "K",
      description = "How many nearest neighbors make a score. Default: 50.")
  int neighbors = Limits.USUAL_NEIGHBORS;

  @Option(names = "--top", paramLabel = "N", description = "The list's length. Default: 1000.")
  int top = 1000;

  @Option(names = "--snapshot", paramLabel = "V", description = "Default: the newest records.")
  @Nullable Long snapshot;

  @Option(names = "--json", description = "Print the counts and the list as JSON.")
  boolean json;

  @Option(
      names = "--frauds",
      paramLabel = "FILE",
      description =
          "The ids of known frauds, as Parquet or CSV. Repeat it with a file for each kind of fraud.")
  List<Path> frauds = new ArrayList<>();

  @Option(
      names = "--question",
      paramLabel = "NAME[:SETTINGS]",
      description =
          "Replay past nights with this question, as a schedule takes it, such as day:days=1,per-bank=100. May be repeated.")
  List<String> questions = new ArrayList<>();

  @Option(names = "--nights", paramLabel = "N", description = "How many to replay. Default: 7.")
  @Nullable Integer nights;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description =
          "When the last replayed day ends. Default: with the newest record's day in UTC.")
  @Nullable String until;

  @Mixin ReadFlags read = new ReadFlags();

  /** What {@code --json} prints. */
  public record Report(
      String bank,
      long position,
      long records,
      int top,
      int neighbors,
      double seconds,
      String digest,
      List<Known> known,
      List<RunJson.Outlier> outliers) {}

  /** See {@link KnownCount}. */
  public record Known(String label, int given, int stored, int listed) {
    static List<Known> allOf(List<KnownCount> counts) {
      return counts.stream()
          .map(
              count ->
                  new Known(
                      count.getLabel(), count.getGiven(), count.getStored(), count.getListed()))
          .toList();
    }
  }

  @Override
  public Integer call() {
    return RunPrinter.starting(json, this::backtest);
  }

  private int backtest() {
    Limits.checkQuestion(top, neighbors);
    if (questions.isEmpty() && (nights != null || until != null)) {
      throw new Refusal("To replay nights, name a question, such as --question day:days=1.");
    }
    try (ClusterFolder folder = cluster.open()) {
      var client =
          new BacktestClient(folder.backup(bank), folder.followGateways(bank), folder.scheduler());
      Schema own = folder.reader(bank).schema();
      BacktestRequest.Builder request = request(own);
      long start = folder.scheduler().nanos();
      BacktestReply reply = client.run(request);
      if (!reply.getOutOfReach().isEmpty()) {
        System.err.println(Text.printable(reply.getOutOfReach()));
        if (json) {
          System.out.println(
              RunJson.text(
                  ImmutableMap.of("status", "incomplete", "reason", reply.getOutOfReach())));
        }
        return ExitCodes.INCOMPLETE;
      }
      double seconds = Math.round((folder.scheduler().nanos() - start) / 1e6) / 1e3;
      if (reply.hasDays()) {
        ReplayReport report = ReplayReport.of(bank, reply, seconds);
        System.out.println(json ? RunJson.text(report) : report.table());
      } else {
        Report report = report(reply, own, seconds);
        System.out.println(json ? RunJson.text(report) : describe(report));
      }
      return 0;
    }
  }

  private BacktestRequest.Builder request(Schema own) {
    var request = BacktestRequest.newBuilder().setTop(top).setNeighbors(neighbors);
    if (schema != null) {
      request.setSchema(SchemaFile.read(schema, own.textIds()).toMessage());
    }
    if (snapshot != null) {
      request.setSnapshot(snapshot);
    }
    Question usual = Question.newBuilder().setTop(top).setNeighbors(neighbors).build();
    questions.forEach(text -> request.addQuestions(QuestionSettings.parse(text, usual)));
    request.setNights(nights == null ? USUAL_NIGHTS : nights);
    if (until != null) {
      request.setUntil(TimeWindows.edge(until));
    }
    for (Path kind : frauds) {
      ReadOptions options = read.options(new ReadFlags.Contents());
      Set<RecordId> ids =
          IdList.read(kind, own, options, BacktestClient.MAX_KNOWN, System.err::println);
      request
          .addKnownBuilder()
          .setLabel(frauds.size() == 1 ? "known frauds" : MoreFiles.getNameWithoutExtension(kind))
          .addAllIds(Iterables.transform(ids, RecordId::bytes));
    }
    if (request.getKnownList().stream().mapToInt(KnownRecords::getIdsCount).sum()
        > BacktestClient.MAX_KNOWN) {
      throw new Refusal("The files of frauds hold more than 500,000 ids together.");
    }
    return request;
  }

  private Report report(BacktestReply reply, Schema own, double seconds) {
    List<Entry> list = reply.getListList().stream().map(Entry::from).toList();
    List<RunJson.Outlier> outliers = new ArrayList<>();
    for (Entry entry : list) {
      outliers.add(
          new RunJson.Outlier(
              outliers.size() + 1, bank, own.format(entry.id()), entry.score(), null));
    }

    return new Report(
        bank,
        reply.getPosition(),
        reply.getRecords(),
        top,
        neighbors,
        seconds,
        Entry.digest(list),
        Known.allOf(reply.getCountsList()),
        outliers);
  }

  private static String describe(Report report) {
    StringBuilder text = new StringBuilder();
    if (report.known.isEmpty()) {
      text.append(
          "There is nothing to count: the bank has no verdicts, and --frauds was not given.\n");
    } else {
      text.append(Text.format("%-18s %9s %9s %9s%n", "", "given", "stored", "listed"));
    }
    for (Known known : report.known) {
      text.append(
          Text.format(
              "%-18s %,9d %,9d %,9d%n", known.label, known.given, known.stored, known.listed));
    }
    return text
        + Text.format(
            "The top %,d of %,d records at position %d, with %d neighbors, took %.2f s. Nothing left %s.",
            report.outliers.size(),
            report.records,
            report.position,
            report.neighbors,
            report.seconds,
            report.bank);
  }
}
