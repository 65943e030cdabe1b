package aloof.storage.load;

import aloof.storage.piece.PieceBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The first rows of each partition's next piece, which wait on the loader's disk for the others. It
 * never has more than one piece of each partition. For one thread.
 */
final class SpooledRows implements AutoCloseable {
  private final Spool spool;

  // The sums of the builders' own counts.
  private final int[] rows;
  private final int[] bytes;

  private ByteBuffer transfer = ByteBuffer.allocate(0);

  SpooledRows(int partitions, Path folder) {
    spool = new Spool(partitions, folder);
    rows = new int[partitions];
    bytes = new int[partitions];
  }

  /** Takes the builder's rows, which ends it. */
  void add(int partition, PieceBuilder part) {
    rows[partition] += part.rows();
    bytes[partition] += part.bytes();
    ByteBuffer out = transfer(part.bytes() + PieceBuilder.ROWS_HEADER_BYTES);
    part.writeRows(out);
    spool.append(partition, out.flip());
  }

  List<Integer> partitions() {
    return IntStream.range(0, rows.length).filter(p -> rows[p] > 0).boxed().toList();
  }

  /** Whether the partition's rows make a full piece with these. */
  boolean isFullWith(int partition, PieceBuilder rest) {
    return PieceBuilder.isFull(rows[partition] + rest.rows(), bytes[partition] + rest.bytes());
  }

  /** Moves the partition's rows to the builder, which may have later ones: a piece sorts them. */
  void moveTo(PieceBuilder piece, int partition) {
    ByteBuffer in = transfer(Math.toIntExact(spool.bytes(partition)));
    spool.take(partition, in);
    for (in.flip(); in.hasRemaining(); ) {
      piece.readRows(in);
    }
    rows[partition] = 0;
    bytes[partition] = 0;
  }

  /** Empty, and on the heap, so that it goes with this object. */
  private ByteBuffer transfer(int size) {
    if (transfer.capacity() < size) {
      transfer = ByteBuffer.allocate(size + size / 4).order(ByteOrder.nativeOrder());
    }
    return transfer.clear();
  }

  @Override
  public void close() {
    spool.close();
  }
}
