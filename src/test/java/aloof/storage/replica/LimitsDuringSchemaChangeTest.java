package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.SchemaChange;
import aloof.proto.SchemaVersion;
import aloof.storage.load.Load;
import aloof.storage.replica.SimBank.Row;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Values that the schema in force admits, and the next one puts past the limit. */
class LimitsDuringSchemaChangeTest {
  private static final Schema FIRST = scaled(1);
  private static final Schema SECOND = scaled(0.5);

  private final SimBank bank = new SimBank(1, 1, FIRST);

  private static Schema scaled(double scale) {
    return new Schema(List.of(new Schema.Feature("x", scale)), false);
  }

  private static SchemaVersion.Builder version(int number, Schema schema) {
    return SchemaVersion.newBuilder().setVersion(number).setSchema(schema.toMessage());
  }

  private void follow(int number, Schema schema) {
    var follow =
        SchemaChange.Follow.newBuilder().setInForce(version(number, schema)).setSettled(number);
    bank.bank().change(SchemaChange.newBuilder().setFollow(follow));
  }

  private void agree() {
    follow(1, FIRST);
    var agree = SchemaChange.Agree.newBuilder().setVersion(version(2, SECOND));
    bank.bank().change(SchemaChange.newBuilder().setAgree(agree));
  }

  private boolean becomesReady(long checkedAt) {
    var ready = SchemaChange.Ready.newBuilder().setVersion(2).setPosition(checkedAt);
    bank.bank().change(SchemaChange.newBuilder().setReady(ready));
    return bank.bank().head().getSchemas().getReady();
  }

  private void load(String key, double x) {
    bank.load(bank.client, key, Map.of(bank.id(1), Row.of(x)));
  }

  private static void assertPastTheLimit(Runnable change) {
    String message = assertThrows(Refusal.class, change::run).getMessage();
    assertTrue(message.contains("'x'") && message.contains("1e30"), message);
  }

  @Test
  void aBankThatIsReadyTakesOnlyWhatFitsBoth() {
    agree();
    assertTrue(becomesReady(0));
    assertPastTheLimit(() -> load("large", -1e30));
    load("fitting", 4e29);
  }

  @Test
  void aLoadSinceTheCheckKeepsTheBankFromBeingReady() {
    agree();
    load("large", 1e30);
    assertFalse(becomesReady(0));
  }

  @Test
  void neitherASlowLoadNorAnUndoBringsOneAfterTheChange() {
    load("large", 1e30);
    load("mended", 1);
    Load slow = bank.client.load("slow");
    slow.add(bank.batch(Map.of(bank.id(2), Row.of(1e30))));
    follow(2, SECOND);
    assertPastTheLimit(slow::commit);
    assertPastTheLimit(() -> bank.client.undo("mended"));
  }
}
