package aloof.web.audit;

import static aloof.web.http.Preconditions.REPLACES;
import static aloof.web.state.StaffRole.AUDITOR;
import static aloof.web.state.StaffRole.OPERATOR;

import aloof.gateway.Gateway;
import aloof.gateway.privacy.DisclosureReports;
import aloof.gateway.privacy.Policy;
import aloof.gateway.privacy.ReportRow;
import aloof.gateway.privacy.ReportRow.ReportPage;
import aloof.ledger.Coverage;
import aloof.model.Conflict;
import aloof.model.Refusal;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.proto.PolicyReport;
import aloof.web.http.Call;
import aloof.web.http.Csv;
import aloof.web.http.Csv.Column;
import aloof.web.http.Preconditions;
import aloof.web.http.Problem;
import aloof.web.http.Reply;
import aloof.web.http.Route;
import aloof.web.http.Route.Parameter;
import aloof.web.state.Account;
import aloof.web.state.Freshness;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.primitives.Longs;
import io.helidon.http.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The disclosure log and the policy. "It never left" must be true, so every read here is current.
 */
public record PrivacyApi(Gateway gateway, Freshness freshness) {
  record RunTotal(
      String run, long snapshot, String askedBy, long records, Instant first, Instant last) {}

  private static final String LOST =
      "How many entries the log lacks because the bank lost data. Any record may be among them.";

  record Totals(
      long distinctRecords,
      int totalRuns,
      @JsonPropertyDescription(LOST) @Nullable Long lostEntries,
      List<RunTotal> runs) {}

  record Departure(
      String id,
      String run,
      long snapshot,
      Instant at,
      String askedBy,
      @JsonPropertyDescription(ReportRow.ID_LEFT) @Nullable Boolean idLeft) {}

  record RecordHistory(
      @JsonPropertyDescription("The id that was meant, without what pasting added.") String id,
      @JsonPropertyDescription("Whether its values left. Each disclosure tells of its id.")
          boolean left,
      @JsonPropertyDescription("Whether ids leave only as pseudonyms.") boolean pseudonyms,
      @JsonPropertyDescription(
              "Whether the bank holds the record now. Absent if its machines can't tell.")
          @Nullable Boolean stored,
      List<Departure> disclosures,
      @JsonPropertyDescription("All banks that could have received it.") List<String> to,
      @JsonPropertyDescription(LOST) @Nullable Long lostEntries) {}

  record RunLog(
      String run,
      @JsonPropertyDescription(LOST) @Nullable Long lostEntries,
      List<Departure> disclosures) {}

  record Cap(@Nullable Long records) {}

  record PolicyChanges(int total, List<Policy.Change> changes) {}

  private static final List<Column<Departure>> COLUMNS =
      List.of(
          new Column<>("id", Departure::id),
          new Column<>("run", Departure::run),
          new Column<>("snapshot", Departure::snapshot),
          new Column<>("at", Departure::at),
          new Column<>("askedBy", Departure::askedBy),
          new Column<>("idLeft", Departure::idLeft));

  private static final Parameter SINCE =
      Parameter.optional("since", "string", "What left at or after this date in UTC, or time.");
  private static final Parameter UNTIL =
      Parameter.optional("until", "string", "What left before this date or time.");
  private static final Parameter AFTER =
      Parameter.optional("after", "string", "The cursor of an earlier answer.");
  private static final String IF_MATCH =
      "The policy's revision that you saw. Only a setting's first change needs none. If a later"
          + " change named the same setting, the answer is 412, or 400 with replaces.";

  /** A file is made in memory. */
  private static final int MOST_IN_A_FILE = 250_000;

