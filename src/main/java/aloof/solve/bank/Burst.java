package aloof.solve.bank;

import aloof.index.search.Ranking;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.NearPoints;
import aloof.solve.protocol.Rung;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Predicate;

/**
 * Where only older records are neighbors, a burst of nearly equal ones are all outliers. Each still
 * bounds those around it by the {@link Triangle} inequality, so only an even net of them is
 * searched for and leaves. Each wave's net is finer, until only the list's are open. For one thread
 * at a time.
 */
final class Burst {
  private static final int BATCH = 256;

  /** A burst is at least this much narrower than its members' reach. Looking further is slow. */
  private static final int NARROWER = 16;

  /** Some of the bank's records with their bounds, as many as fit a window. */
  private final class Anchors {
    private final NearPoints points = new NearPoints();
    private final List<Double> bounds = new ArrayList<>();
    private double highest;

    void add(Contender one) {
      if (view.neighborhood().apart()
          && one.bound < Ranking.NO_BOUND
          && points.size() < Candidates.window(one.point.length)) {
        points.add(one.point, bounds.size());
        bounds.add(one.bound);
        highest = Math.max(highest, one.bound);
        version++;
      }
    }

    /**
     * Bounds a record by the nearest in its reach, and returns the mesh that follows if that one's
     * bound is under {@code most}. A like record within the slack would put it under the floor.
     * Without much slack, the mesh is halved.
     */
    OptionalDouble meet(Contender one, double most) {
      int k = view.k();
      double reach = Math.min(one.reach(k), highest / (2 * k));
      NearPoints.Found near = points.nearest(one.point, reach, reach / NARROWER);
      if (near == null) {
        return OptionalDouble.empty();
      }
      double bound = bounds.get(near.number());
      one.lower(Triangle.bound(one.point, near.point(), near.square(), bound, k), Rung.TRIANGLE);
      return bound < most
          ? OptionalDouble.of(Math.max((floor - bound) / k, Math.sqrt(near.square()) / 2))
          : OptionalDouble.empty();
    }
  }

  private final BankView view;
  private final Contenders contenders;
  private final Anchors searched = new Anchors();
  private final Anchors judged = new Anchors();

  /** By token: those among the {@code judged}. */
  private final BitSet known = new BitSet();

  private double floor;

  /** Counts the anchors. */
  private int version;

  Burst(BankView view, Contenders contenders) {
    this.view = view;
    this.contenders = contenders;
  }

  /** Takes a record that has had its exact search at home. */
  void add(Contender one) {
    searched.add(one);
  }

  /** Bounds each record by those that have been searched for or judged. */
  void meet(List<Contender> records) {
    List<List<Contender>> parts =
        Lists.partition(records.stream().filter(one -> one.anchored < version).toList(), BATCH);
    view.scheduler().parallel(parts.size(), part -> parts.get(part).forEach(this::meet));
  }

  /** The net gets finer with each verdict, and at home wherever a search has been enough. */
  private void meet(Contender one) {
    one.anchored = version;
    one.mesh =
        Math.min(
            searched.meet(one, floor).orElse(Double.POSITIVE_INFINITY),
            judged.meet(one, Double.POSITIVE_INFINITY).orElse(0));
  }

  /**
   * Of the records that a wave may take, those wait that have another of the net within their mesh.
   * The ready ones join it first.
   */
  void thin(double least, Predicate<Contender> among) {
    if (!view.neighborhood().apart()) {
      return;
    }

    floor = least;
    for (Contender one : contenders.left) {
      if (!known.get(one.token) && (one.exact || contenders.isSettled(one))) {
        known.set(one.token);
        judged.add(one);
      }
    }
    List<Contender> due =
        contenders.open().filter(one -> !one.hasLeft() && one.bound >= floor).toList();
    meet(due);
    NearPoints net = new NearPoints();
    for (boolean ready : List.of(true, false)) {
      for (Contender one : due) {
        if (one.isReady() == ready) {
          boolean meshed = one.mesh > 0 && one.bound >= floor && among.test(one);
          one.waits = meshed && net.nearest(one.point, one.mesh, one.mesh) != null;
          if (meshed && !one.waits) {
            net.add(one.point, 0);
          }
        }
      }
    }
  }
}
