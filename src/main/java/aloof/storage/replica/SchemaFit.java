package aloof.storage.replica;

import aloof.model.Limits;
import aloof.model.LiveRows;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.Misfits;
import aloof.proto.SchemaMessage;
import aloof.solve.node.Holdings;
import aloof.storage.piece.Piece;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads pieces under one schema, whichever columns they were loaded with. For one thread. */
final class SchemaFit {
  /** A piece at some position, and its columns, with their {@link PieceRef#getColumns number}. */
  record Stored(LiveRows live, Piece piece, int number, SchemaMessage columns) {}

  /**
   * @param places for each feature its column, or -1
   * @param checked whether the load has checked the values against scales that were no larger
   */
  private record Mapping(int width, int[] places, boolean whole, boolean same, boolean checked) {}

  private final Schema schema;
  private final double[] scales;
  private final Map<Integer, Mapping> mappings = new HashMap<>();

  SchemaFit(Schema schema) {
    this.schema = schema;
    scales = schema.scales();
  }

  /** Refuses unless all live rows fit. */
  List<LiveRows> view(List<Stored> pieces) {
    if (!fits(pieces)) {
      throw new Refusal(Holdings.MISFITS);
    }
    return pieces.stream().map(this::view).toList();
  }

  boolean fits(List<Stored> pieces) {
    return misfits(pieces).equals(Misfits.getDefaultInstance());
  }

  private LiveRows view(Stored stored) {
    Mapping mapping = mapping(stored);
    return mapping.same
        ? stored.live
        : new LiveRows(
            new FeatureView(stored.piece, mapping.width, mapping.places), stored.live.dead());
  }

  Misfits misfits(List<Stored> pieces) {
    long lacking = 0;
    long tooLarge = 0;
    for (Stored stored : pieces) {
      Mapping mapping = mapping(stored);
      if (!mapping.whole) {
        lacking += stored.live.count();
      } else if (!mapping.checked && isTooLarge(stored.piece.largest(), mapping)) {
        double[] values = new double[mapping.width];
        for (int row = 0; row < stored.piece.count(); row++) {
          stored.piece.read(row, 1, values);
          tooLarge += !stored.live.dead().get(row) && isTooLarge(values, mapping) ? 1 : 0;
        }
      }
    }
    return Misfits.newBuilder().setLacking(lacking).setTooLarge(tooLarge).build();
  }

  private boolean isTooLarge(double[] values, Mapping mapping) {
    return IntStream.range(0, scales.length)
        .anyMatch(f -> Math.abs(values[mapping.places[f]] / scales[f]) > Limits.MAX_VALUE);
  }

  private Mapping mapping(Stored stored) {
    return mappings.computeIfAbsent(
        stored.number,
        _ -> {
          Schema columns = Schema.from(stored.columns);
          List<String> names = columns.names();
          int[] places = schema.names().stream().mapToInt(names::indexOf).toArray();
          boolean whole = !Ints.contains(places, -1);
          return new Mapping(
              names.size(),
              places,
              whole,
              names.equals(schema.names()),
              whole
                  && IntStream.range(0, scales.length)
                      .allMatch(f -> columns.features().get(places[f]).scale() <= scales[f]));
        });
  }
}
