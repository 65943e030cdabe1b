package aloof.solve.bank;

import aloof.proto.Confirm;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.solve.proof.WitnessCounts;
import aloof.task.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * A gateway's part in checking the proofs. It confirms the bank's own by itself, and only the
 * counts of the shared ones leave.
 */
final class BankProofs {
  private BankProofs() {}

  static Vouchers vouch(
      Vouch request,
      int k,
      LongFunction<Vouchers> count,
      Consumer<Confirm> confirm,
      Scheduler scheduler) {
    if (request.getAfter() > 0) {
      return count.apply(request.getAfter());
    }
    CompletableFuture<Vouchers> shared = scheduler.fork("count witnesses", () -> count.apply(0));
    for (long after = Long.MIN_VALUE; after < 0; ) {
      Vouchers own = count.apply(after);
      Confirm.Builder holding = WitnessCounts.confirm(own, own, k);
      if (holding.getHandlesCount() > 0) {
        confirm.accept(holding.build());
      }
      after = own.getMore() ? WitnessCounts.last(own) : 0;
    }
    return scheduler.join(shared);
  }
}
