package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads one flat or list column, a row group at a time, holding one page and one dictionary. */
final class LeafReader {
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private final Leaf leaf;
  private final MemorySegment file;
  private final PageMemory.Buffer pageRoom;
  private final PageMemory.Buffer dictionaryRoom;

  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  private long position;
  private long chunkEntries;
  private @Nullable Dictionary dictionary;

  private int pageEntries;
  private RleDecoder repetitions = new RleDecoder(EMPTY, 0);
  private RleDecoder definitions = new RleDecoder(EMPTY, 0);
  private PageValues values = (_, _, _) -> {};

  LeafReader(Leaf leaf, MemorySegment file, PageMemory memory) {
    this.leaf = leaf;
    this.file = file;
    pageRoom = memory.new Buffer();
    dictionaryRoom = memory.new Buffer();
  }

  Leaf leaf() {
    return leaf;
  }

  void start(ColumnMetaData chunk) {
    checkState(
        chunk.getType() == leaf.type().getType(), "a column's type differs from the schema's");
    codec = requireNonNull(chunk.getCodec(), "its codec is unknown");
    position = Footer.start(chunk);
    chunkEntries = chunk.getNum_values();
    dictionary = null;
  }

  /** To be called after a row group's last row. */
  void finish() {
    checkState(pageEntries == 0 && chunkEntries == 0, "it holds more rows than its footer says");
  }

  LeafValues read(int rows) throws IOException {
    var out = new LeafValues(leaf, rows);
    int row = 0;
    while (row < rows || (leaf.list() && hasEntry() && repetitions.peek() > 0)) {
      checkState(hasEntry(), "it holds fewer rows than its footer says");
      int first = out.slots;
      row = leaf.list() ? listLevels(out, row, rows) : flatLevels(out, rows);
      out.fill(first, values);
    }
    if (leaf.list()) {
      out.starts[rows] = out.slots;
    }
    return out;
  }

  /** Adds slots until the page or the block ends, and returns the rows begun. */
  private int flatLevels(LeafValues out, int rows) {
    int count = Math.min(pageEntries, rows - out.slots);
    pageEntries -= count;
    if (definitions.skipAll(leaf.definition(), count)) {
      out.slots += count;
    } else {
      for (int i = 0; i < count; i++) {
        out.addSlot(definition() < leaf.definition());
      }
    }
    return out.slots;
  }

  private int listLevels(LeafValues out, int begun, int rows) {
    int row = begun;
    for (; pageEntries > 0 && (row < rows || repetitions.peek() > 0); pageEntries--) {
      int definition = definition();
      if (repetitions.next() == 0) {
        out.nullLists.set(row, definition < leaf.itemDefinition() - 1);
        out.starts[row++] = out.slots;
      } else {
        checkState(row > 0 && definition >= leaf.itemDefinition(), "a list has no start");
      }
      if (definition >= leaf.itemDefinition()) {
        out.addSlot(definition < leaf.definition());
      }
    }
    return row;
  }

  private int definition() {
    int level = definitions.next();
    checkState(level <= leaf.definition(), "a definition level is too high");
    return level;
  }

  private boolean hasEntry() throws IOException {
    while (pageEntries == 0 && chunkEntries > 0) {
      nextPage();
    }
    return pageEntries > 0;
  }

  @SuppressWarnings("NullAway")
  private void nextPage() throws IOException {
    var in =
        ByteBufferInputStream.wrap(
            Footer.slice(file, position, Math.min(file.byteSize() - position, 1 << 24)));
    PageHeader header = Util.readPageHeader(in);
    ByteBuffer packed =
        Footer.slice(file, position + in.position(), header.getCompressed_page_size());
    position += in.position() + packed.remaining();
    if (header.isSetCrc()) {
      var crc = new CRC32();
      crc.update(packed.duplicate());
      checkState((int) crc.getValue() == header.getCrc(), "a page's checksum is wrong");
    }
    int bytes = header.getUncompressed_page_size();
    switch (header.getType()) {
      case DICTIONARY_PAGE ->
          dictionary =
              new Dictionary(
                  unpack(packed, bytes, dictionaryRoom),
                  header.getDictionary_page_header().getNum_values(),
                  leaf.width());
      case DATA_PAGE -> startPage(header.getData_page_header(), unpack(packed, bytes, pageRoom));
      case DATA_PAGE_V2 -> startPage(header.getData_page_header_v2(), packed, bytes);
      default -> {}
    }
  }

  @SuppressWarnings("NullAway")
  private void startPage(DataPageHeader header, ByteBuffer page) throws IOException {
    repetitions = prefixedLevels(page, leaf.repetition(), header.getRepetition_level_encoding());
    definitions = prefixedLevels(page, leaf.definition(), header.getDefinition_level_encoding());
    startValues(header.getNum_values(), header.getEncoding(), page);
  }

  @SuppressWarnings("NullAway")
  private void startPage(DataPageHeaderV2 header, ByteBuffer packed, int bytes) throws IOException {
    repetitions = levels(packed, header.getRepetition_levels_byte_length(), leaf.repetition());
    definitions = levels(packed, header.getDefinition_levels_byte_length(), leaf.definition());
    startValues(
        header.getNum_values(),
        header.getEncoding(),
        header.isIs_compressed()
            ? unpack(packed.slice(), bytes - packed.position(), pageRoom)
            : packed);
  }

  private void startValues(int entries, Encoding encoding, ByteBuffer page) throws IOException {
    checkState(entries >= 0 && entries <= chunkEntries, "it holds more rows than its footer says");
    pageEntries = entries;
    chunkEntries -= entries;
    values =
        PageValues.of(
            leaf, encoding, page.slice().order(ByteOrder.LITTLE_ENDIAN), entries, dictionary);
  }

  private static RleDecoder prefixedLevels(ByteBuffer page, int highest, Encoding encoding) {
    checkState(highest == 0 || encoding == Encoding.RLE, "its levels have an obsolete encoding");
    return levels(page, highest == 0 ? 0 : page.getInt(), highest);
  }

  private static RleDecoder levels(ByteBuffer page, int bytes, int highest) {
    var runs =
        new RleDecoder(
            page.slice(page.position(), bytes),
            Integer.SIZE - Integer.numberOfLeadingZeros(highest));
    page.position(page.position() + bytes);
    return runs;
  }

  private ByteBuffer unpack(ByteBuffer packed, int bytes, PageMemory.Buffer room)
      throws IOException {
    return codec == CompressionCodec.UNCOMPRESSED
        ? packed
        : Codecs.unpack(codec, packed, room.take(bytes));
  }
}
