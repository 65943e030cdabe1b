package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.SchemaMessage;
import aloof.proto.SchemaVersion;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemasTest {
  private static final int LARGEST_CHANGE_BYTES = 12 << 20;

  private static SchemaMessage wide(double scale) {
    return new Schema(
            IntStream.range(0, 1024)
                .mapToObj(f -> new Schema.Feature("%040d".formatted(f), scale))
                .toList(),
            false)
        .toMessage();
  }

  @Test
  void allVersionsTogetherFitOneChangeToABanksHistory() {
    Schemas schemas = new Schemas();
    try {
      IntStream.range(2, 300)
          .forEach(scale -> schemas.announce(wide(scale), wide(1), scale, Ledger.FORMAT));
    } catch (Refusal _) {
      // A limit is one way to keep them small.
    }
    long bytes = schemas.listed().stream().mapToLong(SchemaVersion::getSerializedSize).sum();
    assertTrue(bytes < LARGEST_CHANGE_BYTES, bytes + " bytes");
  }
}
