package aloof.solve.proof;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.solve.proof.Part.PieceId;
import aloof.solve.proof.Part.Role;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongHashSet;

/**
 * The {@link Part}s that one partition's records have in all proofs, by rising handle, at 32 bytes
 * each. Each part is true by itself, so any copy of the table is safe to use, however old.
 * Immutable.
 */
final class ProofTable {
  static final ProofTable EMPTY = new ProofTable(List.of(), new long[0], Age.NEW);

  /**
   * A part goes once this many snapshots in a row had no use for it, which outlasts their reruns.
   */
  private static final int MOST_IDLE = 32;

  // A part's words. Its place holds, from the top: piece, row, role and idle snapshots.
  private static final int WORDS = 4;
  private static final int PLACE = 1;
  private static final int PRINT = 2;
  private static final int VALUE = 3;
  private static final int ROLE_SHIFT = 6;
  private static final int ROW_SHIFT = 9;
  private static final int PIECE_SHIFT = 40;
  private static final long IDLE = (1 << ROLE_SHIFT) - 1;

  /** The two kinds of witness differ only below this, so that no row counts twice in a proof. */
  private static final int KEY_SHIFT = ROLE_SHIFT + 1;

  /** All that have been searched for moved rows, whether or not they have any part. */
  final List<PieceId> pieces;

  private final long[] words;

  /**
   * @param snapshot the one at which its parts last aged
   * @param unseen how many in a row, up to that one, have checked only the groups' proofs
   */
  private record Age(long snapshot, long unseen) {
    static final Age NEW = new Age(0, 0);
  }

  private final Age age;

  private ProofTable(List<PieceId> pieces, long[] words, Age age) {
    this.pieces = pieces;
    this.words = words;
    this.age = age;
  }

  int size() {
    return words.length / WORDS;
  }

  long handle(int part) {
    return words[part * WORDS];
  }

  int piece(int part) {
    return (int) (words[part * WORDS + PLACE] >>> PIECE_SHIFT);
  }

  int row(int part) {
    return (int) (words[part * WORDS + PLACE] >>> ROW_SHIFT) & Integer.MAX_VALUE;
  }

  Role role(int part) {
    return roleAt(words[part * WORDS + PLACE]);
  }

  private static Role roleAt(long place) {
    return Role.ALL.get((int) (place >>> ROLE_SHIFT) & 7);
  }

  int idle(int part) {
    return (int) (words[part * WORDS + PLACE] & IDLE);
  }

  long print(int part) {
    return words[part * WORDS + PRINT];
  }

  long value(int part) {
    return words[part * WORDS + VALUE];
  }

  /** The first part whose handle follows this one, or the size. */
  int after(long handle) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (handle(middle) <= handle) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * With more pieces and parts. A later part replaces an earlier one of its proof, row and role.
   */
  ProofTable with(List<PieceId> searched, List<Part> more) {
    Map<PieceId, Integer> numbers = new LinkedHashMap<>();
    Iterables.concat(pieces, searched).forEach(piece -> numbers.putIfAbsent(piece, numbers.size()));
    long[][] added = new long[more.size()][];
    for (int i = 0; i < added.length; i++) {
      Part part = more.get(i);
      long piece = numbers.computeIfAbsent(part.piece(), _ -> numbers.size());
      long role = Role.ALL.indexOf(part.role());
      added[i] =
          new long[] {
            part.handle(),
            piece << PIECE_SHIFT | (long) part.row() << ROW_SHIFT | role << ROLE_SHIFT,
            part.print(),
            part.value()
          };
    }
    Arrays.sort(added, (a, b) -> compare(a, 0, b));
    return new ProofTable(
        List.copyOf(numbers.keySet()), added.length == 0 ? words : merge(added), age);
  }

  private long[] merge(long[][] added) {
    long[] merged = new long[words.length + added.length * WORDS];
    int from = 0;
    int to = 0;
    for (long[] part : added) {
      int end = from;
      while (end < words.length && compare(words, end, part) <= 0) {
        end += WORDS;
      }
      System.arraycopy(words, from, merged, to, end - from);
      to += end - from;
      from = end;
      to -= to > 0 && compare(merged, to - WORDS, part) == 0 ? WORDS : 0;
      System.arraycopy(part, 0, merged, to, WORDS);
      to += WORDS;
    }
    System.arraycopy(words, from, merged, to, words.length - from);
    return fitted(merged, to + words.length - from);
  }

