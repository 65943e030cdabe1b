package aloof.history;

import aloof.gateway.TrafficRecord;
import aloof.proto.BankReply;
import aloof.proto.Crossing;
import aloof.solve.proof.Pages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Checks a recorded history against the promises. It reads files and calls no cluster. */
final class Checker {
  static final String HISTORY = "history.jsonl";
  static final String CLUSTER = "cluster";

  private Checker() {}

  /**
   * Checks a history, with the traffic records and disks of the cluster folder beside it, if any.
   */
  static Findings check(Path out) throws IOException {
    History history = History.read(out.resolve(HISTORY));
    List<Crossing> traffic = new ArrayList<>();
    for (Path file : Disks.files(out.resolve(CLUSTER).resolve("traffic"))) {
      traffic.addAll(TrafficRecord.read(file));
    }
    Findings findings = check(history, traffic);
    checkDisks(history, out.resolve(CLUSTER).resolve("data"), findings);
    return findings;
  }

  static Findings check(History history, List<Crossing> traffic) {
    Findings findings = new Findings();
    OrderRules.check(history, findings);
    var rankings = ListRules.check(history, findings);
    RunRules.check(history, findings);
    RefusalRules.check(history, findings);
    TrafficRules.check(history, traffic, rankings, findings);
    ByteRules.check(history, findings);
    traffic.forEach(crossing -> countPaths(crossing, findings));
    history.all(Event.Note.class).forEach(note -> findings.count(note.kind(), 1));
    for (Event.Fault fault : history.all(Event.Fault.class).toList()) {
      findings.count("faults", 1);
      findings.count("faults: " + fault.kind().toLowerCase(Locale.ROOT).replace('_', ' '), 1);
    }
    return findings;
  }

  /** Counts the solver's rarer paths, to show that a check has taken them. */
  private static void countPaths(Crossing crossing, Findings findings) {
    BankReply reply = crossing.getSent().getSolved();
    if (reply.getAdvance().getBatch().getFrom() > 0) {
      findings.count("wider probes", 1);
    }
    int confirmed = Pages.count(crossing.getReceived().getSolve().getConfirm());
    if (confirmed > 0) {
      findings.count("proofs confirmed", confirmed);
    }
    if (!reply.getHopeless().isEmpty()) {
      findings.count("runs that a bank gave up", 1);
    }
    reply.getCertify().getRungsList().stream()
        .filter(rung -> rung.getSettled() > 0)
        .forEach(rung -> findings.count("records settled: " + rung.getName(), rung.getSettled()));
  }

  /** No coordinator and no other bank may store a bank's values. */
  private static void checkDisks(History history, Path data, Findings findings) throws IOException {
    if (!Files.exists(data)) {
      return;
    }
    Fingerprints values = new Fingerprints(history);
    try (Stream<Path> machines = Files.list(data)) {
      for (Path machine : machines.toList()) {
        for (Path file : Disks.files(machine)) {
          for (String owner : values.ownersIn(Files.readAllBytes(file))) {
            findings.count("stored files with values", 1);
            findings.require(
                machine.getFileName().toString().startsWith(owner + "-"),
                Findings.Rule.DISCLOSURE,
                "%s holds values of %s",
                file,
                owner);
          }
        }
      }
    }
  }
}
