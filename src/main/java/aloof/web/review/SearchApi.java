package aloof.web.review;

import static aloof.web.state.StaffRole.ANALYST;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.Question;
import aloof.proto.RecordSearch;
import aloof.web.audit.AccessRecorder;
import aloof.web.http.Call;
import aloof.web.http.Csv;
import aloof.web.http.Csv.Column;
import aloof.web.http.Problem;
import aloof.web.http.Reply;
import aloof.web.http.Route;
import aloof.web.http.Route.Parameter;
import aloof.web.review.Searches.Neighbors;
import aloof.web.review.Searches.Reader;
import aloof.web.review.Searches.Sharing;
import aloof.web.review.Searches.StoredRow;
import java.util.ArrayList;
import java.util.List;

/** {@link Searches} over HTTP. */
public record SearchApi(Searches searches) {
  private static final Parameter ATTRIBUTE =
      new Parameter("attribute", "string", true, "Such as card.");
  private static final Parameter VALUE =
      new Parameter("value", "string", true, "That attribute's whole text.");
  private static final Parameter SINCE =
      Parameter.optional("since", "string", "Only event times at or after this. ISO 8601.");
  private static final Parameter UNTIL =
      Parameter.optional("until", "string", "Only event times before this.");
  private static final Parameter COUNT =
      Parameter.optional("count", "integer", "1 to 1,000, by default 50.");

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET /v1/find",
                "Finds this bank's stored records with an attribute's value.",
                ANALYST)
            .query(ATTRIBUTE, VALUE, SINCE, UNTIL, Route.OFFSET, Route.LIMIT)
            .costly()
            .answers(
                Sharing.class,
                call -> sharing(call, reader(call, call.offset(), call.limit(), false))),
        Route.of(
                "GET /v1/find/export",
                "Exports the newest 10,000 of them, with their values.",
                ANALYST)
            .query(ATTRIBUTE, VALUE, SINCE, UNTIL)
            .export()
            .replies(Sharing.class, this::exportSharing),
        Route.of("GET /v1/neighbors", "Gives a record's nearest in this bank.", ANALYST)
            .query(Route.ID, COUNT)
            .costly()
            .answers(Neighbors.class, call -> neighbors(call, false)),
        Route.of("GET /v1/neighbors/export", "Exports them, with their values.", ANALYST)
            .query(Route.ID, COUNT)
            .export()
            .replies(Neighbors.class, this::exportNeighbors));
  }

  private static Reader reader(Call call, int offset, int limit, boolean exports) {
    return new Reader(
        AccessRecorder.who(call.account(), call.address()).build(), offset, limit, exports);
  }

  private Sharing sharing(Call call, Reader reader) {
    var asked =
        RecordSearch.Sharing.newBuilder()
            .setAttribute(
                call.text(ATTRIBUTE).orElseThrow(() -> new Refusal("Give the attribute.")))
            .addValues(call.text(VALUE).orElse(""));
    var times =
        TimeWindows.set(
            Question.newBuilder(), call.text(SINCE).orElse(null), call.text(UNTIL).orElse(null));
    return searches.sharing(
        (times.hasWindow() ? asked.setWindow(times.getWindow()) : asked).build(), reader);
  }

  private Neighbors neighbors(Call call, boolean exports) {
    int count = call.number(COUNT, 1, Limits.MAX_NEIGHBORS).orElse(Limits.USUAL_NEIGHBORS);
    return searches
        .neighbors(call.id(), reader(call, 0, count, exports))
        .orElseThrow(() -> Problem.notFound(Searches.NO_RECORD));
  }

  private Reply exportSharing(Call call) {
    Sharing found = sharing(call, reader(call, 0, Searches.MOST_FOUND, true));
    String name =
        found.total() > Searches.MOST_FOUND
            ? "aloof-found-newest-of-" + found.total()
            : "aloof-found";
    return Csv.export(
        call, name, columns(false, found.attributes(), found.features()), found.records(), found);
  }

  private Reply exportNeighbors(Call call) {
    Neighbors found = neighbors(call, true);
    return Csv.export(
        call,
        "aloof-neighbors",
        columns(true, found.attributes(), found.features()),
        found.neighbors(),
        found);
  }

  private static List<Column<StoredRow>> columns(
      boolean measured, List<String> attributes, List<String> features) {
    List<Column<StoredRow>> columns = new ArrayList<>();
    columns.add(new Column<>("id", StoredRow::id));
    if (measured) {
      columns.add(new Column<>("distance", StoredRow::distance));
    }
    columns.addAll(AnalystVerdict.columns(StoredRow::verdict));
    columns.add(new Column<>("time", StoredRow::time));
    attributes.forEach(
        name -> ListExport.addNamed(columns, "attribute_", name, StoredRow::attributes));
    features.forEach(name -> ListExport.addNamed(columns, "feature_", name, StoredRow::values));
    return columns;
  }
}
