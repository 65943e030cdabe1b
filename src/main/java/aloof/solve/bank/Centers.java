package aloof.solve.bank;

import aloof.proto.Crowding;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.NearPoints;
import aloof.solve.protocol.Rung;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The scored candidates of any bank that bound the records around them, by the {@link Triangle}
 * inequality. Any thread may add, and one at a time does the rest.
 */
final class Centers {
  private record Center(double[] point, double score, double reach) {}

  private static final int BATCH = 256;

  private final BankView view;
  private final Queue<Center> coming = new ConcurrentLinkedQueue<>();
  private final NearPoints points = new NearPoints();

  /** The newest, by their numbers from {@code added - kept.size()} on. */
  private final Map<Integer, Center> kept = new HashMap<>();

  private int added;
  private final List<Double> reaches = new ArrayList<>();
  private int repeated;

  /** The first that its next {@link Crowding} counts. */
  private int counted;

  Centers(BankView view) {
    this.view = view;
  }

  /** {@code bound} is on the candidate's score. {@code reach} is 0 unless it is published. */
  void add(double[] point, double bound, double reach) {
    if (view.neighborhood().passesVerdictsOn()) {
      coming.add(new Center(point, bound, reach));
    }
  }

  private void catchUp() {
    for (Center center = coming.poll(); center != null; center = coming.poll()) {
      if (center.reach > 0) {
        reaches.add(center.reach);
        NearPoints.Found near = points.nearest(center.point, center.reach, center.reach);
        double low = Math.max(view.cutoff().score(), view.k() * center.reach / 2);
        repeated +=
            near != null && near.number() >= counted && triangle(center.point, near) < low ? 1 : 0;
      }
      points.add(center.point, added);
      kept.put(added++, center);
      if (kept.size() > Candidates.window(view.schema().size())) {
        int oldest = added - kept.size();
        points.remove(Objects.requireNonNull(kept.remove(oldest)).point, oldest);
      }
    }
  }

  /** Of those since the last call that has begun {@code anew}. */
  Crowding crowding(boolean anew) {
    catchUp();
    var crowding =
        Crowding.newBuilder()
            .setCenters(reaches.size())
            .setRepeats(repeated)
            .setBound(
                reaches.isEmpty()
                    ? 0
                    : 2 * view.k() * Quantiles.quartiles().index(1).compute(reaches))
            .build();
    if (anew) {
      counted = added;
      reaches.clear();
      repeated = 0;
    }
    return crowding;
  }

  /** Bounds each record by the nearest center, if any has come since it last looked. */
  void meet(List<Contender> records) {
    catchUp();
    List<List<Contender>> parts =
        Lists.partition(records.stream().filter(one -> one.met < added).toList(), BATCH);
    view.scheduler().parallel(parts.size(), part -> parts.get(part).forEach(this::meet));
  }

  private void meet(Contender one) {
    one.met = added;
    double reach = one.reach(view.k());
    NearPoints.Found near = points.nearest(one.point, reach, NearPoints.spread(one.home, reach));
    if (near != null) {
      double bound = triangle(one.point, near);
      one.besideEquals |=
          bound <= one.bound && Objects.requireNonNull(kept.get(near.number())).score == 0;
      one.lower(bound, Rung.TRIANGLE);
    }
  }

  private double triangle(double[] point, NearPoints.Found near) {
    double score = Objects.requireNonNull(kept.get(near.number())).score;
    return Triangle.bound(point, near.point(), near.square(), score, view.k());
  }
}
