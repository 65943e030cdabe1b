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

/**
 * The pieces of a small load in one file, so that its files are as few in a bank of sixty machines
 * as in one of three. Each piece in it, a slice, is complete and checks itself.
 *
 * <pre>
 *  0  "ALOB", version, number of slices: little-endian int32
 * 12  for each slice: partition, rows and bytes as int32, and its digest
 *     the slices
 * </pre>
 *
 * The bundle's digest is the first 16 bytes of the SHA-256 of all that comes before the slices.
 */
public final class Bundle {
  private static final int MAGIC = 0x424f4c41;
  private static final int VERSION = 1;
  private static final int FIXED_BYTES = 12;
  private static final int ENTRY_BYTES = 12 + PieceName.DIGEST_BYTES;

  /** Gives a copy of some bytes of a file, which no one else can change. */
  interface Source {
    ByteString read(int at, int length);
  }

  private Bundle() {}

  /**
   * Packs pieces of one ticket and of different partitions, to be kept with partition {@code home}.
   * If they are in {@link Packing}'s form, so is the bundle.
   */
  public static PieceFile pack(List<PieceFile> pieces, int home) {
    ByteBuffer table =
        ByteBuffer.allocate(FIXED_BYTES + ENTRY_BYTES * pieces.size())
            .order(ByteOrder.LITTLE_ENDIAN);
    table.putInt(MAGIC).putInt(VERSION).putInt(pieces.size());
    BitSet spans = new BitSet();
    for (PieceFile piece : pieces) {
      PieceRef ref = piece.getRef();
      table.putInt(ref.getPartition()).putInt(ref.getRows()).putInt(ref.getBytes());
      ref.getDigest().copyTo(table);
      spans.set(ref.getPartition());
    }
    ByteString head = ByteString.copyFrom(table.array());
    ByteString bytes =
        head.concat(ByteString.copyFrom(Lists.transform(pieces, PieceFile::getBytes)));
    int size = head.size() + pieces.stream().mapToInt(piece -> piece.getRef().getBytes()).sum();
    var ref =
        PieceRef.newBuilder()
            .setPartition(home)
            .setTicket(pieces.getFirst().getRef().getTicket())
            .setDigest(digest(head))
            .setRows(pieces.stream().mapToInt(piece -> piece.getRef().getRows()).sum())
            .setBytes(size)
            .setBundle(true)
            .setSpans(ByteString.copyFrom(spans.toByteArray()));
    return PieceFile.newBuilder()
        .setRef(ref)
        .setBytes(bytes)
        .setUnpackedBytes(pieces.getFirst().getUnpackedBytes() > 0 ? size : 0)
        .build();
  }

  /** Whether the bundle has a slice of this partition. */
  public static boolean spans(PieceRef bundle, int partition) {
    ByteString spans = bundle.getSpans();
    return partition / 8 < spans.size()
        && (spans.byteAt(partition / 8) >> (partition % 8) & 1) != 0;
  }

  /** The slices of the wanted partitions, verified. */
  static List<PieceFile> slices(PieceName name, long fileBytes, Source file, IntPredicate wanted) {
    List<PieceRef> refs = refs(name, fileBytes, file);
    List<PieceFile> slices = new ArrayList<>();
    int at = FIXED_BYTES + ENTRY_BYTES * refs.size();
    for (PieceRef ref : refs) {
      if (ref.getBytes() < 0 || ref.getBytes() > fileBytes - at) {
        throw new Damage(name, "it is cut short");
      }
      if (wanted.test(ref.getPartition())) {
        ByteString bytes = file.read(at, ref.getBytes());
        Piece.over(PieceName.of(ref), bytes).verify();
        slices.add(PieceFile.newBuilder().setRef(ref).setBytes(bytes).build());
      }
      at += ref.getBytes();
    }
    if (at != fileBytes) {
      throw new Damage(name, "it has " + fileBytes + " bytes, not " + at);
    }
    return slices;
  }

  /** Its verified table. */
  static List<PieceRef> refs(PieceName name, long fileBytes, Source file) {
    ByteBuffer table = table(name, fileBytes, file);
    List<PieceRef> refs = new ArrayList<>();
    while (table.hasRemaining()) {
      refs.add(
          PieceRef.newBuilder()
              .setTicket(name.ticket())
              .setPartition(table.getInt())
              .setRows(table.getInt())
              .setBytes(table.getInt())
              .setDigest(ByteString.copyFrom(table, PieceName.DIGEST_BYTES))
              .build());
    }
    return refs;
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

  static int tableBytes(Source bundle) {
    return tableBytes(littleEndian(bundle.read(0, FIXED_BYTES)));
  }

  /** The size of all that comes before the slices, by a little-endian view of a bundle. */
  static int tableBytes(ByteBuffer bundle) {
    return FIXED_BYTES + ENTRY_BYTES * bundle.getInt(8);
  }

  /** Verified, and positioned at its first entry. */
  private static ByteBuffer table(PieceName name, long fileBytes, Source file) {
    long count = fileBytes < FIXED_BYTES ? 0 : littleEndian(file.read(0, FIXED_BYTES)).getInt(8);
    if (count < 1 || FIXED_BYTES + ENTRY_BYTES * count > fileBytes) {
      throw new Damage(name, "it is not a bundle");
    }
    ByteString table = file.read(0, FIXED_BYTES + ENTRY_BYTES * (int) count);
    if (!digest(table).equals(name.digest())) {
      throw new Damage(name, "its table fails its digest");
    }
    ByteBuffer fields = littleEndian(table);
    if (fields.getInt() != MAGIC || fields.getInt() != VERSION) {
      throw new Damage(name, "it is not a bundle of format " + VERSION);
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
