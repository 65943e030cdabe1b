package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import aloof.ingest.table.FileErrors;
import aloof.ingest.table.Parallel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/**
 * Writes generated records as Parquet. Pages are built in parallel and written plain: random floats
 * hardly compress, and the library's record writer takes one value at a time on one thread.
 */
public final class GeneratedFiles {
  private static final int PAGES_PER_GROUP = 16;

  private GeneratedFiles() {}

  /** Writes every bank whole, and the planted ids. {@code progress} hears of each step's rows. */
  public static void write(Generator data, boolean nextNight, Path folder, LongConsumer progress) {
    List<Slice> banks =
        IntStream.range(0, data.banks()).mapToObj(bank -> new Slice(data, bank, 0, 1)).toList();
    write(banks, nextNight, folder, progress);
  }

  /** Writes one file a slice, named after its bank, and the slices' planted ids. */
  public static void write(
      List<Slice> slices, boolean nextNight, Path folder, LongConsumer progress) {
    try {
      Files.createDirectories(folder);
      var planted = new StringBuilder("bank,id\n");
      for (Slice slice : slices) {
        slice
            .plantedIds(nextNight)
            .forEach(
                id ->
                    planted
                        .append(Generator.bankName(slice.bank()))
                        .append(',')
                        .append(id)
                        .append('\n'));
        Path partial = folder.resolve("." + slice.name() + ".partial");
        writeSlice(slice, nextNight, partial, progress);
        Files.move(
            partial, folder.resolve(slice.name() + ".parquet"), StandardCopyOption.ATOMIC_MOVE);
      }
      boolean alone = slices.size() == 1 && slices.getFirst().isPart();
      String suffix = alone ? "-" + slices.getFirst().name() : "";
      Files.writeString(folder.resolve("planted" + suffix + ".txt"), planted);
    } catch (IOException e) {
      throw FileErrors.unwritable(folder, e);
    }
  }

  private static void writeSlice(Slice slice, boolean nextNight, Path file, LongConsumer progress)
      throws IOException {
    MessageType type = type();
    try (var writer =
        new ParquetFileWriter(
            new LocalOutputFile(file),
            type,
            ParquetFileWriter.Mode.OVERWRITE,
            0,
            0,
            null,
            ParquetProperties.builder().build())) {
      writer.start();
      List<List<ByteBuffer>> group = new ArrayList<>();
      var spans = slice.holdings(nextNight);
      var pages = Parallel.map(spans, GeneratedFiles::pages).iterator();
      while (pages.hasNext()) {
        group.add(pages.next());
        if (group.size() == PAGES_PER_GROUP || !pages.hasNext()) {
          progress.accept(writeGroup(writer, type.getColumns(), group));
          group.clear();
        }
      }
      writer.end(Map.of());
    }
  }

  private static MessageType type() {
    var type = Types.buildMessage();
    type.required(PrimitiveTypeName.INT64).named("id");
    for (var feature : Generator.SCHEMA.features()) {
      type.required(PrimitiveTypeName.FLOAT).named(feature.name());
    }
    return type.named("records");
  }

  /** One page for each column, the ids first. */
  private static List<ByteBuffer> pages(Slice.Span span) {
    long[] ids = span.ids();
    float[] values = span.values();
    List<ByteBuffer> pages = new ArrayList<>();
    pages.add(page(ids.length * Long.BYTES));
    pages.getFirst().asLongBuffer().put(ids);
    for (int f = 0; f < FEATURES; f++) {
      ByteBuffer page = page(ids.length * Float.BYTES);
      for (int row = 0; row < ids.length; row++) {
        page.putFloat(values[row * FEATURES + f]);
      }
      pages.add(page);
    }
    return pages;
  }

  private static ByteBuffer page(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static long writeGroup(
      ParquetFileWriter writer, List<ColumnDescriptor> columns, List<List<ByteBuffer>> group)
      throws IOException {
    long rows = group.stream().mapToLong(GeneratedFiles::rows).sum();
    writer.startBlock(rows);
    for (int column = 0; column < columns.size(); column++) {
      writer.startColumn(columns.get(column), rows, CompressionCodecName.UNCOMPRESSED);
      for (List<ByteBuffer> pages : group) {
        ByteBuffer page = pages.get(column);
        writer.writeDataPage(
            rows(pages),
            page.capacity(),
            BytesInput.from(page.clear()),
            Statistics.getBuilderForReading(columns.get(column).getPrimitiveType()).build(),
            rows(pages),
            Encoding.RLE,
            Encoding.RLE,
            Encoding.PLAIN);
      }
      writer.endColumn();
    }
    writer.endBlock();
    return rows;
  }

  private static int rows(List<ByteBuffer> pages) {
    return pages.getFirst().capacity() / Long.BYTES;
  }
}
