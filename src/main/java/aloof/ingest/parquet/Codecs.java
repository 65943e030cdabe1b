package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;

import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Unpacks pages, in pure Java so that it works on any machine. */
final class Codecs {
  private static final int ZSTD_SINGLE_SEGMENT = 0x20;
  private static final int ZSTD_WINDOW_OF_8_MIB = 13 << 3;

  private Codecs() {}

  /** {@code out} must come out exactly full. */
  static ByteBuffer unpack(CompressionCodec codec, ByteBuffer in, ByteBuffer out)
      throws IOException {
    if (out.hasRemaining()) {
      switch (codec) {
        case SNAPPY -> new SnappyDecompressor().decompress(in, out);
        case ZSTD -> new ZstdDecompressor().decompress(withSmallWindow(in), out);
        case LZ4_RAW -> new Lz4Decompressor().decompress(in, out);
        case LZ4 -> unpackOldLz4(in, out);
        case GZIP -> fill(new GZIPInputStream(ByteBufferInputStream.wrap(in), 1 << 14), out);
        case BROTLI -> fill(new BrotliInputStream(ByteBufferInputStream.wrap(in)), out);
        default -> throw new IOException("its codec is " + codec);
      }
    }
    checkState(!out.hasRemaining(), "a page is shorter than its header says");
    return out.flip();
  }

  /**
   * The library refuses the windows of Zstandard's highest levels, though it needs no window to
   * unpack into one buffer. The checksum doesn't cover this byte of the frame's header.
   */
  private static ByteBuffer withSmallWindow(ByteBuffer frame) {
    if ((frame.get(4) & ZSTD_SINGLE_SEGMENT) != 0
        || Byte.toUnsignedInt(frame.get(5)) <= ZSTD_WINDOW_OF_8_MIB) {
      return frame;
    }
    return ByteBuffer.allocate(frame.remaining())
        .put(frame)
        .put(5, (byte) ZSTD_WINDOW_OF_8_MIB)
        .flip();
  }

  /** Under this name Hadoop writes blocks with their sizes in front, and others one bare block. */
  private static void unpackOldLz4(ByteBuffer in, ByteBuffer out) {
    in.order(ByteOrder.BIG_ENDIAN);
    if (in.remaining() < 8
        || Integer.compareUnsigned(in.getInt(0), out.remaining()) > 0
        || Integer.compareUnsigned(in.getInt(4), in.remaining() - 8) > 0) {
      new Lz4Decompressor().decompress(in, out);
      return;
    }
    while (out.hasRemaining()) {
      for (int end = out.position() + in.getInt(); out.position() < end; ) {
        int bytes = in.getInt();
        new Lz4Decompressor().decompress(in.slice(in.position(), bytes), out);
        in.position(in.position() + bytes);
      }
    }
  }

  /** Reads to the end, where the codec's own checks are. */
  private static void fill(InputStream in, ByteBuffer out) throws IOException {
    try (in) {
      byte[] step = new byte[1 << 14];
      for (int bytes = in.read(step); bytes >= 0; bytes = in.read(step)) {
        out.put(step, 0, bytes);
      }
    }
  }
}
