package aloof.index.build;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the rows of some pieces with one int, the reference. Pieces are only ever appended, so a
 * reference keeps its meaning from night to night.
 */
public final class RowRefs {
  public static final RowRefs NONE = new RowRefs(List.of(), new int[] {0}, new Rows[0]);

  private final List<String> names;
  private final int[] starts;

  /** Null where the snapshot no longer has the piece. */
  private final @Nullable Rows[] rows;

  private RowRefs(List<String> names, int[] starts, @Nullable Rows[] rows) {
    this.names = names;
    this.starts = starts;
    this.rows = rows;
  }

  /** These pieces as a snapshot holds them, followed by its new ones. */
  public RowRefs at(List<LiveRows> snapshot) {
    Map<String, Integer> places = new LinkedHashMap<>();
    names.forEach(name -> places.put(name, places.size()));
    int[] newStarts = Arrays.copyOf(starts, starts.length + snapshot.size());
    @Nullable Rows[] newRows = new Rows[names.size() + snapshot.size()];
    for (LiveRows piece : snapshot) {
      // A piece loaded again with the same content may share its name with a dead one.
      if (piece.count() == 0) {
        continue;
      }
      int place = places.computeIfAbsent(piece.rows().name(), _ -> places.size());
      if (newRows[place] != null) {
        throw new IllegalStateException("two live pieces share a name");
      }
      newRows[place] = piece.rows();
      newStarts[place + 1] = Math.addExact(newStarts[place], piece.rows().count());
    }
    return new RowRefs(
        List.copyOf(places.keySet()),
        Arrays.copyOf(newStarts, places.size() + 1),
        Arrays.copyOf(newRows, places.size()));
  }

  /** The references that the snapshot given to {@link #at} doesn't hold. */
  public BitSet dead(List<LiveRows> snapshot) {
    Map<String, BitSet> byName = new HashMap<>();
    snapshot.stream()
        .filter(piece -> piece.count() > 0)
        .forEach(piece -> byName.put(piece.rows().name(), piece.dead()));
    BitSet dead = new BitSet();
    for (int p = 0; p < rows.length; p++) {
      int start = starts[p];
      BitSet own = byName.get(names.get(p));
      if (own == null) {
        dead.set(start, starts[p + 1]);
      } else {
        own.stream().forEach(row -> dead.set(start + row));
      }
    }
    return dead;
  }

  /** One past the last reference. */
  public int size() {
    return starts[rows.length];
  }

  /** Rows in the pieces that the snapshot still has. */
  public long held() {
    return Arrays.stream(rows).mapToLong(piece -> piece == null ? 0 : piece.count()).sum();
  }

  /** The piece that has a reference. No piece is empty, so the starts differ. */
  int pieceOf(int ref) {
    int found = Arrays.binarySearch(starts, ref);
    return found >= 0 ? found : -found - 2;
  }

  int start(int piece) {
    return starts[piece];
  }

  Rows rows(int piece) {
    return Objects.requireNonNull(rows[piece]);
  }

  public double[] point(int ref, double[] scales) {
    int piece = pieceOf(ref);
    return rows(piece).scaled(ref - starts[piece], scales);
  }

  /** See {@link Rows#expect}. */
  public void expect(int ref) {
    int piece = pieceOf(ref);
    rows(piece).expect(ref - starts[piece]);
  }

  public RecordId id(int ref) {
    int piece = pieceOf(ref);
    return rows(piece).id(ref - starts[piece]);
  }
}
