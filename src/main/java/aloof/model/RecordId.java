package aloof.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * A record's id, as bytes whose unsigned order is the list's order: text is UTF-8, and an integer
 * is big-endian with its sign bit flipped. The {@link Schema} knows which it is.
 */
public record RecordId(ByteString bytes) implements Comparable<RecordId> {
  public static RecordId of(long id) {
    return new RecordId(
        ByteString.copyFrom(ByteBuffer.allocate(8).putLong(id ^ Long.MIN_VALUE).array()));
  }

  public static RecordId of(String id) {
    return new RecordId(ByteString.copyFromUtf8(id));
  }

  public long asLong() {
    return bytes.asReadOnlyByteBuffer().getLong() ^ Long.MIN_VALUE;
  }

  @Override
  public int compareTo(RecordId other) {
    return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
  }
}
