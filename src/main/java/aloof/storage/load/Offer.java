package aloof.storage.load;

import aloof.model.Attributes;
import aloof.model.RecordId;
import aloof.storage.piece.Batch;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Stamp;
import aloof.storage.piece.Version;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A row or a deletion of a versioned load, as it lies in the {@link Spool}: key, version and {@link
 * Stamp#content content}; the text id after its length; the operation; and then the size of a value
 * in bytes, the time, the values, and the attributes after their length, or a size of 0.
 */
public final class Offer implements Comparable<Offer> {
  /** The content of a bad row. It never leaves the loader. */
  static final long REJECTED = Stamp.BEFORE + 1;

  private static final int FIXED_BYTES = 45;
  private static final Operation[] OPERATIONS = Operation.values();

  private final long key;
  private final Version version;
  private final byte @Nullable [] text;
  private final Operation operation;
  private final ByteBuffer block;
  private final int valueBytes;
  private final int timeAt;
  private final int attributesAt;
  private long content;
  private boolean superseded;

  /** Reads the block's next one. */
  Offer(ByteBuffer block, int features) {
    this.block = block;
    key = block.getLong();
    version = new Version(block.getLong(), block.getLong());
    content = block.getLong();
    int textBytes = block.get();
    text = textBytes == 0 ? null : new byte[textBytes];
    if (text != null) {
      block.get(text);
    }
    operation = OPERATIONS[block.get()];
    if (operation == Operation.CLEAR || operation == Operation.FIRST_HALF) {
      content = Stamp.BEFORE;
    }
    valueBytes = block.get();
    timeAt = block.position();
    attributesAt = timeAt + 8 + valueBytes * features;
    block.position(valueBytes == 0 ? timeAt : attributesAt + 2 + block.getShort(attributesAt));
  }

  static int mostBytes(int features, int idBytes) {
    return FIXED_BYTES + idBytes + 8 * features + Attributes.MAX_BYTES;
  }

  /**
   * These bytes make up a load's digest, which receipts keep. {@link #writeOperation} must follow.
   */
  static void writeId(
      ByteBuffer out, long key, byte @Nullable [] text, Version version, long content) {
    out.putLong(key).putLong(version.high()).putLong(version.low()).putLong(content);
    out.put((byte) (text == null ? 0 : text.length));
    if (text != null) {
      out.put(text);
    }
  }

  /** {@link #writeValues} or {@link #writeNoValues} must follow. */
  @SuppressWarnings("EnumOrdinal")
  static void writeOperation(ByteBuffer out, Operation operation) {
    out.put((byte) operation.ordinal());
  }

  static void writeValues(
      ByteBuffer out, long time, double[] values, boolean narrow, byte[] attributes) {
    out.put((byte) (narrow ? 4 : 8)).putLong(time);
    for (double value : values) {
      if (narrow) {
        out.putFloat((float) value);
      } else {
        out.putDouble(value);
      }
    }
    out.putShort((short) attributes.length).put(attributes);
  }

  static void writeNoValues(ByteBuffer out) {
    out.put((byte) 0);
  }

  public long key() {
    return key;
  }

  byte @Nullable [] text() {
    return text;
  }

  public RecordId id() {
    return text == null ? RecordId.of(key) : new RecordId(ByteString.copyFrom(text));
  }

  public Version version() {
    return version;
  }

  Operation operation() {
    return operation;
  }

  long content() {
    return content;
  }

  public boolean deletes() {
    return content < 0;
  }

  /** The source names this deletion once more. */
  void countDeletion() {
    content--;
  }

  /** Whether its id has a bad row that may be newer. */
  boolean isSuperseded() {
    return superseded;
  }

  void supersede() {
    superseded = true;
  }

  public long time() {
    return valueBytes == 0 ? Batch.NO_TIME : block.getLong(timeAt);
  }

  public void readValues(double[] into, int from, int features) {
    for (int f = 0, at = timeAt + 8; f < features; f++, at += valueBytes) {
      into[from + f] = valueBytes == 4 ? block.getFloat(at) : block.getDouble(at);
    }
  }

  byte[] attributes() {
    byte[] attributes = new byte[block.getShort(attributesAt)];
    block.get(attributesAt + 2, attributes);
    return attributes;
  }

  boolean sameId(Offer other) {
    return key == other.key && Arrays.equals(text, other.text);
  }

  boolean sameIdAndVersion(Offer other) {
    return sameId(other) && version.equals(other.version);
  }

  /** By id, and then by falling version. Bad rows and then earlier images end their version. */
  @Override
  public int compareTo(Offer other) {
    int byId = key != other.key ? Long.compare(key, other.key) : Arrays.compare(text, other.text);
    int order = byId != 0 ? byId : other.version.compareTo(version);
    order = order != 0 ? order : Long.compare(other.content, content);
    return order != 0 ? order : operation.compareTo(other.operation);
  }
}
