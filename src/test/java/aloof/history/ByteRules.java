package aloof.history;

import static aloof.history.Findings.Rule.BYTES;

import java.util.LongSummaryStatistics;
import java.util.Map;

/** Compares the bytes that runs report with those that the relays carried. */
final class ByteRules {
  /**
   * The relays count from before the request until the client has its answer, and so also see the
   * run's announcement and the envelopes of its commit and its list, which the report can't hold.
   */
  private static final long EDGE_BYTES = 2048;

  private static final long EDGE_BYTES_PER_ENTRY = 1;

  /** An entry's score. */
  static final long LEAST_BYTES_PER_ENTRY = Double.BYTES;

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
        compare(run, ofBanks, meter, findings);
      }
    }
  }

  private static void compare(Run run, long ofBanks, Event.Metered meter, Findings findings) {
    long list = EDGE_BYTES_PER_ENTRY * run.top();
    for (Run.Bank bank : run.banks()) {
      String name = bank.bank();
      long sent = meter.after().sent().get(name) - meter.before().sent().get(name);
      long received = meter.after().received().get(name) - meter.before().received().get(name);
      compare(run, "sent by " + name, bank.bytesSent(), sent - EDGE_BYTES, sent, findings);
      long least = received - EDGE_BYTES - list;
      compare(run, "received by " + name, bank.bytesReceived(), least, received, findings);
    }
    compareReplication(run, run.crossSiteBytes() - ofBanks, meter, findings);
    findings.count("runs metered", 1);
  }

  /**
   * The report has the last write once for each follower. By the time of the answer a slow follower
   * may have got less than that write, or a backlog with it, so the other one is the measure.
   */
  private static void compareReplication(
      Run run, long reported, Event.Metered meter, Findings findings) {
    long untilEnd = moved(meter.before(), meter.ending()).getSum();
    LongSummaryStatistics last = moved(meter.ending(), meter.after());
    long followers = last.getCount();
    long most = untilEnd + followers * last.getMax();

    // What moved while the leader was surely counting, and the list's scores, have no excuse.
    long surely =
        moved(meter.started(), meter.ending()).getSum()
            + followers * LEAST_BYTES_PER_ENTRY * run.outliers().size();
    long edge = followers * (2 * EDGE_BYTES + EDGE_BYTES_PER_ENTRY * run.top());
    long least = untilEnd + followers * last.getMin() - edge - idleOutside(meter);
    compare(run, "between coordinators", reported, Math.max(surely, least), most, findings);
  }

  /** Heartbeats go on before and after the run, for however long a busy machine takes there. */
  private static long idleOutside(Event.Metered meter) {
    long millis =
        (meter.started().at() - meter.before().at()) + (meter.after().at() - meter.ending().at());
    long rest = meter.before().at() - meter.resting().at();
    return moved(meter.resting(), meter.before()).getSum() * millis / rest;
  }

  /** By follower. */
  private static LongSummaryStatistics moved(Event.Bytes from, Event.Bytes to) {
    return to.followers().entrySet().stream()
        .mapToLong(follower -> follower.getValue() - from.followers().get(follower.getKey()))
        .summaryStatistics();
  }

  private static void compare(
      Run run, String what, long reported, long least, long most, Findings findings) {
    findings.require(
        reported > 0 && reported >= least && reported <= most,
        BYTES,
        "run %s reports %d bytes %s, and by the relays they were %d to %d",
        run.run(),
        reported,
        what,
        least,
        most);
  }
}
