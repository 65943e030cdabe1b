package aloof.solve.gateway;

import aloof.kernel.FilteredPoints;
import aloof.solve.protocol.Offer;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps offers at home that lie within reach of a candidate whose verdict is on its way. Regions do
 * that for their own groups. This catches a group that another bank has just nominated, or that two
 * regions share.
 */
final class Shadows {
  /** Offers that pass over the candidates together. */
  private static final int BATCH = 256;

  private static final class Check implements FilteredPoints.Query {
    final Offer offer;
    boolean shadowed;

    Check(Offer offer) {
      this.offer = offer;
    }

    @Override
    public double[] point() {
      return offer.record().point();
    }

    @Override
    public double limit() {
      return shadowed ? 0 : offer.reach() * offer.reach();
    }

    @Override
    public void visit(int place, double square) {
      shadowed |= square < offer.reach() * offer.reach();
    }
  }

  private Shadows() {}

  /**
   * The first {@code count} offers without the shadowed ones, whose places go to unordered offers
   * only.
   */
  static List<Offer> choose(List<Offer> offers, int count, List<double[]> unjudged) {
    FilteredPoints points = new FilteredPoints();
    unjudged.forEach(points::add);
    List<Check> checks =
        IntStream.range(0, offers.size())
            .filter(i -> i < count || Offer.isUnordered(offers.get(i).priority()))
            .mapToObj(offers::get)
            .distinct()
            .map(Check::new)
            .toList();
    List<Offer> chosen = new ArrayList<>();
    for (List<Check> part : Lists.partition(checks, BATCH)) {
      if (chosen.size() == count) {
        break;
      }
      int known = points.size();
      points.within(part, 0, known);
      for (Check check : part) {
        points.within(List.of(check), known, points.size());
        if (!check.shadowed && chosen.size() < count) {
          chosen.add(check.offer);
          points.add(check.point());
        }
      }
    }
    return chosen;
  }
}