  private static int compare(long[] parts, int at, long[] other) {
    int order =
        parts[at] != other[0]
            ? Long.compare(parts[at], other[0])
            : Long.compare(parts[at + PLACE] >>> KEY_SHIFT, other[PLACE] >>> KEY_SHIFT);
    return order == 0 && roleAt(other[PLACE]) == Role.RING
        ? Long.compare(parts[at + VALUE], other[VALUE])
        : order;
  }

  private static long[] fitted(long[] words, int length) {
    return length == words.length ? words : Arrays.copyOf(words, length);
  }

  /**
   * Renews the parts that a run has used. The others age, once for each newer snapshot. Those that
   * a run hasn't checked age only at the next that does, so that they are still followed until
   * then, but they go as soon.
   */
  ProofTable aged(long snapshot, boolean checkedAll, IntPredicate used) {
    int step = snapshot > age.snapshot ? 1 : 0;
    long unseen = snapshot < age.snapshot ? 0 : age.unseen + step;
    // Without any part that waits, the count would only shorten the lives of later ones.
    boolean[] waiting = {false};
    long[] kept =
        withPlaces(
            part -> {
              long place = words[part * WORDS + PLACE];
              if (used.test(part)) {
                return place & ~IDLE;
              }
              Role role = roleAt(place);
              boolean alwaysChecked = role.isInGroup() || role == Role.HINT;
              long steps = alwaysChecked ? step : unseen;
              if (idle(part) + steps > MOST_IDLE) {
                return -1;
              }
              if (alwaysChecked || checkedAll) {
                return place + steps;
              }
              waiting[0] = true;
              return place;
            });
    Age now = snapshot < age.snapshot ? age : new Age(snapshot, waiting[0] ? unseen : 0);
    return now.equals(age) && Arrays.equals(kept, words) ? this : new ProofTable(pieces, kept, now);
  }

  /** Adds the handles of the groups that it has members of. */
  void addGroups(LongHashSet handles) {
    for (int part = 0; part < size(); part++) {
      if (role(part).isInGroup()) {
        handles.add(handle(part));
      }
    }
  }

  /** The parts of some proofs, by their rising handles. */
  ProofTable only(long[] handles) {
    var kept = new LongArrayList();
    for (long handle : handles) {
      for (int part = after(handle - 1); part < size() && handle(part) == handle; part++) {
        kept.add(words, part * WORDS, WORDS);
      }
    }
    return new ProofTable(pieces, kept.toArray(), age);
  }

  /** Without some pieces, and without some parts of the others. */
  ProofTable without(Predicate<PieceId> gone, IntPredicate erased) {
    List<PieceId> left = new ArrayList<>();
    long[] numbers = new long[pieces.size()];
    for (int piece = 0; piece < numbers.length; piece++) {
      numbers[piece] = gone.test(pieces.get(piece)) ? -1 : left.size();
      if (numbers[piece] >= 0) {
        left.add(pieces.get(piece));
      }
    }
    long[] kept =
        withPlaces(
            part ->
                numbers[piece(part)] < 0 || erased.test(part)
                    ? -1
                    : words[part * WORDS + PLACE]
                        + ((numbers[piece(part)] - piece(part)) << PIECE_SHIFT));
    return new ProofTable(left, kept, age);
  }

  /** Gives each part a new place, or -1 to drop it. */
  private long[] withPlaces(IntToLongFunction places) {
    long[] kept = new long[words.length];
    int to = 0;
    for (int part = 0; part < size(); part++) {
      long place = places.applyAsLong(part);
      if (place != -1) {
        System.arraycopy(words, part * WORDS, kept, to, WORDS);
        kept[to + PLACE] = place;
        to += WORDS;
      }
    }
    return fitted(kept, to);
  }

  ArrayWriter write(ArrayWriter out) {
    out.number(pieces.size());
    pieces.forEach(piece -> out.text(piece.schema()).text(piece.name()));
    return out.longs(words).longs(new long[] {age.snapshot, age.unseen});
  }

  static ProofTable read(ArrayReader in) {
    List<PieceId> pieces =
        Stream.generate(() -> new PieceId(in.text(), in.text())).limit(in.number()).toList();
    long[] words = in.longs();
    // Up to 0.6.0 there was only the snapshot.
    long[] age = Arrays.copyOf(in.longs(), 2);
    return new ProofTable(pieces, words, new Age(age[0], age[1]));
  }
}
