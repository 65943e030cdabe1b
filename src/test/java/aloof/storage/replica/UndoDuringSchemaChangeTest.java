package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Transform;
import aloof.proto.SchemaChange;
import aloof.proto.SchemaVersion;
import aloof.storage.catalog.Bank;
import aloof.storage.replica.SimBank.Row;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UndoDuringSchemaChangeTest {
  private static final Schema LAX = withA(Transform.NONE.withMissing(0.0));
  private static final Schema STRICT = withA(Transform.NONE);

  private static Schema withA(Transform transform) {
    return new Schema(List.of(new Schema.Feature("a", 1, transform)), false);
  }

  private static SchemaVersion.Builder version(int number, Schema schema) {
    return SchemaVersion.newBuilder().setVersion(number).setSchema(schema.toMessage());
  }

  /** As a gateway does that has found no empty value at this position. */
  private static void becomeReady(Bank bank, long position) {
    var agree = SchemaChange.Agree.newBuilder().setVersion(version(2, STRICT));
    bank.change(SchemaChange.newBuilder().setAgree(agree));
    var ready = SchemaChange.Ready.newBuilder().setVersion(2).setPosition(position);
    bank.change(SchemaChange.newBuilder().setReady(ready));
  }

  @Test
  void aBankThatIsReadyGetsNoEmptyValueBackWhicheverStepTheUndoIsAt() {
    Set<Boolean> outcomes = new HashSet<>();
    for (int step = 1; ; step++) {
      SimBank bank = new SimBank(1, 3, LAX);
      var first = SchemaChange.Follow.newBuilder().setInForce(version(1, LAX)).setSettled(1);
      bank.bank().change(SchemaChange.newBuilder().setFollow(first));
      bank.load(Map.of(bank.id(1), Row.of(Double.NaN)));
      long mended = bank.load(bank.client, "mended", Map.of(bank.id(1), Row.of(5))).getPosition();
      bank.steps.strikeAfter(
          step,
          _ -> bank.process(bank.member()).start("change", () -> becomeReady(bank.bank(), mended)));

      boolean undone = undo(bank);
      if (!bank.steps.struck()) {
        break;
      }
      bank.sim.runFor(Duration.ofSeconds(2));
      assertNotEquals(undone, bank.bank().head().getSchemas().getReady(), "at step " + step);
      outcomes.add(undone);
    }
    assertEquals(Set.of(true, false), outcomes);
  }

  private static boolean undo(SimBank bank) {
    try {
      bank.client.undo("mended");
      return true;
    } catch (Refusal e) {
      assertTrue(e.getMessage().contains("an empty 'a'"), e.getMessage());
      return false;
    }
  }
}
