package aloof.solve.gateway;

import aloof.proto.Confirm;
import aloof.proto.Grants;
import aloof.proto.NodeRelay;
import aloof.proto.ShardGrant;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.solve.protocol.LeaseCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's part in leases. It confirms the bank's own by itself, and only the counts of the
 * shared ones leave. Safe for many threads.
 */
final class BankLeases {
  private final NodeTree tree;
  private final int k;
  private volatile @Nullable Vouchers counted;
  private volatile boolean granted;

  BankLeases(NodeTree tree, int k) {
    this.tree = tree;
    this.k = k;
  }

  /** Whether the bank has any, once its nodes have opened the run. */
  boolean any() {
    return tree.leases() > 0;
  }

  private Vouchers count() {
    Vouchers known = counted;
    if (known == null) {
      known =
          tree.askAll(NodeRelay.newBuilder().setVouch(Vouch.getDefaultInstance())).getVouchers();
      counted = known;
    }
    return known;
  }

  Vouchers vouch() {
    return LeaseCounts.sum(List.of(count()), handle -> handle > 0);
  }

  void confirm(Confirm shared) {
    Vouchers own = LeaseCounts.sum(List.of(count()), handle -> handle < 0);
    tell(ShardGrant.newBuilder().addConfirms(LeaseCounts.confirm(own, own, k)).addConfirms(shared));
  }

  void grant(Grants grants) {
    noteGrants();
    tell(ShardGrant.newBuilder().setGrants(grants));
  }

  /** Notes that the shards may have new witnesses. */
  void noteGrants() {
    granted = true;
  }

  /** Only the list's last score tells which of the run's leases will serve. */
  void keep(double lastScore) {
    if (granted || any()) {
      tell(ShardGrant.newBuilder().setLastScore(lastScore));
    }
  }

  private void tell(ShardGrant.Builder order) {
    var _ = tree.askAll(NodeRelay.newBuilder().setGrant(order));
  }
}
