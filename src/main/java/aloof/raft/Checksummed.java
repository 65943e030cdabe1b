package aloof.raft;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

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
}
