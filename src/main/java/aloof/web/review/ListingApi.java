package aloof.web.review;

import aloof.gateway.Gateway;
import aloof.ledger.RunResult;
import aloof.model.RecordId;
import aloof.proto.RunRecord;
import aloof.web.http.Call;
import aloof.web.http.Route;
import aloof.web.run.RunFinder;
import aloof.web.state.StaffRole;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a record's list, since a verdict belongs to none. */
public record ListingApi(Gateway gateway, Reviews reviews) {
  private static final int RUNS = 100;

  /** A provisional list has fewer records, so its ranks would beat those of the final one. */
  private static final Comparator<RunRecord> NEWEST_FIRST =
      Comparator.comparingLong(ListingApi::snapshot)
          .reversed()
          .thenComparing(run -> run.getStatus() == RunRecord.Status.PROVISIONAL);

  record Listing(
      @JsonPropertyDescription(
              "Of the lists on the newest snapshot that have it, the one where it ranks best, and a final one before any provisional one. Absent if none of the last 100 runs lists it.")
          @Nullable String run,
      @JsonPropertyDescription("The name of that run's question.") @Nullable String question,
      @JsonPropertyDescription(ReviewApi.PROVISIONAL) @Nullable Boolean provisional,
      @JsonPropertyDescription("Names lost own lists, which could not be searched.")
          @Nullable String lacks) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/listing", "Finds the newest list with an own record.", StaffRole.ANALYST)
            .query(Route.ID)
            .costly()
            .answers(Listing.class, this::find));
  }

  private Listing find(Call call) {
    RecordId id = gateway.schema().parseId(call.id());
    List<RunRecord> newestFirst =
        gateway.history().listed(RUNS).stream()
            .filter(RunResult::hasList)
            .sorted(NEWEST_FIRST)
            .toList();
    List<RunRecord> read = new ArrayList<>();
    RunRecord best = null;
    int bestRank = Reviews.UNRANKED;
    for (RunRecord run : newestFirst) {
      if (best != null && NEWEST_FIRST.compare(run, best) > 0) {
        break;
      }
      read.add(run);
      Integer rank = reviews.ownRanks(run).get(id);
      if (rank != null && (best == null || rank < bestRank)) {
        best = run;
        bestRank = rank;
      }
    }
    String lacks = reviews.lacks(read.stream());
    return best == null
        ? new Listing(null, null, null, lacks)
        : new Listing(
            Long.toString(RunFinder.id(best)), question(best), ReviewApi.provisional(best), lacks);
  }

  private static long snapshot(RunRecord run) {
    return run.getQuestion().getSnapshot();
  }

  private static @Nullable String question(RunRecord run) {
    return Strings.emptyToNull(run.hasStanding() ? run.getStanding().getName() : run.getName());
  }
}
