package aloof.raft;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.protobuf.MessageLite;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** Bytes followed by their CRC-32C, big-endian. */
public final class Checksummed {
  private Checksummed() {}

  public static byte[] seal(byte[] body) {
    return ByteBuffer.allocate(body.length + Integer.BYTES)
        .put(body)
        .putInt(Hashing.crc32c().hashBytes(body).asInt())
        .array();
  }

  public static byte[] open(byte[] sealed) throws IOException {
    int size = sealed.length - Integer.BYTES;
    if (size < 0
        || Hashing.crc32c().hashBytes(sealed, 0, size).asInt()
            != ByteBuffer.wrap(sealed).getInt(size)) {
      throw new IOException("The checksum is wrong.");
    }
    return Arrays.copyOf(sealed, size);
  }

  /** Writes a message that may be too large to copy. */
  public static void write(Path file, MessageLite body) throws IOException {
    try (var out = new DataOutputStream(new FileOutputStream(file.toFile()))) {
      var summed = new CheckedOutputStream(out, new CRC32C());
      body.writeTo(summed);
      out.writeInt((int) summed.getChecksum().getValue());
    }
  }

  /** Whether {@link #open} would take a file that may be too large to hold. */
  public static boolean isSound(Path file) throws IOException {
    long size = Files.size(file) - Integer.BYTES;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      var summed = new CheckedInputStream(in, new CRC32C());
      ByteStreams.exhaust(ByteStreams.limit(summed, Math.max(0, size)));
      return (int) summed.getChecksum().getValue() == in.readInt();
    }
  }
}
