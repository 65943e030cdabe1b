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
import aloof.task.Scheduler;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.time.Duration;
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
import java.util.function.Supplier;

/**
 * Takes one step to a span of a bank's sections, and merges their replies.
 *
 * <p>The span's first node passes it on to those 1, 2 and 3 sections ahead, 4, 8 and 12, and so on,
 * and each of them answers for the sections up to the next. So a step is sent a dozen times at most
 * by any node of 256, and a node calls the same dozen wherever the span begins.
 *
 * <p>A section answers whole or is named as missed, and none is asked twice. So the merged reply
 * counts no record twice, and it is for the caller to do without the missed ones or to ask again.
 */
public final class Spread {
  static final int WAYS = 4;

  /** A probe waits for each level of the tree this long, or as long as its own part took. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

  private record Branch(List<Section> span, CompletableFuture<ShardReply> reply) {}

  private final Nodes nodes;
  private final Scheduler scheduler;

  public Spread(Nodes nodes, Scheduler scheduler) {
    this.nodes = nodes;
    this.scheduler = scheduler;
  }

  /** No outage fails it: the next section's node takes the place of one that doesn't answer. */
  public CompletableFuture<ShardReply> send(ShardRequest step, List<Section> span) {
    if (span.isEmpty()) {
      return CompletableFuture.completedFuture(ShardReply.getDefaultInstance());
    }
    Section head = span.getFirst();
    Supplier<CompletableFuture<ShardReply>> without =
        () ->
            send(step, span.subList(1, span.size()))
                .thenApply(rest -> rest.toBuilder().addMissed(head.getNumber()).build());
    if (head.getLagging() && isProbe(step)) {
      return without.get();
    }
    return nodes
        .call(head.getHolders(0).getNode(), step.toBuilder().addAllSpan(span).build())
        .exceptionallyCompose(
            failure ->
                Throwables.getCausalChain(failure).stream().anyMatch(Unavailable.class::isInstance)
                    ? without.get()
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Answers for a span from one of its sections on, which is the first or a power of four ahead.
   *
   * @param own answers for one of this node's shards
   */
  ShardReply gather(
      ShardRequest step, List<Section> span, int from, Function<ShardRequest, ShardReply> own) {
    long start = scheduler.nanos();
    List<Branch> branches = branches(step, span, Math.max(1, from));
    List<ShardReply> replies = new ArrayList<>();
    if (from == 0) {
      replies.add(answer(step, span.getFirst(), own));
      replies.add(waited(span.getFirst(), start));
    }
    long patience = Math.max(LEAST_PATIENCE.toNanos(), scheduler.nanos() - start);
    for (Branch branch : branches) {
      long left = start + (1 + levels(branch.span.size())) * patience - scheduler.nanos();
      replies.add(
          !isProbe(step) || scheduler.await(branch.reply, Duration.ofNanos(Math.max(0, left)))
              ? Nodes.reply(branch.reply, scheduler)
              : missing(branch.span).toBuilder()
                  .mergeFrom(waited(branch.span.getFirst(), start))
                  .build());
    }
    return merge(step, replies);
  }

  private ShardReply waited(Section section, long since) {
    return ShardReply.newBuilder()
        .putWaits(section.getNumber(), (scheduler.nanos() - since) / 1000)
        .build();
  }

  /** The longest go first, since they have the farthest to go. */
  private List<Branch> branches(ShardRequest step, List<Section> span, int from) {
    Deque<List<Section>> parts = new ArrayDeque<>();
    for (int at = from, width = from; at < span.size(); at += width) {
      width = at == WAYS * width ? at : width;
      parts.push(span.subList(at, Math.min(span.size(), at + width)));
    }
    return parts.stream().map(part -> new Branch(part, send(step, part))).toList();
  }

  private static int levels(int sections) {
    return sections <= 1 ? 1 : 1 + levels(Math.ceilDiv(sections, WAYS));
  }

  private ShardReply answer(
      ShardRequest step, Section section, Function<ShardRequest, ShardReply> own) {
    Function<Section.Holder, ShardRequest> request =
        holder -> step.toBuilder().addAllPartitions(holder.getPartitionsList()).build();
    try {
      return section.getHoldersCount() == 1
          ? own.apply(request.apply(section.getHolders(0)))
          : merge(
              step,
              Nodes.replies(
                  section.getHoldersList().stream()
                      .map(holder -> nodes.call(holder.getNode(), request.apply(holder)))
                      .toList(),
                  scheduler));
    } catch (Unavailable _) {
      return missing(List.of(section));
    }
  }

  /** Any k records bound a score, so a probe goes on without the slow. */
  public static boolean isProbe(ShardRequest step) {
    return step.getSearch().getKind().getCells() > 0 && step.getSearch().getClaimsCount() == 0;
  }

  private static ShardReply missing(List<Section> span) {
    return ShardReply.newBuilder().addAllMissed(Lists.transform(span, Section::getNumber)).build();
  }

  /** Of replies about different records. */
  public static ShardReply merge(ShardRequest step, List<ShardReply> replies) {
    var merged = ShardReply.newBuilder();
    for (ShardReply reply : replies) {
      merged
          .setRecords(merged.getRecords() + reply.getRecords())
          .addAllMissed(reply.getMissedList())
          .putAllWaits(reply.getWaitsMap());
    }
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
