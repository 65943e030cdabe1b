package aloof.solve.shard;

import aloof.index.search.Search;
import aloof.proto.Invariant;
import aloof.proto.Section;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The calls that take a step to a section which has stand-ins or helpers, one for each node.
 *
 * @param whole makes the section's reply of theirs, if all have answered
 */
record SectionCalls(
    Section section, List<Call> calls, Function<List<ShardReply>, ShardReply> whole) {
  record Call(String node, ShardRequest request) {}

  /** Fewer queries aren't worth the helpers' calls. */
  private static final int LEAST_SHARED = 32;

  static SectionCalls of(ShardRequest step, Section section) {
    return Spread.isExact(step)
            && section.getHelpersCount() > 0
            && step.getSearch().getSquaresCount() >= LEAST_SHARED
        ? shared(step, section)
        : new SectionCalls(
            section,
            calls(step, section, section.getHoldersList()),
            all -> Spread.merge(step, all));
  }

  static List<String> holders(Section section) {
    return Lists.transform(section.getHoldersList(), Section.Holder::getNode);
  }

  List<String> nodes() {
    return Lists.transform(calls, Call::node);
  }

  /** A part of a section is of no use, since its caller can only ask for all of it again. */
  ShardReply merge(List<ShardReply> replies) {
    return replies.stream().anyMatch(reply -> reply.getMissedCount() > 0)
        ? ShardReply.newBuilder().addMissed(section.getNumber()).build()
        : whole.apply(replies);
  }

  private static List<Call> calls(ShardRequest step, Section section, List<Section.Holder> shards) {
    List<Call> calls = new ArrayList<>();
    Multimaps.asMap(Multimaps.index(shards, Section.Holder::getNode))
        .forEach(
            (node, held) -> {
              var part = Section.newBuilder().setNumber(section.getNumber()).addAllHolders(held);
              calls.add(new Call(node, step.toBuilder().addSpan(part).build()));
            });
    return calls;
  }

  /**
   * Each query goes either to the section's node or to all its helpers, so it meets each record
   * once.
   */
  private static SectionCalls shared(ShardRequest step, Section section) {
    List<Search.Query> queries = Codec.queries(step.getSearch());
    double share = section.getKept();
    // Every so often, since a batch is ordered and its ends may differ in cost.
    IntPredicate isKept = q -> (int) ((q + 1) * share) > (int) (q * share);
    ShardRequest kept = only(step, queries, isKept).build();
    ShardRequest moved = only(step, queries, isKept.negate()).setHelping(true).build();
    List<Call> calls = calls(kept, section, section.getHoldersList());
    int own = calls.size();
    calls.addAll(calls(moved, section, section.getHelpersList()));
    return new SectionCalls(
        section,
        calls,
        all -> {
          ShardReply first = Spread.merge(kept, all.subList(0, own));
          ShardReply helped = Spread.merge(moved, all.subList(own, all.size()));
          BrokenInvariant.check(
              first.getRecords() == helped.getRecords(), Invariant.PARTITIONS_MISCOUNTED);
          Iterator<double[]> ofKept = lists(kept, first);
          Iterator<double[]> ofMoved = lists(moved, helped);
          List<double[]> lists =
              IntStream.range(0, queries.size())
                  .mapToObj(q -> (isKept.test(q) ? ofKept : ofMoved).next())
                  .toList();
          long micros = (long) (first.getWaitsOrDefault(section.getNumber(), 0) / share);
          return first.toBuilder()
              .setDistances(Codec.distances(lists, true))
              .putWaits(section.getNumber(), micros)
              .build();
        });
  }

  private static ShardRequest.Builder only(
      ShardRequest step, List<Search.Query> queries, IntPredicate chosen) {
    return step.toBuilder()
        .clearSerial()
        .setSearch(
            Codec.search(
                IntStream.range(0, queries.size()).filter(chosen).mapToObj(queries::get).toList(),
                step.getSearch().getKind()));
  }

  private static Iterator<double[]> lists(ShardRequest step, ShardReply reply) {
    return Codec.lists(reply.getDistances(), step.getSearch().getSquaresCount(), true).iterator();
  }
}
