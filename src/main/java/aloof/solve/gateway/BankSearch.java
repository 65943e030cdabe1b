package aloof.solve.gateway;

import aloof.index.search.Search;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.ShardFetch;
import aloof.proto.ShardLook;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Codec;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Searches all of a bank's partitions, and merges the nodes' neighbor lists. */
final class BankSearch {
  /** A search in progress: which groups have answered, and what they found. */
  static final class Hunt {
    final double[] point;

    /** Groups are probed in turn from this one. */
    final int firstGroup;

    /** See {@link Search.Query}. */
    final long salt;

    double square;
    double[] list = Squares.NONE;
    int probed;

    Hunt(double[] point, double square, int firstGroup) {
      this(new Search.Query(point, square), firstGroup);
    }

    Hunt(Search.Query query, int firstGroup) {
      point = query.point();
      square = query.square();
      salt = query.salt();
      this.firstGroup = firstGroup;
    }

    Search.Query query() {
      return new Search.Query(point, square, salt);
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

  /** The bank's records. A gateway that has just taken over must ask, and any answer tells. */
  long records() {
    if (!shards.counted()) {
      var _ = fetch(ShardFetch.newBuilder());
    }
    return shards.records();
  }

  /** About this many random records, or as many as fit a message. */
  List<Bounded> sample(int count, long seed) {

    return fetch(
        ShardFetch.newBuilder()
            .setSeed(seed)
            .setShare(
                Math.min(
                    1,
                    (double) Math.min(count, Codec.batchLimit(features, 0))
                        / Math.max(1, records()))));
  }

  /** Each query's nearest squares within its radius, exactly. */
  List<double[]> exact(List<Search.Query> queries, int neighbors) {
    return exact(queries, neighbors, (_, _, _) -> {});
  }

  /** As above, for the bank's own records. */
  List<double[]> exactOwn(List<Search.Query> queries, int neighbors) {
    return exact(queries, neighbors, (look, _, _) -> look.setOwn(true));
  }

  /** As above, and the classic method's bounds absorb the queries' candidates. */
  List<double[]> absorb(List<Search.Query> queries, int neighbors, List<Candidate> candidates) {
    return exact(
        queries,
        neighbors,
        (look, from, to) -> look.setAbsorb(Candidate.names(candidates.subList(from, to))));
  }

  /** Completes the request for a range of the queries. */
  private interface Extras {
    void add(ShardLook.Builder look, int from, int to);
  }

  private List<double[]> exact(List<Search.Query> queries, int neighbors, Extras extras) {
    List<double[]> lists = new ArrayList<>(Collections.nCopies(queries.size(), Squares.NONE));
    int limit = Codec.batchLimit(features, neighbors);
    for (int from = 0; from < queries.size(); from += limit) {
      int to = Math.min(queries.size(), from + limit);
      var builder = Codec.look(queries.subList(from, to), neighbors, 0);
      extras.add(builder, from, to);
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
    probe(all, neighbors, least, new Search.Probe(cells, false, false));
  }

  void probe(List<Hunt> all, int neighbors, int least, Search.Probe how) {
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
                                  byGroup.get(group).stream().map(Hunt::query).toList(),
                                  neighbors,
                                  how.cells())
                              .setMeasured(how.measured())
                              .setOwn(how.own())));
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

  /**
   * Probes all groups afresh, within each hunt's radius. A second answer from a group must not join
   * its first, so a hunt keeps the better of its two lists.
   */
  void probeAgain(List<Hunt> hunts, int neighbors, Search.Probe how) {
    List<Hunt> again = hunts.stream().map(hunt -> new Hunt(hunt.query(), 0)).toList();
    probe(again, neighbors, shards.groups(), how);
    for (int h = 0; h < hunts.size(); h++) {
      Hunt hunt = hunts.get(h);
      if (Score.of(again.get(h).list, neighbors) <= Score.of(hunt.list, neighbors)) {
        hunt.list = again.get(h).list;
      }
      hunt.square = again.get(h).square;
      hunt.probed = shards.groups();
    }
  }

  boolean finished(Hunt hunt) {
    return hunt.probed == shards.groups();
  }
}
