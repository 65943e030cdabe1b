package aloof.web.load;

import static aloof.web.state.StaffRole.LOADER;
import static aloof.web.state.StaffRole.OPERATOR;

import aloof.gateway.Feed;
import aloof.web.http.Route;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.Strings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bank's word that a day's feed is complete, which the schedule can wait for. */
public record FeedApi(Feed feed) {
  record FeedState(
      @JsonPropertyDescription("The last day whose feed is complete, such as 2027-01-05.")
          @Nullable String complete) {}

  record FeedRequest(@JsonPropertyDescription("A day, such as 2027-01-05.") String complete) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/feed", "Names the last day whose feed is complete.", LOADER, OPERATOR)
            .answers(FeedState.class, _ -> new FeedState(Strings.emptyToNull(feed.current()))),
        Route.of("PUT /v1/feed", "Says that the feed is complete up to a day.", LOADER)
            .body(FeedRequest.class)
            .answers(
                FeedState.class,
                call -> new FeedState(feed.complete(call.json(FeedRequest.class).complete()))));
  }
}
