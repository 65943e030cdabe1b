package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.model.Conflict;
import aloof.model.Refusal;
import aloof.model.Revisions;
import aloof.model.Unavailable;
import aloof.proto.BankPolicy;
import aloof.proto.BankSpending;
import aloof.proto.DisclosureBatch;
import aloof.proto.PolicyChange;
import aloof.proto.PolicyEdit;
import aloof.proto.PolicyReport;
import aloof.proto.Safeguards;
import aloof.raft.GroupClock;
import aloof.raft.ReplicatedLog;
import aloof.task.Scheduler;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** One member's parts of this package, wired together. Construct it before the log starts. */
public final class Privacy {
  /** How long past a run's time a bank that hears nothing takes it to be running. */
  public static final Duration OVERDUE = Duration.ofMinutes(5);

  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final String OVERTAKEN =
      "Nothing was changed, since another change to the same setting came first. Look at the policy, and if yours is still wanted, repeat it with the revision that you see.";

  private final ReplicatedLog log;
  private final History history;
  private final OptionalLong configuredCap;
  private final boolean trial;
  private final Scheduler scheduler;
  private final GroupClock gateways;
  private final Disclosures disclosures;
  private final LostEntries lost;
  private final RunLimits limits;
  private final Admission admission;
  private final DisclosureSearch search;

  /** The history's revision when this member was last told that the bank has left. */
  private volatile long leftAt;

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
    gateways = new GroupClock(log, scheduler);
    disclosures = new Disclosures(log, gateways, scheduler);
    lost = new LostEntries(bank, history, disclosures);
    limits = new RunLimits(disclosures, history, () -> Policy.of(policy()), scheduler);
    admission = new Admission(this::policy, history, limits::hasLogged);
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

  /** The bank was told that it has left the consortium, which has ended its runs. */
  public void noteLeft() {
    leftAt = history.revision();
  }

