package aloof.solve.consortium;

import aloof.solve.protocol.Offer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Lets tight groups go before lone records once most have turned out ordinary when pooled, since
 * their verdicts then settle many records that look lone. Their bounds say nothing of their scores,
 * so they need no order. But most are shared, and a bank can only hold back one that it has heard
 * of.
 */
final class GroupTurns {
  /** Groups that make up less than one candidate in this many get no special treatment. */
  private static final int FEW = 8;

  /** A turn risks one repeated group for this many that were judged. */
  private static final int JUDGED_A_RISK = 128;

  private int listed;

  // Candidates, the groups among them that have a verdict or a hint, and those far under their
  // bounds.
  private int seen;
  private int groups;
  private int ordinary;
  private boolean first;
  private boolean goOn;

  /** The last list counts as seen even if it has expired, or a few new groups would decide. */
  void follow(int entries) {
    listed = entries;
  }

  void disclosed() {
    seen++;
  }

  void observe(Pending pending, double verdict) {
    groups += pending.candidate.group() ? 1 : 0;
    ordinary += pending.candidate.group() && Offer.isOrdinary(pending.homeBound, verdict) ? 1 : 0;
  }

  /**
   * Counts the last run's ordinary groups that have lost their nominees. Unless those go first
   * again, the records around them leave for want of their verdicts.
   */
  void orphaned(int count) {
    seen += count;
    groups += count;
    ordinary += count;
  }

  /** After a whole batch of verdicts. They go first until they are half as common as it took. */
  void review() {
    first =
        first
            ? 2 * FEW * ordinary > seen
            : 2 * ordinary > groups && FEW * ordinary > Math.max(seen, listed);
    goOn &= first;
  }

  boolean goFirst() {
    return first;
  }

  /** Whether so many were offered or under way at the last turn that lone records wait. */
  boolean goOn() {
    return goOn;
  }

  /**
   * How many each bank is to send now. The one that has sent least sends all that fit, and others
   * go beside it for as long as they couldn't repeat many.
   *
   * @param size of a full batch, of which {@code waiting} are under way
   */
  Map<BankLine, Integer> next(
      List<BankLine> banks, ToIntFunction<BankLine> offers, long size, int waiting, int handful) {
    List<BankLine> offering =
        banks.stream()
            .filter(bank -> offers.applyAsInt(bank) > 0)
            .sorted(Comparator.comparingInt(bank -> bank.sent))
            .toList();
    boolean busy = banks.stream().anyMatch(BankLine::isDisclosing);
    // A bank that is sending has no offers until its next survey.
    goOn = (goOn && busy) || offering.stream().mapToInt(offers).sum() + waiting > handful;
    Map<BankLine, Integer> turn = new LinkedHashMap<>();
    long room = busy ? 0 : size - waiting;
    int risk = handful + groups / JUDGED_A_RISK;
    for (BankLine bank : offering) {
      int count = (int) Math.min(offers.applyAsInt(bank), room);
      boolean worthwhile = count == offers.applyAsInt(bank) || FEW * (long) count >= size;
      if (bank.canDisclose() && worthwhile && (turn.isEmpty() || count <= risk)) {
        risk -= turn.isEmpty() ? 0 : count;
        room -= count;
        turn.put(bank, count);
      }
    }
    return turn;
  }
}
