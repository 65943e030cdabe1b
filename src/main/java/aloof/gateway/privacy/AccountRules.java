package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.proto.NightAccount;
import aloof.proto.NightAccount.Use;
import aloof.proto.NightAccounts;
import aloof.proto.RunRecord;
import aloof.proto.RunSpending;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Which account a run draws on. Each holds one cap, and one list of each agreed question.
 *
 * <p>The ledger says which night a run belongs to, but only the bank opens accounts: one every 12
 * hours of its own time, and one for each grant of its auditors. A night that comes sooner has what
 * is left in the newest account. So numbering more nights lets no more records out.
 *
 * @param now the bank's time
 */
record AccountRules(NightAccounts state, Policy policy, boolean granted, long now) {
  static final long APART_MILLIS = Duration.ofHours(12).toMillis();

  /** An older grant's records count like any others, which only holds more back. */
  private static final int GRANTS_KEPT = 100;

  /** The account that a run draws on, as which question, and all accounts once it has. */
  record Draw(NightAccount account, Agreed agreed, NightAccounts after) {}

  /** The agreed questions as which a run may draw on a cap, narrowest first. */
  List<Agreed> fitting(RunRecord run) {
    // Beside a schedule, the two default questions are kept for its nights. Taken for a wider one,
    // their runs by day would count against the next night.
    return covering(run).stream()
        .takeWhile(agreed -> night(run) != 0 || !agreed.needsNoAuditor())
        .toList();
  }

  List<Agreed> covering(RunRecord run) {
    Optional<Agreed> asked =
        Agreed.toFit(run.getQuestion())
            .filter(_ -> History.makesList(run.getQuestion()))
            .map(fit -> run.getScheduledNight() ? fit.inUsualNight(run) : fit);
    return policy.agreed().stream()
        .filter(agreed -> asked.filter(agreed::covers).isPresent())
        .sorted(Agreed.NARROWEST_FIRST)
        .toList();
  }

  /**
   * Empty if the run has only the allowance.
   *
   * @param spent what it has drawn so far
   * @param listed whether its list is committed already, so that it must cost no other its place
   */
  Optional<Draw> draw(RunRecord run, RunSpending spent, boolean listed) {
    List<Agreed> fitting = fitting(run);
    if (fitting.isEmpty()) {
      return Optional.empty();
    }
    if (spent.hasAccount()) {
      return state.getOpenList().stream()
          .filter(account -> account.getNumber() == spent.getAccount())
          .findFirst()
          .map(account -> new Draw(account, fitting.getFirst(), state));
    }
    NightAccounts accounts = !listed && opens(run) ? opened(run) : state;
    NightAccount account = accounts.getOpenList().getLast();
    List<Use> uses = rivals(run, account);
    for (Agreed agreed : fitting) {
      if (uses.contains(use(run, agreed))) {
        return Optional.of(new Draw(account, agreed, accounts));
      }
    }
    return fitting.stream()
        // A wider question was likely agreed for the schedule's sake.
        .limit(run.getScheduledNight() ? fitting.size() : 1)
        .filter(
            agreed ->
                uses.stream().noneMatch(use -> Agreed.of(use.getAgreed()).isSameQuestion(agreed)))
        .filter(_ -> !listed)
        .findFirst()
        .map(agreed -> using(accounts, use(run, agreed)));
  }

  /**
   * The lists that may stand in a run's way. An account has room for two of the schedule's nights.
   */
  private static List<Use> rivals(RunRecord run, NightAccount account) {
    long otherNights =
        account.getUsesList().stream()
            .mapToLong(Use::getNight)
            .filter(night -> night != 0 && night != run.getNight())
            .distinct()
            .count();
    return run.getScheduledNight() && otherNights < 2
        ? account.getUsesList().stream().filter(use -> use.getNight() == run.getNight()).toList()
        : account.getUsesList();
  }

  /** When a night of this run's kind can next open an account without a grant. */
  long nextAt(RunRecord run) {
    return state.getNextAt() - (hasSpare(run) ? APART_MILLIS : 0);
  }

  NightAccount newest() {
    return state.getOpenList().getLast();
  }

  /** Beside a schedule, a grant lets the operator begin a night by hand, on a new snapshot. */
  private long night(RunRecord run) {
    long snapshot = run.getQuestion().getSnapshot();
    boolean byGrant =
        (granted && snapshot > newest().getNight())
            || (newest().getGranted() && snapshot == newest().getNight());
    return run.getNight() == 0 && byGrant && !Admission.isMembers(run) ? snapshot : run.getNight();
  }

  private boolean hasSpare(RunRecord run) {
    return policy.spareNight() && run.getScheduledNight();
  }

  private boolean opens(RunRecord run) {
    return granted
        ? night(run) != 0 && night(run) >= newest().getNight()
        : run.getNight() > newest().getNight() && now >= nextAt(run);
  }

  private NightAccounts opened(RunRecord run) {
    NightAccounts.Builder next = state.toBuilder().clearOpen().addOpen(newest());
    NightAccount.Builder account =
        next.addOpenBuilder()
            .setNumber(newest().getNumber() + 1)
            .setNight(night(run))
            .setGranted(granted);
    if (granted) {
      List<Long> earlier = state.getGrantedList();
      next.clearGranted()
          .addAllGranted(earlier.reversed().stream().limit(GRANTS_KEPT).toList().reversed())
          .addGranted(account.getNumber());
    } else {
      next.setNextAt(Math.max(state.getNextAt(), now) + APART_MILLIS);
    }
    return next.build();
  }

  private Draw using(NightAccounts accounts, Use use) {
    NightAccount account = accounts.getOpenList().getLast().toBuilder().addUses(use).build();
    return new Draw(
        account,
        Agreed.of(use.getAgreed()),
        accounts.toBuilder()
            .setOpen(accounts.getOpenCount() - 1, account)
            .setVersion(Math.max(state.getVersion() + 1, now))
            .build());
  }

  private static Use use(RunRecord run, Agreed agreed) {
    return Use.newBuilder()
        .setAgreed(agreed.bare().toMessage())
        .setNight(run.getScheduledNight() ? run.getNight() : 0)
        .setSnapshot(run.getQuestion().getSnapshot())
        .setWindow(run.getQuestion().getWindow())
        .setNeighborsBefore(run.getQuestion().getNeighborsBefore())
        .build();
  }
}