  /**
   * Whether more may leave in a batch's run. A bank that is removed, or has no link, never hears of
   * a run's end, but no run outlasts its time.
   */
  boolean mayGoOn(DisclosureBatch batch) {
    long passed = disclosures.clock().now().getMillis() - Span.timeOf(batch) - OVERDUE.toMillis();
    return history.isRunning(batch.getRun())
        && history
            .run(batch.getRun())
            .filter(run -> run.getRevision() > leftAt)
            .filter(run -> passed < run.getDeadline() - run.getRequestedAt())
            .isPresent();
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

  /** The policy's, as far as this member has applied the log. */
  public long revision() {
    return Disclosures.revision(disclosures.changes());
  }

  /**
   * Changes the policy in the name of an auditor, whom the caller has authorized. An edit that
   * doesn't say what its sender had seen follows all that was confirmed before this call.
   */
  public void edit(PolicyEdit edit, String by) {
    Policy.check(edit);
    PolicyEdit.Builder guarded = edit.toBuilder();
    if (!edit.hasSeen()) {
      log.catchUp(READ_TIMEOUT);
      guarded.setSeen(revision());
    }
    boolean made;
    try {
      made = submit(guarded, by);
    } catch (Refusal _) {
      keepAgreed(by);
      // Refused again, unless the agreement has got in meanwhile.
      made = submit(guarded, by);
    }
    if (!made) {
      throw new Conflict(OVERTAKEN);
    }
  }

  /**
   * A refused withdrawal says that its question is not agreed. So it names the agreed questions all
   * the same, which voids an agreement that is still on its way.
   */
  private void keepAgreed(String by) {
    log.catchUp(READ_TIMEOUT);
    var same = PolicyEdit.newBuilder().setKey(scheduler.randomLong()).setSeen(revision());
    same.getSetBuilder().setAgreed(Agreed.toMessage(Agreed.allOf(policy())));
    submitOwn(same, by);
  }

  /** As far as this member has applied the log. */
  public PolicyReport report() {
    List<PolicyChange> changes = disclosures.changes();
    // A follower's config binds no run. Until one is logged, it is the best word on the leader's.
    BankPolicy logged = disclosures.policy();
    BankPolicy inForce = log.leaderTerm() == 0 && logged.getConfigured() ? logged : policy();
    return limits
        .usage(
            PolicyReport.newBuilder()
                .setPolicy(inForce)
                .setSeen(Disclosures.revision(changes))
                .addAllChanges(changes.stream().filter(change -> !onlyMarks(change)).toList()))
        .build();
  }

  /** Whether it took in a config that sets nothing new. */
  private static boolean onlyMarks(PolicyChange change) {
    return !change.getBefore().getConfigured()
        && change.getBefore().toBuilder().setConfigured(true).build().equals(change.getAfter());
  }

  /** The policy's last change, for the ledger to keep. */
  public Safeguards.Builder safeguards() {
    Safeguards.Builder safeguards = Safeguards.newBuilder();
    List<PolicyChange> changes = disclosures.changes();
    return changes.isEmpty()
        ? safeguards
        : safeguards
            .setPolicyChange(changes.getLast().getKey())
            .setPolicy(changes.getLast().getAfter());
  }

  /** Takes in the coordinators' clock, from a message that has just arrived. */
  public void hearClock(long millis) {
    disclosures.clock().hear(millis);
  }

  /**
   * Takes back what the log has lost: all that was spent, and a policy as far as it is stricter.
   */
  public void recover(Safeguards kept, BankSpending spent) {
    logConfig();
    limits.recover(spent);
    long key = kept.getPolicyChange();
    List<PolicyChange> changes = disclosures.changes();
    if (key != 0 && changes.stream().noneMatch(change -> change.getKey() == key)) {
      submitOwn(
          PolicyEdit.newBuilder()
              .setKey(key)
              .setSeen(Disclosures.revision(changes))
              .setRecovery(true)
              .setGrant(false)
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
    gateways.compare();
    if (history.running().isEmpty()) {
      search.prepare();
    }
    limits.tidy();
    if (log.leaderTerm() != 0) {
      logConfig();
      disclosures.keepTime();
    }
  }

  private void logConfig() {
    long seen = revision();
    BankPolicy next = policy();
    if (!next.equals(disclosures.policy())) {
      var edit = PolicyEdit.newBuilder().setKey(scheduler.randomLong()).addReset("trial");
      edit.getSetBuilder().setConfigured(true).setTrial(next.getTrial());
      if (next.hasConfiguredCap()) {
        edit.getSetBuilder().setConfiguredCap(next.getConfiguredCap());
      }
      submitOwn(edit.setSeen(seen), "the config of " + log.leader().orElse("a gateway"));
    }
  }

  /** For an edit that is worked out from the policy, and that the caller will work out again. */
  private void submitOwn(PolicyEdit.Builder edit, String by) {
    if (!submit(edit, by)) {
      throw new Unavailable("The policy has just changed.");
    }
  }

  private boolean submit(PolicyEdit.Builder edit, String by) {
    edit.setGap(Revisions.gap(scheduler.randomLong()));
    return disclosures.edit(edit.setBy(by).setAt(scheduler.now().toEpochMilli()).build());
  }

  /**
   * The first gateway to lead sets the bank's configured limits. After that a member's config only
   * tightens them, from its start and also before the change is logged.
   */
  private BankPolicy policy() {
    BankPolicy logged = disclosures.policy();
    BankPolicy.Builder policy = logged.toBuilder().setConfigured(true);
    policy.setTrial(trial && (logged.getTrial() || !logged.getConfigured()));
    long most =
        logged.hasConfiguredCap()
            ? logged.getConfiguredCap()
            : logged.getConfigured() ? Policy.LEAST_DEFAULT_CAP : Long.MAX_VALUE;
    configuredCap.ifPresent(cap -> policy.setConfiguredCap(Math.min(cap, most)));
    return policy.build();
  }
}
