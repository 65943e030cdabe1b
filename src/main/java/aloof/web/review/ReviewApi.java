package aloof.web.review;

import static aloof.web.review.ReviewFilter.ATTRIBUTE;
import static aloof.web.review.ReviewFilter.BANK;
import static aloof.web.review.ReviewFilter.CHANGE;
import static aloof.web.review.ReviewFilter.VALUE;
import static aloof.web.review.ReviewFilter.VERDICT;
import static aloof.web.state.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson.Run;
import aloof.model.Entry;
import aloof.model.PastedId;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.Explanation;
import aloof.proto.RunRecord;
import aloof.web.audit.AccessRecorder;
import aloof.web.http.Call;
import aloof.web.http.KeptReplies;
import aloof.web.http.Problem;
import aloof.web.http.Reply;
import aloof.web.http.Route;
import aloof.web.http.Route.Parameter;
import aloof.web.review.Comparison.Change;
import aloof.web.review.Comparison.Line;
import aloof.web.review.Explanations.Found;
import aloof.web.review.ListedRecords.Details;
import aloof.web.review.ReviewFilter.Selection;
import aloof.web.review.Reviews.Compared;
import aloof.web.run.RunFinder;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The analyst's view of a list: filtered, compared, explained and exported. */
public final class ReviewApi {
  /** An export is kept, so it is worth a short wait for its explanations. */
  private static final Duration EXPORT_PATIENCE = Duration.ofSeconds(5);

  private static final Duration RECORD_PATIENCE = Duration.ofSeconds(1);

  static final String LACKS =
      "Names an own list or a key for pseudonyms that the bank has lost, of this run or the one that it is compared with.";

  static final String PROVISIONAL =
      "Present if the list is provisional, so that its ranks and scores are not final.";

  private static final String DETAILS =
      "Of own records' times and attributes. Ask again while they are pending.";

  static final Parameter SINCE =
      Parameter.optional("since", "string", "The run to compare with, by default last night's.");
  private static final Parameter FROM =
      Parameter.optional(
          "id", "string", "The own record to start from. By default the list's start.");
  private static final Parameter BACKWARD =
      Parameter.optional("backward", "boolean", "Go up the list.");

  /** By the values of the parameter `change`, under the other filters. */
  record Counts(int listed, @JsonProperty("new") int added, int still, int dropped, int all) {}

  record Progress(
      @JsonPropertyDescription("This bank's records on the list.") int own, int judged) {}

  record Step(
      @JsonPropertyDescription("Absent past the last one.") @Nullable Row row,
      @JsonPropertyDescription("Its place among the rows that pass the filters.") int offset,
      @JsonPropertyDescription(PROVISIONAL) @Nullable Boolean provisional,
      @JsonPropertyDescription("As in the run.") @Nullable List<String> absentBanks,
      @JsonPropertyDescription(DETAILS) Explanations.State details) {}

  record Review(
      Run run,
      @JsonPropertyDescription("The run that changes are counted from.") @Nullable Run previous,
      @JsonPropertyDescription("The last entry's score.") double cutoff,
      Counts counts,
      Progress progress,
      @JsonPropertyDescription("Of own-bank scores and drivers. Ask again while they are pending.")
          Explanations.State explanations,
      @JsonPropertyDescription("Why they are unavailable.") @Nullable String reason,
      @JsonPropertyDescription("Rows that pass the filters.") int total,
      @JsonPropertyDescription("The names of the snapshot's attributes.") List<String> attributes,
      @JsonPropertyDescription("The names of its features.") List<String> features,
      List<Row> rows,
      @JsonPropertyDescription(LACKS) @Nullable String lacks,
      @JsonPropertyDescription(DETAILS) Explanations.State details) {}

  record OwnRecord(
      Row row,
      double cutoff,
      Explanations.State explanations,
      @Nullable String reason,
      @Nullable List<Row.Feature> features,
      @JsonPropertyDescription(PROVISIONAL) @Nullable Boolean provisional,
      @JsonPropertyDescription("As in the run.") @Nullable List<String> absentBanks,
      @JsonPropertyDescription(LACKS) @Nullable String lacks,
      @JsonPropertyDescription(DETAILS) Explanations.State details) {}

  /** All that a page of rows depends on. */
  private record PageKey(
      Reviews.Key list,
      ReviewFilter filter,
      int offset,
      int limit,
      long verdicts,
      Explanations.State details,
      Explanations.State explanations,
      @Nullable String reason) {}

  private final Gateway gateway;
  private final RunFinder runs;
  private final Reviews reviews;
  private final AccessRecorder recorder;
  private final ExportRoom exports =
      new ExportRoom(Runtime.getRuntime().maxMemory() / 4, Duration.ofSeconds(30));

  /** Short-lived, because each verdict outdates them all. */
  private final KeptReplies<PageKey> pages = new KeptReplies<>(Duration.ofSeconds(15));

