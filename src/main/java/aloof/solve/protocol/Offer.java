package aloof.solve.protocol;

import aloof.index.search.Ranking;
import aloof.model.RecordId;
import aloof.model.Squares;
import aloof.proto.Offers;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A record that is ready to leave its bank.
 *
 * @param square a squared radius within which it has k neighbors
 * @param neighbors its nearest known squares in its own bank
 * @param reach it should wait for the verdict of any candidate nearer than this
 * @param group whether it stands for a tight group
 */
public record Offer(
    Bounded record, double square, double[] neighbors, double reach, boolean group) {
  public static final Comparator<Offer> BEST_FIRST =
      Comparator.comparing(Offer::record, Bounded.BEST_FIRST);

  /** The order in which offers are made. See {@code Guidance.groups_first}. */
  public static Comparator<Offer> order(boolean groupsFirst) {
    return groupsFirst
        ? Comparator.comparing((Offer offer) -> !offer.group)
            .thenComparingDouble(
                offer -> -offer.bound() * (offer.group ? jitter(offer.record.point()) : 1))
            .thenComparing(BEST_FIRST)
        : BEST_FIRST;
  }

  /**
   * A factor from 1/2 to 1 that shuffles the order of groups. Each bank's members of one group have
   * like bounds, so by bounds alone all banks would offer the same groups at once. It ignores the
   * id, of which the order of disclosures would otherwise tell.
   */
  public static double jitter(double[] point) {
    return 1 - ((Arrays.hashCode(point) * 0x9e3779b97f4a7c15L) >>> 11) * 0x1p-54;
  }

  /** A record of which nothing is known but its bound and these own-bank squares. */
  public static Offer of(Bounded record, double[] neighbors, int k) {
    return new Offer(record, Squares.radius(neighbors, k), neighbors, 0, false);
  }

  public double bound() {
    return record.bound();
  }

  /**
   * A bound as other sites may see it. The classic method's stand-ins for no bound are fingerprints
   * of their records.
   */
  public static double blurred(double bound) {
    return bound == Double.POSITIVE_INFINITY ? bound : Math.min(bound, Ranking.NO_BOUND);
  }

  /** Whether a tight group that left with this bound has turned out ordinary once pooled. */
  public static boolean isOrdinary(double bound, double verdict) {
    return verdict < bound / 2;
  }

  /**
   * Whether so few groups are due that lone records go beside them. Each verdict releases members
   * that form new groups, so the last ones trickle in for many rounds.
   */
  public static boolean areFew(long groups, long batch) {
    return 16 * groups <= batch;
  }

  public RecordId id() {
    return record.id();
  }

  public static Offers toMessage(List<Offer> offers) {
    var message =
        Offers.newBuilder()
            .setItems(Bounded.toMessage(Lists.transform(offers, Offer::record)))
            .setNeighbors(Codec.distances(Lists.transform(offers, Offer::neighbors), false));
    offers.forEach(
        offer -> message.addSquares(offer.square).addReaches(offer.reach).addGroups(offer.group));
    return message.build();
  }

  public static List<Offer> from(Offers message) {
    List<Bounded> records = Bounded.from(message.getItems());
    List<double[]> neighbors = Codec.lists(message.getNeighbors(), records.size(), false);
    return IntStream.range(0, records.size())
        .mapToObj(
            i ->
                new Offer(
                    records.get(i),
                    message.getSquares(i),
                    neighbors.get(i),
                    message.getReaches(i),
                    message.getGroups(i)))
        .toList();
  }
}
