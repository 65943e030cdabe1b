package aloof.solve.region;

import aloof.index.search.Covers;
import aloof.index.search.Search;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Adoption;
import aloof.proto.SearchKind;
import aloof.proto.ShardGrant;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.plan.SearchCosts;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.LeaseTerms;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks in all of a bank's shards for the rest of some records' tight groups. So small a radius
 * makes that far cheaper than a probe. A record that has a leased neighbor joins its lease. One
 * whose group has over k members here founds a lease of the bank's own, which settles the others in
 * their shards.
 */
public final class GroupSearch {
  private final Cover cover;
  private final SearchKind kind;
  private final int features;
  private final int k;

  /** The last handle. See {@link aloof.solve.protocol.LeaseCounts}. */
  private long handle;

  public GroupSearch(Cover cover, int features, int k, Scheduler scheduler) {
    handle = -(scheduler.randomLong() >>> 3);
    this.cover = cover;
    this.features = features;
    this.k = k;
    kind =
        SearchKind.newBuilder()
            .setNeighbors(k + 1)
            .setCells(SearchCosts.memberCells(k))
            .setOwn(true)
            .setMembers(true)
            .build();
  }

  /**
   * {@code founding} says whether each record is its group's only one here, and so may found a
   * lease.
   */
  public void search(List<OpenRecord> records, double floor, boolean founding) {
    records.forEach(record -> record.handle = --handle);
    for (List<OpenRecord> part : Lists.partition(records, Codec.batchLimit(features, k))) {
      List<Search.Query> queries = new ArrayList<>();
      part.forEach(
          one -> queries.add(new Search.Query(one.point, one.reach(k) * one.reach(k), one.handle)));
      List<ShardReply> replies =
          cover.askAll(ShardRequest.newBuilder().setSearch(Codec.search(queries, kind)));
      List<double[]> lists = Codec.merge(replies, part.size(), kind);
      Map<Long, Adoption> adoptions = new HashMap<>();
      for (ShardReply reply : replies) {
        for (Adoption offer : reply.getAdoptionsList()) {
          adoptions.merge(offer.getHandle(), offer, (a, b) -> bound(a) <= bound(b) ? a : b);
        }
      }
      var order = ShardGrant.newBuilder();
      for (int r = 0; r < part.size(); r++) {
        OpenRecord record = part.get(r);
        record.near = Squares.withoutSelf(lists.get(r));
        Adoption adoption = adoptions.get(record.handle);
        if (adoption != null && bound(adoption) < floor) {
          record.lower(bound(adoption), Rung.LEASE);
          order.addAdoptions(adoption);
        } else if (founding && record.near.length == k) {
          order
              .getGrantsBuilder()
              .addGrantsBuilder()
              .setHandle(record.handle)
              .setBound(Covers.up(Score.of(record.near, k)))
              .setRadius(LeaseTerms.radius(record.near[k - 1], List.<double[]>of(record.near), k));
        }
        record.lower(Score.of(record.near, k), Rung.BANK);
      }
      if (order.hasGrants() || order.getAdoptionsCount() > 0) {
        var _ = cover.askAll(ShardRequest.newBuilder().setGrant(order.build()));
      }
    }
  }

  private float bound(Adoption adoption) {
    return Codec.seat(adoption).bound(k);
  }
}