  public ReviewApi(Gateway gateway, RunFinder runs, Reviews reviews, AccessRecorder recorder) {
    this.gateway = gateway;
    this.runs = runs;
    this.reviews = reviews;
    this.recorder = recorder;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/results/{run}/review", "Gives a page of the analyst's list.", ANALYST)
            .query(SINCE, BANK, CHANGE, VERDICT, ATTRIBUTE, VALUE, Route.OFFSET, Route.LIMIT)
            .replies(Review.class, this::page),
        Route.of(
                "GET /v1/results/{run}/next",
                "Finds the next own record that passes the filters.",
                ANALYST)
            .query(SINCE, BANK, CHANGE, VERDICT, ATTRIBUTE, VALUE, FROM, BACKWARD)
            .answers(Step.class, this::step),
        Route.of("GET /v1/results/{run}/export", "Exports the analyst's list.", ANALYST)
            .query(SINCE, BANK, CHANGE, VERDICT, ATTRIBUTE, VALUE)
            .export()
            .replies(Review.class, this::export),
        Route.of("GET /v1/results/{run}/record", "Explains an own record, listed or not.", ANALYST)
            .query(Route.ID, SINCE)
            .costly()
            .answers(OwnRecord.class, this::ownRecord));
  }

  Compared compared(Call call) {
    Compared list = reviews.of(runs.listed(call.path("run")), call.text(SINCE).map(runs::listed));
    recorder.viewed(call.account(), call.address(), RunFinder.id(list.run()));
    if (list.previous() != null) {
      // Its ranks and its dropped records are shown too.
      recorder.viewed(call.account(), call.address(), RunFinder.id(list.previous()));
    }
    return list;
  }

  static @Nullable Boolean provisional(RunRecord run) {
    return run.getStatus() == RunRecord.Status.PROVISIONAL ? true : null;
  }

  @Nullable List<String> absentBanks(Compared list) {
    return runs.summary(list.run()).absentBanks();
  }

  private Reply page(Call call) {
    Compared list = compared(call);
    ReviewFilter filter = ReviewFilter.of(call, list, reviews);
    Found found = reviews.explained(list, Duration.ZERO);
    Optional<Map<RecordId, Details>> details = reviews.details(list, RECORD_PATIENCE);
    return pages.get(
        new PageKey(
            list.key(),
            filter,
            call.offset(),
            call.limit(),
            reviews.verdictsVersion(),
            state(list, details.isPresent()),
            found.state(),
            found.reason()),
        () ->
            review(
                list,
                filter,
                found,
                details.isPresent(),
                lines ->
                    Lists.transform(
                        call.page(lines),
                        line -> reviews.row(list, line, found, details.orElse(Map.of())))));
  }

  private Explanations.State state(Compared list, boolean hasDetails) {
    if (hasDetails) {
      return Explanations.State.READY;
    }
    return reviews.retired(list) ? Explanations.State.UNAVAILABLE : Explanations.State.PENDING;
  }

  private Review review(
      Compared list,
      ReviewFilter filter,
      Found found,
      boolean hasDetails,
      Function<List<Line>, List<Row>> rows) {
    List<Line> counted = filter.counted(list, reviews);
    List<Line> lines = counted.stream().filter(filter.change()::holds).toList();
    List<Entry> own = reviews.ownListed(list);

    return new Review(
        runs.summary(list.run()),
        list.previous() == null ? null : runs.summary(list.previous()),
        list.cutoff(),
        new Counts(
            Selection.LISTED.count(counted),
            Selection.NEW.count(counted),
            Selection.STILL.count(counted),
            Selection.DROPPED.count(counted),
            counted.size()),
        new Progress(
            own.size(),
            (int) own.stream().flatMap(entry -> reviews.verdictWord(entry).stream()).count()),
        found.state(),
        found.reason(),
        lines.size(),
        reviews.retired(list) ? List.of() : reviews.schema(list).attributes(),
        reviews.retired(list) ? List.of() : reviews.schema(list).names(),
        List.copyOf(rows.apply(lines)),
        list.key().lacks(),
        state(list, hasDetails));
  }

  /** The record to start from need not pass the filters: it may just have been judged. */
  private Step step(Call call) {
    Compared list = compared(call);
    ReviewFilter filter = ReviewFilter.of(call, list, reviews);
    Optional<RecordId> from = call.text(FROM).map(gateway.schema()::parseId);
    List<Line> passing = filter.passing(list, reviews);
    List<Line> own = filter.lines(list).stream().filter(line -> reviews.own(line.entry())).toList();
    List<Line> walk = call.flag(BACKWARD) ? own.reversed() : own;
    int start = Iterables.indexOf(walk, line -> from.equals(Optional.of(line.entry().id())));
    List<String> absent = absentBanks(list);
    Optional<Map<RecordId, Details>> details = reviews.details(list, Duration.ZERO);
    Explanations.State state = state(list, details.isPresent());
    return walk.stream()
        .skip(start + 1L)
        .filter(Set.copyOf(passing)::contains)
        .findFirst()
        .map(
            line ->
                new Step(
                    reviews.row(
                        list,
                        line,
                        reviews.explained(list, Duration.ZERO),
                        details.orElse(Map.of())),
                    passing.indexOf(line),
                    provisional(list.run()),
                    absent,
                    state))
        .orElse(new Step(null, 0, provisional(list.run()), absent, state));
  }

  private Reply export(Call call) {
    Compared list = compared(call);
    ReviewFilter filter = ReviewFilter.of(call, list, reviews);
    Map<Boolean, List<Line>> byDropped =
        filter.passing(list, reviews).stream()
            .filter(line -> reviews.own(line.entry()))
            .collect(Collectors.partitioningBy(line -> line.change() == Change.DROPPED));
    ExportedRecords now =
        ExportedRecords.of(reviews, list, byDropped.getOrDefault(false, List.of()));
    List<Line> dropped = byDropped.getOrDefault(true, List.of());
    // A dropped record's score is the earlier list's, so its values must be too.
    ExportedRecords before =
        list.previous() == null || dropped.isEmpty()
            ? ExportedRecords.NONE
            : ExportedRecords.of(reviews, reviews.of(list.previous(), Optional.empty()), dropped);
    Found found = reviews.explained(list, EXPORT_PATIENCE);
    Function<Line, Row> whole =
        line -> {
          ExportedRecords scored = line.change() == Change.DROPPED ? before : now;
          // Only the earlier snapshot has the time and attributes of one that was deleted since.
          ExportedRecords described = now.details().containsKey(line.entry().id()) ? now : scored;
          Row row = reviews.row(list, line, found, described.details());
          return reviews.own(line.entry()) ? scored.addValues(row, line.entry().id()) : row;
        };
    return exports.make(
        list.lines().size(),
        now.features().size(),
        () ->
            recordedFile(
                call,
                list,
                filter,
                review(
                    list,
                    filter,
                    found,
                    !now.features().isEmpty(),
                    lines -> lines.stream().map(whole).toList())));
  }

  private Reply recordedFile(Call call, Compared list, ReviewFilter filter, Review review) {
    Reply file = ListExport.of(call, review, filter.inName(gateway.bank()));
    // The access log is never cut, so it must not get a card's number.
    String filters = call.queryWithout(VALUE);
    recorder.exported(call.account(), call.address(), RunFinder.id(list.run()), filters);
    if (list.previous() != null
        && review.rows().stream().anyMatch(row -> row.change() == Change.DROPPED)) {
      recorder.exported(call.account(), call.address(), RunFinder.id(list.previous()), filters);
    }
    return file;
  }

  /** Takes the most literal reading of the id that is known to be a record. */
  private OwnRecord ownRecord(Call call) {
    Compared list = compared(call);
    String unsearched = null;
    for (RecordId id : PastedId.readings(call.id(), gateway.schema())) {
      Line line = line(list, id);
      Found found = explained(list, line);
      Explanation explanation = found.byId().get(id);
      boolean judgedUnsearched = !found.ready() && reviews.verdict(line.entry()).isPresent();
      if (explanation != null || line.change() != null || judgedUnsearched) {
        Optional<Map<RecordId, Details>> details =
            line.change() != null
                ? reviews.details(list, RECORD_PATIENCE)
                : Optional.ofNullable(explanation).map(_ -> reviews.detailsOf(list, id));
        return new OwnRecord(
            reviews.row(list, line, found, details.orElse(Map.of())),
            list.cutoff(),
            found.state(),
            found.reason(),
            explanation == null ? null : reviews.features(list, explanation),
            provisional(list.run()),
            absentBanks(list),
            list.key().lacks(),
            state(list, details.isPresent()));
      }
      unsearched = found.ready() ? unsearched : found.reason();
    }
    if (reviews.retired(list)) {
      throw Problem.notFound(
          "This id is not on the list, and snapshot %d has been retired, so no other can be looked up."
              .formatted(list.snapshot()));
    }
    if (unsearched != null) {
      throw new Unavailable(unsearched);
    }
    throw Problem.notFound(
        "%s had no record with this id in snapshot %d.".formatted(gateway.bank(), list.snapshot()));
  }

  /**
   * Only listed records have a pooled score: computing another's discloses it, so ScoreApi does
   * that on request.
   */
  private Line line(Compared list, RecordId id) {
    return list.lines().stream()
        .filter(each -> reviews.own(each.entry()) && each.entry().id().equals(id))
        .findAny()
        .orElseGet(() -> new Line(new Entry(gateway.bank(), id, Double.NaN), null, null, null));
  }

  private Found explained(Compared list, Line line) {
    RecordId id = line.entry().id();
    if (line.rank() == null) {
      return reviews.lookUp(list, id);
    }
    Found found = reviews.explained(list, RECORD_PATIENCE);
    return found.ready() && !found.byId().containsKey(id) ? reviews.lookUp(list, id) : found;
  }
}
