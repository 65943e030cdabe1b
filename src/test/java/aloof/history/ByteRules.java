package aloof.history;

import static aloof.history.Findings.Rule.BYTES;

import java.util.Map;

/** Compares the bytes that runs report with those that the relays carried. */
final class ByteRules {
  /**
   * The relays count from before the request until the client has its answer, and so also see the
   * run's announcement and the envelopes of its commit and its list, which the report can't hold.
   */
  private static final long EDGE_BYTES = 2048;

  private static final long EDGE_BYTES_PER_ENTRY = 1;

  private ByteRules() {}

  static void check(History history, Findings findings) {
    Map<String, Event.Metered> metered = history.firstBy(Event.Metered.class, Event.Metered::key);
    for (Event.Shown shown : history.shown().filter(s -> s.run().committed()).toList()) {
      Run run = shown.run();
      long ofBanks = run.banks().stream().mapToLong(b -> b.bytesSent() + b.bytesReceived()).sum();
      findings.require(
          run.crossSiteBytes() >= ofBanks
              && run.banks().stream().allMatch(b -> b.bytesSent() > 0 && b.bytesReceived() > 0),
          BYTES,
          "run %s reports %d bytes in all, and %s",
          run.run(),
          run.crossSiteBytes(),
          run.banks());
      Event.Metered meter = metered.remove(shown.key());
      if (meter != null) {
        compare(run, ofBanks, meter.before(), meter.after(), findings);
      }
    }
  }

  private static void compare(
      Run run, long ofBanks, Event.Bytes before, Event.Bytes after, Findings findings) {
    long list = EDGE_BYTES_PER_ENTRY * run.top();
    for (Run.Bank bank : run.banks()) {
      String name = bank.bank();
      long sent = after.sent().get(name) - before.sent().get(name);
      long received = after.received().get(name) - before.received().get(name);
      compare(run, "sent by " + name, bank.bytesSent(), sent, EDGE_BYTES, findings);
      compare(
          run, "received by " + name, bank.bytesReceived(), received, EDGE_BYTES + list, findings);
    }
    long replicated = after.replication() - before.replication();
    long edge = Math.min(2 * (2 * EDGE_BYTES + list), replicated - 1);
    compare(
        run, "between coordinators", run.crossSiteBytes() - ofBanks, replicated, edge, findings);
    findings.count("runs metered", 1);
  }

  private static void compare(
      Run run, String what, long reported, long carried, long edge, Findings findings) {
    findings.require(
        reported <= carried && reported >= carried - edge,
        BYTES,
        "run %s reports %d bytes %s, and the relays carried %d",
        run.run(),
        reported,
        what,
        carried);
  }
}
