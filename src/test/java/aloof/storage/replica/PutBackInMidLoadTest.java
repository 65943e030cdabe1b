package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.storage.load.Load;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All machines go back to a moment when a load was open, after they have confirmed its pieces. With
 * some seeds the commit reaches the last member to start before the others begin a new history.
 */
class PutBackInMidLoadTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);

  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "0,3", "1,3", "2,3", "3,3", "4,3", "5,3"})
  void aLoadWithNoCopyLeftFailsAndCanBeRepeated(int seed, int machines) {
    SimBank bank = new SimBank(seed, machines, SCHEMA).bundling(seed % 2 == 0);
    Load load = bank.client.load("day");
    load.add(bank.batch(bank.rows(0, 100, 1)));
    bank.steps.beforeNext(CatalogCommand::hasCommit, bank.copyMembers());

    assertThrows(Unavailable.class, load::commit);

    bank.assertHolds(Map.of());
    assertEquals(100, bank.load(bank.client, "day", bank.rows(0, 100, 1)).getAdded());
    bank.assertHolds(bank.rows(0, 100, 1));
  }

  @ParameterizedTest
  @CsvSource({"0,2", "0,3", "1,3", "2,3", "3,3", "4,3", "5,3"})
  void aLoadWithOneCopyLeftCommitsWithTwo(int seed, int machines) {
    SimBank bank = new SimBank(seed, machines, SCHEMA).bundling(seed % 2 == 0);
    Load load = bank.client.load("day");
    load.add(bank.batch(bank.rows(0, 100, 1)));
    bank.steps.beforeNext(
        CatalogCommand::hasCommit,
        () -> {
          // The moment at which only the first machine had stored the pieces.
          bank.disks.tailMap(bank.name(1)).values().forEach(disk -> disk.restore(Map.of()));
          bank.copyMembers().run();
        });

    load.commit();

    assertFalse(bank.copies().isEmpty());
    for (String file : bank.copies().keySet()) {
      long copies = bank.disks.values().stream().filter(disk -> disk.holdsDurably(file)).count();
      assertTrue(copies >= 2 || file.endsWith(".tmp"), file);
    }
    bank.assertHolds(bank.rows(0, 100, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void anUndoWritesItsPiecesAgain(int seed) {
    SimBank bank = new SimBank(seed, 3, SCHEMA).bundling(false);
    bank.load(bank.rows(0, 100, 1));
    bank.load(bank.client, "wrong", bank.rows(0, 100, 2));
    // The second step is the undo's beginning, handled.
    bank.steps.strikeAfter(
        2, _ -> bank.steps.beforeNext(CatalogCommand::hasCommit, bank.copyMembers()));
    var before = bank.process(bank.name(0));

    bank.client.undo("wrong");

    assertTrue(before.crashed());
    bank.assertHolds(bank.rows(0, 100, 1));
  }
}
