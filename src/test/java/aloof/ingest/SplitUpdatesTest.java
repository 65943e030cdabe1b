package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.storage.replica.TestBank;
import aloof.testing.KnownBug;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two rows of an update are in different files. A row's values are its version. */
class SplitUpdatesTest {
  @TempDir Path dir;
  private TestBank bank = new TestBank(Scanned.AB);
  private LoadKeys keys = LoadKeys.random();
  private final List<String> notes = new ArrayList<>();

  private static String row(int id, int version, String action, String isUpdate) {
    return "%d,%d,%2$d,%2$d,%s,%s".formatted(id, version, action, isUpdate);
  }

  private static String insert(int id) {
    return row(id, 1, "INSERT", "FALSE");
  }

  private static String before(int id) {
    return row(id, 2, "DELETE", "TRUE");
  }

  private static String after(int id) {
    return row(id, 2, "INSERT", "TRUE");
  }

  private void load(String... rows) throws IOException {
    String csv = "id,a,b,v,METADATA$ACTION,METADATA$ISUPDATE\n" + String.join("\n", rows);
    new Loader(bank.client(), keys, notes::add)
        .files(
            new InputFiles(List.of(Files.writeString(dir.resolve("in.csv"), csv))),
            dir,
            LoadOptions.INGEST.with(new Versioning("v", "METADATA$ACTION", null)));
  }

  private Map<Integer, Integer> held() {
    return Maps.transformValues(bank.records(), values -> values.getFirst().intValue());
  }

  @Test
  void aRecordStaysUntilItsUpdateIsWholeHoweverOftenTheFilesCome() throws IOException {
    bank.store(1, 1, 1);
    load(insert(2), insert(3));
    for (int repeat = 0; repeat < 2; repeat++) {
      load(before(1), before(1), after(2), before(3), insert(4), before(4), before(9));
      assertEquals(Map.of(1, 1, 2, 2, 3, 1, 4, 1), held());
    }
    assertTrue(notes.toString().contains("3 updates have only their DELETE"), notes::toString);
    load(after(1), before(2), after(3), after(4), after(9));
    assertEquals(Map.of(1, 2, 2, 2, 3, 2, 4, 2, 9, 2), held());
  }

  @Test
  void aChangeOfTheIdMustComeInOneLoad() throws IOException {
    load(insert(1), insert(2));
    load(before(1));
    assertRefused("together", () -> load(after(11)));
    assertRefused("together", () -> load(after(11), before(2)));
    assertEquals(Map.of(1, 1, 2, 1), held());
    load(before(1), after(11));
    load(after(11));
    assertEquals(Map.of(2, 1, 11, 2), held());
  }

