package aloof.web.load;

import static aloof.web.state.StaffRole.LOADER;
import static aloof.web.state.StaffRole.OPERATOR;
import static java.util.Objects.requireNonNull;

import aloof.gateway.Feed;
import aloof.gateway.LoadConfirmer;
import aloof.ingest.LoadOptions;
import aloof.ingest.Receipt;
import aloof.ingest.Versioning;
import aloof.ingest.table.Declared;
import aloof.ingest.table.ReadOptions;
import aloof.proto.LoadReceipt;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.Catalog;
import aloof.task.Scheduler;
import aloof.web.http.Call;
import aloof.web.http.Route;
import aloof.web.http.Route.Parameter;
import aloof.web.state.Freshness;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import java.util.Optional;

/** The bank's loads, and loading or deleting by an uploaded file. */
public record LoadApi(
    Bank bank,
    Freshness freshness,
    Uploads uploads,
    LoadConfirmer confirmer,
    Feed feed,
    Scheduler scheduler) {
  private static final Parameter NAME =
      Parameter.optional("name", "string", "The file's name, for the receipt.");
  private static final Parameter DRY_RUN =
      Parameter.optional("dryRun", "boolean", "Check the file and store nothing.");
  private static final Parameter STRICT =
      Parameter.optional("strict", "boolean", "Refuse the file if there is a warning.");
  private static final Parameter ACCEPT_DRIFT =
      Parameter.optional(
          "acceptDrift", "boolean", "Load a feature that seems to be in other units.");
  private static final Parameter ACCEPT_CARD_IDS =
      Parameter.optional("acceptCardIds", "boolean", "Load ids that look like card numbers.");
  private static final Parameter ACCEPT_STRIPPING =
      Parameter.optional(
          "acceptStripping", "boolean", "Let records lose their event times or attributes.");
  private static final Parameter ID_COLUMN =
      Parameter.optional("idColumn", "string", "The column of ids, by default id.");
  private static final Parameter TIME_COLUMN =
      Parameter.optional("timeColumn", "string", "The column of event times, if any.");
  private static final Parameter TIME_FORMAT =
      Parameter.optional(
          "timeFormat",
          "string",
          "epoch-seconds, -millis, -micros or -nanos, or a pattern; by default ISO 8601.");
  private static final Parameter TIME_ZONE =
      Parameter.optional("timeZone", "string", "The zone of times that have none, by default UTC.");
  private static final Parameter LIST_COLUMN =
      Parameter.optional("listColumn", "string", "A column that holds all the features as a list.");
  private static final Parameter LIST_ORDER =
      Parameter.optional(
          "listOrder", "string", "A list's features between commas, once their order has changed.");
  private static final Parameter DECIMAL =
      Parameter.optional("decimal", "string", "point or comma, if a CSV file doesn't show it.");
  private static final Parameter ENCODING =
      Parameter.optional("encoding", "string", "A CSV file's encoding, by default UTF-8.");
  private static final Parameter VERBATIM_IDS =
      Parameter.optional("verbatimIds", "boolean", "Take text ids that look changed by an export.");
  private static final Parameter MULTILINE =
      Parameter.optional(
          "multiline", "boolean", "A CSV file's quoted fields may hold line breaks.");
  private static final Parameter QUOTE =
      Parameter.optional(
          "quote", "string", "double, or none if a CSV file's quotes are plain text.");
  private static final Parameter SINGLE_HEADER =
      Parameter.optional("singleHeader", "boolean", "No later line of a CSV file is a header.");
  private static final Parameter TRAILING_SEPARATOR =
      Parameter.optional(
          "trailingSeparator", "boolean", "A CSV row's extra field is its last, and no row name.");
  private static final Parameter ID_PATTERN =
      Parameter.optional("idPattern", "string", "A regular expression that every text id matches.");
  private static final Parameter EXPECT_ROWS =
      Parameter.optional("expectRows", "integer", "Refuse a file with another number of rows.");

  private static final Parameter VERSION_COLUMN =
      Parameter.optional(
          "versionColumn", "string", "Take only each id's highest version, by this column.");
  private static final Parameter OP_COLUMN =
      Parameter.optional(
          "opColumn", "string", "The column in which d or delete marks a deletion, or none.");
  private static final Parameter VERSION_SCOPE =
      Parameter.optional(
          "versionScope", "string", "A name for versions that count unlike the bank's others.");
  private static final Parameter COMPLETES =
      Parameter.optional("completes", "string", "A day whose feed is complete with this file.");

  private static final String IF_MATCH =
      "The etag of a receipt or a read that this is based on. Without it, each id must be new.";

  record Loads(
      List<Receipt.Json> loads,
      @JsonPropertyDescription("Names the newest records. Send it as If-Match.") String etag,
      @JsonPropertyDescription("Loads before this position are too old to undo.")
          long undoableFrom) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/loads", "Lists this bank's loads, newest first.", LOADER, OPERATOR)
            .query(Route.OFFSET, Route.LIMIT)
            .answers(Loads.class, this::list, Loads::etag),
        Route.of("POST /v1/loads", "Loads a Parquet or CSV file, all or nothing.", LOADER)
            .query(Route.KEY, NAME, DRY_RUN, STRICT, ID_COLUMN, DECIMAL, ENCODING, VERBATIM_IDS)
            .query(LIST_COLUMN, LIST_ORDER, TIME_COLUMN, TIME_FORMAT, TIME_ZONE, COMPLETES)
            .query(ACCEPT_DRIFT, ACCEPT_CARD_IDS, ACCEPT_STRIPPING)
            .query(MULTILINE, QUOTE, SINGLE_HEADER, TRAILING_SEPARATOR, ID_PATTERN, EXPECT_ROWS)
            .query(VERSION_COLUMN, OP_COLUMN, VERSION_SCOPE)
            .ifMatch(IF_MATCH)
            .upload()
            .answers(Receipt.Json.class, call -> upload(call, false), Receipt.Json::etag),
        Route.of("POST /v1/deletions", "Removes a file's ids from later snapshots.", LOADER)
            .query(Route.KEY, NAME, DRY_RUN, ID_COLUMN, DECIMAL, ENCODING, VERBATIM_IDS, COMPLETES)
            .query(MULTILINE, QUOTE, SINGLE_HEADER, TRAILING_SEPARATOR, ID_PATTERN, EXPECT_ROWS)
            .query(VERSION_COLUMN, OP_COLUMN, VERSION_SCOPE, TIME_FORMAT)
            .ifMatch(IF_MATCH)
            .upload()
            .answers(Receipt.Json.class, call -> upload(call, true), Receipt.Json::etag));
  }

  private Loads list(Call call) {
    freshness.current();
    String etag = bank.etag();
    List<LoadReceipt> loads = call.page(bank.loads(call.pageEnd()));
    var confirmed = confirmer.confirmed().among(loads);
    return new Loads(
        loads.stream().map(load -> Receipt.listed(load, confirmed.test(load))).toList(),
        etag,
        Catalog.undoableFrom(bank.head()));
  }

  private Receipt.Json upload(Call call, boolean delete) {
    Optional<String> day = call.text(COMPLETES).map(said -> Feed.check(said, scheduler.now()));
    Receipt.Json receipt = load(call, delete);
    if (!call.flag(DRY_RUN)) {
      confirmer.confirm(requireNonNull(receipt.key()), requireNonNull(receipt.position()));
      day.ifPresent(feed::complete);
    }
    return receipt;
  }

  private Receipt.Json load(Call call, boolean delete) {
    return uploads.load(
        call,
        new UploadProcess.Options(
            call.key(),
            call.text(NAME).orElse(""),
            call.account().name(),
            delete,
            call.flag(DRY_RUN),
            call.flag(STRICT),
            new LoadOptions.Accepted(
                call.flag(ACCEPT_DRIFT), call.flag(ACCEPT_CARD_IDS), call.flag(ACCEPT_STRIPPING)),
            new ReadOptions.Given(
                call.text(ID_COLUMN).orElse(null),
                call.text(LIST_COLUMN).orElse(null),
                call.text(TIME_COLUMN).orElse(null),
                call.text(TIME_FORMAT).orElse(null),
                call.text(TIME_ZONE).orElse(null),
                call.text(DECIMAL).orElse(null),
                call.text(ENCODING).orElse(null),
                call.flag(VERBATIM_IDS),
                declared(call)),
            new Versioning(
                call.text(VERSION_COLUMN).orElse(null),
                call.text(OP_COLUMN).orElse(null),
                call.text(VERSION_SCOPE).orElse(null))));
  }

  private static Declared declared(Call call) {
    return Declared.parse(
        call.flag(MULTILINE),
        call.text(QUOTE).orElse(null),
        call.flag(SINGLE_HEADER),
        call.flag(TRAILING_SEPARATOR),
        call.text(ID_PATTERN).orElse(null),
        call.number(EXPECT_ROWS, 0, Integer.MAX_VALUE).map(Integer::longValue).orElse(null),
        call.text(LIST_ORDER).orElse(null));
  }
}
