package aloof.solve.region;

import aloof.index.search.Covers;
import aloof.index.search.Search;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Adoption;
import aloof.proto.SearchKind;
import aloof.proto.ShardGrant;
import aloof.proto.ShardMeans;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.plan.SearchCosts;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.LeaseTerms;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Looks in all of a bank's shards for the rest of some records' tight groups. So small a radius
 * makes that far cheaper than a probe. A record that has a leased neighbor joins its lease. One
 * whose group has over k members here founds a lease of the bank's own, which settles the others in
 * their shards.
 */
public final class GroupSearch {
  /**
   * The cut-off, which decides whether a lease is kept, may end this far under a record's own
   * bound.
   */
  private static final int ROOM = 4;

  private final Sections sections;
  private final SearchKind kind;
  private final int features;
  private final int k;

  /** The last handle. See {@link aloof.solve.protocol.LeaseCounts}. */
  private long handle;

  public GroupSearch(Sections sections, int features, int k, Scheduler scheduler) {
    handle = -(scheduler.randomLong() >>> 3);
    this.sections = sections;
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
    for (List<OpenRecord> part : Lists.partition(records, Codec.batchLimit(features, k))) {
      List<ShardReply> replies = ask(queries(part), _ -> true);
      List<double[]> lists = Codec.merge(replies, part.size(), kind);
      var order = ShardGrant.newBuilder();
      adopt(part, replies, floor, order);
      List<OpenRecord> wide = new ArrayList<>();
      for (int r = 0; r < part.size(); r++) {
        OpenRecord record = part.get(r);
        record.near = Squares.withoutSelf(lists.get(r));
        if (founding && record.bound >= floor && record.near.length == k) {
          if (radius(record.near) > LeaseTerms.widest(record.bound, k) / ROOM) {
            wide.add(record);
          } else {
            grant(record.handle, record.near, order);
          }
        }
        record.lower(Score.of(record.near, k), Rung.BANK);
      }
      foundAtMeans(wide, order);
      tell(order);
    }
  }

  /**
   * Looks for leased neighbors in only some sections, from {@code first} on. A large bank's few
   * nodes mostly have one.
   */
  void searchFew(List<OpenRecord> records, double floor, int first, int count) {
    for (List<OpenRecord> part : Lists.partition(records, Codec.batchLimit(features, k))) {
      var order = ShardGrant.newBuilder();
      adopt(
          part,
          ask(queries(part), section -> Math.floorMod(section - first, sections.count()) < count),
          floor,
          order);
      tell(order);
    }
  }

  private List<Search.Query> queries(List<OpenRecord> records) {
    records.forEach(record -> record.handle = --handle);
    return records.stream()
        .map(one -> new Search.Query(one.point, one.reach(k) * one.reach(k), one.handle))
        .toList();
  }

  private void adopt(
      List<OpenRecord> records, List<ShardReply> replies, double floor, ShardGrant.Builder order) {
    Map<Long, Adoption> best = new HashMap<>();
    for (ShardReply reply : replies) {
      for (Adoption offer : reply.getAdoptionsList()) {
        best.merge(offer.getHandle(), offer, (a, b) -> bound(a) <= bound(b) ? a : b);
      }
    }
    for (OpenRecord record : records) {
      Adoption adoption = best.get(record.handle);
      if (adoption != null && bound(adoption) < floor) {
        record.lower(bound(adoption), Rung.LEASE);
        order.addAdoptions(
            adoption.toBuilder().clearHandle().setId(record.id.bytes()).setSection(record.source));
      }
    }
  }

  private void tell(ShardGrant.Builder order) {
    if (order.hasGrants() || order.getAdoptionsCount() > 0) {
      var _ = sections.askAll(ShardRequest.newBuilder().setGrant(order.build()));
    }
  }

  /**
   * A bank's own lease needs no record at its center, and members are far nearer their mean than
   * each other.
   */
  private void foundAtMeans(List<OpenRecord> records, ShardGrant.Builder order) {
    if (records.isEmpty()) {
      return;
    }
    List<List<double[]>> parts =
        Stream.<List<double[]>>generate(ArrayList::new).limit(records.size()).toList();
    var handles =
        ShardMeans.newBuilder().addAllHandles(Lists.transform(records, one -> one.handle));
    for (ShardReply reply : sections.askAll(ShardRequest.newBuilder().setMeans(handles))) {
      List<Integer> counts = reply.getDistances().getCountsList();
      Iterator<double[]> means =
          Codec.points(
                  reply.getNeighbors(), (int) counts.stream().filter(count -> count > 0).count())
              .iterator();
      for (int r = 0; r < counts.size(); r++) {
        if (counts.get(r) > 0) {
          parts.get(r).addAll(Collections.nCopies(counts.get(r), means.next()));
        }
      }
    }
    List<Search.Query> queries = new ArrayList<>();
    for (int r = 0; r < records.size(); r++) {
      OpenRecord record = records.get(r);
      queries.add(
          new Search.Query(
              parts.get(r).isEmpty() ? record.point : Mean.of(parts.get(r)),
              4 * record.near[k - 1],
              --handle));
    }
    List<double[]> lists = Codec.merge(ask(queries, _ -> true), queries.size(), kind);
    for (int r = 0; r < records.size(); r++) {
      // Whichever of these k + 1 a record is, the other k are no farther than the last k.
      if (lists.get(r).length > k) {
        grant(queries.get(r).salt(), Squares.withoutSelf(lists.get(r)), order);
      }
    }
  }

  private List<ShardReply> ask(List<Search.Query> queries, IntPredicate chosen) {
    return sections.ask(chosen, ShardRequest.newBuilder().setSearch(Codec.search(queries, kind)));
  }

  private float radius(double[] near) {
    return LeaseTerms.radius(near[k - 1], List.<double[]>of(near), k);
  }

  private void grant(long search, double[] near, ShardGrant.Builder order) {
    order
        .getGrantsBuilder()
        .addGrantsBuilder()
        .setHandle(search)
        .setBound(Covers.up(Score.of(near, k)))
        .setRadius(radius(near));
  }

  private float bound(Adoption adoption) {
    return Codec.seat(adoption).bound(k);
  }
}
