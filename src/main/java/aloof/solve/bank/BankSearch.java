package aloof.solve.bank;

import aloof.index.search.Search;
import aloof.proto.SearchKind;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Codec;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/** Searches a bank's partitions, and merges the nodes' neighbor lists. */
final class BankSearch {
  private final Shards sections;
  private final int features;
  private final int k;

  /** It looks for k + 1 neighbors, since a search for one of the bank's records finds that too. */
  BankSearch(Shards sections, int features, int k) {
    this.sections = sections;
    this.features = features;
    this.k = k;
  }

  SearchKind.Builder probing(int cells) {
    return SearchKind.newBuilder().setNeighbors(k + 1).setCells(cells);
  }

  SearchKind.Builder exhaustive() {
    return probing(0);
  }

  /** Each query's nearest squares within its radius. */
  List<double[]> search(List<Search.Query> queries, SearchKind.Builder search) {
    SearchKind kind = search.build();
    List<double[]> lists = new ArrayList<>();
    for (List<Search.Query> part : Lists.partition(queries, Codec.batchLimit(features, k))) {
      var step = ShardRequest.newBuilder().setSearch(Codec.search(part, kind));
      List<ShardReply> replies = sections.askAll(step);
      lists.addAll(Codec.merge(replies, part.size(), kind));
    }
    return lists;
  }
}
