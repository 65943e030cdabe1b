package aloof.storage.replica;

import static aloof.storage.catalog.BankSchemas.admitsUpTo;

import aloof.index.build.Transformer;
import aloof.model.LiveRows;
import aloof.model.Refusal;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Schema.Feature;
import aloof.model.Transform;
import aloof.proto.Misfits;
import aloof.proto.SchemaMessage;
import aloof.solve.shard.Holdings;
import aloof.storage.piece.Piece;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads pieces under one schema, whichever columns they were loaded with. For one thread. */
public final class SchemaFit {
  /** A piece at some position, and its columns, with their {@link PieceRef#getColumns number}. */
  record Stored(LiveRows live, Piece piece, int number, SchemaMessage columns) {}

  /**
   * @param places for each feature its column, or -1
   * @param unchecked the features for which the load may have admitted a value that these don't
   */
  private record Mapping(int width, int[] places, boolean whole, boolean same, int[] unchecked) {}

  private final Schema schema;
  private final Transformer transformer;
  private final Map<Integer, Mapping> mappings = new HashMap<>();

  SchemaFit(Schema schema) {
    this.schema = schema;
    transformer = new Transformer(schema);
  }

  /** Whether a piece of unknown columns can pass for one of this schema. It reads all values. */
  public static boolean suits(Piece piece, Schema schema) {
    return piece.features() == schema.size()
        && IntStream.range(0, schema.size())
            .allMatch(f -> admitsAll(schema.features().get(f), piece.extent(), f));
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

  /** Those that have all the features, before any transform. */
  List<LiveRows> given(List<Stored> pieces) {
    return pieces.stream()
        .filter(stored -> mapping(stored).whole)
        .map(stored -> new LiveRows(given(stored), stored.live.dead()))
        .toList();
  }

  private Rows given(Stored stored) {
    Mapping mapping = mapping(stored);
    return mapping.same
        ? stored.live.rows()
        : new FeatureView(stored.piece, mapping.width, mapping.places);
  }

  private LiveRows view(Stored stored) {
    Rows viewed = transformer.view(given(stored));
    return viewed.equals(stored.live.rows())
        ? stored.live
        : new LiveRows(viewed, stored.live.dead());
  }

  Misfits misfits(List<Stored> pieces) {
    Misfits.Builder misfits = Misfits.newBuilder();
    for (Stored stored : pieces) {
      Mapping mapping = mapping(stored);
      if (!mapping.whole) {
        misfits.setLacking(misfits.getLacking() + stored.live.count());
        continue;
      }
      int[] doubtful =
          Arrays.stream(mapping.unchecked)
              .filter(
                  f ->
                      !admitsAll(
                          schema.features().get(f), stored.piece.extent(), mapping.places[f]))
              .toArray();
      if (doubtful.length > 0) {
        count(stored, mapping, doubtful, misfits);
      }
    }
    return misfits.build();
  }

  private static boolean admitsAll(Feature feature, Piece.Extent extent, int column) {
    return admitsUpTo(feature, extent.largest(column))
        && (feature.transform().allowsEmpty() || !extent.hasEmpty(column));
  }

  /** Counts each live row once, by the first of these features that refuses its value. */
  private void count(Stored stored, Mapping mapping, int[] features, Misfits.Builder misfits) {
    double[] values = new double[Rows.CHUNK * mapping.width];
    for (int row = 0; row < stored.piece.count(); row++) {
      if (row % Rows.CHUNK == 0) {
        stored.piece.read(row, Math.min(Rows.CHUNK, stored.piece.count() - row), values);
      }
      boolean open = !stored.live.dead().get(row);
      for (int i = 0; open && i < features.length; i++) {
        double value = values[row % Rows.CHUNK * mapping.width + mapping.places[features[i]]];
        open = schema.features().get(features[i]).admits(value);
        if (!open && Double.isNaN(value)) {
          misfits.setEmpty(misfits.getEmpty() + 1);
        } else if (!open) {
          misfits.setTooLarge(misfits.getTooLarge() + 1);
        }
      }
    }
  }

  /** Whether it surely admits every value that a load has checked against {@code loaded}. */
  private static boolean covers(Feature feature, Feature loaded) {
    Transform now = feature.transform();
    Transform then = loaded.transform();
    // No transform makes a value larger than it was, or than the clip's end, which is admitted.
    boolean noLarger =
        loaded.scale() <= feature.scale()
            && (now.log() || !then.log())
            && (then.clip() == null || then.clip().equals(now.clip()));
    return (now.allowsEmpty() || !then.allowsEmpty())
        && (noLarger || admitsUpTo(feature, Double.MAX_VALUE));
  }

  private Mapping mapping(Stored stored) {
    return mappings.computeIfAbsent(
        stored.number,
        _ -> {
          Schema columns = Schema.from(stored.columns);
          List<String> names = columns.names();
          int[] places = schema.names().stream().mapToInt(names::indexOf).toArray();
          return new Mapping(
              names.size(),
              places,
              !Ints.contains(places, -1),
              names.equals(schema.names()),
              IntStream.range(0, places.length)
                  .filter(
                      f ->
                          places[f] >= 0
                              && !covers(
                                  schema.features().get(f), columns.features().get(places[f])))
                  .toArray());
        });
  }
}
