package aloof.storage.piece;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.RecordId;
import aloof.model.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IdJoinTest {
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
