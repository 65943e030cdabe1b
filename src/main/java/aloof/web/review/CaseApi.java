package aloof.web.review;

import static aloof.web.review.ReviewFilter.ATTRIBUTE;
import static aloof.web.review.ReviewFilter.CHANGE;
import static aloof.web.review.ReviewFilter.VALUE;
import static aloof.web.review.ReviewFilter.VERDICT;
import static aloof.web.state.StaffRole.ANALYST;
import static java.util.Objects.requireNonNull;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.StoredVerdict;
import aloof.proto.VerdictCommand;
import aloof.raft.FeatureLevel;
import aloof.task.Scheduler;
import aloof.web.http.Call;
import aloof.web.http.Preconditions;
import aloof.web.http.Problem;
import aloof.web.http.Route;
import aloof.web.http.Route.Parameter;
import aloof.web.review.Comparison.Line;
import aloof.web.review.ListedRecords.Details;
import aloof.web.review.ReviewFilter.Match;
import aloof.web.review.Reviews.Compared;
import aloof.web.review.VerdictApi.VerdictRequest;
import aloof.web.state.Verdicts;
import aloof.web.state.WebState;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A case is the bank's listed records that share an attribute's value. It is not stored: its
 * verdict is that of each of its records, so one that joins it tomorrow is still to be judged.
 */
public record CaseApi(ReviewApi lists, Reviews reviews, WebState state, Scheduler scheduler) {
  /** So many of the longest notes fit one Raft entry. */
  private static final int MOST_JUDGED = 2000;

  private static final Parameter BY =
      new Parameter("by", "string", true, "The attribute to group by.");

  record Case(
      @JsonPropertyDescription("As its first record has it. 5411.0 and 5411 are one case.")
          String value,
      int records,
      @JsonPropertyDescription(
              "That of its first record. Past the shared list it counts on through the bank's own.")
          int rank,
      @JsonPropertyDescription("Its rank in the bank's own list, if it is past the shared one.")
          @Nullable Integer bankRank,
      @JsonPropertyDescription("That of its first record.") double score,
      @JsonPropertyDescription("How many of its records have each verdict.")
          Map<String, Integer> verdicts,
      @JsonPropertyDescription("How many of them have a note, by its author.")
          Map<String, Integer> notes,
      @JsonPropertyDescription("Names its records and their verdicts. Send it as If-Match.")
          String etag) {}

