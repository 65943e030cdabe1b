package aloof.solve.shard;

import aloof.model.LiveRows;
import aloof.model.Schema;
import java.util.List;

/** A node's stored records, as the solver reads them. */
public interface Holdings {
  /** The refusal of a bank that has missed a change of schema, or been put back to before it. */
  String MISFITS = "Some records don't fit the snapshot's schema.";

  /**
   * Every piece that the catalog lists for these partitions at this position, with the schema's
   * features, transformed. It blocks while it fetches what the node lacks, and throws {@link
   * aloof.model.Unavailable} if it can't. A piece that a compaction replaces stays readable for
   * some minutes of a run, unless its space is needed. After that its reads throw {@code
   * Unavailable}, and the caller must come here again.
   */
  List<LiveRows> read(long position, List<Integer> partitions, Schema schema);

  /**
   * The same with the values as given, and without the pieces that lack one of the features. So it
   * also reads a position whose records don't fit the schema.
   */
  default List<LiveRows> readGiven(long position, List<Integer> partitions, Schema schema) {
    return read(position, partitions, schema).stream()
        .map(piece -> new LiveRows(piece.rows().given(), piece.dead()))
        .toList();
  }
}
