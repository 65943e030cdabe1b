package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.sim.SimProcess;
import aloof.storage.replica.SimBank.Row;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A compaction or an expiry outlives a put-back of all members. It reaches the last member to start
 * before the others begin a new history: by chance in the first test, and by design in the others.
 */
class PutBackInMidUpkeepTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);

  /** Leaves the nodes about to send such a command again. */
  private static void compactUntil(SimBank bank, Predicate<CatalogCommand> kind) {
    bank.steps.withhold = kind;
    bank.client.endUndo();
    SimProcess operator = bank.sim.process("operator");
    operator.start("compact", bank.client(operator)::compact);
    bank.sim.runFor(Duration.ofSeconds(2));
    assertFalse(bank.steps.withheld.isEmpty());
    operator.crash();
    bank.steps.withhold = _ -> false;
  }

  private static void commitNextAfter(SimBank bank, long revision) {
    bank.steps.beforeNext(
        CatalogCommand::hasCommit,
        () -> {
          while (bank.bank().head().getRevision() < revision) {
            bank.bank().skipTo(0);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12, 17, 21, 22})
  void aCompactionErasesNothingForALostDeletion(int seed) {
    SimBank bank = new SimBank(seed, 6, SCHEMA).bundling(false);
    bank.load(bank.rows(0, 400, 1));
    Runnable putBack = bank.copyMembers();
    bank.delete(bank.rows(0, 400, 1).keySet());
    compactUntil(bank, CatalogCommand::hasBeginCompactions);

    putBack.run();

    bank.awaitHealthy();
    bank.assertHolds(bank.rows(0, 400, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void norIfALoadHasTakenItsRevision(int seed) {
    SimBank bank = new SimBank(seed, 6, SCHEMA).bundling(false);
    bank.load(bank.rows(0, 400, 1));
    Runnable putBack = bank.copyMembers();
    long revision = bank.bank().head().getRevision() + 50;
    commitNextAfter(bank, revision);
    long lost = bank.delete(bank.rows(0, 400, 1).keySet()).getPosition();
    bank.disks.keySet().forEach(node -> bank.assertReads(Map.of(), node, lost));

    bank.hideRestarts();
    putBack.run();
    commitNextAfter(bank, revision);
    bank.load(bank.rows(400, 800, 1));
    bank.endUndoAndCompact();

    bank.bank().beginHistory();
    bank.awaitHealthy();
    bank.assertHolds(bank.rows(0, 800, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aCompactionDoesNotTradeThreeCopiesForOne(int seed) {
    SimBank bank = new SimBank(seed, 4, SCHEMA).bundling(false);
    bank.load(bank.rows(0, 400, 1));
    bank.delete(bank.rows(0, 300, 1).keySet());
    String outliving = bank.name(3);
    var images = Maps.toMap(bank.disks.headMap(outliving).keySet(), n -> bank.disks.get(n).image());
    compactUntil(bank, CatalogCommand::hasSwaps);

    // The moment at which the tickets were open, and no member had stored a new piece.
    images.forEach((member, image) -> bank.disks.get(member).restore(image));
    bank.bank().catchUp();
    CatalogHead copied = bank.bank().head();
    bank.hideRestarts();
    bank.copyMembers().run();
    assertTrue(
        bank.sim.runUntil(
            () ->
                bank.bank().head().getRevision() > copied.getRevision()
                    && bank.bank().head().getOpenTicketsCount() < copied.getOpenTicketsCount(),
            Duration.ofMinutes(1)));
    bank.replaceDisk(outliving, Map.of());

    bank.assertHolds(bank.rows(300, 400, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anExpiryCountsAgain(int seed) {
    SimBank bank = new SimBank(seed, 3, SCHEMA);
    Row old = new Row(List.of(1.0, 1.0), 1);
    bank.load(Map.of(bank.id(1), old));
    Runnable putBack = bank.copyMembers();
    long counted = bank.load(Map.of(bank.id(2), old, bank.id(3), old)).getPosition();
    bank.steps.beforeNext(
        CatalogCommand::hasExpire,
        () -> {
          bank.hideRestarts();
          putBack.run();
          assertEquals(counted, bank.load(bank.rows(7, 9, 1)).getPosition());
        });

    assertEquals(1, bank.client.expire(Instant.ofEpochMilli(9)).getRows());
  }
}
