package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.column.values.deltalengthbytearray.DeltaLengthByteArrayValuesReader;
import org.apache.parquet.column.values.deltastrings.DeltaByteArrayReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Decodes the values of one page, in order. */
@FunctionalInterface
interface PageValues {
  /** Writes the next {@code count} values to the slots from {@code at} on. */
  void read(LeafValues out, int at, int count);

  /** {@code entries} counts the page's nulls too. */
  static PageValues of(
      Leaf leaf, Encoding encoding, ByteBuffer page, int entries, @Nullable Dictionary dictionary)
      throws IOException {
    int width = leaf.width();
    if (!page.hasRemaining()) {
      return (_, _, _) -> {
        throw new IllegalStateException("a page has fewer values than its header says");
      };
    }
    return switch (encoding) {
      case PLAIN_DICTIONARY, RLE_DICTIONARY ->
          requireNonNull(dictionary, "a dictionary is missing").decode(page);
      case PLAIN, RLE ->
          leaf.type().getType() == Type.BOOLEAN
              ? flags(encoding, page)
              : plain(encoding, page, width);
      case BYTE_STREAM_SPLIT -> split(page, width);
      case DELTA_BINARY_PACKED -> {
        ValuesReader reader = start(new DeltaBinaryPackingValuesReader(), page, entries);
        yield each(
            width == Long.BYTES
                ? (out, slot) -> out.fixed.putLong(slot * width, reader.readLong())
                : (out, slot) -> out.fixed.putInt(slot * width, reader.readInteger()));
      }
      case DELTA_LENGTH_BYTE_ARRAY ->
          blobs(start(new DeltaLengthByteArrayValuesReader(), page, entries));
      case DELTA_BYTE_ARRAY -> blobs(start(new DeltaByteArrayReader(), page, entries));
      default -> throw new IOException("its encoding is " + encoding);
    };
  }

  private static PageValues plain(Encoding encoding, ByteBuffer page, int width) {
    checkState(encoding == Encoding.PLAIN, "its encoding is RLE");
    if (width > 0) {
      return (out, at, count) -> page.get(out.bytes, at * width, count * width);
    }
    return each((out, slot) -> out.blobs[slot] = blob(page));
  }

  /** The next value of varying length, which comes first. */
  static byte[] blob(ByteBuffer page) {
    int length = page.getInt();
    checkState(length >= 0 && length <= page.remaining(), "a value is longer than its page");
    byte[] bytes = new byte[length];
    page.get(bytes);
    return bytes;
  }

  private static PageValues flags(Encoding encoding, ByteBuffer page) {
    if (encoding == Encoding.RLE) {
      var runs = new RleDecoder(page.position(Integer.BYTES), 1);
      return each((out, slot) -> out.fixed.put(slot, (byte) runs.next()));
    }
    int[] bit = {0};
    return each(
        (out, slot) -> out.fixed.put(slot, (byte) (page.get(bit[0] / 8) >> (bit[0]++ % 8) & 1)));
  }

  /** The page has all first bytes, then all second ones, and so on. */
  private static PageValues split(ByteBuffer page, int width) {
    int values = page.remaining() / width;
    checkState(values * width == page.remaining(), "a page has part of a value");
    return (out, at, count) -> {
      int first = page.position();
      checkState(first + count <= values, "a page has fewer values than its header says");
      for (int b = 0; b < width; b++) {
        for (int i = 0; i < count; i++) {
          out.bytes[(at + i) * width + b] = page.get(b * values + first + i);
        }
      }
      page.position(first + count);
    };
  }

  private static ValuesReader start(ValuesReader reader, ByteBuffer page, int entries)
      throws IOException {
    reader.initFromPage(entries, ByteBufferInputStream.wrap(page));
    return reader;
  }

  private static PageValues blobs(ValuesReader reader) {
    return each(
        (out, slot) -> {
          byte[] bytes = reader.readBytes().getBytes();
          if (out.width == 0) {
            out.blobs[slot] = bytes;
          } else {
            checkState(bytes.length == out.width, "a value has the wrong length");
            out.fixed.put(slot * out.width, bytes);
          }
        });
  }

  private static PageValues each(ObjIntConsumer<LeafValues> one) {
    return (out, at, count) -> {
      for (int slot = at; slot < at + count; slot++) {
        one.accept(out, slot);
      }
    };
  }
}