  public List<Route> routes() {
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
                "GET /v1/disclosures/report",
                "Reports what left in a period: as JSON in pages, or whole as CSV.",
                AUDITOR)
            .query(SINCE, UNTIL, AFTER)
            .export()
            .replies(ReportPage.class, this::report),
        Route.of(
                "GET /v1/cap",
                "Shows the most records that may leave in a night.",
                AUDITOR,
                OPERATOR)
            .answers(Cap.class, _ -> cap()),
        Route.of("PUT /v1/cap", "Sets this bank's cap.", AUDITOR)
            .query(REPLACES)
            .ifMatch(IF_MATCH)
            .body(Cap.class)
            .answers(Cap.class, this::setCap),
        Route.of("DELETE /v1/cap", "Returns to the cap that the bank started with.", AUDITOR)
            .query(REPLACES)
            .ifMatch(IF_MATCH)
            .answers(Cap.class, call -> changeCap(call, null)),
        Route.of(
                "GET /v1/policy",
                "Shows this bank's policy and how much of it is used.",
                AUDITOR,
                OPERATOR)
            .answers(Policy.Status.class, _ -> Policy.Status.of(policy()), Policy.Status::revision),
        Route.of(
                "PATCH /v1/policy",
                "Sets the named settings, and resets those listed in reset.",
                AUDITOR)
            .query(REPLACES)
            .ifMatch(IF_MATCH)
            .body(Policy.Edit.class)
            .answers(
                Policy.Status.class,
                call -> change(call, call.json(Policy.Edit.class)),
                Policy.Status::revision),
        Route.of(
                "GET /v1/policy/changes",
                "Lists the changes of policy, newest first.",
                AUDITOR,
                OPERATOR)
            .query(Route.OFFSET, Route.LIMIT)
            .answers(PolicyChanges.class, this::changes));
  }

  private DisclosureReports log() {
    freshness.current();
    return gateway.disclosures();
  }

  private Totals totals(Call call) {
    DisclosureReport report = log().totals();
    return new Totals(
        report.getDistinctRecords(),
        report.getTotalsCount(),
        DisclosureReports.lostEntries(report),
        call.page(report.getTotalsList()).stream()
            .map(
                t ->
                    new RunTotal(
                        "" + t.getRun(),
                        t.getSnapshot(),
                        t.getAskedBy(),
                        t.getRecords(),
                        Instant.ofEpochMilli(t.getFirstAt()),
                        Instant.ofEpochMilli(t.getLastAt())))
            .toList());
  }

  private RecordHistory history(Call call) {
    DisclosureReport report = log().ofId(call.text(Route.ID).orElseThrow());
    List<Departure> found = departures(report);
    List<String> recipients =
        found.stream()
            .flatMap(each -> gateway.history().run(Long.parseLong(each.run())).stream())
            .map(Coverage::banks)
            .flatMap(List::stream)
            .filter(bank -> !bank.equals(gateway.bank()))
            .distinct()
            .sorted()
            .toList();
    return new RecordHistory(
        report.getId(),
        !found.isEmpty(),
        gateway.schema().pseudonyms().areOn(),
        report.hasStored() ? report.getStored() : null,
        found,
        recipients,
        DisclosureReports.lostEntries(report));
  }

  private Reply export(Call call) {
    DisclosureReports log = log();
    long run =
        Optional.ofNullable(Longs.tryParse(call.path("run")))
            .filter(id -> gateway.history().run(id).isPresent())
            .orElseThrow(() -> Problem.notFound("This bank knows of no such run."));
    DisclosureReport report = log.ofRun(run);
    List<Departure> rows = departures(report);
    var json = new RunLog("" + run, DisclosureReports.lostEntries(report), rows);
    return Csv.export(call, "aloof-disclosed-" + run, COLUMNS, rows, json);
  }

  private Reply report(Call call) {
    DisclosureReports log = log();
    DisclosureQuery.Period period =
        ReportRow.period(
            call.text(SINCE).orElse(null),
            call.text(UNTIL).orElse(null),
            call.text(AFTER).orElse(null));
    ReportPage page = ReportPage.of(log.dated(period));
    List<ReportRow> rows = new ArrayList<>(page.disclosures());
    if (!call.text(Csv.FORMAT).equals(Optional.of("json"))) {
      while (page.more()) {
        if (rows.size() >= MOST_IN_A_FILE) {
          throw new Refusal(
              "That is too much for one file. Ask for a shorter period, or use aloof disclosures.");
        }
        page = ReportPage.of(log.dated(period.toBuilder().setAfter(page.cursor()).build()));
        rows.addAll(page.disclosures());
      }
      // A file has no place to say that it is cut short.
      if (page.running() != null) {
        throw new Problem(
            Status.CONFLICT_409,
            "Run " + page.running() + " is still running. Wait, or end the period before it.");
      }
    }
    return Csv.export(call, "aloof-disclosure-report", ReportCsv.COLUMNS, rows, page);
  }

  private static List<Departure> departures(DisclosureReport report) {
    return report.getLinesList().stream()
        .map(
            d ->
                new Departure(
                    d.getId(),
                    "" + d.getRun(),
                    d.getSnapshot(),
                    Instant.ofEpochMilli(d.getAt()),
                    d.getAskedBy(),
                    d.hasIdLeft() ? d.getIdLeft() : null))
        .toList();
  }

  private PolicyReport policy() {
    return log().policy();
  }

  private PolicyChanges changes(Call call) {
    List<Policy.Change> all = Policy.Change.allOf(policy());
    return new PolicyChanges(all.size(), call.page(all));
  }

  private Cap cap() {
    return new Cap(Policy.Status.of(policy()).policy().cap());
  }

  private Cap setCap(Call call) {
    Long records = call.json(Cap.class).records();
    if (records == null || records < 0) {
      throw new Refusal("A cap is a number of records, 0 or more.");
    }
    return changeCap(call, records);
  }

  private Cap changeCap(Call call, @Nullable Long records) {
    return new Cap(change(call, Policy.Edit.ofCap(records)).policy().cap());
  }

  /** Names can repeat, so the log also gets the token's id. */
  private Policy.Status change(Call call, Policy.Edit edit) {
    Account by = call.account();
    var message = edit.toMessage(ThreadLocalRandom.current().nextLong()).toBuilder();
    message.setSeen(Preconditions.revision(call));
    try {
      gateway.privacy().edit(message.build(), by.name() + " (token " + by.id() + ")");
    } catch (Conflict e) {
      throw call.text(REPLACES).isPresent() ? new Refusal(String.valueOf(e.getMessage())) : e;
    }
    return Policy.Status.of(policy());
  }
}
