package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.model.Unavailable;
import aloof.proto.BankPolicy;
import aloof.proto.PolicyEdit;
import aloof.proto.PolicyReport;
import aloof.proto.Safeguards;
import aloof.raft.ReplicatedLog;
import aloof.task.Scheduler;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;

/** One member's parts of this package, wired together. Construct it before the log starts. */
public final class Privacy {
  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(5);

  private final ReplicatedLog log;
  private final History history;
  private final OptionalLong configuredCap;
  private final boolean trial;
  private final Scheduler scheduler;
  private final Disclosures disclosures;
  private final LostEntries lost;
  private final RunLimits limits;
  private final Admission admission;
  private final DisclosureSearch search;

  /**
   * @param trial whether the config lifts the default allowance to the cap
   * @param indexFolder for files that can be made again, once the log is large
   */
  public Privacy(
      String bank,
      ReplicatedLog log,
      History history,
      OptionalLong configuredCap,
      boolean trial,
      Path indexFolder,
      Scheduler scheduler) {
    this.log = log;
    this.history = history;
    this.configuredCap = configuredCap;
    this.trial = trial;
    this.scheduler = scheduler;
    disclosures = new Disclosures(log);
    lost = new LostEntries(bank, history, disclosures.archive());
    limits = new RunLimits(disclosures, history, lost, () -> Policy.of(policy()), scheduler);
    admission = new Admission(disclosures, history);
    search = new DisclosureSearch(disclosures.archive(), indexFolder, scheduler);
  }

  public RunLimits limits() {
    return limits;
  }

  public boolean agreesToAnySchema() {
    return policy().getAnySchema();
  }

  public Admission admission() {
    return admission;
  }

  DisclosureArchive archive() {
    return disclosures.archive();
  }

  LostEntries lost() {
    return lost;
  }

  DisclosureSearch search() {
    return search;
  }

  /** How many different records have ever left. It may lag, and blocks for two seconds at most. */
  public long distinctRecords() {
    return search.distinctWithin(Duration.ofSeconds(2));
  }

  /** Changes the policy in the name of an auditor, whom the caller has authorized. */
  public void edit(PolicyEdit edit, String by) {
    Policy.check(edit);
    submit(edit.toBuilder(), by);
  }

  /** As far as this member has applied the log. */
  public PolicyReport report() {
    return limits
        .usage(PolicyReport.newBuilder().setPolicy(policy()).addAllChanges(disclosures.changes()))
        .build();
  }

  /**
   * The auditors' last change, for the ledger to keep. A config's cap is not lost with the data.
   */
  public Safeguards.Builder safeguards() {
    Safeguards.Builder safeguards = Safeguards.newBuilder();
    disclosures.changes().reversed().stream()
        .filter(
            change ->
                change.getBefore().getTrial() == change.getAfter().getTrial()
                    && change.getBefore().hasConfiguredCap() == change.getAfter().hasConfiguredCap()
                    && change.getBefore().getConfiguredCap()
                        == change.getAfter().getConfiguredCap())
        .findFirst()
        .ifPresent(
            change ->
                safeguards
                    .setPolicyChange(change.getKey())
                    .setPolicy(change.getAfter().toBuilder().clearConfiguredCap()));
    return safeguards;
  }

  /** If the change that the ledger kept was lost, takes it back as far as it is stricter. */
  public void recover(Safeguards kept) {
    long key = kept.getPolicyChange();
    if (key != 0 && disclosures.changes().stream().noneMatch(change -> change.getKey() == key)) {
      submit(
          PolicyEdit.newBuilder()
              .setKey(key)
              .setSet(Policy.of(policy()).tightenedBy(Policy.of(kept.getPolicy()))),
          "recovery after a loss");
    }
  }

  public void tidyForever() {
    while (true) {
      try {
        tidy();
      } catch (Unavailable e) {
        LOG.log(Level.INFO, "Could not write to the disclosure log yet: " + e.getMessage());
      }
      scheduler.sleep(TIDY_INTERVAL);
    }
  }

  void tidy() {
    if (history.running().isEmpty()) {
      search.prepare();
    }
    limits.tidy();
    if (log.leaderTerm() != 0 && !policy().equals(disclosures.policy())) {
      var edit = PolicyEdit.newBuilder().setKey(scheduler.randomLong()).addReset("configured_cap");
      edit.addReset("trial").getSetBuilder().setTrial(trial);
      configuredCap.ifPresent(edit.getSetBuilder()::setConfiguredCap);
      submit(edit, "the config of " + log.leader().orElse("a gateway"));
    }
  }

  private void submit(PolicyEdit.Builder edit, String by) {
    disclosures.edit(edit.setBy(by).setAt(scheduler.now().toEpochMilli()).build());
  }

  /** This member's config holds from its start, also before the change is logged. */
  private BankPolicy policy() {
    BankPolicy.Builder policy =
        disclosures.policy().toBuilder().clearConfiguredCap().setTrial(trial);
    configuredCap.ifPresent(policy::setConfiguredCap);
    return policy.build();
  }
}
