package aloof.solve.node;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.model.RecordId;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardReply;
import aloof.proto.ShardTake;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Hands a shard's open records to the gateway as they leave the top of its {@link Climber}. They go
 * into a log that only grows, and the gateway says how much of it it has, so a lost reply or a new
 * gateway loses no record.
 */
final class LadderShard {
  private record Handed(int ref, RecordId id, double bound) {}

  private final int top;
  private final Index index;
  private final Cutoff cutoff;
  private final int batchLimit;
  private final Climber climber;
  private final long incarnation;
  private final List<Handed> log = new ArrayList<>();
  private long settledById;
  private List<RungCount> tallies = List.of();

  LadderShard(Question question, Index index, Cutoff cutoff, int batchLimit, Scheduler scheduler) {
    this.top = question.getTop();
    this.index = index;
    this.cutoff = cutoff;
    this.batchLimit = batchLimit;
    climber = new Climber(index, question.getNeighbors(), scheduler);
    incarnation = scheduler.randomLong();
  }

  void take(ShardTake take, ShardReply.Builder reply) {
    int from = take.getIncarnation() == incarnation ? take.getReceived() : 0;
    if (from == log.size()) {
      climb(take);
    }
    int to = Math.min(log.size(), from + batchLimit);
    List<Bounded> items =
        log.subList(from, to).stream()
            .map(item -> new Bounded(item.id, index.point(item.ref), item.bound))
            .toList();
    double rest =
        log.subList(to, log.size()).stream()
            .mapToDouble(Handed::bound)
            .reduce(climber.rest(), Math::max);
    reply
        .setItems(Bounded.toMessage(items))
        .setIncarnation(incarnation)
        .setHanded(to)
        .setBeyondReach(climber.beyondReach())
        .setRest(rest);
  }

  private void climb(ShardTake take) {
    for (long item :
        climber.climb(cutoff.score(), Math.max(take.getFloor(), cutoff.score()), take.getBeam())) {
      double bound = Ranked.bound(item);
      int[] refs = index.refs(Ranked.number(item));
      // Equal records have equal scores, so all but the `top` smallest ids have that many ahead of
      // them.
      List<Handed> open =
          Arrays.stream(refs)
              .mapToObj(ref -> new Handed(ref, index.id(ref), bound))
              .filter(twin -> !cutoff.settles(twin.id, bound))
              .collect(Comparators.least(top, Comparator.comparing(Handed::id)));
      log.addAll(open);
      settledById += refs.length - open.size();
    }
    Tallies all = new Tallies();
    climber
        .tallies()
        .forEach(rung -> all.add(rung.name(), rung.settled(), rung.open(), rung.nanos()));
    tallies = all.add("equal records", settledById, 0, 0).list();
  }

  List<RungCount> tallies() {
    return tallies;
  }
}
