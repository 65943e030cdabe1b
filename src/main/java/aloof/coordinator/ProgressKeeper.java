package aloof.coordinator;

import aloof.ledger.Members;
import aloof.model.Unavailable;
import aloof.proto.BankProgress;
import aloof.proto.BankReport;
import aloof.proto.Incarnations;
import aloof.proto.LedgerCommand;
import aloof.proto.LinkHello;
import aloof.proto.ToBank;
import aloof.rpc.Link;
import java.lang.System.Logger.Level;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the reports that come over one link to the ledger. A report is only true beside the
 * progress that the link was welcomed with, so if anyone else changes that, the link is closed and
 * the bank checks itself anew. The bank is told of each mark that is written, and only then
 * acknowledges the loads up to it. The same goes for revoked tokens.
 */
final class ProgressKeeper {
  private static final System.Logger LOG = System.getLogger("aloof.coordinator");

  /** Room for the revocation of every token that a bank can issue, twice over. */
  private static final int MAX_REPORT_BYTES = 200_000;

  private final String bank;
  private final Link<ToBank> link;
  private final LeaderTerm lead;
  private final LinkHello hello;
  private final BankProgress welcome;

  // Guarded by this.
  private @Nullable BankReport heard;
  private @Nullable BankReport recorded;

  ProgressKeeper(String bank, Link<ToBank> link, LinkHello hello, LeaderTerm lead) {
    this.hello = hello;
    this.bank = bank;
    this.link = link;
    this.lead = lead;
    welcome = progress();
  }

  BankProgress welcome() {
    return welcome;
  }

  void hear(BankReport report) {
    if (report.getSerializedSize() > MAX_REPORT_BYTES) {
      LOG.log(Level.WARNING, bank + " sent a report that is too large.");
      link.close();
      return;
    }
    synchronized (this) {
      heard =
          heard == null || report.hasSafeguards()
              ? report
              : report.toBuilder().setSafeguards(heard.getSafeguards()).build();
    }
    lead.changed.fire();
  }

  /**
   * Whether the ledger holds this link's first report, and so knows if the bank is behind. That
   * ends at once if another copy takes over or claims a load.
   */
  synchronized boolean isChecked() {
    Incarnations known = progress().getIncarnations();
    return recorded != null
        && known.getLinked() == hello.getIncarnation()
        && known.getCopy() == hello.getCopy()
        && known.getClaimedCount() == 0;
  }

  /** Why no snapshot or run can have the bank, if none can. */
  Optional<String> obstacle() {
    return lead.history.behind(bank).or(() -> Members.whyNotStarted(bank, progress()));
  }

  boolean isBehind() {
    return Members.isBehind(progress());
  }

  /** Whether the ledger holds the report that was the newest at this call. */
  synchronized BooleanSupplier caughtUp() {
    long position = heardPosition();
    return () -> recordedPosition() >= position;
  }

  /** That of the bank's last change, by its newest report. */
  synchronized long heardPosition() {
    return heard == null ? 0 : heard.getMark().getPosition();
  }

  private synchronized long recordedPosition() {
    return recorded == null ? -1 : recorded.getMark().getPosition();
  }

  private synchronized @Nullable BankReport unrecorded() {
    return Objects.equals(heard, recorded) ? null : heard;
  }

  /** Returns when the link has closed. */
  void keep() {
    long version = welcome.getVersion();
    int toldRevocations = 0;
    boolean doubted = welcome.getIncarnations().hasAwaited();
    try {
      while (true) {
        CompletableFuture<Void> change = lead.changed.next();
        if (link.closed().isDone() || !lead.holds() || progress().getVersion() != version) {
          return;
        }
        if (doubted && !progress().getIncarnations().hasAwaited()) {
          link.send(ToBank.newBuilder().setDoubtEnded(true).build());
          doubted = false;
        }
        BankReport report = unrecorded();
        if (report == null) {
          lead.scheduler.await(change, LeaderTerm.IDLE);
          continue;
        }
        version = write(report, version);
        if (progress().getVersion() == version) {
          long before = recordedPosition();
          synchronized (this) {
            recorded = report;
          }
          if (report.getMark().getPosition() > Math.max(before, 0)) {
            link.send(ToBank.newBuilder().setRecorded(report.getMark().getPosition()).build());
          }
          int revocations = report.getSafeguards().getRevokedTokensCount();
          if (revocations > toldRevocations) {
            link.send(ToBank.newBuilder().setRecordedRevocations(revocations).build());
            toldRevocations = revocations;
          }
          lead.changed.fire();
        }
      }
    } catch (Unavailable e) {
      LOG.log(Level.INFO, "The report of " + bank + " was not written: " + e.getMessage());
    } finally {
      link.close();
    }
  }

  /** Returns the version that the ledger has if the report counts. */
  private long write(BankReport report, long version) {
    BankProgress before = progress();
    var command =
        LedgerCommand.Report.newBuilder()
            .setBank(bank)
            .setAfter(version)
            .setIncarnation(hello.getIncarnation())
            .setRestored(hello.getRestored())
            .setKnewLostLedger(knewLostLedger(before))
            .setWasBehind(hello.getBehind())
            .setReport(report);
    BankProgress after = Members.after(before, command);
    if (after.equals(before)) {
      return version;
    }

    if (after.getSafeguards().equals(before.getSafeguards())) {
      command.getReportBuilder().clearSafeguards();
    }
    long next = lead.scheduler.randomLong();
    lead.write(LeaderTerm.command().setReport(command.setVersion(next)));
    if (before.getLostCount() < after.getLostCount()
        || (!Members.isBehind(before) && Members.isBehind(after))) {
      lead.history.behind(bank).ifPresent(why -> LOG.log(Level.ERROR, why));
    }
    return next;
  }

  /** Only a copy that has reported gets history from this ledger. */
  private boolean knewLostLedger(BankProgress before) {
    return hello.getRevision() > 0
        && lead.ledger.authorOf(hello.getRevision()) == 0
        && before.getIncarnations().getLinked() != hello.getIncarnation();
  }

  private BankProgress progress() {
    return lead.ledger.members().find(bank).orElseThrow().getProgress();
  }
}
