package aloof.storage.piece;

import aloof.proto.PieceRef;
import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a piece or a {@link Bundle}, and its file.
 *
 * @param ticket the catalog's number for the load or compaction that wrote it, which tells a node
 *     whether an unlisted file may still be committed
 */
public record PieceName(int partition, long ticket, ByteString digest, boolean bundle)
    implements Comparable<PieceName> {
  public static final int DIGEST_BYTES = PieceShape.DIGEST_BYTES;

  private static final Pattern FILE =
      Pattern.compile("(\\d{1,9})-(\\d{1,18})-([0-9a-f]{32})\\.(piece|bundle)");

  public static PieceName of(PieceRef ref) {
    return new PieceName(ref.getPartition(), ref.getTicket(), ref.getDigest(), ref.getBundle());
  }

  static Optional<PieceName> ofFile(String file) {
    Matcher parts = FILE.matcher(file);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new PieceName(
            Integer.parseInt(parts.group(1)),
            Long.parseLong(parts.group(2)),
            ByteString.fromHex(parts.group(3)),
            parts.group(4).equals("bundle")));
  }

  /** Enough to ask another machine for the piece. */
  public PieceRef toRef() {
    return PieceRef.newBuilder()
        .setPartition(partition)
        .setTicket(ticket)
        .setDigest(digest)
        .setBundle(bundle)
        .build();
  }

  public String file() {
    return this + (bundle ? ".bundle" : ".piece");
  }

  @Override
  public int compareTo(PieceName other) {
    // Each change of the catalog looks up each piece, and a chain of comparators is not inlined.
    int order = Integer.compare(partition, other.partition);
    order = order != 0 ? order : Long.compare(ticket, other.ticket);
    if (order == 0 && !digest.equals(other.digest)) {
      return ByteString.unsignedLexicographicalComparator().compare(digest, other.digest);
    }
    return order != 0 ? order : Boolean.compare(bundle, other.bundle);
  }

  @Override
  public String toString() {
    return partition + "-" + ticket + "-" + HexFormat.of().formatHex(digest.toByteArray());
  }
}
