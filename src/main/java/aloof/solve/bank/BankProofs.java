package aloof.solve.bank;

import aloof.proto.Confirm;
import aloof.proto.Question;
import aloof.proto.ShardRequest;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.solve.proof.Confirmations;
import aloof.solve.proof.Reuse;
import aloof.solve.proof.WitnessCounts;
import aloof.task.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's part in the check of the proofs. Only the counts of the shared ones leave. The bank
 * confirms its own while the hub adds those up. Safe for many threads.
 */
final class BankProofs {
  private final Question question;
  private final Ring ring;
  private final Scheduler scheduler;
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> own = new AtomicReference<>();

  BankProofs(Question question, Ring ring, Scheduler scheduler) {
    this.question = question;
    this.ring = ring;
    this.scheduler = scheduler;
  }

  Vouchers vouch(Vouch request) {
    if (request.getAfter() == 0) {
      own.set(scheduler.fork("check own proofs", this::checkOwn));
    }
    return count(request.getAfter());
  }

  void confirm(Confirm page) {
    if (page.getLast()) {
      // There is none after a takeover, or if it has failed once.
      CompletableFuture<Boolean> begun = own.getAndSet(null);
      var _ = begun == null ? checkOwn() : scheduler.join(begun);
    }
    tell(page);
  }

  /** They are all lone records'. */
  private boolean checkOwn() {
    for (long after = Long.MIN_VALUE; after < 0 && Reuse.checksAll(question); ) {
      Vouchers counts = count(after);
      var proven = new Confirmations(counts, question.getNeighbors());
      if (proven.holding() > 0) {
        tell(proven.of(counts).build());
      }
      after = counts.getMore() ? WitnessCounts.last(counts) : 0;
    }
    return true;
  }

  private Vouchers count(long after) {
    return ring.everywhere(ShardRequest.newBuilder().setVouch(Vouch.newBuilder().setAfter(after)))
        .getVouchers();
  }

  private void tell(Confirm page) {
    var _ = ring.everywhere(ShardRequest.newBuilder().setConfirm(page));
  }
}
