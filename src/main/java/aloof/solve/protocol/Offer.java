package aloof.solve.protocol;

import aloof.index.search.Ranking;
import aloof.model.RecordId;
import aloof.model.Squares;
import aloof.proto.Offers;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A record that is ready to leave its bank.
 *
 * @param priority its bound, or {@link #unordered} if that says little of its score
 * @param square a squared radius within which it has k neighbors
 * @param neighbors its nearest known squares in its own bank
 * @param reach it should wait for the verdict of any candidate nearer than this
 * @param group whether it stands for a tight group
 * @param members the records that wait for its verdict, and may score as it does
 */
public record Offer(
    Bounded record,
    double priority,
    double square,
    double[] neighbors,
    double reach,
    boolean group,
    int members) {
  public static final Comparator<Offer> BEST_FIRST =
      (a, b) ->
          a.priority != b.priority
              ? Double.compare(b.priority, a.priority)
              : a.id().compareTo(b.id());

  /** Above any score, and above the classic method's stand-ins for no bound. */
  private static final double UNORDERED = 1e300;

  /** A record of which nothing is known but its bound and these own-bank squares. */
  public static Offer of(Bounded record, double[] neighbors, int k) {
    return new Offer(record, record.bound(), Squares.radius(neighbors, k), neighbors, 0, false, 0);
  }

  /**
   * A priority ahead of all bounds, in an order that each bank shuffles by its own seed. Each
   * bank's members of one group have like bounds, so by bounds all banks would offer the same
   * groups at once. Records with a twin go first: one whose pooled score is 0 settles its
   * surroundings without a margin.
   */
  public static double unordered(double[] point, int seed, boolean twinned) {
    return UNORDERED * ((twinned ? 3 : 2) + Ranking.shuffled(point, seed) * 0x1p-32);
  }

  /**
   * A bound or priority as other sites may see it. The digits of a shuffled one are a fingerprint
   * of its record, so it keeps only its kind.
   */
  public static double blurred(double priority) {
    if (isUnordered(priority)) {
      return UNORDERED * (priority < 2.5 * UNORDERED ? 2 : 3);
    }
    return priority == Double.POSITIVE_INFINITY ? priority : Math.min(priority, Ranking.NO_BOUND);
  }

  public static boolean isUnordered(double priority) {
    return priority >= UNORDERED && priority < Double.POSITIVE_INFINITY;
  }

  /** How many bounds a report has, so that the gateway can tell how deep its next surveys go. */
  public static int boundsFor(int wanted) {
    return 4 * wanted;
  }

  /** The first places in a batch that some offers take. A nominee keeps places for its members. */
  public static List<Offer> places(List<Offer> offers, int most) {
    return offers.stream()
        .flatMap(offer -> Collections.nCopies(1 + offer.members, offer).stream())
        .limit(most)
        .toList();
  }

  /**
   * Whether a neighbor lies within its reach. Other banks may well be about to offer records there
   * too.
   */
  public boolean accompanied() {
    return neighbors.length > 0 && neighbors[0] < reach * reach;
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
        offer ->
            message
                .addPriorities(offer.priority)
                .addSquares(offer.square)
                .addReaches(offer.reach)
                .addGroups(offer.group)
                .addMembers(offer.members));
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
                    message.getPriorities(i),
                    message.getSquares(i),
                    neighbors.get(i),
                    message.getReaches(i),
                    message.getGroups(i),
                    message.getMembers(i)))
        .toList();
  }
}
