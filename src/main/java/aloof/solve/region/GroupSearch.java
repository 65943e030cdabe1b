package aloof.solve.region;

import aloof.index.search.Search;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Adoption;
import aloof.proto.Adoptions;
import aloof.proto.SearchKind;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.plan.SearchCosts;
import aloof.solve.protocol.Codec;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks in all of a bank's shards for the rest of some records' tight groups. So small a radius
 * makes that far cheaper than a probe. A record with a neighbor in a group's proof joins that. One
 * whose group has over k members here founds a proof of the bank's own, which settles the others in
 * their shards.
 */
public final class GroupSearch {
  private final Sections sections;
  private final SearchKind kind;
  private final int features;
  private final int k;

  public GroupSearch(Sections sections, int features, int k) {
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

  /** With a {@code founder}, each record must be its group's only one here. */
  public void search(List<OpenRecord> records, double floor, @Nullable HomeProofs founder) {
    for (List<OpenRecord> part : Lists.partition(records, Codec.batchLimit(features, k))) {
      List<double[]> lists = ask(part, floor, _ -> true);
      List<OpenRecord> open = part.stream().filter(record -> record.bound >= floor).toList();
      for (int r = 0; r < part.size(); r++) {
        part.get(r).near = Squares.withoutSelf(lists.get(r));
      }
      if (founder != null) {
        founder.proveGroups(open, kind, floor);
      }
      part.forEach(record -> record.lower(Score.of(record.near, k), Rung.BANK));
    }
  }

  /**
   * Looks for a neighbor in a proof in only some sections, from {@code first} on. A large bank's
   * few nodes mostly have one.
   */
  void searchFew(List<OpenRecord> records, double floor, int first, int count) {
    for (List<OpenRecord> part : Lists.partition(records, Codec.batchLimit(features, k))) {
      var _ = ask(part, floor, section -> Math.floorMod(section - first, sections.count()) < count);
    }
  }

  /** Returns each record's nearest squares, with its own. */
  private List<double[]> ask(List<OpenRecord> records, double floor, IntPredicate chosen) {
    List<Search.Query> queries =
        Lists.transform(records, one -> new Search.Query(one.point, one.reach(k) * one.reach(k)));
    List<ShardReply> replies =
        sections.ask(chosen, ShardRequest.newBuilder().setSearch(Codec.search(queries, kind)));
    List<double[]> lists = Codec.merge(replies, records.size(), kind);
    Map<Integer, Adoption> best = new TreeMap<>();
    for (ShardReply reply : replies) {
      for (Adoption offer : reply.getAdoptionsList()) {
        best.merge(offer.getQuery(), offer, (a, b) -> bound(a) <= bound(b) ? a : b);
      }
    }
    records.forEach(record -> record.sought = true);
    var order = Adoptions.newBuilder();
    for (Adoption adoption : best.values()) {
      OpenRecord record = records.get(adoption.getQuery());
      double bound =
          Codec.seat(adoption).bound(k, Squares.withoutSelf(lists.get(adoption.getQuery())));
      if (bound < floor) {
        record.lower(bound, Rung.PROOF);
        order.addAdoptions(
            adoption.toBuilder().clearQuery().setId(record.id.bytes()).setSection(record.source));
      }
    }
    if (order.getAdoptionsCount() > 0) {
      Set<Integer> sources =
          Set.copyOf(Lists.transform(order.getAdoptionsList(), Adoption::getSection));
      var _ = sections.ask(sources::contains, ShardRequest.newBuilder().setAdopt(order.build()));
    }
    return lists;
  }

  private float bound(Adoption adoption) {
    return Codec.seat(adoption).bound(k);
  }
}
