package aloof.index.build;

import aloof.model.LiveRows;
import aloof.model.Rows;
import com.google.common.primitives.Ints;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gives each row of each piece an int, its reference. Pieces are only ever appended, so a reference
 * means the same record at every snapshot. Safe for many threads.
 */
public final class RowNumbering {
  /** Each piece's first reference, by its name. */
  private final Map<String, Integer> starts = new LinkedHashMap<>();

  private int size;

  /** A snapshot's rows. Its new pieces are numbered in the order given. */
  public synchronized RowRefs at(List<LiveRows> snapshot) {
    SortedMap<Integer, LiveRows> pieces = new TreeMap<>();
    for (LiveRows piece : snapshot) {
      // A piece loaded again with the same content may share its name with a dead one.
      if (piece.count() > 0 && pieces.put(start(piece.rows()), piece) != null) {
        throw new IllegalStateException("two live pieces share a name");
      }
    }
    return new RowRefs(pieces);
  }

  private int start(Rows piece) {
    if (starts.putIfAbsent(piece.name(), size) == null) {
      size = Math.addExact(size, piece.count());
    }
    return Objects.requireNonNull(starts.get(piece.name()));
  }

  /** Whether most numbers or names would belong to pieces that a snapshot no longer has. */
  public synchronized boolean isSparse(List<LiveRows> snapshot) {
    long held = 0;
    long added = 0;
    for (LiveRows piece : snapshot) {
      held += piece.rows().count();
      added += starts.containsKey(piece.rows().name()) ? 0 : piece.rows().count();
    }
    return size + added > Math.min(2 * held, Integer.MAX_VALUE)
        || starts.size() > 4 * snapshot.size() + 4096;
  }

  /** The names of the pieces that have any of these references. */
  public synchronized Set<String> namesOf(BitSet refs) {
    Set<String> names = new HashSet<>();
    int end = size;
    for (var piece : List.copyOf(starts.entrySet()).reversed()) {
      if (!refs.get(piece.getValue(), end).isEmpty()) {
        names.add(piece.getKey());
      }
      end = piece.getValue();
    }
    return names;
  }

  public synchronized void write(ArrayWriter out) {
    out.number(size).ints(Ints.toArray(starts.values()));
    starts.keySet().forEach(out::text);
  }

  public static RowNumbering read(ArrayReader in) {
    RowNumbering numbering = new RowNumbering();
    numbering.size = in.number();
    for (int start : in.ints()) {
      numbering.starts.put(in.text(), start);
    }
    return numbering;
  }
}
