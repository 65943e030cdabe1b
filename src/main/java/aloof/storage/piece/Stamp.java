package aloof.storage.piece;

import aloof.model.Schema;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What a versioned load last took for one id. Other loads and expiries leave stamps alone, so a
 * record that no longer matches its stamp was changed by hand. A stamp outlives its record, and
 * therefore names the id only by a digest (journal/row-versions.md).
 *
 * <p>In a piece the digest's head is the key, and the rest is an entry of the stamps' section:
 *
 * <pre>
 *  0  the version's high and low half, the content: int64
 * 24  the digest's tail, the feed, the checksum of all this xor the row's number: int32
 * </pre>
 *
 * @param content the row's {@link #content checksum}, or for a deletion minus the number of times
 *     that its source names it, or {@link #BEFORE}
 * @param feed the watermark feed that took it, or 0
 */
public record Stamp(IdDigest id, Version version, long content, int feed) {
  /** The content of a row whose values were not read. It is never stored. */
  public static final long UNREAD = 0;

  public static final long DELETED = -1;

  /** The deletion that an {@link Operation#BEFORE image from before an update} is. */
  public static final long BEFORE = Long.MIN_VALUE;

  /** Stands for a version that is the id itself. It is past {@link Version#LIMIT}. */
  private static final long OWN_ID = Long.MAX_VALUE;

  static final int BYTES = 36;
  private static final int CHECKED_BYTES = 32;

  /** For a row whose version is its id, or {@link IdVersions copies it}. */
  public Stamp withoutVersion() {
    return new Stamp(id, new Version(OWN_ID, version.isTime() ? 1 : 0), content, feed);
  }

  /**
   * With the version that {@link #withoutVersion} has left out. An id that was read as a time or in
   * hex counts as the offered version.
   *
   * @param ofId the id's {@link IdVersions#of number}
   */
  public Stamp against(Version offered, Supplier<Optional<Version>> ofId) {
    if (version.high() != OWN_ID || version.isTime() != offered.isTime()) {
      return this;
    }
    return new Stamp(id, version.isTime() ? offered : ofId.get().orElse(offered), content, feed);
  }

  /** Of the features' names, since the same values under other names are another row. */
  public static long columns(Schema schema) {
    return Hashing.farmHashFingerprint64()
        .hashUnencodedChars(String.join("\0", schema.names()))
        .asLong();
  }

  /**
   * A positive checksum of a row, whichever type holds its values. Part of the stored format.
   *
   * @param columns from {@link #columns}
   */
  public static long content(
      long columns, double[] values, long time, List<String> attributeNames, byte[] attributes) {
    ByteBuffer bytes =
        ByteBuffer.allocate(8 * values.length + 20 + attributes.length)
            .putLong(columns)
            .putLong(time);
    for (double value : values) {
      bytes.putLong(Double.doubleToLongBits(value));
    }
    if (attributes.length > 0) {
      bytes.putInt(attributeNames.hashCode()).put(attributes);
    }
    return Math.max(
        1,
        Hashing.farmHashFingerprint64().hashBytes(bytes.array(), 0, bytes.position()).asLong()
            >>> 1);
  }

  void write(byte[] file, int section, int row) {
    int at = section + BYTES * row;
    ByteBuffer entry = ByteBuffer.wrap(file, at, BYTES).order(ByteOrder.LITTLE_ENDIAN);
    entry.putLong(version.high()).putLong(version.low()).putLong(content);
    entry.putInt(id.tail()).putInt(feed).putInt(PieceShape.crc(file, at, CHECKED_BYTES) ^ row);
  }

  static Stamp read(PieceBytes file, int section, int seal, int row, long key) {
    byte[] copy = file.copy(section + (long) BYTES * row, BYTES);
    ByteBuffer entry = ByteBuffer.wrap(copy).order(ByteOrder.LITTLE_ENDIAN);
    if ((PieceShape.crc(copy, 0, CHECKED_BYTES) ^ row ^ seal) != entry.getInt(CHECKED_BYTES)) {
      throw file.damage("a stamp fails its checksum");
    }
    var version = new Version(entry.getLong(), entry.getLong());
    long content = entry.getLong();
    return new Stamp(new IdDigest(key, entry.getInt()), version, content, entry.getInt());
  }
}
