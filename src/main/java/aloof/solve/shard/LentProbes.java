package aloof.solve.shard;

import aloof.index.search.Climber;
import aloof.index.search.Covers;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.index.search.Selection;
import aloof.model.Score;
import aloof.proto.Adoption;
import aloof.proto.SearchKind;
import aloof.proto.Section;
import aloof.proto.ShardReply;
import aloof.solve.protocol.Codec;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has some near sections do most of a slow node's or a stand-in's climb. Two thirds of that are
 * probes, and ids are hashed, so another node's index bounds a record as well as its own does. That
 * index is in memory already, and denser than a stand-in's. For one thread at a time.
 */
final class LentProbes implements Climber.Plan {
  /** More would each get too few queries to share a cell. */
  private static final int MOST_HELPERS = 6;

  /** Fewer queries aren't worth a call. */
  private static final int LEAST_PART = 32;

  /**
   * Beside the own part's time once more. The climb holds {@link WorkingMemory}, for which the
   * helper's own climb may be waiting here, so a late part is probed here after all.
   */
  private static final Duration SLACK = Duration.ofMillis(500);

  private final Index index;
  private final Selection listable;
  private final Covers covers;
  private final int k;
  private final int batchLimit;
  private final Scheduler scheduler;
  private List<List<Section>> spans = List.of();
  private HomeBounds.@Nullable Prober prober;

  // Of the latest lift: the shard's section, and how long its climbs took.
  private int own;
  private long nanos;

  LentProbes(
      Index index, Selection listable, Covers covers, int k, int batchLimit, Scheduler scheduler) {
    this.index = index;
    this.listable = listable;
    this.covers = covers;
    this.k = k;
    this.batchLimit = batchLimit;
    this.scheduler = scheduler;
  }

  /** Takes a lift's sections, the shard's own first. */
  void follow(List<Section> near, HomeBounds.Prober through) {
    prober = through;
    own = near.isEmpty() ? -1 : near.getFirst().getNumber();
    nanos = 0;
    // The farthest first, since the nearest are its second holders and may help already.
    spans =
        near.reversed().stream()
            .filter(section -> near.getFirst().getSlow() && !section.getSlow())
            .limit(MOST_HELPERS)
            .map(helper -> List.of(near.getFirst(), helper))
            .toList();
  }

  boolean isLending() {
    return !spans.isEmpty();
  }

  long[] timed(Supplier<long[]> climb) {
    long start = scheduler.nanos();
    long[] items = climb.get();
    nanos += scheduler.nanos() - start;
    return items;
  }

  /**
   * How long the lift's climbs took, unless they had help. It is a run's first sign of a slow node.
   */
  ShardReply.Builder pace() {
    return nanos == 0 || isLending()
        ? ShardReply.newBuilder()
        : ShardReply.newBuilder().putWaits(own, nanos / 1000);
  }

  /** The items are in the order of their cells, so equal runs of them keep each batch dense. */
  @Override
  public double[] probe(long[] items, int cells, Function<long[], double[]> here) {
    int helpers = Math.min(spans.size(), items.length / LEAST_PART - 1);
    HomeBounds.Prober through = prober;
    if (helpers <= 0 || through == null) {
      return here.apply(items);
    }
    int size = Math.min(batchLimit, items.length / (helpers + 1));
    List<long[]> parts = new ArrayList<>();
    List<CompletableFuture<double[]>> lent = new ArrayList<>();
    for (List<Section> span : spans.subList(0, helpers)) {
      long[] part = Arrays.copyOfRange(items, size * parts.size(), size * (parts.size() + 1));
      parts.add(part);
      lent.add(scheduler.fork("lent probes", () -> probeAt(span, part, cells, through)));
    }
    long start = scheduler.nanos();
    double[] kept = here.apply(Arrays.copyOfRange(items, size * helpers, items.length));
    long end = scheduler.nanos() + (scheduler.nanos() - start) + SLACK.toNanos();
    double[][] bounds = new double[helpers + 1][];
    bounds[helpers] = kept;
    for (int h = 0; h < helpers; h++) {
      boolean inTime =
          scheduler.await(lent.get(h), Duration.ofNanos(Math.max(0, end - scheduler.nanos())));
      double[] found = inTime ? scheduler.join(lent.get(h)) : new double[0];
      bounds[h] = found.length > 0 ? found : here.apply(parts.get(h));
    }
    return Doubles.concat(bounds);
  }

  /** Empty if that section didn't answer. It holds none of these records, so all it finds count. */
  private double[] probeAt(List<Section> span, long[] items, int cells, HomeBounds.Prober through) {
    int[] refs =
        Arrays.stream(items).mapToInt(item -> listable.refs(Ranked.number(item))[0]).toArray();
    List<Search.Query> queries =
        Lists.transform(
            index.points(refs), point -> new Search.Query(point, Double.POSITIVE_INFINITY));
    SearchKind kind = SearchKind.newBuilder().setNeighbors(k).setCells(cells).setOwn(true).build();
    ShardReply reply = through.probe(Codec.search(queries, kind).build(), span, 1);
    if (reply.getMissedCount() > 0) {
      return new double[0];
    }
    List<double[]> lists = Codec.lists(reply.getDistances(), refs.length, false);
    double[] bounds = lists.stream().mapToDouble(list -> Score.of(list, k)).toArray();
    for (Adoption offer : reply.getAdoptionsList()) {
      int q = offer.getQuery();
      Covers.Seat seat = Codec.seat(offer);
      double seated = seat.bound(k, lists.get(q));
      if (seated < bounds[q]) {
        bounds[q] = seated;
        covers.adopt(refs[q], seat);
      }
    }
    return bounds;
  }
}
