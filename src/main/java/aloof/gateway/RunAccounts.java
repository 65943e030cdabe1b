package aloof.gateway;

import aloof.ledger.History;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.rpc.Link;
import java.util.List;

/**
 * A bank's own counts of what each running run has cost it. They go along with its replies, so a
 * new coordinator learns what its predecessor had counted and not saved.
 */
final class RunAccounts {
  private final History history;
  private final Disclosures disclosures;
  private final LinkMeter meter = new LinkMeter();

  RunAccounts(History history, Disclosures disclosures) {
    this.history = history;
    this.disclosures = disclosures;
  }

  void count(Link<?> link) {
    meter.follow(history);
    meter.count(link);
  }

  /** Starts counting for runs that the bank has just heard of. */
  void begin(List<RunRecord> runs) {
    runs.forEach(run -> meter.during(run.getQuestion().getRun()));
  }

  List<RunAccount> list() {
    meter.follow(history);
    return history.running().stream().map(run -> account(run.getQuestion().getRun())).toList();
  }

  private RunAccount account(long run) {
    LinkMeter.Bytes bytes = meter.during(run);
    return RunAccount.newBuilder()
        .setRun(run)
        .setDisclosedRecords(disclosures.count(run))
        .setBytesSent(bytes.sent())
        .setBytesReceived(bytes.received())
        .build();
  }
}
