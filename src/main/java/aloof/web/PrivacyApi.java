package aloof.web;

import static aloof.web.StaffRole.AUDITOR;
import static aloof.web.StaffRole.OPERATOR;

import aloof.gateway.Disclosures;
import aloof.gateway.Disclosures.Disclosure;
import aloof.gateway.Gateway;
import aloof.model.Refusal;
import aloof.proto.SnapshotRecord;
import aloof.web.Csv.Column;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The disclosure log and the cap. "It never left" must be true, so every read here is current. */
record PrivacyApi(Gateway gateway, Freshness freshness) {
  record RunTotal(String run, long snapshot, long records, Instant first, Instant last) {}

  record Totals(long distinctRecords, int totalRuns, List<RunTotal> runs) {}

  record Departure(String id, String run, long snapshot, Instant at) {}

  /** Recipients are all who could have received it; the coordinators pass it on to them. */
  record RecordHistory(String id, boolean left, List<Departure> disclosures, List<String> to) {}

  record RunLog(String run, List<Departure> disclosures) {}

  record Cap(@Nullable Long records) {}

  private static final List<Column<Departure>> COLUMNS =
      List.of(
          new Column<>("id", Departure::id),
          new Column<>("run", Departure::run),
          new Column<>("snapshot", Departure::snapshot),
          new Column<>("at", Departure::at));

  List<Route> routes() {
    return List.of(
        Route.of("GET /v1/disclosures", "Counts the records that left, by run and ever.", AUDITOR)
            .query(Route.OFFSET, Route.LIMIT)
            .answers(Totals.class, this::totals),
        Route.of("GET /v1/disclosures/record", "Says whether a record ever left.", AUDITOR)
            .query(Route.ID)
            .answers(RecordHistory.class, this::history),
        Route.of("GET /v1/disclosures/runs/{run}", "Exports what left in one run.", AUDITOR)
            .export()
            .replies(RunLog.class, this::export),
        Route.of(
                "GET /v1/cap", "Shows the most records that may leave in a run.", AUDITOR, OPERATOR)
            .answers(Cap.class, _ -> cap()),
        Route.of("PUT /v1/cap", "Sets this bank's cap.", AUDITOR)
            .body(Cap.class)
            .answers(Cap.class, this::setCap),
        Route.of("DELETE /v1/cap", "Returns to the cap that the bank started with.", AUDITOR)
            .answers(Cap.class, _ -> change(OptionalLong.empty())));
  }

  private Disclosures log() {
    freshness.current();
    return gateway.disclosures();
  }

  private Totals totals(Call call) {
    Disclosures log = log();
    List<Disclosures.RunTotal> runs = log.runs();
    return new Totals(
        log.distinctTotal(),
        runs.size(),
        call.page(runs).stream()
            .map(t -> new RunTotal("" + t.run(), t.snapshot(), t.records(), t.first(), t.last()))
            .toList());
  }

  private RecordHistory history(Call call) {
    var id = gateway.schema().parseId(call.id());
    List<Disclosure> found = log().of(id);
    List<String> recipients =
        found.stream()
            .flatMap(each -> gateway.history().snapshot(each.snapshot()).stream())
            .map(SnapshotRecord::getBanksList)
            .flatMap(List::stream)
            .filter(bank -> !bank.equals(gateway.bank()))
            .distinct()
            .sorted()
            .toList();
    return new RecordHistory(
        gateway.schema().format(id), !found.isEmpty(), departures(found), recipients);
  }

  private Reply export(Call call) {
    Disclosures log = log();
    // The log may know a run that the history doesn't yet, and the other way round.
    long run =
        Optional.ofNullable(Longs.tryParse(call.path("run")))
            .filter(id -> log.count(id) > 0 || gateway.history().run(id).isPresent())
            .orElseThrow(() -> Problem.notFound("This bank knows of no such run."));
    List<Departure> rows = departures(log.inRun(run));
    return Csv.export(call, "aloof-disclosed-" + run, COLUMNS, rows, new RunLog("" + run, rows));
  }

  private List<Departure> departures(List<Disclosure> disclosures) {
    return disclosures.stream()
        .map(
            d -> new Departure(gateway.schema().format(d.id()), "" + d.run(), d.snapshot(), d.at()))
        .toList();
  }

  private Cap cap() {
    OptionalLong cap = log().ownCap();
    return new Cap(cap.isPresent() ? cap.getAsLong() : null);
  }

  private Cap setCap(Call call) {
    Long records = call.json(Cap.class).records();
    if (records == null || records < 0) {
      throw new Refusal("A cap is a number of records, 0 or more.");
    }
    return change(OptionalLong.of(records));
  }

  private Cap change(OptionalLong records) {
    gateway.disclosures().setCap(records);
    return cap();
  }
}
