package aloof.solve.coordinator;

import aloof.index.search.Covers;
import aloof.proto.BankRequest;
import aloof.proto.Grants;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.solve.protocol.LeaseCounts;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's part in leases. As a run begins, it adds up the banks' live witnesses and
 * confirms the leases that have enough. Later it grants new ones for the groups that it has judged.
 * It keeps nothing, and a bank that misses any of it only works more.
 */
final class Lessor {
  private enum State {
    WAITING,
    VOUCHING,
    CONFIRMING
  }

  private static final int SHUFFLED = 1 << 22;

  private final Exchange exchange;
  private final int k;
  private final List<Exchange.Calls> granting = new ArrayList<>();
  private State state = State.WAITING;
  private Exchange.@Nullable Calls calls;

  private final long firstHandle;
  private final int shuffle;

  Lessor(Exchange exchange, int k, Scheduler scheduler) {
    firstHandle = 1 + (scheduler.randomLong() >>> 3);
    shuffle = (int) scheduler.randomLong() | 1;
    this.exchange = exchange;
    this.k = k;
  }

  /**
   * A run's handles lie close together, which keeps the counts short, but not in the log's order.
   */
  long handle(int place) {
    return firstHandle + ((place & -SHUFFLED) | ((place * shuffle) & (SHUFFLED - 1)));
  }

  /** Asks the banks that hold leases for their witnesses. */
  void begin(IntPredicate holders) {
    state = State.VOUCHING;
    calls =
        exchange.sendAll(
            b ->
                holders.test(b)
                    ? BankRequest.newBuilder().setVouch(Vouch.getDefaultInstance())
                    : BankRequest.newBuilder());
    poll();
  }

  /** Takes in the answers so far. */
  void poll() {
    granting.removeIf(Exchange.Calls::isDone);
    Exchange.Calls asked = calls;
    if (state == State.VOUCHING && asked != null && asked.isDone()) {
      List<Vouchers> byBank =
          IntStream.range(0, exchange.banks()).mapToObj(b -> asked.reply(b).getVouchers()).toList();
      Vouchers all = LeaseCounts.sum(byBank);
      state = State.CONFIRMING;
      calls =
          exchange.sendAll(
              b ->
                  asked.isFor(b)
                      ? BankRequest.newBuilder()
                          .setConfirm(LeaseCounts.confirm(all, byBank.get(b), k))
                      : BankRequest.newBuilder());
    }
  }

  /** Whether the leases have been confirmed, and all grants have arrived. */
  boolean isIdle() {
    return state == State.CONFIRMING && calls != null && calls.isDone() && granting.isEmpty();
  }

  /**
   * Tells the shards the verdicts of those candidates whose groups they were searched for. One that
   * comes again each night needs no lease. Equal records get none: a lease has a margin, so only
   * one of them can settle the ties around them, and under a lease none would follow a deleted one.
   */
  void grant(List<Pending> judged) {
    var grants = Grants.newBuilder();
    for (Pending pending : judged) {
      if (pending.grouped && !pending.judged) {
        pending.leased =
            pending.hinted || pending.twinned || pending.bound == 0 ? 0 : pending.leaseRadius(k);
        grants
            .addGrantsBuilder()
            .setHandle(pending.handle)
            .setBound(Covers.up(pending.bound))
            .setRadius(pending.leased);
      }
    }
    if (grants.getGrantsCount() > 0) {
      Grants message = grants.build();
      granting.add(exchange.sendAll(_ -> BankRequest.newBuilder().setGrants(message)));
    }
  }
}
