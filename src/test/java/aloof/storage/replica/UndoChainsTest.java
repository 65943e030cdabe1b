package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.LoadReceipt;
import aloof.storage.replica.SimBank.Row;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Whatever is undone, in whatever order, a bank holds what the changes that stand would give. */
class UndoChainsTest {
  private static final class Story {
    final SimBank bank = new SimBank(1, 1, Schema.numbered(1, false));
    final List<LoadReceipt> receipts = new ArrayList<>();
    final Map<Long, Consumer<Map<RecordId, Row>>> changes = new TreeMap<>();
    final List<String> told = new ArrayList<>();
    int undosOfUndos;

    void load(int id, long time) {
      var rows = Map.of(bank.id(id), new Row(List.of((double) receipts.size()), time));
      add("load " + id + " at " + time, bank.load(rows), held -> held.putAll(rows));
    }

    /** Only a stored id. Putting back a deletion that found nothing deletes nothing. */
    void delete(int id) {
      if (bank.read(bank.name(0), receipts.getLast().getPosition()).containsKey(bank.id(id))) {
        add("delete " + id, bank.delete(List.of(bank.id(id))), held -> held.remove(bank.id(id)));
      }
    }

    void expire(long before) {
      add(
          "expire before " + before,
          bank.client.expire(Instant.ofEpochMilli(before)),
          held -> held.values().removeIf(row -> row.time() < before));
    }

    void undo(LoadReceipt change) {
      try {
        var undone = bank.client.undo(change.getKey());
        if (!undone.repeated()) {
          add("undo " + change.getPosition(), undone.receipt(), _ -> {});
          undosOfUndos += change.getUndoes() > 0 ? 1 : 0;
        }
      } catch (Refusal _) {
        // That changes nothing, and says why.
      }
    }

    void add(String what, LoadReceipt receipt, Consumer<Map<RecordId, Row>> change) {
      receipts.add(receipt);
      changes.put(receipt.getPosition(), change);
      told.add(receipt.getPosition() + ": " + what);
      Map<RecordId, Row> rows = new HashMap<>();
      changes.forEach(
          (position, step) -> {
            if (stands(position)) {
              step.accept(rows);
            }
          });
      Map<RecordId, List<Double>> values = new TreeMap<>();
      rows.forEach((id, row) -> values.put(id, row.values()));
      assertEquals(values, bank.read(bank.name(0), receipt.getPosition()), told::toString);
    }

    boolean stands(long position) {
      return receipts.stream()
          .noneMatch(undo -> undo.getUndoes() == position && stands(undo.getPosition()));
    }
  }

  @Test
  void anUndoIsRightOrRefused() {
    int undosOfUndos = 0;
    for (int seed = 0; seed < Integer.getInteger("stories", 400); seed++) {
      Random random = new Random(seed);
      Story story = new Story();
      story.load(0, 1);
      for (int step = 0; step < 24; step++) {
        int dice = random.nextInt(step < 3 ? 4 : 8 + seed % 3 * 10);
        if (dice < 2) {
          story.load(random.nextInt(2), random.nextInt(1, 4));
        } else if (dice == 2) {
          story.expire(random.nextInt(2, 4));
        } else if (dice == 3) {
          story.delete(random.nextInt(2));
        } else if (dice == 4) {
          story.bank.client.compact();
        } else {
          story.undo(story.receipts.get(random.nextInt(story.receipts.size())));
        }
      }
      undosOfUndos += story.undosOfUndos;
    }
    assertTrue(undosOfUndos > 400, "only " + undosOfUndos);
  }
}
