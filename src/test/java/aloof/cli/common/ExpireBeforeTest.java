package aloof.cli.common;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.LoadReceipt;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.storage.replica.TestBank;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A load's expiry happens once, however often its job is repeated. */
class ExpireBeforeTest {
  private static final ExpireBefore EXPIRY = new ExpireBefore(Instant.ofEpochMilli(100));

  private final TestBank bank =
      new TestBank(new Schema(List.of(new Schema.Feature("a", 1)), false));
  private final BankClient client = bank.client();
  private final List<LoadReceipt> confirmed = new ArrayList<>();

  private LoadReceipt load(long id, long millis) {
    try (Load load = client.load("load-" + id)) {
      load.add(new Batch(1, new long[] {id}, null, new float[] {1}, null, new long[] {millis}));
      return load.commit();
    }
  }

  @Test
  void aRepeatSparesWhatWasLoadedOrBroughtBackSince() {
    load(1, 50);
    LoadReceipt night = load(2, 200);
    EXPIRY.after(night, Optional.empty(), client, confirmed::add);
    assertEquals(Set.of(2), bank.records().keySet());
    LoadReceipt first = confirmed.getFirst();

    load(3, 60);
    assertTrue(
        EXPIRY.after(night, Optional.empty(), client, confirmed::add).contains(first.getKey()));
    assertEquals(Set.of(2, 3), bank.records().keySet());
    assertEquals(List.of(first, first), confirmed);

    client.undo(first.getKey());
    // A job may take its time from the day on which it runs.
    var later = new ExpireBefore(Instant.ofEpochMilli(150));
    assertTrue(later.after(night, Optional.empty(), client, confirmed::add).contains("undone"));
    assertEquals(Set.of(1, 2, 3), bank.records().keySet());
  }

  @Test
  void aRepeatMakesUpForATryThatDiedBeforeItsExpiry() {
    EXPIRY.run(client, confirmed::add);
    load(1, 50);
    LoadReceipt night = load(2, 200);
    load(3, 300);
    EXPIRY.after(night, Optional.empty(), client, confirmed::add);
    assertEquals(Set.of(2, 3), bank.records().keySet());
  }

  @Test
  void anExpiryThatWasMadeUpByHandCountsAsTheLoads() {
    LoadReceipt night = load(2, 200);
    EXPIRY.run(client, confirmed::add);
    load(3, 60);
    EXPIRY.after(night, Optional.empty(), client, confirmed::add);
    assertEquals(Set.of(2, 3), bank.records().keySet());
  }

  /** Its key was random, and a date began in UTC. */
  @Test
  void soDoesAnyThatFollowedTheLoadOfAnEarlierRelease() {
    LoadReceipt night = load(2, 200).toBuilder().setPieceFormat(2).build();
    client.expire(Instant.ofEpochMilli(101));
    load(3, 60);
    EXPIRY.after(night, Optional.empty(), client, confirmed::add);
    assertEquals(Set.of(2, 3), bank.records().keySet());
  }
}
