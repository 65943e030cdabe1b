package aloof.solve.gateway;

import aloof.index.search.Search;
import aloof.model.RecordId;
import aloof.proto.Measure;
import aloof.proto.ShardPeek;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Tallies;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The lazy distributed solving set at a gateway: nominate by the bounds that candidates have given.
 */
final class ClassicNominator implements Nominator {
  private final BankView view;

  /**
   * The last batch's full lists, since the lazy exchange asks for a few distances and then for
   * more.
   */
  private final Map<Candidate.Key, double[]> lists = new HashMap<>();

  ClassicNominator(BankView view) {
    this.view = view;
  }

  @Override
  public Nominees nominate(int wanted, double least) {
    List<ShardReply> replies = peek(wanted);
    List<Candidate> all = view.judged().candidates;
    if (replies.stream().anyMatch(reply -> reply.getAbsorbed() < all.size())) {
      // A restarted node or a stand-in has no bounds yet, and would nominate at random.
      view.search()
          .absorb(
              Lists.transform(all, candidate -> new Search.Query(candidate.point(), 0)), 1, all);
      replies = peek(wanted);
    }
    List<Bounded> open =
        replies.stream()
            .flatMap(reply -> Bounded.from(reply.getItems()).stream())
            .filter(item -> !view.settled(item.id(), item.bound()))
            .sorted(Bounded.BEST_FIRST)
            .toList();
    boolean more = open.size() > wanted || replies.stream().anyMatch(reply -> reply.getRest() >= 0);
    return new Nominees(
        open.stream()
            .limit(wanted)
            .map(item -> new Nominee(item, Double.POSITIVE_INFINITY))
            .toList(),
        more);
  }

  private List<ShardReply> peek(int wanted) {
    // Each node shows twice its even share, and two so that a tie with the cut-off can't block it.
    int each = Math.max(2, Math.min(wanted, 2 * wanted / view.shards().groups() + 8));
    ShardPeek peek =
        ShardPeek.newBuilder()
            .setWanted(each)
            .setBank(view.bank())
            .addAllJudged(view.judged().own.keySet().stream().map(RecordId::bytes).toList())
            .build();
    return view.shards().askAll(ShardRequest.newBuilder().setPeek(peek));
  }

  @Override
  public List<double[]> measure(List<Candidate> candidates, Measure measure) {
    if (!candidates.stream().allMatch(candidate -> lists.containsKey(candidate.key()))) {
      lists.clear();
      List<double[]> found =
          view.search()
              .absorb(
                  Lists.transform(
                      candidates,
                      candidate -> new Search.Query(candidate.point(), Double.POSITIVE_INFINITY)),
                  view.k() + 1,
                  candidates);
      for (int c = 0; c < found.size(); c++) {
        lists.put(candidates.get(c).key(), view.others(candidates.get(c), found.get(c)));
      }
    }
    return candidates.stream()
        .map(candidate -> Objects.requireNonNull(lists.get(candidate.key())))
        .toList();
  }

  @Override
  public void tally(Tallies tallies) {
    tallies.add(
        "candidates as neighbors", 0, view.shards().records() - view.judged().own.size(), 0);
  }
}
