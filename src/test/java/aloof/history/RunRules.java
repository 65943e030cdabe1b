package aloof.history;

import static aloof.history.Findings.Rule.NO_PARTIAL_LIST;
import static aloof.history.Findings.Rule.ONCE;
import static aloof.history.Findings.Rule.POOLED_LIST;
import static aloof.history.Findings.Rule.PROGRESS;

import com.google.common.collect.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks how runs and other requests end, whatever their lists hold. */
final class RunRules {
  static final String LATE = "lists asked with late records";

  /** The coordinators time a deadline on their own clocks, which differ a little. */
  private static final long CLOCK_SLACK_MILLIS = 1000;

  private final Findings findings;
  private final Event.Setup setup;
  private final Map<String, Event.Ask> asks;
  private final Map<String, Event.Cancel> cancels;
  private final Map<Long, Event.Retire> retirements;
  private final List<String> lateAsks;
  private final List<Event.Capped> caps;
  private final List<Event.Loss> losses;
  private final Map<Long, Event.Pinned> pins;
  private final Map<String, Run> outcomes = new HashMap<>();
  private final Map<String, String> runOfKey = new HashMap<>();
  private final Map<String, String> keyOfRun = new HashMap<>();

  private RunRules(History history, Findings findings) {
    this.findings = findings;
    setup = history.setup();
    asks = history.firstBy(Event.Ask.class, Event.Ask::key);
    cancels = history.firstBy(Event.Cancel.class, Event.Cancel::key);
    retirements = history.firstBy(Event.Retire.class, Event.Retire::snapshot);
    lateAsks =
        history
            .all(Event.Note.class)
            .filter(note -> note.kind().equals(LATE))
            .map(Event.Note::detail)
            .toList();
    caps = history.all(Event.Capped.class).toList();
    losses = history.all(Event.Loss.class).toList();
    pins = history.firstBy(Event.Pinned.class, Event.Pinned::snapshot);
  }

  static void check(History history, Findings findings) {
    RunRules rules = new RunRules(history, findings);
    history.shown().forEach(rules::checkShown);
    history.all(Event.Failure.class).forEach(rules::checkFailure);
    history.all(Event.Stuck.class).forEach(stuck -> findings.require(false, PROGRESS, "%s", stuck));
    rules.outcomes.values().forEach(run -> findings.count("runs " + run.status(), 1));
  }

  private void checkShown(Event.Shown shown) {
    Run run = shown.run();
    findings.count("runs shown by " + shown.source(), 1);
    findings.require(
        run.committed() == (run.outliers() != null),
        NO_PARTIAL_LIST,
        "%s shows run %s as %s, %s a list",
        shown.source(),
        run.run(),
        run.status(),
        run.outliers() == null ? "without" : "with");
    if (shown.key() == null) {
      findings.require(
          run.committed(),
          NO_PARTIAL_LIST,
          "%s gives run %s, which is %s, as the newest result",
          shown.source(),
          run.run(),
          run.status());
    } else if (asks.containsKey(shown.key())) {
      Event.Ask ask = asks.get(shown.key());
      checkQuestion(ask, run);
      checkEnd(ask, run, shown.at());
    }
    if (run.ended()) {
      Run first = outcomes.computeIfAbsent(run.run(), _ -> run);
      findings.require(
          first.equals(run),
          ONCE,
          "run %s changed after it ended: %s, now %s at %s",
          run.run(),
          first.status(),
          run.status(),
          shown.source());
    }
  }

  private void checkQuestion(Event.Ask ask, Run run) {
    runOfKey.putIfAbsent(ask.key(), run.run());
    keyOfRun.putIfAbsent(run.run(), ask.key());
    findings.require(
        runOfKey.get(ask.key()).equals(run.run()) && keyOfRun.get(run.run()).equals(ask.key()),
        ONCE,
        "request %s and run %s are not one to one",
        ask.key(),
        run.run());
    findings.require(
        (ask.snapshot() == 0 || ask.snapshot() == run.snapshot())
            && ask.top() == run.top()
            && ask.neighbors() == run.neighbors()
            && ask.method().equals(run.method()),
        POOLED_LIST,
        "run %s answers another question than %s",
        run.run(),
        ask);
  }

  private void checkEnd(Event.Ask ask, Run run, long at) {
    for (Event.Loss loss : losses) {
      if (run.ended() && loss.from() <= ask.at() && ask.at() <= loss.at()) {
        findings.count("runs while a bank was behind", 1);
        findings.require(
            run.status().equals("incomplete") && List.of(loss.bank()).equals(run.waitingFor()),
            POOLED_LIST,
            "run %s ended as %s, waiting for %s, although %s",
            run.run(),
            run.status(),
            run.waitingFor(),
            loss);
        return;
      }
    }
    boolean allowed =
        switch (run.status()) {
          case "committed", "running" -> true;
          case "incomplete" ->
              at >= ask.at() + ask.deadlineMillis() - CLOCK_SLACK_MILLIS || capped(ask, run, at);
          case "cancelled" -> cancels.containsKey(ask.key());
          case "refused" ->
              RefusalRules.lacksOlder(run)
                  || retired(run.snapshot(), at)
                  || lost(run.snapshot(), ask.at())
                  || lost(run.after(), ask.at());
          default -> false;
        };
    findings.require(
        allowed,
        PROGRESS,
        "run %s ended as %s after %d ms (%s): %s",
        run.run(),
        run.status(),
        at - ask.at(),
        run.reason(),
        ask);
    if (run.status().equals("incomplete")) {
      findings.require(
          run.reason() != null
              && !run.reason().isBlank()
              && run.waitingFor() != null
              && setup.banks().containsAll(run.waitingFor()),
          NO_PARTIAL_LIST,
          "incomplete run %s gives the reason '%s' and waits for %s",
          run.run(),
          run.reason(),
          run.waitingFor());
    }
  }

  /** The clients send only valid requests, but for runs on a snapshot that is being retired. */
  private void checkFailure(Event.Failure failure) {
    findings.count(failure.refused() ? "requests refused" : "attempts with unknown outcome", 1);
    findings.require(
        !failure.refused()
            || namesRetiredAfter(failure)
            || (asks.containsKey(failure.key())
                && retired(asks.get(failure.key()).snapshot(), failure.at())),
        PROGRESS,
        "a valid request was refused: %s",
        failure);
  }

  private boolean namesRetiredAfter(Event.Failure failure) {
    return retirements.keySet().stream()
        .anyMatch(
            cut ->
                retired(cut, failure.at())
                    && lateAsks.contains(failure.key() + " after " + cut)
                    && failure.message().startsWith("Snapshot " + cut + " is retired, so"));
  }

  /** Whether the run blames the cap of a bank that had a low one during its life. */
  private boolean capped(Event.Ask ask, Run run, long by) {
    return run.reason() != null
        && run.reason().contains(" cap of ")
        && caps.stream()
            .anyMatch(
                cap ->
                    run.reason().contains(cap.bank()) && cap.from() <= by && ask.at() <= cap.at());
  }

  /** Whether a bank had by then lost the position that it pinned. */
  private boolean lost(long snapshot, long by) {
    return pins.containsKey(snapshot)
        && losses.stream()
            .anyMatch(
                loss ->
                    loss.from() <= by
                        && Range.openClosed(loss.kept(), loss.through())
                            .contains(pins.get(snapshot).positions().get(loss.bank())));
  }

  private boolean retired(long snapshot, long by) {
    return retirements.containsKey(snapshot) && retirements.get(snapshot).at() <= by;
  }
}
