package aloof.ingest.parquet;

import aloof.ingest.table.Cells;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.LayerKind;
import dev.hardwood.reader.Validity;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A column reader's current batch, with Parquet's logical types applied to its raw values. */
record ParquetCells(Validity validity, IntFunction<Object> boxed, IntToDoubleFunction unboxed)
    implements Cells {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  @Override
  public @Nullable Object get(int row) {
    return validity.isNull(row) ? null : boxed.apply(row);
  }

  @Override
  public double quick(int row) {
    return validity.isNull(row) ? Double.NaN : unboxed.applyAsDouble(row);
  }

  /** Stays valid when the reader moves on, because each batch gets new arrays. */
  static Cells of(ColumnReader reader) {
    Cells leaves = leaves(reader);
    for (int layer = 0; layer < reader.getLayerCount(); layer++) {
      if (reader.getLayerKind(layer) == LayerKind.REPEATED) {
        Validity lists = reader.getLayerValidity(layer);
        int[] offsets = reader.getLayerOffsets(layer);
        return row ->
            lists.isNull(row)
                ? null
                : IntStream.range(offsets[row], offsets[row + 1])
                    .<@Nullable Object>mapToObj(leaves::get)
                    .toList();
      }
    }
    return leaves;
  }

  private static Cells leaves(ColumnReader reader) {
    Validity validity = reader.getLeafValidity();
    LogicalType type = reader.getColumnSchema().logicalType();
    PhysicalType physical = reader.getColumnSchema().type();
    boolean plain = type == null || (type instanceof LogicalType.IntType i && i.isSigned());
    return switch (physical) {
      case FLOAT -> {
        float[] floats = reader.getFloats();
        yield new ParquetCells(validity, at -> floats[at], at -> floats[at]);
      }
      case DOUBLE -> {
        double[] doubles = reader.getDoubles();
        yield new ParquetCells(validity, at -> doubles[at], at -> doubles[at]);
      }
      case BOOLEAN -> {
        boolean[] flags = reader.getBooleans();
        yield new ParquetCells(validity, at -> flags[at], at -> flags[at] ? 1 : 0);
      }
      case INT32 -> {
        int[] ints = reader.getInts();
        boolean unsigned = type instanceof LogicalType.IntType i && !i.isSigned();
        yield new ParquetCells(
            validity,
            at -> whole(unsigned ? Integer.toUnsignedLong(ints[at]) : ints[at], type),
            at -> plain ? ints[at] : Double.NaN);
      }
      case INT64 -> {
        long[] longs = reader.getLongs();
        yield new ParquetCells(
            validity, at -> whole(longs[at], type), at -> plain ? (double) longs[at] : Double.NaN);
      }
      case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        byte[] bytes = reader.getBinaryValues();
        int[] offsets = reader.getBinaryOffsets();
        yield new ParquetCells(
            validity,
            at -> binary(Arrays.copyOfRange(bytes, offsets[at], offsets[at + 1]), physical, type),
            _ -> Double.NaN);
      }
    };
  }

  private static Object whole(long value, @Nullable LogicalType type) {
    return switch (type) {
      case LogicalType.IntType i when !i.isSigned() && value < 0 ->
          new BigInteger(Long.toUnsignedString(value));
      case LogicalType.DecimalType decimal -> BigDecimal.valueOf(value, decimal.scale());
      case LogicalType.DateType _ -> LocalDate.ofEpochDay(value);
      case LogicalType.TimeType time -> LocalTime.MIDNIGHT.plus(value, unit(time.unit()));
      case LogicalType.TimestampType stamp -> {
        Instant time = Instant.EPOCH.plus(value, unit(stamp.unit()));
        yield stamp.isAdjustedToUTC() ? time : LocalDateTime.ofInstant(time, ZoneOffset.UTC);
      }
      case null, default -> value;
    };
  }

  private static ChronoUnit unit(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> ChronoUnit.MILLIS;
      case MICROS -> ChronoUnit.MICROS;
      case NANOS -> ChronoUnit.NANOS;
    };
  }

  private static Object binary(byte[] bytes, PhysicalType physical, @Nullable LogicalType type) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (physical == PhysicalType.INT96) {
      long nanos = buffer.order(ByteOrder.LITTLE_ENDIAN).getLong();
      return Instant.ofEpochSecond((buffer.getInt() - JULIAN_DAY_OF_EPOCH) * 86_400, nanos);
    }
    return switch (type) {
      case LogicalType.DecimalType decimal ->
          new BigDecimal(new BigInteger(bytes), decimal.scale());
      case LogicalType.Float16Type _ ->
          Float.float16ToFloat(buffer.order(ByteOrder.LITTLE_ENDIAN).getShort());
      case LogicalType.UuidType _ -> new UUID(buffer.getLong(), buffer.getLong());
      case null, default -> new String(bytes, StandardCharsets.UTF_8);
    };
  }
}
