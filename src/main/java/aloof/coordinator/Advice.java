package aloof.coordinator;

import aloof.gateway.privacy.Admission;
import aloof.gateway.privacy.Agreed;
import aloof.ledger.Coverage;
import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.StandingQuestions;
import aloof.model.TimeWindows;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What to ask instead, or whom, when a bank's policy has stopped a run. */
final class Advice {
  private Advice() {}

  /** The sentences that end a run which a bank has declined. */
  static String declined(String bank, RunAccount.Rule rule, RunRecord run, History history) {
    String anyRun = auditors(bank, "--member-runs any");
    String why =
        switch (rule) {
          case NO_MEMBER_RUNS ->
              "it joins only the operator's and the schedule's runs. Ask the operator to run it, or "
                  + auditors(bank, "--member-runs standing");
          case STANDING_ONLY ->
              run.getQuestion().getMethod() == Question.Method.SCORE
                  ? "a single score must have 50 neighbors, or as many as a standing question. Set neighbors to 50"
                      + (run.getQuestion().hasNeighborsBefore()
                          ? " and neighbors-before to a date or a list's time"
                          : "")
                      + ", or ask "
                      + anyRun
                  : "a member may only ask a standing question: %s. Or ask the operator to run it, or %s"
                      .formatted(changes(run, history), anyRun);
          case SCORES_USED ->
              (run.getQuestion().getTop() > 1
                      ? String.format(
                          Locale.ROOT,
                          "%,d more would take %s past the single scores that it allows in 24 hours. Ask for fewer, or ask ",
                          run.getQuestion().getTop(),
                          run.getRequestedBy())
                      : run.getRequestedBy()
                          + " has had all the single scores that it allows in 24 hours. Wait, or ask ")
                  + auditors(bank, "--scores N");
          case POINTS_USED ->
              "it answers only so many foreign points in 24 hours, and has reached that limit. Wait, or ask "
                  + auditors(bank, "--points N");
          case FINE_WINDOW ->
              (run.getRequestedBy().equals(Ledger.SCHEDULE)
                      ? "the schedule's windows may cut a day at three times besides midnight in UTC, since their edges date its records. Let the questions share their edges, or ask "
                      : "a window must be one of the schedule's, or of whole days that always begin at the same time, since its edges date the records in it. Give since and until as dates, or ask ")
                  + auditors(bank, "--fine-windows true");
          case ADMITTED, UNRECOGNIZED -> "this run is not allowed";
        };
    return "%s declined the run. By its policy, %s.".formatted(bank, why);
  }

  /** The fields in which a question differs from the nearest standing one. */
  private static String changes(RunRecord run, History history) {
    List<String> changes =
        history.standing().stream()
            .map(standing -> changes(run.getQuestion(), standing))
            .min(Comparator.comparingInt(List::size))
            .orElseThrow();
    if (!changes.isEmpty()) {
      return String.join(" and ", changes);
    }
    // The question is right, so its window is still open or the snapshot has a list already.
    return run.getOwnSnapshot()
        ? "wait until its window has ended"
        : "leave out the snapshot, to get a new one";
  }

  private static List<String> changes(Question asked, StandingQuestion standing) {
    List<String> changes = new ArrayList<>();
    if (asked.getTop() != standing.getTop()) {
      changes.add(String.format(Locale.ROOT, "set top to %,d", standing.getTop()));
    }
    if (asked.getNeighbors() != standing.getNeighbors()) {
      changes.add("set neighbors to " + standing.getNeighbors());
    }
    if (asked.getMethod() != Question.Method.LADDER) {
      changes.add("set the method to ladder");
    }
    if (asked.getPerBank() > standing.getPerBank()) {
      changes.add(
          standing.getPerBank() == 0
              ? "leave out per-bank"
              : "set per-bank to " + standing.getPerBank());
    }
    if (asked.getNeighborsBefore() != standing.getNeighborsBefore()) {
      changes.add(
          standing.hasNeighborsBefore()
              ? "set neighbors-before to " + Instant.ofEpochMilli(standing.getNeighborsBefore())
              : "leave out neighbors-before");
    }
    if (asked.getCold()) {
      changes.add("leave out cold");
    }
    if (!asked.getWindow().equals(standing.getWindow())) {
      changes.add(
          standing.hasWindow()
              ? "set the window to that of '%s', %s"
                  .formatted(
                      StandingQuestions.name(standing), TimeWindows.words(standing.getWindow()))
              : "leave out since and until");
    }
    return changes;
  }

  /** For a run that this bank's allowance has stopped. */
  static String allowance(String bank, RunAccount account, RunRecord run) {
    String more = "--allowance N";
    if (Coverage.isPartial(run.getQuestion())) {
      return "A run that leaves a bank out never draws on the disclosure cap. Ask for a smaller top, or ask %s."
          .formatted(auditors(bank, more));
    }
    if (account.getAgreed() && run.getNight() == 0) {
      return "The disclosure cap is kept for the schedule's runs of this question, and for their reruns. Repeat the last night's question, with its --snapshot if it has drawn on the cap, or ask %s. Their '--grant-night' serves only the consortium's operator, with 'aloof run' and one --snapshot for all its questions, and no run that a bank starts."
          .formatted(auditors(bank, more));
    }
    if (account.getAgreed()) {
      return "The question is agreed, but has drawn on the disclosure cap for another snapshot or window. "
          + nextNight(bank, account);
    }
    return "Only agreed questions draw on the disclosure cap: by default a top of up to 1,000 with 50 neighbors, by the ladder, of all records or of a window of at most 25 hours. Ask %sone of those or a smaller top, or ask %s."
        .formatted(
            Admission.isMembers(run) ? "the operator for " : "",
            auditors(bank, toAgree(run).map(q -> "--agree " + q.settings()).orElse(more)));
  }

  /** For a run that needs an account of its own at this bank. */
  static String nextNight(String bank, RunAccount account) {
    Instant next = Instant.ofEpochSecond(Math.ceilDiv(account.getNextNightAt(), 1000));
    return "%s, or ask %s."
        .formatted(
            account.hasNextNightAt()
                ? "Ask again after " + next + " on a new snapshot"
                : "Repeat that run with its --snapshot",
            auditors(bank, "--grant-night"));
  }

  private static Optional<Agreed> toAgree(RunRecord run) {
    return Agreed.toFit(run.getQuestion())
        .filter(_ -> History.makesList(run.getQuestion()))
        .map(
            fit ->
                // A window that moves with the nights gains an hour when the clocks go back.
                fit.windowHours() != null && run.hasStanding()
                    ? fit.withWindow(fit.windowHours() + 1)
                    : fit);
  }

  private static String auditors(String bank, String options) {
    return "the auditors of %s for 'aloof policy %s'".formatted(bank, options);
  }
}
