package aloof.solve;

import aloof.index.Search;
import aloof.model.Squares;
import aloof.proto.ShardFetch;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searches all of a bank's partitions, and merges the nodes' neighbor lists. */
final class BankSearch {
  /** A search in progress: which groups have answered, and what they found. */
  static final class Hunt {
    final double[] point;

    /** Groups are probed in turn from this one. */
    final int firstGroup;

    double square;
    double[] list = Squares.NONE;
    int probed;

    Hunt(double[] point, double square, int firstGroup) {
      this.point = point;
      this.square = square;
      this.firstGroup = firstGroup;
    }

    /** Keeps only the radius, since a second answer from a group must not join its first. */
    void restart() {
      list = Squares.NONE;
      probed = 0;
    }
  }

  private final Shards shards;
  private final int features;

  BankSearch(Shards shards, int features) {
    this.shards = shards;
    this.features = features;
  }

  List<Bounded> fetch(ShardFetch.Builder fetch) {
    return shards.askAll(ShardRequest.newBuilder().setFetch(fetch)).stream()
        .flatMap(reply -> Bounded.from(reply.getItems()).stream())
        .toList();
  }

  /** About this many random records, or as many as fit a message. */
  List<Bounded> sample(int count, long seed) {
    // Any answer tells the number of records.
    var _ = fetch(ShardFetch.newBuilder());
    return fetch(
        ShardFetch.newBuilder()
            .setSeed(seed)
            .setShare(
                Math.min(
                    1,
                    (double) Math.min(count, Codec.batchLimit(features, 0))
                        / Math.max(1, shards.records()))));
  }

  /** Each query's nearest squares within its radius, exactly. */
  List<double[]> exact(List<Search.Query> queries, int neighbors) {
    return exact(queries, neighbors, null);
  }

  /**
   * As above. If the queries' candidates are given, the classic method's bounds absorb them too.
   */
  List<double[]> exact(
      List<Search.Query> queries, int neighbors, @Nullable List<Candidate> absorb) {
    List<double[]> lists = new ArrayList<>(Collections.nCopies(queries.size(), Squares.NONE));
    int limit = Codec.batchLimit(features, neighbors);
    for (int from = 0; from < queries.size(); from += limit) {
      int to = Math.min(queries.size(), from + limit);
      var builder = Codec.look(queries.subList(from, to), neighbors, 0);
      if (absorb != null) {
        builder.setAbsorb(Candidate.names(absorb.subList(from, to)));
      }
      for (ShardReply reply : shards.askAll(ShardRequest.newBuilder().setLook(builder))) {
        List<double[]> found = Codec.lists(reply.getDistances(), to - from, true);
        for (int q = from; q < to; q++) {
          lists.set(q, Squares.merge(lists.get(q), found.get(q - from), neighbors));
        }
      }
    }
    return lists;
  }

  /**
   * Probes each hunt's next groups: three times as many as it has had, and at least {@code least}.
   * Most hunts can stop after a few groups, and the later ones get a radius that keeps their
   * answers short.
   */
  void probe(List<Hunt> all, int neighbors, int least, int cells) {
    for (List<Hunt> hunts : Lists.partition(all, Codec.batchLimit(features, neighbors))) {
      List<List<Hunt>> byGroup =
          Stream.<List<Hunt>>generate(ArrayList::new).limit(shards.groups()).toList();
      for (Hunt hunt : hunts) {
        int end = Math.min(shards.groups(), hunt.probed + Math.max(least, 3 * hunt.probed));
        for (; hunt.probed < end; hunt.probed++) {
          byGroup.get((hunt.firstGroup + hunt.probed) % shards.groups()).add(hunt);
        }
      }
      List<List<Shards.Reply>> replies =
          shards.ask(
              group -> !byGroup.get(group).isEmpty(),
              (group, _) ->
                  ShardRequest.newBuilder()
                      .setLook(
                          Codec.look(
                              byGroup.get(group).stream()
                                  .map(hunt -> new Search.Query(hunt.point, hunt.square))
                                  .toList(),
                              neighbors,
                              cells)));
      for (int group = 0; group < replies.size(); group++) {
        for (Shards.Reply reply : replies.get(group)) {
          Iterator<double[]> found =
              Codec.lists(reply.message().getDistances(), byGroup.get(group).size(), false)
                  .iterator();
          for (Hunt hunt : byGroup.get(group)) {
            hunt.list = Squares.merge(hunt.list, found.next(), neighbors);
            hunt.square = Math.min(hunt.square, Squares.radius(hunt.list, neighbors));
          }
        }
      }
    }
  }

  boolean finished(Hunt hunt) {
    return hunt.probed == shards.groups();
  }
}
