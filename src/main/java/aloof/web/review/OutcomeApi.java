package aloof.web.review;

import aloof.model.RecordId;
import aloof.proto.RunRecord;
import aloof.proto.StoredVerdict;
import aloof.web.http.Route;
import aloof.web.run.RunFinder;
import aloof.web.state.StaffRole;
import aloof.web.state.Verdicts;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the bank's listed records were judged, which tells how far down the list is worth reading.
 */
public record OutcomeApi(RunFinder runs, Reviews reviews, Verdicts verdicts) {
  private static final int NIGHTS = 30;
  private static final int BANDS = 10;

  /** Own records, and how many of them have each verdict now. */
  public record VerdictCounts(int records, int fraud, int benign, int badData) {}

  record Night(
      String run,
      @JsonPropertyDescription("When its snapshot was cut.") Instant at,
      VerdictCounts listed,
      @JsonPropertyDescription("Those that were not listed the night before.")
          VerdictCounts arrived) {}

  record RankBand(int firstRank, int lastRank, VerdictCounts counts) {}

  record Outcomes(
      @JsonPropertyDescription("This list and up to 29 before it, newest first.")
          List<Night> nights,
      @JsonPropertyDescription("Each record of those nights once, at its best rank.")
          List<RankBand> ranks,
      @JsonPropertyDescription(
              "Those that were only ever on the bank's own list, and so in no band.")
          VerdictCounts ownListOnly,
      @JsonPropertyDescription("All of them.") VerdictCounts all,
      @JsonPropertyDescription(
              "Names the own lists that the bank has lost, and that the counts lack.")
          @Nullable String lacks) {}

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET /v1/results/{run}/outcomes",
                "Counts verdicts by night and by rank.",
                StaffRole.ANALYST)
            .costly()
            .answers(Outcomes.class, call -> outcomes(runs.committed(call.path("run")))));
  }

  private Outcomes outcomes(RunRecord newest) {
    List<Night> nights = new ArrayList<>();
    Map<RecordId, Integer> bestRanks = new HashMap<>();
    List<RunRecord> read = new ArrayList<>();
    Map<RecordId, Integer> ranks = ownRanks(newest, read);
    for (Optional<RunRecord> next = Optional.of(newest);
        next.isPresent() && nights.size() < NIGHTS; ) {
      RunRecord run = next.get();
      next = reviews.baseline(run);
      Map<RecordId, Integer> before = next.map(last -> ownRanks(last, read)).orElse(Map.of());
      nights.add(
          new Night(
              Long.toString(RunFinder.id(run)),
              Instant.ofEpochMilli(reviews.cut(run)),
              count(ranks.keySet()),
              count(Sets.difference(ranks.keySet(), before.keySet()))));
      ranks.forEach((id, rank) -> bestRanks.merge(id, rank, Math::min));
      ranks = before;
    }
    int top = newest.getQuestion().getTop();
    int width = Math.ceilDiv(top, BANDS);
    return new Outcomes(
        nights,
        IntStream.iterate(1, first -> first <= top, first -> first + width)
            .mapToObj(first -> band(first, Math.min(top, first + width - 1), bestRanks))
            .toList(),
        band(Reviews.UNRANKED, Reviews.UNRANKED, bestRanks).counts(),
        count(bestRanks.keySet()),
        reviews.lacks(read.stream()));
  }

  private RankBand band(int first, int last, Map<RecordId, Integer> ranks) {
    return new RankBand(
        first,
        last,
        count(Maps.filterValues(ranks, rank -> rank >= first && rank <= last).keySet()));
  }

  /** Over all lists of the run's night: a record that is judged and then deleted still counts. */
  private Map<RecordId, Integer> ownRanks(RunRecord last, List<RunRecord> read) {
    Map<RecordId, Integer> ranks = new HashMap<>();
    for (RunRecord run : reviews.night(last)) {
      read.add(run);
      reviews.ownRanks(run).forEach((id, rank) -> ranks.merge(id, rank, Math::min));
    }
    return ranks;
  }

  private VerdictCounts count(Collection<RecordId> ids) {
    Multiset<AnalystVerdict.Kind> kinds = HashMultiset.create();
    ids.forEach(
        id ->
            verdicts
                .of(id)
                .map(StoredVerdict::getVerdict)
                .map(AnalystVerdict.Kind::named)
                .ifPresent(kinds::add));
    return new VerdictCounts(
        ids.size(),
        kinds.count(AnalystVerdict.Kind.FRAUD),
        kinds.count(AnalystVerdict.Kind.BENIGN),
        kinds.count(AnalystVerdict.Kind.BAD_DATA));
  }
}
