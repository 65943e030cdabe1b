package aloof.storage.replica;

import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.storage.load.Uploader;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import java.util.ArrayList;
import java.util.List;

/** Copies stored rows, or their ids as tombstones, into new pieces, and stores those. */
final class PieceWriter {
  /** The origin of a row in a piece that stores none. */
  static final long NO_ORIGIN = -1;

  private final Schema schema;
  private final boolean tombstones;
  private final int partition;
  private final Uploader uploader;
  private final List<PieceRef> stored = new ArrayList<>();
  private final float[] narrow;
  private final double[] wide;
  private PieceBuilder output;

  PieceWriter(Schema schema, boolean tombstones, int partition, Uploader uploader) {
    this.schema = schema;
    this.tombstones = tombstones;
    this.partition = partition;
    this.uploader = uploader;
    this.narrow = new float[schema.size()];
    this.wide = new double[schema.size()];
    this.output = new PieceBuilder(schema, tombstones);
  }

  void add(Piece from, int row, long time, long origin) {
    RecordId id = from.id(row);
    output.addId(
        IdKeys.of(id, schema.textIds()),
        schema.textIds() ? id.bytes().toByteArray() : null,
        tombstones ? Rows.NO_TIME : time);
    if (origin != NO_ORIGIN) {
      output.addOrigin(origin);
    }
    if (!tombstones && from.wide()) {
      from.read(row, 1, wide);
      output.addValues(wide, 0);
    } else if (!tombstones) {
      from.read(row, 1, narrow);
      output.addValues(narrow, 0);
    }
    if (output.full()) {
      flush();
    }
  }

  /** Stores the rest, and returns all that was stored. */
  List<PieceRef> finish() {
    if (output.rows() > 0) {
      flush();
    }
    return stored;
  }

  private void flush() {
    PieceFile file = output.encode(partition, uploader.ticket());
    output = new PieceBuilder(schema, tombstones);
    uploader.store(List.of(file));
    stored.add(file.getRef());
  }
}
