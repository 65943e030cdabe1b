package aloof.history;

import static aloof.history.Findings.Rule.PROGRESS;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Checks the refusals that depend on what the banks hold. */
final class RefusalRules {
  static final String CONFLICT = "late writes refused";

  private final History history;
  private final Findings findings;
  private final Map<String, Event.Receipt> receipts;

  private RefusalRules(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    receipts = history.firstBy(Event.Receipt.class, Event.Receipt::key);
  }

  static void check(History history, Findings findings) {
    RefusalRules rules = new RefusalRules(history, findings);
    rules.checkConflicts();
    rules.checkOlderRecords();
  }

  static boolean lacksOlder(Run run) {
    return run.status().equals("refused")
        && run.neighborsBefore() != null
        && run.reason().contains("with an event time before");
  }

  private void checkConflicts() {
    Map<String, Event.Write> writes = history.firstBy(Event.Write.class, Event.Write::key);
    Map<String, Event.Based> bases = history.firstBy(Event.Based.class, Event.Based::key);
    history
        .all(Event.Note.class)
        .filter(note -> note.kind().equals(CONFLICT))
        .forEach(
            note ->
                findings.require(
                    mayHaveRival(writes.get(note.detail()), bases.get(note.detail()), note.at()),
                    PROGRESS,
                    "%s was refused, though none of its records had changed",
                    bases.get(note.detail())));
  }

  private boolean mayHaveRival(Event.Write write, Event.Based base, long refusedAt) {
    return history.events().stream()
        .anyMatch(
            event ->
                switch (event) {
                  case Event.Write other ->
                      other.bank().equals(write.bank())
                          && !other.key().equals(write.key())
                          && other.at() <= refusedAt
                          && mayFollow(other.key(), base)
                          && !Collections.disjoint(other.ids(), write.ids());
                  case Event.Expire expiry ->
                      expiry.bank().equals(write.bank())
                          && expiry.at() <= refusedAt
                          && mayFollow(expiry.key(), base);
                  case Event.Loss loss ->
                      loss.bank().equals(write.bank())
                          && loss.from() <= refusedAt
                          && base.position() <= loss.through();
                  default -> false;
                });
  }

  private boolean mayFollow(String key, Event.Based base) {
    return !receipts.containsKey(key) || receipts.get(key).position() > base.position();
  }

  private void checkOlderRecords() {
    Map<Long, Event.Pinned> pins = history.firstBy(Event.Pinned.class, Event.Pinned::snapshot);
    // The list rules report what the models find.
    List<BankModel> banks =
        history.setup().banks().stream()
            .map(bank -> new BankModel(history, bank, new Findings()))
            .toList();
    history
        .shown()
        .map(Event.Shown::run)
        .filter(run -> lacksOlder(run) && pins.containsKey(run.snapshot()))
        .distinct()
        .sorted(Comparator.comparingLong(Run::snapshot))
        .forEach(
            run -> {
              long before = run.neighborsBefore().toEpochMilli();
              long older =
                  banks.stream()
                      .mapToLong(bank -> bank.surelyOlder(pins.get(run.snapshot()), before))
                      .sum();
              findings.require(
                  older <= run.neighbors(),
                  PROGRESS,
                  "run %s was refused, though its snapshot has at least %d older records",
                  run.run(),
                  older);
              findings.count("refusals for too few older records checked", 1);
            });
  }
}
