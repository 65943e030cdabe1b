package aloof.web.review;

import static aloof.web.http.Preconditions.REPLACES;
import static aloof.web.state.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.ledger.Stored;
import aloof.model.PastedId;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Revisions;
import aloof.model.Unavailable;
import aloof.proto.StoredVerdict;
import aloof.proto.VerdictChange;
import aloof.proto.VerdictCommand;
import aloof.raft.FeatureLevel;
import aloof.task.Scheduler;
import aloof.web.http.Call;
import aloof.web.http.HttpLimits;
import aloof.web.http.Preconditions;
import aloof.web.http.Reply;
import aloof.web.http.Route;
import aloof.web.http.Route.Parameter;
import aloof.web.state.Verdicts;
import aloof.web.state.WebState;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.helidon.http.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Analysts' marks on their own bank's records. They stay in the bank and never alter a list. */
public record VerdictApi(Gateway gateway, WebState state, Scheduler scheduler) {
  private static final Parameter BANK =
      Parameter.optional(
          "bank", "string", "The record's bank. Any but this one is refused, as ids may coincide.");
  private static final String IF_MATCH =
      "The record's revision that you saw. Only its first verdict needs none. If there is a later"
          + " one, the answer is 412, or 409 with replaces, and has that as `current`.";
  private static final Parameter KEEP_NOTES =
      Parameter.optional("keepNotes", "boolean", "Leave the notes in the record's history.");
  private static final Parameter KIND =
      Parameter.optional("verdict", "string", "Only fraud, benign or bad-data.");
  private static final Parameter NEWEST =
      Parameter.optional("newestFirst", "boolean", "Order by time instead of by id.");

  private static final Parameter PASTED =
      Parameter.optional(
          "pasted",
          "boolean",
          "The id may have spaces, quotes or an export's apostrophe around it.");

  record VerdictRequest(
      AnalystVerdict.Kind verdict,
      @JsonPropertyDescription("Up to 1,000 characters.") @Nullable String note) {
    String checkedNote() {
      String text = Objects.requireNonNullElse(note, "");
      if (text.codePointCount(0, text.length()) > HttpLimits.NOTE_CHARACTERS) {
        throw new Refusal("A note has at most 1,000 characters.");
      }
      return text;
    }
  }

  record Marked(
      String id,
      @Nullable AnalystVerdict verdict,
      @JsonPropertyDescription(AnalystVerdict.OF_RECORD) long revision,
      @JsonPropertyDescription(AnalystVerdict.FOLLOWS) long follows) {}

  record VerdictFailure(
      String error,
      @JsonPropertyDescription("The verdict or removal that stood in the way.")
          @Nullable VerdictEvent current) {}

  record Marks(int total, List<Marked> verdicts) {}

  record VerdictEvent(
      @JsonPropertyDescription("Absent for a removal.") AnalystVerdict.@Nullable Kind verdict,
      @JsonPropertyDescription("Absent once it is erased.") @Nullable String note,
      String by,
      @JsonPropertyDescription(AnalystVerdict.BY_ID) @Nullable String byId,
      Instant at,
      long revision,
      @JsonPropertyDescription(AnalystVerdict.FOLLOWS) long follows) {}