  record Cases(
      int total,
      @JsonPropertyDescription("The largest first.") List<Case> cases,
      @JsonPropertyDescription("Own listed records in which the attribute is empty.")
          int withoutValue,
      @JsonPropertyDescription(ReviewApi.PROVISIONAL) @Nullable Boolean provisional,
      @JsonPropertyDescription("As in the run.") @Nullable List<String> absentBanks,
      @JsonPropertyDescription(ReviewApi.LACKS) @Nullable String lacks) {}

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET /v1/results/{run}/cases",
                "Groups own listed records by an attribute. A case passes the filters if any of its records does.",
                ANALYST)
            .query(
                BY, ReviewApi.SINCE, CHANGE, VERDICT, ATTRIBUTE, VALUE, Route.OFFSET, Route.LIMIT)
            .answers(Cases.class, this::list),
        Route.of(
                "PUT /v1/results/{run}/cases",
                "Sets the verdict on all of a case's records, or on none.",
                ANALYST)
            .query(ATTRIBUTE, VALUE)
            .body(VerdictRequest.class)
            .ifMatch(
                "The case's etag that you saw. Only one whose records never had a verdict needs none.")
            .answers(Case.class, this::judge, Case::etag));
  }

  private Cases list(Call call) {
    Compared list = lists.compared(call);
    Map<String, List<Line>> groups =
        groups(list, ReviewFilter.attributeIn(call, BY, reviews.schema(list)));
    int withoutValue = Objects.requireNonNullElse(groups.remove(""), List.of()).size();
    Set<Line> passing =
        Set.copyOf(ReviewFilter.of(call, list, reviews).withOwnList().passing(list, reviews));
    List<Map.Entry<String, List<Line>>> shown =
        groups.entrySet().stream()
            .filter(group -> group.getValue().stream().anyMatch(passing::contains))
            .sorted(Comparator.comparingInt(group -> -group.getValue().size()))
            .toList();
    return new Cases(
        shown.size(),
        call.page(shown).stream()
            .map(
                group ->
                    describe(
                        list, group.getKey(), group.getValue(), lastVerdicts(group.getValue())))
            .toList(),
        withoutValue,
        ReviewApi.provisional(list.run()),
        lists.absentBanks(list),
        list.key().lacks());
  }

  /** In the list's order, each under its first record's value. */
  private Map<String, List<Line>> groups(Compared list, String attribute) {
    Map<RecordId, Details> stored = reviews.requireDetails(list);
    Map<String, List<Line>> groups = new LinkedHashMap<>();
    Map<String, String> names = new HashMap<>();
    for (Line line : list.lines()) {
      if (line.rank() != null && reviews.own(line.entry())) {
        Details details = stored.get(line.entry().id());
        String value = details == null ? "" : details.attributes().getOrDefault(attribute, "");
        String name = names.computeIfAbsent(Match.caseOf(value), _ -> value);
        groups.computeIfAbsent(name, _ -> new ArrayList<>()).add(line);
      }
    }
    return groups;
  }

  private Case describe(Compared list, String value, List<Line> lines, List<StoredVerdict> last) {
    Map<String, Integer> counts = new TreeMap<>();
    last.forEach(each -> counts.merge(each.getVerdict(), 1, Integer::sum));
    counts.remove("");
    Map<String, Integer> notes = new TreeMap<>();
    last.stream()
        .filter(each -> !each.getNote().isEmpty())
        .forEach(each -> notes.merge(each.getAuthor(), 1, Integer::sum));
    Line first = lines.getFirst();
    return new Case(
        value,
        lines.size(),
        requireNonNull(first.rank()),
        list.ranks().pooled(first.rank()) == null
            ? list.ranks().inBank().get(first.entry().id())
            : null,
        first.entry().score(),
        counts,
        notes,
        etag(last));
  }

  private List<StoredVerdict> lastVerdicts(List<Line> lines) {
    return lines.stream()
        .map(line -> line.entry().id())
        .map(id -> state.verdicts.last(id).orElseGet(() -> Verdicts.none(id)))
        .toList();
  }

  private static String etag(List<StoredVerdict> verdicts) {
    Hasher hasher = Hashing.sha256().newHasher();
    verdicts.forEach(
        each -> hasher.putBytes(each.getId().toByteArray()).putLong(Verdicts.revision(each)));
    return hasher.hash().toString().substring(0, 32);
  }

  private Case judge(Call call) {
    VerdictRequest request = call.json(VerdictRequest.class);
    Compared list = lists.compared(call);
    Match match =
        Match.of(call, list, reviews)
            .orElseThrow(() -> new Refusal("Name the case by its attribute and value."));
    Map.Entry<String, List<Line>> group =
        groups(list, match.attribute()).entrySet().stream()
            .filter(each -> Match.caseOf(each.getKey()).equals(Match.caseOf(match.value())))
            .findFirst()
            .orElseThrow(() -> Problem.notFound("No own record on this list has that value."));
    List<Line> lines = group.getValue();
    if (lines.size() > MOST_JUDGED) {
      throw new Refusal("One verdict covers at most 2,000 records, and this case has more.");
    }
    state.freshness.current();
    List<StoredVerdict> last = lastVerdicts(lines);
    boolean seen = call.ifMatch().equals(Optional.of(etag(last)));
    var command = VerdictCommand.newBuilder().setKey(scheduler.randomLong());
    for (StoredVerdict before : last) {
      command
          .getChangesBuilder()
          .addChangesBuilder()
          .setVerdict(
              VerdictApi.signed(call, new RecordId(before.getId()), scheduler)
                  .setVerdict(request.verdict().toString())
                  .setNote(request.checkedNote()))
          // Under an outdated etag it names no revision, and so passes only as a repeat.
          .setSeen(seen ? Verdicts.revision(before) : call.ifMatch().isEmpty() ? 0 : -1);
    }
    if (!state.commit(state.verdicts, FeatureLevel.FIFTH, command.build()).isEmpty()) {
      throw new Problem(
          Preconditions.unmet(call),
          "A record of this case has a verdict that you have not seen, so nothing was changed. Look at the case again.");
    }
    return describe(
        list,
        group.getKey(),
        lines,
        command.getChanges().getChangesList().stream().map(state.verdicts::outcome).toList());
  }
}
