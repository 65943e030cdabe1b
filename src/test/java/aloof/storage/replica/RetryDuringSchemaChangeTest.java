package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.LoadReceipt;
import aloof.proto.SchemaChange;
import aloof.proto.SchemaVersion;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import org.junit.jupiter.api.Test;

/** A first attempt's commit arrives after its retry has begun. */
class RetryDuringSchemaChangeTest {
  private static final Schema NARROW = Schema.numbered(1, false);
  private static final Schema WIDE = Schema.numbered(2, false);

  private final SimBank bank = new SimBank(1, 3, WIDE);

  private Load begin(float value) {
    Load load = bank.client.load("day");
    float[] values = new float[load.schema().size()];
    values[0] = value;
    load.add(Batch.of(new long[] {1}, values));
    return load;
  }

  private void follow(int number, Schema schema) {
    var version = SchemaVersion.newBuilder().setVersion(number).setSchema(schema.toMessage());
    var follow = SchemaChange.Follow.newBuilder().setInForce(version).setSettled(number);
    bank.bank().change(SchemaChange.newBuilder().setFollow(follow));
  }

  @Test
  void theSameRowsWithOtherColumnsAreNotRefused() {
    follow(1, WIDE);
    Load first = begin(7);
    follow(2, NARROW);
    Load retry = begin(7);
    assertEquals(1, retry.schema().size());
    LoadReceipt stored = first.commit();

    assertThrows(Unavailable.class, retry::commit);
    assertEquals(stored, begin(7).commit());
    assertThrows(Refusal.class, begin(8)::commit);
  }

  @Test
  void otherRowsWithTheSameColumnsAre() {
    Load first = begin(7);
    Load other = begin(8);
    first.commit();
    assertThrows(Refusal.class, other::commit);
  }
}
