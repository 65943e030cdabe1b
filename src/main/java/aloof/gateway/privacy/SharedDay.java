package aloof.gateway.privacy;

import aloof.gateway.privacy.RecordCount.Share;
import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.Nights;
import java.util.List;

/**
 * What a run on an account shares its cap and its points with: all that drew on any account in the
 * last 24 hours. Only a granted night stands apart, and so does one scheduled night from the next.
 *
 * @param night the run's own, which may have begun on another account
 * @param granted the accounts that grants have opened
 * @param nightsSince the time from which the schedule's other nights count
 */
record SharedDay(History history, long account, Night night, List<Long> granted, long nightsSince) {
  /** For a run of no scheduled night. */
  static final long ALWAYS = Long.MIN_VALUE;

  /** For a scheduled night at a bank with the spare one. */
  static final long NEVER = Long.MAX_VALUE;

  /** What counts of that which a run drew on an account at a time. */
  Share share(long run, long drawnOn, long at) {
    if (drawnOn == account) {
      return Share.ALL;
    }
    if (granted.contains(account) || granted.contains(drawnOn)) {
      return Share.NONE;
    }
    if (nightsSince == ALWAYS || night.has(run) || !isScheduled(run, drawnOn)) {
      return Share.ALL;
    }
    if (at <= nightsSince) {
      return Share.NONE;
    }
    // A late rerun's repeats tell nothing new, and must not cost the next night.
    return drawnOn < account ? Share.NEW : Share.ALL;
  }

  /** An earlier release stamped no run with its night, and drew on account 0. */
  private boolean isScheduled(long run, long drawnOn) {
    return history
        .run(run)
        .filter(
            it ->
                it.getScheduledNight()
                    || it.getRequestedBy().equals(Ledger.SCHEDULE)
                    || (drawnOn == 0 && Nights.followsUnnumberedNight(it, history)))
        .isPresent();
  }
}
