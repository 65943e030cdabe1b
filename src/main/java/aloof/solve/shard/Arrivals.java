package aloof.solve.shard;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Finds the records of one partition that an earlier snapshot lacked, or held with other values or
 * another time.
 *
 * <p>A row that is live in both snapshots is no such record. Any other live row came, and a row
 * that only the earlier one has went. An id has one live row in a snapshot. So if the earlier one
 * held the record of a row that came, it held it in a row that went, and only those two sets need
 * be compared. That is as much as was loaded in between. Nothing depends on where a row lies or
 * when it was written, so a compaction between the two reads only makes both sets larger.
 */
final class Arrivals {
  /** Some of a piece's rows. */
  record Part(Rows piece, BitSet rows) {}

  /** Under one row in so many, reading their times singly beats reading the column. */
  private static final int SPARSE = 32;

  private static final long HIGH = -1L << Integer.SIZE;

  private final List<Part> went;

  /** For each row that went, the index of its part above its number. */
  private final long[] places;

  /** Sorted: a hash of each one's id and time above its index in {@link #places}. */
  private final long[] hashes;

  private final double[] values;
  private final double[] oldValues;

  private Arrivals(List<Part> went, int features) {
    this.went = went;
    places = new long[went.stream().mapToInt(part -> part.rows.cardinality()).sum()];
    hashes = new long[places.length];
    values = new double[features];
    oldValues = new double[features];
    for (int part = 0, i = 0; part < went.size(); part++) {
      Rows piece = went.get(part).piece;
      BitSet rows = went.get(part).rows;
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1), i++) {
        places[i] = (long) part << Integer.SIZE | row;
        hashes[i] = hash(piece.id(row), piece.time(row)) | i;
      }
    }
    Arrays.sort(hashes);
  }

  /** Of those with an event time before {@code before}. Both lists have the same features. */
  static List<Part> find(List<LiveRows> earlier, List<LiveRows> now, long before, int features) {
    List<Part> came = onlyIn(now, earlier, Long.MIN_VALUE, before);
    long oldest = came.stream().mapToLong(part -> part.piece.earliest()).min().orElse(before);
    List<Part> went = onlyIn(earlier, now, oldest, before);
    if (!went.isEmpty()) {
      came.forEach(new Arrivals(went, features)::dropUnchanged);
    }
    return came;
  }

  /** The rows between two times that are live in one list, and not in the other. */
  private static List<Part> onlyIn(
      List<LiveRows> one, List<LiveRows> other, long since, long until) {
    Map<String, LiveRows> others = Maps.uniqueIndex(other, piece -> piece.rows().name());
    List<Part> parts = new ArrayList<>();
    for (LiveRows piece : one) {
      if (since >= until || piece.rows().earliest() >= until) {
        continue;
      }
      LiveRows same = others.get(piece.rows().name());
      BitSet rows = new BitSet();
      if (same == null) {
        rows.set(0, piece.rows().count());
      } else {
        rows.or(same.dead());
      }
      rows.andNot(piece.dead());
      BitSet between = between(piece.rows(), rows, since, until);
      if (!between.isEmpty()) {
        parts.add(new Part(piece.rows().given(), between));
      }
    }
    return parts;
  }

  /** Those of some rows whose event time is at or after one time, and before another. */
  static BitSet between(Rows piece, BitSet rows, long since, long until) {
    if (rows.cardinality() > piece.count() / SPARSE) {
      BitSet between = piece.between(since, until);
      between.and(rows);
      return between;
    }
    BitSet between = new BitSet();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      long time = piece.time(row);
      between.set(row, time >= since && time < until);
    }
    return between;
  }

  private void dropUnchanged(Part came) {
    for (int row = came.rows.nextSetBit(0); row >= 0; row = came.rows.nextSetBit(row + 1)) {
      if (wasHeld(came.piece, row)) {
        came.rows.clear(row);
      }
    }
  }

  private boolean wasHeld(Rows piece, int row) {
    RecordId id = piece.id(row);
    long time = piece.time(row);
    long hash = hash(id, time);
    int found = Arrays.binarySearch(hashes, hash);
    for (int i = found < 0 ? -1 - found : found;
        i < hashes.length && (hashes[i] & HIGH) == hash;
        i++) {
      long place = places[(int) hashes[i]];
      Rows old = went.get((int) (place >>> Integer.SIZE)).piece;
      if (old.time((int) place) == time && old.id((int) place).equals(id)) {
        piece.read(row, 1, values);
        old.read((int) place, 1, oldValues);
        return sameValues();
      }
    }
    return false;
  }

  /** Two empty values are the same, and so are the two zeros. */
  private boolean sameValues() {
    for (int f = 0; f < values.length; f++) {
      if (values[f] != oldValues[f] && !(Double.isNaN(values[f]) && Double.isNaN(oldValues[f]))) {
        return false;
      }
    }
    return true;
  }

  private static long hash(RecordId id, long time) {
    long hash = time;
    for (int i = 0; i < id.bytes().size(); i++) {
      hash = (hash ^ id.bytes().byteAt(i)) * 0x9E3779B97F4A7C15L;
    }
    return hash & HIGH;
  }
}
