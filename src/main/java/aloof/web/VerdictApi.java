package aloof.web;

import static aloof.web.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.StoredVerdict;
import aloof.proto.VerdictCommand;
import aloof.task.Scheduler;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Analysts' marks on their own bank's records. They stay in the bank and never alter a list. */
record VerdictApi(Gateway gateway, WebState state, Scheduler scheduler) {
  private static final Route.Parameter BANK =
      Route.Parameter.optional(
          "bank", "string", "The record's bank. Any but this one is refused, as ids may coincide.");

  record VerdictRequest(@Nullable String verdict, @Nullable String note) {}

  record Marked(String id, @Nullable Verdict verdict) {}

  record Marks(int total, List<Marked> verdicts) {}

  List<Route> routes() {
    return List.of(
        Route.of("GET /v1/verdicts", "Lists this bank's verdicts in id order.", ANALYST)
            .query(Route.OFFSET, Route.LIMIT)
            .answers(Marks.class, this::list),
        Route.of("PUT /v1/verdicts", "Sets the verdict on a record.", ANALYST)
            .query(Route.ID, BANK)
            .body(VerdictRequest.class)
            .answers(Marked.class, this::set),
        Route.of("DELETE /v1/verdicts", "Removes the verdict on a record.", ANALYST)
            .query(Route.ID, BANK)
            .answers(Marked.class, call -> commit(call, "", "")));
  }

  private Marks list(Call call) {
    List<StoredVerdict> all = state.verdicts.all();
    return new Marks(all.size(), call.page(all).stream().map(this::marked).toList());
  }

  private Marked set(Call call) {
    VerdictRequest request = call.json(VerdictRequest.class);
    String verdict = Objects.requireNonNullElse(request.verdict(), "");
    String note = Objects.requireNonNullElse(request.note(), "");
    if (!Verdict.KINDS.contains(verdict)) {
      throw new Refusal("A verdict is fraud, benign or bad-data.");
    }
    if (note.codePointCount(0, note.length()) > HttpLimits.NOTE_CHARACTERS) {
      throw new Refusal("A note has at most 1,000 characters.");
    }
    return commit(call, verdict, note);
  }

  private Marked commit(Call call, String verdict, String note) {
    if (!call.text(BANK).orElse(gateway.bank()).equals(gateway.bank())) {
      throw new Refusal("Verdicts are only for " + gateway.bank() + "'s own records.");
    }
    StoredVerdict stored =
        StoredVerdict.newBuilder()
            .setId(gateway.schema().parseId(call.id()).bytes())
            .setVerdict(verdict)
            .setNote(note)
            .setAuthor(call.account().name())
            .setMillis(scheduler.now().toEpochMilli())
            .build();
    state.commit(
        state.verdicts,
        VerdictCommand.newBuilder().setKey(scheduler.randomLong()).setVerdict(stored).build());
    return marked(stored);
  }

  private Marked marked(StoredVerdict stored) {
    return new Marked(
        gateway.schema().format(new RecordId(stored.getId())),
        stored.getVerdict().isEmpty() ? null : Verdict.of(stored));
  }
}
