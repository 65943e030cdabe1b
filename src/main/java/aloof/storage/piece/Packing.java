package aloof.storage.piece;

import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.rpc.Network;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A piece's form on its way to the machines that store it, where a load spends most of its time
 * (journal/packed-pieces.md). The receiver verifies what it unpacks. A {@link Bundle} stores its
 * slices so, and a change here needs a new version of that.
 *
 * <p>A piece's header and its texts and origins stay as they are. Between them, each 256 rows are a
 * count of words and their columns as {@link ColumnBits}, with keys and times as differences. The
 * checks of single rows are left out and made again, and only a hash of them is sent. Only a
 * restore sends files of {@link FirstFormat} or with erased rows, and those stay as they are.
 */
public final class Packing {
  private static final int ROWS = 256;

  /** Working arrays, which are larger than a large bank's slice and so are handed on. */
  private record Scratch(int columns, int[] words, long[] longs, ColumnBits bits) {
    private static final AtomicReference<@Nullable Scratch> SPARE = new AtomicReference<>();

    static Scratch take(int columns) {
      Scratch spare = SPARE.getAndSet(null);
      return spare != null && spare.columns == columns
          ? spare
          : new Scratch(
              columns, new int[ROWS * columns], new long[ROWS], new ColumnBits(ROWS, columns));
    }

    void giveBack() {
      SPARE.set(this);
    }
  }

  private final PieceShape shape;
  private final ByteBuffer file;
  private final Scratch scratch;
  private final int[] words;
  private final long[] longs;
  private final ColumnBits bits;

  /** In words, from one row to the next. */
  private final int stride;

  /** The last key and the last time. */
  private final long[] previous;

  private Packing(PieceShape shape, ByteBuffer file) {
    this.shape = shape;
    this.file = file;
    stride = shape.stride() / 4;
    scratch = Scratch.take(shape.rowBytes() / 4 + 4);
    words = scratch.words;
    longs = scratch.longs;
    bits = scratch.bits;
    previous = new long[] {file.getLong(PieceShape.MIN_KEY), file.getLong(PieceShape.MIN_TIME)};
  }

  /** For a sound file. Returns the same if it is packed already, or a bundle. */
  public static PieceFile pack(PieceFile file) {
    PieceRef ref = file.getRef();
    if (file.getUnpackedBytes() > 0 || ref.getBundle() || !ref.getErased().isEmpty()) {
      return file;
    }
    ByteBuffer piece = littleEndian(file.getBytes().asReadOnlyByteBuffer());
    PieceShape shape = PieceShape.unchecked(piece);
    if (shape.isFirstFormat()) {
      return file;
    }
    List<ByteString> out = new ArrayList<>();
    new Packing(shape, piece).packInto(out);
    return file.toBuilder()
        .setBytes(ByteString.copyFrom(out))
        .setUnpackedBytes(piece.limit())
        .build();
  }

  /** Returns the same if it is not packed. The result has yet to be verified. */
  public static PieceFile unpack(PieceFile file) {
    if (file.getUnpackedBytes() == 0) {
      return file;
    }
    ByteString bytes = UnsafeByteOperations.unsafeWrap(ownBytes(file));
    return file.toBuilder().setBytes(bytes).clearUnpackedBytes().build();
  }

  /** Those of a piece, packed or not, in an array that nobody else has. */
  static byte[] ownBytes(PieceFile piece) {
    if (piece.getUnpackedBytes() == 0) {
      return piece.getBytes().toByteArray();
    }
    ByteBuffer in = littleEndian(piece.getBytes().asReadOnlyByteBuffer());
    try {
      PieceShape shape = PieceShape.unchecked(in);
      if (shape.isFirstFormat()
          || !shape.fits(Math.min(piece.getUnpackedBytes(), Network.MAX_MESSAGE_BYTES))) {
        throw new IllegalArgumentException();
      }
      byte[] bytes = new byte[shape.size()];
      in.get(bytes, 0, shape.values());
      new Packing(shape, littleEndian(ByteBuffer.wrap(bytes))).unpackRows(in, bytes);
      in.get(bytes, shape.textEnds(), bytes.length - shape.textEnds());
      if (in.hasRemaining()) {
        throw new IllegalArgumentException();
      }
      return bytes;
    } catch (IndexOutOfBoundsException | BufferUnderflowException | IllegalArgumentException e) {
      throw new Damage(PieceName.of(piece.getRef()), "it can't be unpacked");
    }
  }

