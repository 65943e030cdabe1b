package aloof.web;

import static aloof.web.Comparison.DROPPED;
import static aloof.web.Comparison.NEW;
import static aloof.web.Comparison.STILL;
import static aloof.web.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson.Run;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.Explanation;
import aloof.web.Comparison.Line;
import aloof.web.Explanations.Found;
import aloof.web.Reviews.Compared;
import aloof.web.Route.Parameter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The analyst's view of a list: filtered, compared, explained and exported. */
record ReviewApi(Gateway gateway, Runs runs, Reviews reviews) {
  /** An export is kept, so it is worth a short wait for its explanations. */
  private static final Duration EXPORT_PATIENCE = Duration.ofSeconds(5);

  private static final Duration RECORD_PATIENCE = Duration.ofSeconds(1);
  private static final List<String> CHANGES = List.of("listed", NEW, STILL, DROPPED, "all");
  private static final List<String> VERDICTS =
      Stream.concat(Stream.of("none"), Stream.of(Verdict.Kind.values()).map(Json::word)).toList();

  private static final Parameter SINCE =
      Parameter.optional("since", "string", "The run to compare with, by default last night's.");
  private static final Parameter BANK =
      Parameter.optional("bank", "string", "Only this bank's records.");
  private static final Parameter CHANGE =
      Parameter.optional("change", "string", "listed (the default), new, still, dropped or all.");
  private static final Parameter VERDICT =
      Parameter.optional(
          "verdict", "string", "Only own records marked fraud, benign or bad-data, or with none.");

  record Review(
      Run run,
      @Nullable Run previous,
      double cutoff,
      Map<String, Long> counts,
      String explanations,
      @Nullable String reason,
      int total,
      List<Row> rows) {}

  record OwnRecord(
      Row row,
      double cutoff,
      String explanations,
      @Nullable String reason,
      @Nullable List<Row.Feature> features) {}

  List<Route> routes() {
    return List.of(
        Route.of("GET /v1/results/{run}/review", "Gives a page of the analyst's list.", ANALYST)
            .query(SINCE, BANK, CHANGE, VERDICT, Route.OFFSET, Route.LIMIT)
            .answers(Review.class, call -> review(call, call::page, Duration.ZERO)),
        Route.of("GET /v1/results/{run}/export", "Exports the analyst's list.", ANALYST)
            .query(SINCE, BANK, CHANGE, VERDICT)
            .export()
            .replies(Review.class, this::export),
        Route.of("GET /v1/results/{run}/record", "Explains an own record, listed or not.", ANALYST)
            .query(Route.ID, SINCE)
            .costly()
            .answers(OwnRecord.class, this::ownRecord));
  }

  private Compared compared(Call call) {
    return reviews.of(runs.committed(call.path("run")), call.text(SINCE).map(runs::committed));
  }

  private Review review(Call call, UnaryOperator<List<Line>> page, Duration patience) {
    Compared list = compared(call);
    List<String> banks =
        list.run().getTally().getBanksList().stream().map(bank -> bank.getBank()).toList();
    Optional<String> bank = call.choice(BANK, banks);
    Optional<String> verdict = call.choice(VERDICT, VERDICTS);
    String change = call.choice(CHANGE, CHANGES).orElse("listed");
    List<Line> matching =
        list.lines().stream()
            .filter(line -> bank.isEmpty() || bank.get().equals(line.entry().bank()))
            .filter(line -> verdict.isEmpty() || marked(line.entry(), verdict.get()))
            .toList();
    Map<String, Long> counts = new LinkedHashMap<>();
    for (String kind : CHANGES) {
      counts.put(kind, matching.stream().filter(line -> changed(line, kind)).count());
    }
    List<Line> lines = matching.stream().filter(line -> changed(line, change)).toList();
    Found found = reviews.explained(list, patience);
    return new Review(
        runs.summary(list.run()),
        list.previous() == null ? null : runs.summary(list.previous()),
        list.cutoff(),
        counts,
        found.state(),
        found.reason(),
        lines.size(),
        page.apply(lines).stream().map(line -> reviews.row(line, found)).toList());
  }

  private boolean marked(Entry entry, String verdict) {
    return reviews.own(entry)
        && reviews
            .verdict(entry)
            .map(each -> each.verdict().toString())
            .orElse("none")
            .equals(verdict);
  }

  private static boolean changed(Line line, String kind) {
    return switch (kind) {
      case "all" -> true;
      case "listed" -> line.rank() != null;
      default -> kind.equals(line.change());
    };
  }

  private Reply export(Call call) {
    Review review = review(call, all -> all, EXPORT_PATIENCE);
    String name = "aloof-run-" + review.run().run();
    return Csv.export(call, name, Row.COLUMNS, review.rows(), review);
  }

  private OwnRecord ownRecord(Call call) {
    Compared list = compared(call);
    RecordId id = gateway.schema().parseId(call.id());
    // Only listed records have a pooled score: computing another's would disclose it.
    Line line =
        list.lines().stream()
            .filter(each -> reviews.own(each.entry()) && each.entry().id().equals(id))
            .findAny()
            .orElseGet(() -> new Line(new Entry(gateway.bank(), id, Double.NaN), null, null, null));
    Found found =
        line.rank() == null ? reviews.lookUp(list, id) : reviews.explained(list, RECORD_PATIENCE);
    if (line.rank() != null && found.ready() && !found.byId().containsKey(id)) {
      found = reviews.lookUp(list, id);
    }
    Explanation explanation = found.byId().get(id);
    if (found.ready() && explanation == null && line.change() == null) {
      throw Problem.notFound(
          "%s had no record with this id in snapshot %d."
              .formatted(gateway.bank(), list.run().getQuestion().getSnapshot()));
    }
    return new OwnRecord(
        reviews.row(line, found),
        list.cutoff(),
        found.state(),
        found.reason(),
        explanation == null ? null : Row.features(gateway.schema(), explanation));
  }
}