  @Test
  void alsoIfTheNewIdComesFirst() throws IOException {
    load(insert(1));
    load(after(11));
    assertRefused("together", () -> load(before(1)));
    load(before(1), after(11));
    assertEquals(Map.of(11, 2), held());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIsAmongMoreThanANoteHolds(boolean newIdsFirst) throws IOException {
    List<Integer> ids = IntStream.rangeClosed(1, 1000).boxed().toList();
    load(ids.stream().map(SplitUpdatesTest::insert).toArray(String[]::new));
    String[] first =
        ids.stream()
            .map(id -> "%d,1,1,%d,DELETE,TRUE".formatted(id, 1 + id))
            .toArray(String[]::new);
    String[] second =
        ids.stream()
            .map(id -> "%d,1,1,%d,INSERT,TRUE".formatted(-id, 1 + id))
            .toArray(String[]::new);
    load(newIdsFirst ? second : first);
    assertRefused("together", () -> load((newIdsFirst ? first : second)[0]));
    load(ObjectArrays.concat(first, second, String.class));
    assertEquals(Set.copyOf(Lists.transform(ids, id -> -id)), held().keySet());
  }

  @Test
  void orAnEarlierLoadOfOtherIdsIsUndone() throws IOException {
    load(insert(1), insert(2));
    load(row(2, 5, "DELETE", "TRUE"), row(22, 5, "INSERT", "TRUE"));
    String other = bank.client().loads(1).getFirst().getKey();
    load(before(1));
    bank.client().undo(other);
    assertRefused("together", () -> load(after(11)));
  }

  @Test
  void orALoadIsUndoneWhoseReplayStands() throws IOException {
    load(insert(1));
    load(before(1));
    String first = bank.client().loads(1).getFirst().getKey();
    load(before(1));
    bank.client().undo(first);
    assertRefused("together", () -> load(after(11)));
  }

  @Test
  void aChangeToAnIdWhoseDeletionCameLateIsAppliedByTheLoadOfBoth() throws IOException {
    load(insert(1), insert(7));
    String deletion = row(7, 2, "DELETE", "FALSE");
    String[] change = {row(1, 3, "DELETE", "TRUE"), row(7, 3, "INSERT", "TRUE")};
    load(change);
    load(deletion);
    load(ObjectArrays.concat(deletion, change));
    assertEquals(Map.of(7, 3), held());
  }

  @Test
  void aChangeToAnIdThatWasDeletedByHandIsRefusedUntilItIsMadePlain() throws IOException {
    load(insert(1), insert(7));
    bank.delete(7);
    assertRefused("ISUPDATE false", () -> load(before(1), after(7)));
    load(row(1, 2, "DELETE", "FALSE"), after(7));
    assertEquals(Map.of(7, 2), held());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeToAnIdThatWasDeletedByHandIsRefusedInTwoLoadsToo(boolean newIdFirst)
      throws IOException {
    load(insert(1), insert(7));
    bank.delete(7);
    load(newIdFirst ? after(7) : before(1));
    assertRefused("together", () -> load(newIdFirst ? before(1) : after(7)));
    assertRefused("ISUPDATE false", () -> load(before(1), after(7)));
    load(row(1, 2, "DELETE", "FALSE"), after(7));
    assertEquals(Map.of(7, 2), held());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butSuchAnIdsOwnUpdateMayBeSplit(boolean insertsFirst) throws IOException {
    load(insert(1), insert(7));
    bank.delete(7);
    String[] deletes = {before(1), before(7)};
    String[] inserts = {after(1), after(7)};
    for (int repeat = 0; repeat < 2; repeat++) {
      load(insertsFirst ? inserts : deletes);
      load(insertsFirst ? deletes : inserts);
      assertEquals(Map.of(1, 2, 7, 2), held());
    }
  }

  /** At 2, the updates change nothing that is stored. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void updatesOfAPlainLoadsRecordsMayBeCutAnywhere(int exported) throws IOException {
    bank.store(1, exported, exported);
    bank.store(7, exported, exported);
    load(before(1));
    load(after(1), before(7));
    load(after(7));
    assertEquals(Map.of(1, 2, 7, 2), held());
  }

  @Test
  void aDeletionIsNoRepeatOfAHalf() throws IOException {
    load(insert(1));
    keys = LoadKeys.given("day");
    load(before(1));
    load(before(1));
    assertRefused("other rows", () -> load(row(1, 2, "DELETE", "FALSE")));
  }

  @Test
  @KnownBug("clients5-split-updates-keep-old-id")
  void aChangeToAnIdWhoseDeletionComesLaterNeedsNoThirdLoad() throws IOException {
    load(insert(1), insert(7));
    load(row(1, 3, "DELETE", "TRUE"), row(7, 3, "INSERT", "TRUE"));
    load(row(7, 2, "DELETE", "FALSE"));
    assertEquals(Map.of(7, 3), held());
  }

  /** The versions are the rows' own times of change. */
  @Test
  @KnownBug("feeds-changed-id-leaves-old-record")
  void aChangeOfTheIdIsAlsoRefusedInTheLoadOfItsInsert() {
    assertRefused(
        "log's position", () -> load(insert(1), row(1, 1, "-U", ""), row(11, 2, "+U", "")));
  }

  /** The plain load is ahead of the stream. The source never had 1 and 7 at once. */
  @Test
  @KnownBug("data6-split-id-change-onto-deleted-id")
  void aChangeToAnIdThatAPlainLoadHasStoredEndsTheOldRecord() throws IOException {
    load(insert(1));
    bank.store(7, 2, 2);
    load(before(1), after(7));
    assertEquals(Map.of(7, 2), held());
  }

  /** The source has 7 too, and the other two halves are in the next file. */
  @Test
  @KnownBug("loads-record-is-gone-between-an-updates-halves")
  void aHalfUnderAnIdThatTheBankLacksEndsNoOtherRecord() throws IOException {
    load(insert(1));
    load(before(1), after(7));
    assertEquals(Map.of(1, 1, 7, 2), held());
  }

  @Test
  void orWhileTheOtherHalfIsBeingLoaded() throws IOException {
    load(insert(1));
    bank.beforeNextCommit(() -> assertDoesNotThrow(() -> load(before(1))));
    assertRefused("together", () -> load(after(11)));
  }

  @Test
  void anImageFromAfterUnderAnIdInUseExcusesNoneFromBefore() throws IOException {
    load(insert(1), insert(2));
    String[] cut = {row(1, 2, "update_postimage", ""), row(2, 2, "update_preimage", "")};
    assertRefused("2 has an image from before", () -> load(cut));
    load(
        Stream.concat(Stream.of(cut), Stream.of(row(1, 2, "-U", ""), row(2, 2, "+U", "")))
            .toArray(String[]::new));
    assertEquals(Map.of(1, 2, 2, 2), held());
  }

  @Test
  void butAnExportThatWasLoadedFirstMayHoldTheNewId() throws IOException {
    bank.store(11, 2, 2);
    load(row(1, 2, "-U", ""), row(11, 2, "+U", ""));
    assertEquals(Map.of(11, 2), held());
  }

  /** The versions are the rows' own times of change. */
  @Test
  void aChangeOfTheIdIsRefusedIfItsImageFromBeforeHasTheStoredVersion() throws IOException {
    load(insert(1), insert(2));
    assertRefused("log's position", () -> load(row(1, 1, "-U", ""), row(11, 2, "+U", "")));
    load(row(2, 1, "-U", ""), row(2, 2, "+U", ""), row(3, 1, "-U", ""), row(3, 2, "+U", ""));
    // A file that ends between two images.
    load(row(1, 1, "-U", ""), row(4, 1, "-U", ""), row(4, 3, "+U", ""));
    assertEquals(Map.of(1, 1, 2, 2, 3, 2, 4, 3), held());
  }

  /** Delta Lake marks none, and so this row is also how it spells a true deletion. */
  @Test
  @KnownBug("loads-record-is-gone-between-an-updates-halves")
  void aRecordStaysAfterAnUnmarkedFirstHalfToo() throws IOException {
    load(insert(1));
    load(row(1, 2, "DELETE", ""));
    assertEquals(Map.of(1, 1), held());
  }

  /** Each batch's files come in any order. After a refusal they are loaded together. */
  @Test
  void aStreamThatIsCutAnywhereEndsAsItsSource() throws IOException {
    int refused = 0;
    for (int seed = 0; seed < Integer.getInteger("stories", 60); seed++) {
      var dice = new Random(seed);
      bank = new TestBank(Scanned.AB);
      Map<Integer, Integer> source = new TreeMap<>(Map.of(1, 1, 2, 1, 3, 1, 4, 1));
      load(insert(1), insert(2), insert(3), insert(4));
      for (int version = 2; version <= 4; version++) {
        List<String> rows = new ArrayList<>();
        boolean changesIds = false;
        for (int id : List.copyOf(source.keySet())) {
          int next = dice.nextInt(8) == 0 ? id + 10 : id;
          changesIds |= next != id;
          rows.addAll(
              List.of(row(id, version, "DELETE", "TRUE"), row(next, version, "INSERT", "TRUE")));
          source.remove(id);
          source.put(next, version);
        }
        Collections.shuffle(rows, dice);
        String story = "seed " + seed + ": " + rows;
        try {
          for (List<String> file : Lists.partition(rows, dice.nextInt(1, 6))) {
            load(file.toArray(String[]::new));
            assertTrue(changesIds || held().keySet().equals(source.keySet()), story);
          }
        } catch (Refusal _) {
          assertTrue(changesIds, story);
          refused++;
          load(rows.toArray(String[]::new));
        }
        assertEquals(source, held(), story);
      }
    }
    assertTrue(refused > 20, "only " + refused);
  }
}