  private void packInto(List<ByteString> out) {
    out.add(ByteString.copyFrom(file.slice(0, shape.values())));
    for (int first = 0; first < shape.rows(); first += ROWS) {
      int rows = Math.min(ROWS, shape.rows() - first);
      int columns = shape.rowBytes() / 4;
      bits.at = 0;
      for (int series = 0; series < seriesCount(); series++) {
        packSeries(series, first, rows);
      }
      from(shape.values() + first * shape.stride()).asIntBuffer().get(words, 0, rows * stride);
      for (int column = 0; column < columns; column++) {
        bits.pack(words, column, stride, rows, exponent(column));
      }
      ByteBuffer chunk = littleEndian(ByteBuffer.allocate(8 + 4 * bits.at));
      chunk.asIntBuffer().put(bits.at).put(bits.packed, 0, bits.at).put(hashOfChecks(first, rows));
      out.add(UnsafeByteOperations.unsafeWrap(chunk.array()));
    }
    out.add(ByteString.copyFrom(from(shape.textEnds()), shape.size() - shape.textEnds()));
    scratch.giveBack();
  }

  private void unpackRows(ByteBuffer in, byte[] bytes) {
    for (int first = 0; first < shape.rows(); first += ROWS) {
      int rows = Math.min(ROWS, shape.rows() - first);
      int columns = shape.rowBytes() / 4;
      int count = in.getInt();
      in.asIntBuffer().get(bits.packed, 0, count);
      in.position(in.position() + 4 * count);
      bits.at = 0;
      for (int series = 0; series < seriesCount(); series++) {
        unpackSeries(series, first, rows, bytes);
      }
      for (int column = 0; column < columns; column++) {
        bits.unpack(words, column, stride, rows, exponent(column));
      }
      from(shape.values() + first * shape.stride()).asIntBuffer().put(words, 0, rows * stride);
      shape.writeRowChecks(bytes, first, rows);
      if (in.getInt() != hashOfChecks(first, rows)) {
        throw new IllegalArgumentException();
      }
    }
    scratch.giveBack();
  }

  /**
   * Nothing else in a piece depends on its rows, so checks that are made again would always fit.
   */
  private int hashOfChecks(int first, int rows) {
    int hash = stride == 0 ? 0 : hashOfChecks(shape.values(), shape.stride(), first, rows);
    for (int series = 0; series < seriesCount(); series++) {
      hash = 31 * hash + hashOfChecks(series(series), CheckedColumn.ENTRY_BYTES, first, rows);
    }
    return hash;
  }

  /** Of entries that each end in their check. */
  private int hashOfChecks(int start, int entryBytes, int first, int rows) {
    int hash = 0;
    for (int row = first; row < first + rows; row++) {
      hash = 31 * hash + file.getInt(start + entryBytes * (row + 1) - 4);
    }
    return hash;
  }

  /** The keys, and the times if there are any. */
  private int seriesCount() {
    return shape.has(PieceShape.TIMED) ? 2 : 1;
  }

  private int series(int series) {
    return series == 0 ? shape.keys() : shape.times();
  }

  private void packSeries(int series, int first, int rows) {
    from(series(series) + CheckedColumn.ENTRY_BYTES * first).asIntBuffer().get(words, 0, 3 * rows);
    for (int row = 0; row < rows; row++) {
      long step = CheckedColumn.value(words, row) - previous[series];
      previous[series] += step;
      setLong(row, step << 1 ^ step >> 63);
    }
    bits.pack(words, 0, 2, rows, ColumnBits.PLAIN);
    bits.pack(words, 1, 2, rows, ColumnBits.PLAIN);
  }

  private void unpackSeries(int series, int first, int rows, byte[] bytes) {
    bits.unpack(words, 0, 2, rows, ColumnBits.PLAIN);
    bits.unpack(words, 1, 2, rows, ColumnBits.PLAIN);
    for (int row = 0; row < rows; row++) {
      long zigzag = longAt(row);
      previous[series] += zigzag >>> 1 ^ -(zigzag & 1);
      longs[row] = previous[series];
    }
    CheckedColumn.write(bytes, series(series), first, longs, rows, shape.seal());
  }

  private long longAt(int row) {
    return Integer.toUnsignedLong(words[2 * row]) | (long) words[2 * row + 1] << 32;
  }

  private void setLong(int row, long value) {
    words[2 * row] = (int) value;
    words[2 * row + 1] = (int) (value >>> 32);
  }

  private int exponent(int column) {
    if (!shape.has(PieceShape.WIDE)) {
      return ColumnBits.FLOAT;
    }
    return column % 2 == 1 ? ColumnBits.DOUBLE : ColumnBits.PLAIN;
  }

  private ByteBuffer from(int at) {
    return littleEndian(file.position(at));
  }

  /** A view of what remains. */
  private static ByteBuffer littleEndian(ByteBuffer bytes) {
    return bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
  }
}
