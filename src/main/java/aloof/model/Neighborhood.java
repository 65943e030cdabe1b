package aloof.model;

import aloof.proto.Question;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records that are neighbors in a question.
 *
 * <p>A bound from k + 1 neighbors that leaves out the nearest holds for any record, whether it is
 * one of them or not. So only exact scores, and the bounds that are made from other listable
 * records, depend on this.
 *
 * @param before if present, only those with an earlier event time are neighbors
 * @param apart whether that is true of no record in the question's window
 */
public record Neighborhood(@Nullable Instant before, boolean apart) {
  public static final Neighborhood ALL = new Neighborhood(null, false);

  public static Neighborhood of(Question question) {
    long before = question.getNeighborsBefore();
    return question.hasNeighborsBefore()
        ? new Neighborhood(
            Instant.ofEpochMilli(before), TimeWindows.earliest(question.getWindow()) >= before)
        : ALL;
  }

  /** Whether every record is a neighbor, and so every candidate. */
  public boolean holdsAll() {
    return before == null;
  }

  /**
   * Whether the score of a listable record q bounds that of another, p, by the triangle inequality.
   * If p is among q's neighbors, q must be able to take its place.
   */
  public boolean passesVerdictsOn() {
    return holdsAll() || apart;
  }

  /** How many older records give each listable one k others. */
  public int needed(int k) {
    return apart ? k : k + 1;
  }

  public void require(long older, int k) {
    int needed = needed(k);
    if (!holdsAll() && older < needed) {
      throw new Refusal(
          "The snapshot holds %d records with an event time before %s, but %d neighbors need at least %d. Give a later neighbors-before."
              .formatted(older, before, k, needed));
    }
  }

  /** A piece's rows that are no neighbors, live or not. The caller may change the result. */
  public BitSet others(Rows piece) {
    BitSet others = new BitSet();
    if (before != null) {
      others.set(0, piece.count());
      others.andNot(piece.between(Long.MIN_VALUE, before.toEpochMilli()));
    }
    return others;
  }

  /** The pieces with only their neighbors alive. */
  public List<LiveRows> in(List<LiveRows> pieces) {
    return holdsAll() ? pieces : pieces.stream().map(this::in).toList();
  }

  private LiveRows in(LiveRows piece) {
    BitSet dead = others(piece.rows());
    dead.or(piece.dead());
    return new LiveRows(piece.rows(), dead);
  }
}
