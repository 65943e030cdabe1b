package aloof.ingest;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.proto.LoadReceipt;
import aloof.storage.replica.TestBank;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plays overlapping, repeated and out-of-order files of changes, bad and mended rows, changes by
 * hand, expiries, undos and changes of schema. The bank holds what its standing changes give.
 */
class ChangeStoriesTest {
  private static final int IDS = 3;
  private static final int DAYS = 3;

  /** A row of the source's log. Its values are its version and minus that. */
  private record Change(int id, int version, int day, boolean deletes) {
    String csv(boolean bad) {
      return "%d,%s,%d,7,%s,%d,%s\n"
          .formatted(id, bad ? "BAD" : version, -version, start(day), version, deletes ? "d" : "u");
    }
  }

  /** The rules of docs/changes.md, for a source that never gives one version to two rows. */
  private static final class Model {
    final Map<Integer, Change> records = new TreeMap<>();
    final Map<Integer, Integer> versions = new HashMap<>();

    void offer(Change row) {
      if (row.version > versions.getOrDefault(row.id, 0)) {
        versions.put(row.id, row.version);
        records.compute(row.id, (_, _) -> row.deletes ? null : row);
      }
    }
  }

  @TempDir Path dir;
  private final Multiset<String> seen = HashMultiset.create();

  private static Instant start(int day) {
    return Instant.parse("2027-01-01T00:00:00Z").plusSeconds(86_400L * day);
  }

  private final class Story {
    final Random dice;
    final TestBank bank = new TestBank(Scanned.AB);
    final List<Change> log = new ArrayList<>();
    final List<LoadReceipt> receipts = new ArrayList<>();
    final List<Consumer<Model>> effects = new ArrayList<>();
    final List<String> told = new ArrayList<>();

    /** Each mended rejects file, with its rows. */
    final List<Map.Entry<String, List<Change>>> mended = new ArrayList<>();

    int schema = 1;

    Story(int seed) {
      dice = new Random(seed);
      told.add("seed " + seed);
      for (int version = 1; version <= 12; version++) {
        log.add(new Change(dice.nextInt(IDS), version, dice.nextInt(DAYS), dice.nextInt(4) == 0));
      }
    }

    void step() throws IOException {
      switch (dice.nextInt(receipts.isEmpty() ? 1 : 14)) {
        case 0, 1, 2, 3 -> loadSlice();
        case 4 -> loadMended();
        case 5 -> expire(dice.nextInt(1, DAYS + 1));
        case 6 -> correct(new Change(dice.nextInt(IDS), 100 + told.size(), DAYS - 1, false));
        case 7 -> changeSchema();
        case 8 -> bank.client().compact();
        default -> undo(receipts.get(Math.max(0, receipts.size() - 1 - dice.nextInt(4))));
      }
      var model = new Model();
      for (int at = 0; at < receipts.size(); at++) {
        if (stands(receipts.get(at))) {
          effects.get(at).accept(model);
        }
      }
      Map<Integer, List<Double>> expected = new TreeMap<>();
      model.records.forEach(
          (id, row) -> expected.put(id, List.of(1.0 * row.version, -1.0 * row.version)));
      assertEquals(expected, bank.records(), () -> String.join("\n", told));
    }

    boolean stands(LoadReceipt change) {
      return receipts.stream()
          .noneMatch(undo -> undo.getUndoes() == change.getPosition() && stands(undo));
    }

    void add(String kind, Object what, LoadReceipt receipt, Consumer<Model> effect) {
      seen.add(kind);
      told.add(receipt.getPosition() + ": " + kind + " " + what);
      receipts.add(receipt);
      effects.add(effect);
    }

    LoadReceipt load(String csv, Versioning versioning) throws IOException {
      var file = new InputFiles(List.of(Files.writeString(dir.resolve("in.csv"), csv)));
      Files.deleteIfExists(dir.resolve("bad.csv"));
      var options =
          new LoadOptions(
              Scanned.options("timeColumn", "at"), false, false, false, dir.resolve("bad.csv"));
      return new Loader(bank.client(), LoadKeys.random(), Listener.SILENT)
          .files(file, dir, options.with(versioning))
          .stored();
    }

    void loadChanges(String kind, String csv, List<Change> good) throws IOException {
      LoadReceipt receipt = load(csv, new Versioning("v", "op", null));
      seen.add("passed over", (int) receipt.getPassedOver());
      add(kind, good, receipt, model -> good.forEach(model::offer));
    }

    void loadSlice() throws IOException {
      int from = dice.nextInt(log.size());
      var rows =
          new ArrayList<>(log.subList(from, Math.min(log.size(), from + dice.nextInt(1, 5))));
      Collections.shuffle(rows, dice);
      Change bad =
          rows.stream()
              .filter(row -> !row.deletes && dice.nextInt(6) == 0)
              .findFirst()
              .orElse(null);
      loadChanges(
          "file",
          rows.stream()
              .map(row -> row.csv(row.equals(bad)))
              .collect(joining("", "id,a,b,c,at,v,op\n", "")),
          rows.stream().filter(row -> !row.equals(bad)).toList());
      if (bad != null) {
        String rejects = Files.readString(dir.resolve("bad.csv"));
        mended.add(Map.entry(rejects.replace("BAD", "" + bad.version), List.of(bad)));
      }
    }

    void loadMended() throws IOException {
      if (!mended.isEmpty()) {
        var file = mended.get(dice.nextInt(mended.size()));
        loadChanges("mended", file.getKey(), file.getValue());
      }
    }

    void correct(Change row) throws IOException {
      LoadReceipt receipt = load("id,a,b,c,at,v,op\n" + row.csv(false), Versioning.PLAIN);
      add("by hand", row, receipt, model -> model.records.put(row.id, row));
    }

    void expire(int day) {
      add(
          "expiry",
          day,
          bank.client().expire(start(day)),
          model -> model.records.values().removeIf(row -> row.day < day));
    }

    /** A third feature is announced, and then withdrawn for changes of the order. */
    void changeSchema() {
      if (++schema == 2) {
        bank.announce(Scanned.schema(false, "a", "b", "c"));
      } else {
        bank.putInForce(schema, schema % 2 == 0 ? Scanned.AB : Scanned.schema(false, "b", "a"));
      }
      seen.add("schema");
      told.add("schema " + schema);
    }

    void undo(LoadReceipt change) {
      try {
        var undone = bank.client().undo(change.getKey());
        if (!undone.repeated()) {
          String kind = change.getUndoes() > 0 ? "undo of an undo" : "undo";
          add(kind, change.getPosition(), undone.receipt(), _ -> {});
        }
      } catch (Refusal _) {
        seen.add("refused undo");
      }
    }
  }

  @Test
  void theBankHoldsWhatItsStandingChangesGive() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("stories", 100); seed++) {
      var story = new Story(seed);
      for (int step = 0; step < 30; step++) {
        story.step();
      }
    }
    assertEquals(9, seen.elementSet().size(), seen::toString);
    assertTrue(seen.entrySet().stream().allMatch(kind -> kind.getCount() >= 20), seen::toString);
  }
}
