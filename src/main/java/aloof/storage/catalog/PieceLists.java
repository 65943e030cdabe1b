package aloof.storage.catalog;

import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.PieceRefs;
import aloof.proto.PutRequestOrBuilder;
import aloof.storage.piece.PieceBuilder;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Groups, sums and batches lists of pieces. */
public final class PieceLists {
  private static final int MAX_BATCH_PIECES = 256;

  private PieceLists() {}

  public static PieceRefs refs(List<PieceRef> pieces) {
    return PieceRefs.newBuilder().addAllPieces(pieces).build();
  }

  public static Map<Integer, List<PieceRef>> byPartition(List<PieceRef> pieces) {
    return pieces.stream()
        .collect(Collectors.groupingBy(PieceRef::getPartition, TreeMap::new, Collectors.toList()));
  }

  /** Tells a partition's pieces apart well enough for counting their copies. */
  public static int fingerprint(PieceRef piece) {
    return piece.getDigest().asReadOnlyByteBuffer().getInt();
  }

  public static long bytes(List<PieceRef> pieces) {
    return pieces.stream().mapToLong(PieceRef::getBytes).sum();
  }

  /** Splits pieces into groups that fit one message. */
  public static List<List<PieceRef>> batches(List<PieceRef> pieces) {
    List<List<PieceRef>> batches = new ArrayList<>();
    long bytes = 0;
    for (PieceRef piece : pieces) {
      if (batches.isEmpty()
          || bytes + piece.getBytes() > PieceBuilder.MAX_BYTES
          || batches.getLast().size() == MAX_BATCH_PIECES) {
        batches.add(new ArrayList<>());
        bytes = 0;
      }
      batches.getLast().add(piece);
      bytes += piece.getBytes();
    }
    return batches;
  }

  /**
   * What the files count for at their receiver's intake. A bundle is larger than all its room, and
   * counts for a quarter, so that one can arrive while another is being synced and passed on. So do
   * a day's pieces, whose loaders would otherwise mostly wait for room.
   */
  public static long roomBytes(PutRequestOrBuilder put) {
    List<PieceFile> files = put.getFilesList();
    boolean few = put.getQuick() || files.stream().allMatch(file -> file.getRef().getBundle());
    return unpackedBytes(files) / (few ? 4 : 1);
  }

  /** The same, but sharing no memory with the message that brought it. */
  public static PieceRef detached(PieceRef ref) {
    return ref.toBuilder()
        .setDigest(ByteString.copyFrom(ref.getDigest().asReadOnlyByteBuffer()))
        .setSpans(ByteString.copyFrom(ref.getSpans().asReadOnlyByteBuffer()))
        .setErased(ByteString.copyFrom(ref.getErased().asReadOnlyByteBuffer()))
        .build();
  }

  /** The same for a file's entry. Its bytes stay where they are. */
  public static PieceFile detached(PieceFile file) {
    return file.toBuilder().setRef(detached(file.getRef())).build();
  }

  /** The memory that the files take at their receiver. */
  public static long unpackedBytes(List<PieceFile> files) {
    return files.stream()
        .mapToLong(file -> Math.max(file.getUnpackedBytes(), file.getBytes().size()))
        .sum();
  }
}
