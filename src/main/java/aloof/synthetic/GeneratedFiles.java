package aloof.synthetic;

import aloof.ingest.parquet.PlainWriter;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.Parallel;
import aloof.model.Schema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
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

  /** Writes every bank's first night whole, without times, and the planted ids. */
  public static void write(Generator data, Path folder) {
    write(data.wholeBanks(), 1, false, folder, _ -> {});
  }

  /**
   * Writes what each slice holds on that night to a file named after its bank, and the planted ids.
   *
   * @param times whether to add a last column with the event times
   * @param progress hears of each step's rows
   */
  public static void write(
      List<Slice> slices, int night, boolean times, Path folder, LongConsumer progress) {
    try {
      Files.createDirectories(folder);
      boolean alone = slices.size() == 1 && slices.getFirst().isPart();
      Path list =
          folder.resolve("planted" + (alone ? "-" + slices.getFirst().name() : "") + ".txt");
      var planted = new StringBuilder("bank,id\n").append(ofOtherBanks(list, slices));
      for (Slice slice : slices) {
        slice
            .plantedIds(night)
            .forEach(
                id ->
                    planted
                        .append(Generator.bankName(slice.bank()))
                        .append(',')
                        .append(id)
                        .append('\n'));
        write(slice.holdings(night), times, folder, slice.name(), progress);
      }
      Files.writeString(list, planted);
    } catch (IOException e) {
      throw FileErrors.unwritable(folder, e);
    }
  }

  /** The lines of an earlier list whose banks' files stay in the folder. */
  private static String ofOtherBanks(Path list, List<Slice> written) throws IOException {
    List<String> banks = written.stream().map(slice -> Generator.bankName(slice.bank())).toList();
    var kept = new StringBuilder();
    for (String line : Files.exists(list) ? Files.readAllLines(list) : List.<String>of()) {
      String bank = line.replaceFirst(",.*", "");
      if (!banks.contains(bank) && Files.exists(list.resolveSibling(bank + ".parquet"))) {
        kept.append(line).append('\n');
      }
    }
    return kept.toString();
  }

  /**
   * Writes the rows to NAME.parquet, which appears only once it is whole, and returns that file.
   */
  public static Path write(
      Slice.Span rows, boolean times, Path folder, String name, LongConsumer progress) {
    try {
      Path partial = Files.createDirectories(folder).resolve("." + name + ".partial");
      writeSpan(rows, times, partial, progress);
      return Files.move(partial, folder.resolve(name + ".parquet"), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw FileErrors.unwritable(folder, e);
    }
  }

  private static void writeSpan(Slice.Span rows, boolean times, Path file, LongConsumer progress)
      throws IOException {
    try (var writer = new PlainWriter(file, type(rows.data().schema(), times))) {
      List<PlainWriter.Pages> group = new ArrayList<>();
      var pages =
          Parallel.map(
                  rows.split(),
                  span -> new PlainWriter.Pages((int) span.rows(), pages(span, times)))
              .iterator();
      while (pages.hasNext()) {
        group.add(pages.next());
        if (group.size() == PAGES_PER_GROUP || !pages.hasNext()) {
          progress.accept(writer.writeGroup(group));
          group.clear();
        }
      }
      writer.end();
    }
  }

  private static MessageType type(Schema schema, boolean times) {
    var type = Types.buildMessage();
    type.required(PrimitiveTypeName.INT64).named("id");
    for (var feature : schema.features()) {
      type.required(PrimitiveTypeName.FLOAT).named(feature.name());
    }
    if (times) {
      type.required(PrimitiveTypeName.INT64)
          .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS))
          .named("time");
    }
    return type.named("records");
  }

  /** One page for each column, the ids first. */
  private static List<ByteBuffer> pages(Slice.Span span, boolean times) {
    long[] ids = span.ids();
    float[] values = span.values();
    List<ByteBuffer> pages = new ArrayList<>();
    pages.add(page(ids));
    int features = span.data().schema().size();
    for (int f = 0; f < features; f++) {
      ByteBuffer page = page(ids.length * Float.BYTES);
      for (int row = 0; row < ids.length; row++) {
        page.putFloat(values[row * features + f]);
      }
      pages.add(page);
    }
    if (times) {
      pages.add(page(span.times()));
    }
    return pages;
  }

  private static ByteBuffer page(long[] values) {
    ByteBuffer page = page(values.length * Long.BYTES);
    page.asLongBuffer().put(values);
    return page;
  }

  private static ByteBuffer page(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
