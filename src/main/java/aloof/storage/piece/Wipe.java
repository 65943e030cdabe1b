package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.INT;
import static aloof.storage.piece.PieceShape.LONG;

import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Works out the pages of a file that change when rows are erased: zeros for all that belongs to
 * them, their bits in the file's map, and a header that tells only of the rows that stay.
 */
final class Wipe {
  private static final int PAGE = 4096;

  private final Piece stored;
  private final Piece wanted;
  private final PieceShape shape;
  private final BitSet rows = new BitSet();
  private final List<PieceShape.Range> ranges;
  private final SortedMap<Integer, byte[]> pages = new TreeMap<>();

  /**
   * Has the disk start on the pages.
   *
   * @param stored the piece as its file has it
   * @param wanted the same with more rows erased, but not all
   */
  Wipe(Piece stored, Piece wanted) {
    this.stored = stored;
    this.wanted = wanted;
    this.shape = stored.shape();
    rows.or(wanted.erased());
    rows.andNot(stored.erased());
    ranges = shape.ranges(rows);
    stored.bytes().expect(0, shape.values());
    ranges.forEach(range -> stored.bytes().expect(range.at(), range.length()));
  }

  /** A verified file, without the rows that its entry lists as erased. */
  static ByteString apply(PieceFile file) {
    if (file.getRef().getErased().isEmpty()) {
      return file.getBytes();
    }
    Piece stored = Piece.over(PieceName.of(file.getRef()), file.getBytes());
    if (stored.erasedRows().areThoseOf(file.getRef())) {
      return file.getBytes();
    }
    Piece wanted = stored.without(ErasedRows.of(file.getRef()), _ -> {});
    return patch(file.getBytes(), new Wipe(stored, wanted).pages());
  }

  static ByteString patch(ByteString file, List<Disk.Patch> pages) {
    byte[] bytes = file.toByteArray();
    for (Disk.Patch page : pages) {
      page.bytes().copyTo(bytes, (int) page.at());
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  Piece wanted() {
    return wanted;
  }

  /** About the most that {@link #pages} holds. */
  long bytes() {
    long spanned = ranges.stream().mapToLong(range -> range.length() + PAGE).sum();
    long attributes = stored.attributes().present() ? 2L * PAGE * rows.cardinality() : 0;
    return Math.min(shape.size(), shape.values() + spanned + attributes);
  }

  /** Whole pages as they will be, so that each can replace one that a power loss has garbled. */
  List<Disk.Patch> pages() {
    ranges.forEach(range -> write(range.at(), new byte[range.length()]));
    if (shape.has(PieceShape.TEXT)) {
      // Reading an id verifies its place, so a damaged offset can't turn this on a neighbor.
      rows.stream()
          .forEach(row -> write(stored.textAt(row), new byte[stored.id(row).bytes().size()]));
    }
    if (stored.attributes().present()) {
      rows.stream()
          .mapToObj(stored.attributes()::place)
          .forEach(range -> write(range.at(), new byte[range.length()]));
    }
    byte[] map = Arrays.copyOf(wanted.erased().toByteArray(), shape.values() - shape.erasedMap());
    rows.stream().forEach(row -> write(shape.erasedMap() + row / 8, new byte[] {map[row / 8]}));
    write(0, header(map));
    List<Disk.Patch> patches = new ArrayList<>();
    pages.forEach(
        (at, page) -> patches.add(new Disk.Patch(at, UnsafeByteOperations.unsafeWrap(page))));
    return patches;
  }

  private byte[] header(byte[] map) {
    byte[] bytes = stored.bytes().ownCopy(0, shape.erasedMap());
    PieceShape now = PieceShape.read(stored.bytes().name(), bytes, shape.size());
    MemorySegment header = MemorySegment.ofArray(bytes);
    header.set(INT, PieceShape.FLAGS, now.flags() | PieceShape.ERASED);
    header.set(INT, PieceShape.MAP_CHECKSUM, PieceShape.crc(map, 0, map.length));
    BitSet erased = wanted.erased();
    // The ends are read only if they move, since each lies on a page of its own.
    if (rows.nextSetBit(0) < erased.nextClearBit(0)) {
      header.set(LONG, PieceShape.MIN_KEY, wanted.keys().get(erased.nextClearBit(0)));
    }
    int last = erased.previousClearBit(shape.rows() - 1);
    if (rows.length() > last) {
      header.set(LONG, PieceShape.MAX_KEY, wanted.keys().get(last));
    }
    long earliest = header.get(LONG, PieceShape.MIN_TIME);
    long latest = header.get(LONG, PieceShape.MAX_TIME);
    if (rows.stream().mapToLong(stored::time).anyMatch(t -> t == earliest || t == latest)) {
      PieceTimes.writeRange(wanted.times(), header);
    }
    header.set(INT, shape.headerChecksum(), PieceShape.crc(bytes, 0, shape.headerChecksum()));
    return bytes;
  }

  private void write(int at, byte[] bytes) {
    for (int done = 0, step; done < bytes.length; done += step) {
      int within = (at + done) % PAGE;
      step = Math.min(bytes.length - done, PAGE - within);
      byte[] page =
          pages.computeIfAbsent(
              at + done - within,
              start -> stored.bytes().ownCopy(start, Math.min(PAGE, shape.size() - start)));
      System.arraycopy(bytes, done, page, within, step);
    }
  }
}
