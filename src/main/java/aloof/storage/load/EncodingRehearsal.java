package aloof.storage.load;

import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.storage.piece.Batch;
import aloof.storage.piece.Bundle;
import aloof.storage.piece.Packing;
import java.util.List;
import java.util.function.Consumer;

/** Does to some rows all that a {@link Load} does before it sends them, and drops the result. */
public final class EncodingRehearsal {
  /** So that what is done once for each piece gets compiled too, as a large bank needs. */
  private static final int PARTITIONS = 128;

  private EncodingRehearsal() {}

  /** The source gives its rows to the sink that it is handed. */
  public static void run(Schema schema, Consumer<Consumer<Batch>> source) {
    var router = new RowRouter(schema, PARTITIONS, false, _ -> {});
    var magnitudes = new Magnitudes(schema);
    source.accept(
        batch -> {
          router.add(batch);
          magnitudes.add(batch);
        });
    List<PieceFile> pieces =
        router.drain().stream()
            .map(draft -> Packing.pack(draft.rows().encode(draft.partition(), 0, 0)))
            .toList();
    var _ = Bundle.pack(pieces, 0).toByteString();
  }
}
