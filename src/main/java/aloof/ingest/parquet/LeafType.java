package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;

import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * What a leaf's stored values mean, from its logical type or else its older converted type.
 *
 * @param scale of a decimal
 * @param unit of a time or timestamp
 */
@SuppressWarnings("NullAway")
record LeafType(Type stored, Meaning meaning, int scale, ChronoUnit unit) {
  enum Meaning {
    PLAIN,
    UNSIGNED,
    DECIMAL,
    FLOAT16,
    TEXT,
    UUID,
    DATE,
    TIME,
    INSTANT,
    LOCAL_TIME
  }

  /** {@code instants} says what an INT96 is, for which Parquet itself has no mark. */
  static LeafType of(SchemaElement element, BooleanSupplier instants) {
    Type stored = element.getType();
    LogicalType logical = element.getLogicalType();
    if (stored == Type.INT96) {
      return plain(stored, instants.getAsBoolean() ? Meaning.INSTANT : Meaning.LOCAL_TIME);
    }
    if (logical == null || logical.getSetField() == null) {
      return converted(stored, element.getConverted_type(), element.getScale());
    }
    return switch (logical.getSetField()) {
      case INTEGER ->
          plain(stored, logical.getINTEGER().isIsSigned() ? Meaning.PLAIN : Meaning.UNSIGNED);
      case DECIMAL -> decimal(stored, logical.getDECIMAL().getScale());
      case FLOAT16 -> plain(stored, Meaning.FLOAT16);
      case STRING, ENUM, JSON -> plain(stored, Meaning.TEXT);
      case UUID -> plain(stored, Meaning.UUID);
      case DATE -> plain(stored, Meaning.DATE);
      case TIME -> new LeafType(stored, Meaning.TIME, 0, unit(logical.getTIME().getUnit()));
      case TIMESTAMP ->
          new LeafType(
              stored,
              logical.getTIMESTAMP().isIsAdjustedToUTC() ? Meaning.INSTANT : Meaning.LOCAL_TIME,
              0,
              unit(logical.getTIMESTAMP().getUnit()));
      default -> plain(stored, Meaning.PLAIN);
    };
  }

  private static LeafType converted(Type stored, @Nullable ConvertedType type, int scale) {
    return switch (type) {
      case UINT_8, UINT_16, UINT_32, UINT_64 -> plain(stored, Meaning.UNSIGNED);
      case DECIMAL -> decimal(stored, scale);
      case UTF8, ENUM, JSON -> plain(stored, Meaning.TEXT);
      case DATE -> plain(stored, Meaning.DATE);
      case TIME_MILLIS -> new LeafType(stored, Meaning.TIME, 0, ChronoUnit.MILLIS);
      case TIME_MICROS -> new LeafType(stored, Meaning.TIME, 0, ChronoUnit.MICROS);
      case TIMESTAMP_MILLIS -> new LeafType(stored, Meaning.INSTANT, 0, ChronoUnit.MILLIS);
      case TIMESTAMP_MICROS -> new LeafType(stored, Meaning.INSTANT, 0, ChronoUnit.MICROS);
      case null, default -> plain(stored, Meaning.PLAIN);
    };
  }

  private static LeafType plain(Type stored, Meaning meaning) {
    return new LeafType(stored, meaning, 0, ChronoUnit.NANOS);
  }

  private static LeafType decimal(Type stored, int scale) {
    checkState(scale >= -1000 && scale <= 1000, "a decimal's scale is over 1,000");
    return new LeafType(stored, Meaning.DECIMAL, scale, ChronoUnit.NANOS);
  }

  private static ChronoUnit unit(TimeUnit unit) {
    return switch (unit.getSetField()) {
      case MILLIS -> ChronoUnit.MILLIS;
      case MICROS -> ChronoUnit.MICROS;
      case NANOS -> ChronoUnit.NANOS;
    };
  }
}
