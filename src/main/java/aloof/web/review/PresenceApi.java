package aloof.web.review;

import aloof.gateway.Gateway;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.web.http.Call;
import aloof.web.http.HttpLimits;
import aloof.web.http.Route;
import aloof.web.run.Gateways;
import aloof.web.state.StaffRole;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who has which record open, so that two analysts don't work on one. It locks nothing. */
public record PresenceApi(Gateway gateway, Gateways gateways) {
  private static final int TAB_CHARACTERS = 40;

  record Presence(
      @JsonPropertyDescription("Your name for this window, in up to 40 characters.") String tab,
      @JsonPropertyDescription("The record that it shows, if any. Repeat it within 90 seconds.")
          @Nullable String id) {}

  record Colleague(String id, String name) {}

  record Colleagues(List<Colleague> colleagues) {}

  public List<Route> routes() {
    return List.of(
        Route.of(
                "PUT /v1/presence",
                "Says which record you have open, and gives the others'.",
                StaffRole.ANALYST)
            .body(Presence.class)
            .rate(HttpLimits.Rate.READ)
            .answers(Colleagues.class, this::exchange));
  }

  private Colleagues exchange(Call call) {
    Presence presence = call.json(Presence.class);
    if (presence.tab().length() > TAB_CHARACTERS) {
      throw new Refusal("A tab's name has at most 40 characters.");
    }
    String id = presence.id();
    gateways.show(call.account(), presence.tab(), id == null ? null : gateway.schema().parseId(id));
    return new Colleagues(
        gateways.openTabs().stream()
            .filter(tab -> !tab.getAccount().equals(call.account().id()))
            .map(
                tab ->
                    new Colleague(
                        gateway.schema().format(new RecordId(tab.getId())), tab.getName()))
            .distinct()
            .sorted(Comparator.comparing(Colleague::name))
            .toList());
  }
}
