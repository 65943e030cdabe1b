package aloof.storage.piece;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IdJoinTest {
  /** Pieces come and go and lose rows, under joins that remember the earlier ones. */
  @Test
  void whatIsRememberedChangesNoMatch() {
    Random random = new Random(1);
    Schema schema = Schema.numbered(1, false);
    List<Piece> pieces = new ArrayList<>();
    Map<String, Piece> whole = new HashMap<>();
    var shared = new SharedIds();
    var stored = new StoredKeys();
    for (int step = 0; step < 150; step++) {
      Map<RecordId, double[]> rows = new HashMap<>();
      random
          .longs(10L << random.nextInt(10), 0, 50_000)
          .forEach(id -> rows.put(RecordId.of(IdKeys.mix(id)), new double[1]));
      pieces.addFirst(TestPieces.open(TestPieces.encode(schema, rows)));
      whole.put(pieces.getFirst().name(), pieces.getFirst());
      if (pieces.size() > 8) {
        pieces.remove(random.nextInt(1, pieces.size()));
      }
      if (step % 3 == 0) {
        stored.prepare(pieces);
      }
      int changed = random.nextInt(pieces.size());
      BitSet erased = new BitSet();
      int count = pieces.get(changed).count();
      random.ints(count / 3, 0, count).forEach(erased::set);
      pieces.set(
          changed, whole.get(pieces.get(changed).name()).without(ErasedRows.of(erased), _ -> {}));

      Map<RecordId, List<Integer>> last = new HashMap<>();
      Set<List<Integer>> expected = new HashSet<>();
      for (int p = 0; p < pieces.size(); p++) {
        for (int row : pieces.get(p).present().stream().toArray()) {
          List<Integer> earlier = last.put(pieces.get(p).id(row), List.of(p, row));
          if (earlier != null) {
            expected.add(List.of(earlier.get(0), earlier.get(1), p, row));
          }
        }
      }
      Set<List<Integer>> found = new HashSet<>();
      shared.join(pieces, (a, b, c, d) -> found.add(List.of(a, b, c, d)));
      assertEquals(expected, found, "step " + step);

      found.clear();
      IdJoin.run(pieces, 1, stored, (a, b, c, d) -> found.add(List.of(a, b, c, d)));
      expected.removeIf(match -> match.getFirst() != 0);
      found.removeIf(match -> match.getFirst() != 0);
      assertEquals(expected, found, "step " + step);

      List<Piece> others = List.copyOf(pieces.subList(1, pieces.size()));
      for (int turn = 0; turn < 2; turn++) {
        BitSet sharing = stored.sharing(pieces.subList(0, 1), others);
        expected.forEach(match -> assertTrue(sharing.get(match.get(2) - 1)));
        // It may build the filter anew, and of fewer pieces.
        stored.prepare(pieces.subList(0, 1));
      }
    }
  }

  @Test
  void printsFindEveryKeyHoweverTheKeysAreSpread() {
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      int shifts = 1 + random.nextInt(64);
      long[] keys =
          random.longs(1 << random.nextInt(13)).map(key -> key >> random.nextInt(shifts)).toArray();
      keys[0] = round % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
      Arrays.sort(keys);
      KeyPrints prints = KeyPrints.of(keys, new BitSet());
      for (int row = 0; row < keys.length; row++) {
        assertEquals(row, prints.next(keys[row], row));
        assertTrue(prints.start(keys[row]) <= row && row < prints.end(keys[row]));
      }
    }
  }

  /** Then it need remember no key that it has passed, however many are replaced. */
  @Test
  void itIsDoneWithEachKeyBeforeTheNext() {
    Map<RecordId, double[]> rows = new HashMap<>();
    new Random(1).longs(100).forEach(id -> rows.put(RecordId.of(id), new double[1]));
    Piece piece = TestPieces.open(TestPieces.encode(Schema.numbered(1, false), rows));
    List<List<Integer>> expected = new ArrayList<>();
    for (int row = 0; row < piece.count(); row++) {
      expected.addAll(List.of(List.of(0, row, 1, row), List.of(1, row, 2, row)));
    }
    List<List<Integer>> found = new ArrayList<>();
    IdJoin.run(List.of(piece, piece, piece), 3, (a, b, c, d) -> found.add(List.of(a, b, c, d)));
    assertEquals(expected, found);
  }

  @Test
  void agreesWithAMap() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Schema schema = Schema.numbered(1, seed % 4 == 0);
      List<Piece> pieces = new ArrayList<>();
      for (int count = 1 + random.nextInt(9); pieces.size() < count; ) {
        Map<RecordId, double[]> rows = new HashMap<>();
        long start = random.nextLong(-1500, 1500);
        int width = 1 << random.nextInt(13);
        for (int left = 1 + random.nextInt(800); left > 0; left--) {
          long id = start + random.nextInt(width);
          rows.put(schema.textIds() ? RecordId.of("t" + id) : RecordId.of(id), new double[1]);
        }
        pieces.add(TestPieces.open(TestPieces.encode(schema, rows)));
      }
      int leading = random.nextBoolean() ? pieces.size() : 1 + random.nextInt(pieces.size());

      Map<RecordId, List<Integer>> last = new HashMap<>();
      Set<List<Integer>> expected = new HashSet<>();
      for (int p = 0; p < pieces.size(); p++) {
        for (int row = 0; row < pieces.get(p).count(); row++) {
          RecordId id = pieces.get(p).id(row);
          if (p < leading || last.containsKey(id)) {
            List<Integer> earlier = last.put(id, List.of(p, row));
            if (earlier != null) {
              expected.add(List.of(earlier.get(0), earlier.get(1), p, row));
            }
          }
        }
      }
      Set<List<Integer>> found = new HashSet<>();
      IdJoin.run(
          pieces,
          leading,
          (earlier, earlierRow, p, row) -> {
            if (last.containsKey(pieces.get(p).id(row))) {
              found.add(List.of(earlier, earlierRow, p, row));
            }
          });
      assertEquals(expected, found, "seed " + seed);
    }
  }
}
