package aloof.solve.shard;

import aloof.model.Unavailable;
import aloof.proto.Adoption;
import aloof.proto.SearchKind;
import aloof.proto.Section;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.proof.WitnessCounts;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.Silence;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * Takes one step to a span of a bank's sections, and merges their replies.
 *
 * <p>The span's first node passes it on to those 1, 2 and 3 sections ahead, 4, 8 and 12, and so on,
 * and each of them answers for the sections up to the next. So a step is sent a dozen times at most
 * by any node of 256, and a node calls the same dozen wherever the span begins.
 *
 * <p>A section answers whole or is named as missed. So the merged reply counts no record twice, and
 * it is for the caller to do without the missed ones or to ask again. {@link Gathering} says who is
 * waited for.
 */
public final class Spread {
  static final int WAYS = 4;

  private final Nodes nodes;
  private final Silence silence;
  private final Scheduler scheduler;

  public Spread(Nodes nodes, Scheduler scheduler) {
    this(nodes, new Silence(nodes, scheduler), scheduler);
  }

  public Spread(Nodes nodes, Silence silence, Scheduler scheduler) {
    this.nodes = nodes;
    this.silence = silence;
    this.scheduler = scheduler;
  }

  /** No outage fails it: the next section's node takes the place of one that doesn't answer. */
  public CompletableFuture<ShardReply> send(ShardRequest step, List<Section> span) {
    var gathering = new Gathering(step, nodes, silence, scheduler);
    gathering.ask(span);
    return scheduler.fork("spread", gathering::finish);
  }

  /**
   * Answers for a span from one of its sections on, which is the first or a power of four ahead.
   *
   * @param own answers for one of this node's shards
   */
  ShardReply gather(
      ShardRequest step, List<Section> span, int from, Function<ShardRequest, ShardReply> own) {
    if (from == 0 && span.size() == 1) {
      return answer(step, span.getFirst(), own);
    }
    var gathering = new Gathering(step, nodes, silence, scheduler);
    branches(span, Math.max(1, from)).forEach(gathering::ask);
    if (from == 0) {
      gathering.expect(
          span.getFirst(), scheduler.fork("own step", () -> answer(step, span.getFirst(), own)));
    }
    return gathering.finish();
  }

  /** The longest go first, since they have the farthest to go. */
  private static Collection<List<Section>> branches(List<Section> span, int from) {
    Deque<List<Section>> parts = new ArrayDeque<>();
    for (int at = from, width = from; at < span.size(); at += width) {
      width = at == WAYS * width ? at : width;
      parts.push(span.subList(at, Math.min(span.size(), at + width)));
    }
    return parts;
  }

  static int levels(int sections) {
    return sections <= 1 ? 1 : 1 + levels(Math.ceilDiv(sections, WAYS));
  }

  /** All the section's holders are this node. */
  private ShardReply answer(
      ShardRequest step, Section section, Function<ShardRequest, ShardReply> own) {
    long start = scheduler.nanos();
    List<ShardReply> replies = new ArrayList<>();
    try {
      for (Section.Holder shard : section.getHoldersList()) {
        replies.add(
            own.apply(step.toBuilder().addAllPartitions(shard.getPartitionsList()).build()));
      }
    } catch (Unavailable _) {
      return ShardReply.newBuilder().addMissed(section.getNumber()).build();
    }
    replies.add(waited(section, scheduler.nanos() - start));
    return merge(step, replies);
  }

  static ShardReply waited(Section section, long nanos) {
    return ShardReply.newBuilder().putWaits(section.getNumber(), nanos / 1000).build();
  }

  /** Any k records bound a score, so a probe goes on without the slow. */
  public static boolean isProbe(ShardRequest step) {
    return step.getSearch().getKind().getCells() > 0 && step.getSearch().getClaimsCount() == 0;
  }

  /** Such a search leaves nothing behind on a node, so any holder may take any of its queries. */
  public static boolean isExact(ShardRequest step) {
    return step.hasSearch() && !isProbe(step) && step.getSearch().getClaimsCount() == 0;
  }

  /** Of replies about different records. */
  public static ShardReply merge(ShardRequest step, List<ShardReply> replies) {
    var merged = ShardReply.newBuilder();
    Tallies times = new Tallies();
    for (ShardReply reply : replies) {
      times.addAll(reply.getSearchTimesList());
      merged
          .setRecords(merged.getRecords() + reply.getRecords())
          .addAllMissed(reply.getMissedList())
          .putAllWaits(reply.getWaitsMap());
    }
    merged.addAllSearchTimes(times.list());
    if (step.hasVouch()) {
      merged.setVouchers(
          WitnessCounts.sum(
              replies.stream()
                  .filter(ShardReply::hasVouchers)
                  .map(ShardReply::getVouchers)
                  .toList(),
              step.getQuestion().getNeighbors()));
    } else if (step.hasSearch() && step.getSearch().getClaimsCount() == 0) {
      SearchKind kind = step.getSearch().getKind();
      List<ShardReply> answered = replies.stream().filter(ShardReply::hasDistances).toList();
      merged
          .addAllAdoptions(bestSeats(replies, step.getQuestion().getNeighbors()))
          .setDistances(
              answered.size() == 1
                  ? answered.getFirst().getDistances()
                  : Codec.distances(
                      Codec.merge(answered, step.getSearch().getSquaresCount(), kind),
                      kind.getCells() == 0));
    }
    return merged.build();
  }

  private static Collection<Adoption> bestSeats(List<ShardReply> replies, int k) {
    Map<Integer, Adoption> best = new TreeMap<>();
    BinaryOperator<Adoption> better =
        BinaryOperator.minBy(Comparator.comparingDouble(seat -> Codec.seat(seat).bound(k)));
    for (ShardReply reply : replies) {
      reply.getAdoptionsList().forEach(seat -> best.merge(seat.getQuery(), seat, better));
    }
    return best.values();
  }
}
