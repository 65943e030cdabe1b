package aloof.solve.consortium;

import aloof.proto.BankRequest;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.solve.proof.WitnessCounts;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the banks' live witnesses, page by page, and tells each bank which of its proofs hold.
 * That happens as a run begins, and again whenever a shard has started anew. It keeps nothing.
 */
final class ProofCheck {
  private final Exchange exchange;
  private final int k;
  private Exchange.@Nullable Calls vouching;
  private Exchange.@Nullable Calls confirming;

  /** Where the next page begins, or 0 after the last. */
  private long next;

  private int finished;
  private long holding;

  /** The last check that was made only to {@link #wake} a bank. */
  private int waking = -1;

  ProofCheck(Exchange exchange, int k) {
    this.exchange = exchange;
    this.k = k;
  }

  /** How many checks have ended. */
  int finished() {
    return finished;
  }

  /** How many shared proofs held at the first check. */
  long holding() {
    return holding;
  }

  boolean isIdle() {
    return vouching == null && confirming == null;
  }

  /** Takes in the answers so far, and begins a check if a bank waits for one. */
  void poll(List<BankLine> banks) {
    if (confirming != null && confirming.isDone()) {
      confirming = null;
      if (next == 0) {
        finished++;
      } else {
        vouch();
      }
    }
    Exchange.Calls asked = vouching;
    if (asked != null && asked.isDone()) {
      List<Vouchers> byBank =
          IntStream.range(0, exchange.banks()).mapToObj(b -> asked.reply(b).getVouchers()).toList();
      Vouchers all = WitnessCounts.sum(byBank, k);
      next = all.getMore() ? WitnessCounts.last(all) : 0;
      vouching = null;
      var proven = new WitnessCounts.Proven(all, k);
      holding += finished == 0 ? proven.confirm(all).getHandlesCount() : 0;
      confirming =
          exchange.sendAll(
              b ->
                  BankRequest.newBuilder()
                      .setConfirm(proven.confirm(byBank.get(b)).setLast(next == 0)));
    }
    if (isIdle()
        && banks.stream().allMatch(BankLine::isSurveyed)
        && banks.stream().anyMatch(bank -> bank.survey.getAwaitsCheck() > finished)) {
      vouch();
    }
  }

  /**
   * For when all rest: begins a check if a bank has stopped for one, and says so. An earlier
   * leader's late confirmation can end its asking, but only a check of this leader's has it go on.
   */
  boolean wake(List<BankLine> banks) {
    if (waking == finished
        || banks.stream()
            .noneMatch(bank -> bank.survey.getFrontier() == Double.POSITIVE_INFINITY)) {
      return false;
    }
    waking = finished + 1;
    vouch();
    return true;
  }

  private void vouch() {
    vouching =
        exchange.sendAll(_ -> BankRequest.newBuilder().setVouch(Vouch.newBuilder().setAfter(next)));
  }
}