  record VerdictHistory(
      String id,
      @Nullable AnalystVerdict verdict,
      @JsonPropertyDescription(AnalystVerdict.OF_RECORD) long revision,
      @JsonPropertyDescription("Newest first, from the verdict in force.")
          List<VerdictEvent> history) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/verdicts", "Lists this bank's verdicts, on deleted records too.", ANALYST)
            .query(KIND, NEWEST, Route.OFFSET, Route.LIMIT)
            .answers(Marks.class, this::list),
        Route.of("GET /v1/verdicts/record", "Gives a record's verdict and its history.", ANALYST)
            .query(Route.ID, PASTED, Route.OFFSET, Route.LIMIT)
            .answers(VerdictHistory.class, this::history, VerdictHistory::revision),
        Route.of("PUT /v1/verdicts", "Sets the verdict on a record.", ANALYST)
            .query(Route.ID, BANK, REPLACES)
            .body(VerdictRequest.class)
            .ifMatch(IF_MATCH)
            .failure(VerdictFailure.class)
            .replies(Marked.class, this::set),
        Route.of("DELETE /v1/verdicts", "Removes a record's verdict and erases its notes.", ANALYST)
            .query(Route.ID, BANK, REPLACES, KEEP_NOTES)
            .ifMatch(IF_MATCH)
            .failure(VerdictFailure.class)
            .replies(Marked.class, call -> commit(call, "", "", !call.flag(KEEP_NOTES))));
  }

  private Marks list(Call call) {
    List<StoredVerdict> all = new ArrayList<>(state.verdicts.all());
    call.choice(KIND, AnalystVerdict.Kind.class)
        .map(AnalystVerdict.Kind::toString)
        .ifPresent(kind -> all.removeIf(each -> !each.getVerdict().equals(kind)));
    if (call.flag(NEWEST)) {
      all.sort(Comparator.comparingLong(StoredVerdict::getMillis).reversed());
    }
    return new Marks(all.size(), call.page(all).stream().map(this::marked).toList());
  }

  private VerdictHistory history(Call call) {
    List<RecordId> readings =
        call.flag(PASTED)
            ? PastedId.readings(call.id(), gateway.schema())
            : List.of(gateway.schema().parseId(call.id()));
    RecordId id =
        readings.stream()
            .filter(each -> !state.verdicts.history(each).isEmpty())
            .findFirst()
            .orElse(readings.getLast());
    List<StoredVerdict> history = state.verdicts.history(id);
    return new VerdictHistory(
        gateway.schema().format(id),
        history.isEmpty() ? null : marked(history.getFirst()).verdict(),
        history.isEmpty() ? 0 : Verdicts.revision(history.getFirst()),
        call.page(history).stream().map(VerdictApi::event).toList());
  }

  private static VerdictEvent event(StoredVerdict stored) {
    return new VerdictEvent(
        stored.getVerdict().isEmpty() ? null : AnalystVerdict.Kind.named(stored.getVerdict()),
        stored.getNoteErased() ? null : stored.getNote(),
        stored.getAuthor(),
        Strings.emptyToNull(stored.getAuthorId()),
        Instant.ofEpochMilli(stored.getMillis()),
        Verdicts.revision(stored),
        stored.getEarlier());
  }

  private Reply set(Call call) {
    VerdictRequest request = call.json(VerdictRequest.class);
    return commit(call, request.verdict().toString(), request.checkedNote(), false);
  }

  /** A verdict of the caller's, given now. */
  static StoredVerdict.Builder signed(Call call, RecordId id, Scheduler scheduler) {
    return StoredVerdict.newBuilder()
        .setId(id.bytes())
        .setAuthor(call.account().name())
        .setAuthorId(call.account().holderId())
        .setGap(Revisions.gap(scheduler.randomLong()))
        .setMillis(scheduler.now().toEpochMilli());
  }

  private Reply commit(Call call, String verdict, String note, boolean eraseNotes) {
    if (!call.text(BANK).orElse(gateway.bank()).equals(gateway.bank())) {
      throw new Refusal("Verdicts are only for " + gateway.bank() + "'s own records.");
    }
    requireNoRestoreDue();
    RecordId id = gateway.schema().parseId(call.id());
    StoredVerdict.Builder stored = signed(call, id, scheduler).setVerdict(verdict).setNote(note);
    VerdictChange.Builder change =
        VerdictChange.newBuilder()
            .setVerdict(stored)
            .setEraseNotes(eraseNotes)
            .setSeen(Preconditions.revision(call));
    var command = VerdictCommand.newBuilder().setKey(scheduler.randomLong()).setChange(change);
    ByteString obstacle = state.commit(state.verdicts, FeatureLevel.FIFTH, command.build());
    if (!obstacle.isEmpty()) {
      return refused(call, Stored.parse(StoredVerdict.parser(), obstacle));
    }
    StoredVerdict outcome = state.verdicts.outcome(change.build());
    long seen = change.getSeen();
    if (verdict.isEmpty() && seen != 0 && outcome.getEarlier() > seen) {
      // It repeats no removal of that revision, and a later one's would let it erase unseen notes.
      return refused(call, outcome);
    }
    Marked now = marked(outcome);
    return Reply.json(now).tagged(now.revision());
  }

  /** An emptied bank can't check a revision, and its verdict would replace the backup's unseen. */
  private void requireNoRestoreDue() {
    if (!gateway.mayAwaitRestore()) {
      return;
    }
    // This member may have yet to apply the first load.
    state.freshness.current();
    if (gateway.mayAwaitRestore()) {
      throw new Unavailable(
          "%s is empty, and may have lost its verdicts. It takes new ones once it is restored or loaded."
              .formatted(gateway.bank()));
    }
  }

  private static Reply refused(Call call, StoredVerdict obstacle) {
    boolean ofColleague =
        !obstacle.getVerdict().isEmpty()
            && !obstacle.getAuthorId().equals(call.account().holderId());
    Status status =
        call.ifMatch().isEmpty() && (ofColleague || call.text(REPLACES).isPresent())
            ? Status.CONFLICT_409
            : Preconditions.unmet(call);
    if (obstacle.getAuthor().isEmpty()) {
      String error = "This bank knows of no verdict on this record. Repeat with replaces=0.";
      return Reply.json(new VerdictFailure(error, null)).with(status);
    }
    VerdictEvent last = event(obstacle);
    String deed =
        last.verdict() == null
            ? "removed this record's verdict"
            : "marked this record as " + last.verdict();
    String error =
        "%s %s at %s. To change that, repeat with replaces=%d."
            .formatted(last.by(), deed, last.at(), last.revision());
    return Reply.json(new VerdictFailure(error, last)).with(status);
  }

  private Marked marked(StoredVerdict stored) {
    return new Marked(
        gateway.schema().format(new RecordId(stored.getId())),
        stored.getVerdict().isEmpty() ? null : AnalystVerdict.of(stored),
        Verdicts.revision(stored),
        Math.max(0, stored.getEarlier()));
  }
}
