package aloof.solve.bank;

import aloof.index.search.Search;
import aloof.model.Squares;
import aloof.proto.Answers;
import aloof.proto.Batch;
import aloof.proto.BeginReply;
import aloof.proto.Distances;
import aloof.proto.Inquiries;
import aloof.proto.Inquiry;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardPeek;
import aloof.proto.ShardReply;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Tallies;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The classic method at a gateway: only the candidates so far bound its records. The shards keep
 * those bounds, and show their highest in each wave. Each hub sends all candidates anew.
 */
final class BankClassic extends BankRounds {
  private final SolvingSet set;

  // What the shards last showed, and a bound on all their other records. Bounds only fall.
  private List<Contender> shown = List.of();
  private double rest = Double.POSITIVE_INFINITY;

  BankClassic(Question question, BankView view, long term, Shared shared) {
    super(question, view, term, shared);
    set = new SolvingSet(view);
  }

  @Override
  void follow(long hub, BeginReply.Builder reply) {
    super.follow(hub, reply);
    set.follow(hub);
    contenders.left.forEach(one -> one.step = 0);
  }

  @Override
  Optional<String> hopeless() {
    return Optional.empty();
  }

  @Override
  void look(int wanted) {
    // Each node shows twice its even share, and two so that a tie with the cut-off can't block it.
    long even = 2L * wanted / ring.size() + 8;
    List<ShardReply> replies =
        set.peek(
            ShardPeek.newBuilder()
                .setWanted((int) Math.max(2, Math.min(wanted, even)))
                .addAllJudged(Lists.transform(contenders.left, one -> one.id.bytes())));
    shown =
        replies.stream()
            .flatMap(reply -> Bounded.from(reply.getItems()).stream())
            .sorted(Bounded.BEST_FIRST)
            .map(Contender::new)
            .toList();
    rest = replies.stream().mapToDouble(ShardReply::getRest).max().orElse(-1);
  }

  @Override
  List<Contender> found() {
    return shown.stream()
        .filter(one -> contenders.find(one.id).isEmpty() && !contenders.isSettled(one))
        .toList();
  }

  @Override
  List<double[]> searchAtHome(List<Contender> records) {
    return set.add(
        attempt,
        Lists.transform(records, one -> new SolvingSet.Member(-1 - one.token, one.point, one.id)),
        Lists.transform(records, one -> one.square));
  }

  @Override
  Batch.Purpose purpose() {
    return Batch.Purpose.ABSORB;
  }

  @Override
  boolean isDue(Contender one) {
    return one.step <= HomeLadder.READY;
  }

  @Override
  Optional<Answers> answer(Inquiries request, long hub, RunKey key, LongPredicate charge) {
    List<Inquiry> all = request.getInquiriesList();
    return answerer
        .open(all.stream().filter(Inquiry::hasSealed).toList(), key, charge)
        .map(opened -> answer(all, hub, add(opened, hub)));
  }

  /** All in one pass over the bank's records. */
  private Iterator<double[]> add(List<Answerer.Opened> opened, long hub) {
    List<SolvingSet.Member> members = new ArrayList<>();
    for (Answerer.Opened one : opened) {
      List<Long> handles = one.inquiry().getHandlesList();
      BrokenInvariant.check(handles.size() == one.points().size(), Invariant.ANSWER_MISMATCHED);
      Streams.forEachPair(
          handles.stream(),
          one.points().stream(),
          (handle, point) -> members.add(new SolvingSet.Member(handle, point, null)));
    }
    return set.add(hub, members, opened.stream().flatMap(one -> squares(one.inquiry())).toList())
        .iterator();
  }

  private static Stream<Double> squares(Inquiry inquiry) {
    return inquiry.getRadiiList().stream().map(radius -> (double) radius * radius);
  }

  private Answers answer(List<Inquiry> all, long hub, Iterator<double[]> added) {
    var answers = Answers.newBuilder();
    for (Inquiry inquiry : all) {
      List<Double> squares = squares(inquiry).toList();
      List<double[]> lists =
          inquiry.hasSealed()
              ? Lists.newArrayList(Iterators.limit(added, squares.size()))
              : ring.exact(
                  Streams.zip(
                          set.points(hub, inquiry.getHandlesList()).stream(),
                          squares.stream(),
                          Search.Query::new)
                      .toList());
      answers.addAnswers(within(lists, squares, Math.min(view.k(), inquiry.getLimit())));
    }
    return answers.build();
  }

  private static Distances within(List<double[]> lists, List<Double> squares, int limit) {
    return Codec.distances(
        IntStream.range(0, lists.size())
            .mapToObj(c -> Squares.within(lists.get(c), squares.get(c), limit))
            .toList(),
        true);
  }

  @Override
  boolean isOpen() {
    return rest >= view.cutoff().score()
        || !found().isEmpty()
        || contenders.open().findAny().isPresent();
  }

  @Override
  List<RungCount> tally(Tallies all) {
    int left = contenders.left.size();
    return all.addAll(view.shards().tallies().list())
        .add("candidates as neighbors", 0, view.listable() - left, 0)
        .add(Tallies.DISCLOSED, left, 0, 0)
        .list();
  }
}
