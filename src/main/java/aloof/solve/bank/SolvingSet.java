package aloof.solve.bank;

import aloof.index.search.Search;
import aloof.model.RecordId;
import aloof.proto.SearchKind;
import aloof.proto.ShardAbsorb;
import aloof.proto.ShardPeek;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Codec;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The classic method's candidates of all banks, by which a bank's shards bound their records. Each
 * has one place, so it counts once as a neighbor. Another hub has other names for them, so the set
 * starts empty for each. Safe for many threads.
 */
final class SolvingSet {
  /** {@code own} is null for another bank's. */
  record Member(long name, double[] point, @Nullable RecordId own) {}

  private final BankView view;

  /** Guards what follows. */
  private final SerialQueue turns;

  private final List<Member> members = new ArrayList<>();
  private final Map<Long, Integer> places = new HashMap<>();
  private long hub;

  /** Names these places to the shards. */
  private long series;

  SolvingSet(BankView view) {
    this.view = view;
    turns = new SerialQueue(view.scheduler());
  }

  void follow(long next) {
    var _ =
        turns.take(
            () -> {
              if (next != hub) {
                hub = next;
                series = view.scheduler().randomLong();
                members.clear();
                places.clear();
              }
              return true;
            });
  }

  /**
   * Returns each candidate's nearest k + 1 squares, at least as far as they lie within its own. A
   * hub that the bank doesn't follow gets none.
   */
  List<double[]> add(long from, List<Member> some, List<Double> squares) {
    return turns.take(
        () -> {
          if (from != hub) {
            return List.of();
          }
          for (Member one : some) {
            if (places.putIfAbsent(one.name, members.size()) == null) {
              members.add(one);
            }
          }
          return absorb(some, squares, view.k() + 1);
        });
  }

  /** The values under some names, or none if it lacks any. */
  List<double[]> points(long from, List<Long> names) {
    return turns.take(
        () ->
            from == hub && places.keySet().containsAll(names)
                ? names.stream().map(name -> members.get(place(name)).point).toList()
                : List.of());
  }

  private int place(long name) {
    return Objects.requireNonNull(places.get(name));
  }

  /** Has the shards show their highest bounds. */
  List<ShardReply> peek(ShardPeek.Builder peek) {
    return turns.take(
        () -> {
          var step = ShardRequest.newBuilder().setPeek(peek.setAttempt(series));
          List<ShardReply> replies = view.shards().askAll(step.clone());
          if (replies.stream().allMatch(reply -> reply.getAbsorbed() >= members.size())) {
            return replies;
          }
          // A restarted node or a stand-in has no bounds yet, and would nominate at random.
          var _ = absorb(members, Collections.nCopies(members.size(), 0.0), 1);
          return view.shards().askAll(step);
        });
  }

  private List<double[]> absorb(List<Member> some, List<Double> squares, int neighbors) {
    SearchKind kind = SearchKind.newBuilder().setNeighbors(neighbors).build();
    List<double[]> found = new ArrayList<>();
    for (List<Member> part :
        Lists.partition(some, Codec.batchLimit(view.schema().size(), neighbors))) {
      var names = ShardAbsorb.newBuilder().setAttempt(series);
      List<Search.Query> queries = new ArrayList<>();
      for (Member one : part) {
        names.addPlaces(place(one.name));
        if (one.own != null) {
          names.addOwn(one.own.bytes());
        }
        queries.add(new Search.Query(one.point, squares.get(found.size() + queries.size())));
      }
      var step = ShardRequest.newBuilder().setSearch(Codec.search(queries, kind).setAbsorb(names));
      found.addAll(Codec.merge(view.shards().askAll(step), part.size(), kind));
    }
    return found;
  }
}
