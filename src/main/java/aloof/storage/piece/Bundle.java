package aloof.storage.piece;

import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * The pieces of a small load in one file, so that its files are as few in a bank of sixty machines
 * as in one of three. Each piece in it, a slice, is complete and checks itself.
 *
 * <pre>
 *  0  "ALOB", version, number of slices: little-endian int32
 * 12  for each slice: partition, rows and bytes as int32, and its digest
 *     in version 2 also its packed bytes and their CRC-32C, as int32
 *     the slices, in version 2 in {@link Packing}'s form
 * </pre>
 *
 * The bundle's digest is the first 16 bytes of the SHA-256 of all that comes before the slices. So
 * its holders verify it without unpacking. The load's check unpacks and verifies every slice before
 * the commit. Its entry's size is that of the unpacked slices, which is what their readers need.
 */
public final class Bundle {
  private static final int MAGIC = 0x424f4c41;
  private static final int PLAIN_VERSION = 1;
  private static final int PACKED_VERSION = 2;
  private static final int FIXED_BYTES = 12;

  /** Gives a copy of some bytes of a file, which no one else can change. */
  interface Source {
    ByteString read(int at, int length);
  }

  private Bundle() {}

  /**
   * Joins pieces of one ticket and of different partitions, to be kept with partition {@code home}.
   * All or none of them are in {@link Packing}'s form.
   */
  public static PieceFile pack(List<PieceFile> pieces, int home) {
    int version = pieces.getFirst().getUnpackedBytes() > 0 ? PACKED_VERSION : PLAIN_VERSION;
    ByteBuffer table =
        ByteBuffer.allocate(FIXED_BYTES + entryBytes(version) * pieces.size())
            .order(ByteOrder.LITTLE_ENDIAN);
    table.putInt(MAGIC).putInt(version).putInt(pieces.size());
    BitSet spans = new BitSet();
    for (PieceFile piece : pieces) {
      PieceRef ref = piece.getRef();
      table.putInt(ref.getPartition()).putInt(ref.getRows()).putInt(ref.getBytes());
      ref.getDigest().copyTo(table);
      if (version == PACKED_VERSION) {
        table.putInt(piece.getBytes().size()).putInt(checksum(piece.getBytes()));
      }
      spans.set(ref.getPartition());
    }
    ByteString head = ByteString.copyFrom(table.array());
    ByteString bytes =
        head.concat(ByteString.copyFrom(Lists.transform(pieces, PieceFile::getBytes)));
    var ref =
        PieceRef.newBuilder()
            .setPartition(home)
            .setTicket(pieces.getFirst().getRef().getTicket())
            .setDigest(digest(head))
            .setRows(pieces.stream().mapToInt(piece -> piece.getRef().getRows()).sum())
            .setBytes(head.size() + pieces.stream().mapToInt(it -> it.getRef().getBytes()).sum())
            .setBundle(true)
            .setSpans(ByteString.copyFrom(spans.toByteArray()));
    return PieceFile.newBuilder().setRef(ref).setBytes(bytes).build();
  }

  private static int entryBytes(int version) {
    return 12 + PieceName.DIGEST_BYTES + (version == PACKED_VERSION ? 8 : 0);
  }

  private static int checksum(ByteString bytes) {
    var crc = new CRC32C();
    bytes.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }

  /** Whether the bundle has a slice of this partition. */
  public static boolean spans(PieceRef bundle, int partition) {
    ByteString spans = bundle.getSpans();
    return partition / 8 < spans.size()
        && (spans.byteAt(partition / 8) >> (partition % 8) & 1) != 0;
  }

  /** The slices of the wanted partitions, verified, and packed if they are stored so. */
  static List<PieceFile> slices(PieceName name, long fileBytes, Source file, IntPredicate wanted) {
    ByteBuffer table = table(name, fileBytes, file);
    boolean packed = table.getInt(Integer.BYTES) == PACKED_VERSION;
    List<PieceFile> slices = new ArrayList<>();
    int at = table.limit();
    while (table.hasRemaining()) {
      PieceRef ref =
          PieceRef.newBuilder()
              .setTicket(name.ticket())
              .setPartition(table.getInt())
              .setRows(table.getInt())
              .setBytes(table.getInt())
              .setDigest(ByteString.copyFrom(table, PieceName.DIGEST_BYTES))
              .build();
      int length = packed ? table.getInt() : ref.getBytes();
      int checksum = packed ? table.getInt() : 0;
      if (length < 0 || length > fileBytes - at) {
        throw new Damage(name, "it is cut short");
      }
      if (wanted.test(ref.getPartition())) {
        ByteString bytes = file.read(at, length);
        if (!packed) {
          Piece.over(PieceName.of(ref), bytes).verify();
        } else if (checksum(bytes) != checksum) {
          throw new Damage(name, "a slice fails its checksum");
        }
        var slice = PieceFile.newBuilder().setRef(ref).setBytes(bytes);
        slices.add(slice.setUnpackedBytes(packed ? ref.getBytes() : 0).build());
      }
      at += length;
    }
    if (at != fileBytes) {
      throw new Damage(name, "it has " + fileBytes + " bytes, not " + at);
    }
    return slices;
  }

  /** All of them, which share the bundle's memory. */
  public static List<PieceFile> slices(PieceFile bundle) {
    return slices(PieceName.of(bundle.getRef()), bundle.getBytes());
  }

  /** Throws unless these are exactly the bytes of the named bundle. */
  static void verify(PieceName name, ByteString file) {
    slices(name, file);
  }

  private static List<PieceFile> slices(PieceName name, ByteString file) {
    return slices(name, file.size(), (at, length) -> file.substring(at, at + length), _ -> true);
  }

  /** The same bundle, with other bytes of the same size for each slice. */
  static ByteString withSlices(
      PieceName name, ByteString file, Function<PieceFile, ByteString> change) {
    ByteString slices = ByteString.copyFrom(slices(name, file).stream().map(change).toList());
    return file.substring(0, file.size() - slices.size()).concat(slices);
  }

  /** The size of all that comes before the slices, by a few bytes that it doesn't verify. */
  static long tableBytes(Source bundle) {
    ByteBuffer fixed = littleEndian(bundle.read(0, FIXED_BYTES));
    return FIXED_BYTES + (long) entryBytes(fixed.getInt(4)) * fixed.getInt(8);
  }

  /** Verified, and positioned at its first entry. */
  private static ByteBuffer table(PieceName name, long fileBytes, Source file) {
    long size = fileBytes < FIXED_BYTES ? 0 : tableBytes(file);
    if (size <= FIXED_BYTES || size > fileBytes) {
      throw new Damage(name, "it is not a bundle");
    }
    ByteString table = file.read(0, (int) size);
    if (!digest(table).equals(name.digest())) {
      throw new Damage(name, "its table fails its digest");
    }
    ByteBuffer fields = littleEndian(table);
    int version = fields.getInt(4);
    if (fields.getInt() != MAGIC || version < PLAIN_VERSION || version > PACKED_VERSION) {
      throw new Damage(name, "it is not a bundle of a format up to " + PACKED_VERSION);
    }
    return fields.position(FIXED_BYTES);
  }

  static ByteBuffer littleEndian(ByteString bytes) {
    return ByteBuffer.wrap(bytes.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static ByteString digest(ByteString table) {
    return ByteString.copyFrom(
        Hashing.sha256().hashBytes(table.toByteArray()).asBytes(), 0, PieceName.DIGEST_BYTES);
  }
}
