package aloof.web.audit;

import static aloof.web.state.StaffRole.AUDITOR;

import aloof.model.Refusal;
import aloof.proto.StoredAccess;
import aloof.web.http.Call;
import aloof.web.http.Csv;
import aloof.web.http.Csv.Column;
import aloof.web.http.Json;
import aloof.web.http.Reply;
import aloof.web.http.Route;
import aloof.web.http.Route.Parameter;
import aloof.web.state.WebState;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.Strings;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Who viewed or exported a list or searched the records, for the bank's auditors. */
public record AccessLogApi(WebState state) {
  private static final int EXPORT_ROWS = 50_000;
  private static final Parameter WHO =
      Parameter.optional("who", "string", "Part of a name, or a token's id, or a subject.");
  private static final Parameter RUN = Parameter.optional("run", "string", "Only this run's list.");
  private static final Parameter ACTION =
      Parameter.optional("action", "string", "view, export or search.");
  private static final Parameter SINCE =
      Parameter.optional("since", "string", "At or after this time, in ISO 8601.");
  private static final Parameter UNTIL = Parameter.optional("until", "string", "Before this time.");

  enum Action {
    VIEW,
    EXPORT,
    SEARCH
  }

  record Access(
      Instant at,
      Action action,
      @JsonPropertyDescription("Absent for a search.") @Nullable String run,
      String name,
      @JsonPropertyDescription("The id of the token or session.") String account,
      @JsonPropertyDescription("The provider's id for the person.") @Nullable String subject,
      @JsonPropertyDescription("Where the request came from.") String address,
      @JsonPropertyDescription("An export's filters and format, or what a search asked.")
          @Nullable String query) {}

  record Accesses(List<Access> entries) {}

  private static final List<Column<Access>> COLUMNS =
      List.of(
          new Column<>("at", Access::at),
          new Column<>("action", access -> Json.word(access.action())),
          new Column<>("run", Access::run),
          new Column<>("name", Access::name),
          new Column<>("account", Access::account),
          new Column<>("subject", Access::subject),
          new Column<>("address", Access::address),
          new Column<>("query", Access::query));

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET /v1/access-log", "Lists who viewed or exported a list, newest first.", AUDITOR)
            .query(WHO, RUN, ACTION, SINCE, UNTIL, Route.OFFSET, Route.LIMIT)
            .costly()
            .answers(Accesses.class, call -> new Accesses(find(call, call.offset(), call.limit()))),
        Route.of("GET /v1/access-log/export", "Exports up to 50,000 of those entries.", AUDITOR)
            .query(WHO, RUN, ACTION, SINCE, UNTIL)
            .export()
            .replies(Accesses.class, this::export));
  }

  private Reply export(Call call) {
    List<Access> rows = find(call, 0, EXPORT_ROWS + 1);
    if (rows.size() > EXPORT_ROWS) {
      throw new Refusal("An export holds at most 50,000 entries. Choose a shorter time.");
    }
    return Csv.export(call, "aloof-access-log", COLUMNS, rows, new Accesses(rows));
  }

  private List<Access> find(Call call, int skip, int limit) {
    Optional<String> who = call.text(WHO).map(text -> text.strip().toLowerCase(Locale.ROOT));
    Optional<Long> run = call.serial(RUN);
    Optional<Action> action = call.choice(ACTION, Action.class);
    long since = millis(call, SINCE).orElse(Long.MIN_VALUE);
    long until = millis(call, UNTIL).orElse(Long.MAX_VALUE);
    Predicate<StoredAccess> wanted =
        entry ->
            entry.getMillis() >= since
                && entry.getMillis() < until
                && (run.isEmpty() || run.get() == entry.getRun())
                && (action.isEmpty() || action.get() == action(entry))
                && (who.isEmpty() || names(who.get(), entry));
    state.freshness.current();
    return state.accessLog.find(wanted, skip, limit).stream().map(AccessLogApi::describe).toList();
  }

  private static boolean names(String who, StoredAccess entry) {
    return entry.getName().toLowerCase(Locale.ROOT).contains(who)
        || entry.getAccount().equals(who)
        || entry.getSubject().equalsIgnoreCase(who);
  }

  private static Optional<Long> millis(Call call, Parameter parameter) {
    try {
      return call.text(parameter).map(text -> Instant.parse(text).toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new Refusal(parameter.name() + " must be a time such as 2027-01-05T00:00:00Z.");
    }
  }

  private static Action action(StoredAccess entry) {
    if (entry.hasSearch()) {
      return Action.SEARCH;
    }
    return entry.hasExport() ? Action.EXPORT : Action.VIEW;
  }

  private static Access describe(StoredAccess entry) {
    return new Access(
        Instant.ofEpochMilli(entry.getMillis()),
        action(entry),
        entry.hasSearch() ? null : Long.toString(entry.getRun()),
        entry.getName(),
        entry.getAccount(),
        Strings.emptyToNull(entry.getSubject()),
        entry.getAddress(),
        Strings.emptyToNull(entry.hasSearch() ? entry.getSearch() : entry.getExport()));
  }
}
