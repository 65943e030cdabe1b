package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.server.local.Launcher;
import aloof.testing.Aloof;
import io.airlift.compress.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("long")
class WideParquetTest {
  private static final int FEATURES = 700;
  private static final int ROWS = 1 << 17;

  @TempDir Path dir;

  /** Each column is one page of 1 MiB, in which feature f alternates between 0 and 2(f + 1). */
  private Path write() throws IOException {
    var columns = Types.buildMessage().required(PrimitiveTypeName.INT64).named("id");
    for (int f = 0; f < FEATURES; f++) {
      columns = columns.required(PrimitiveTypeName.INT64).named("f" + f);
    }
    MessageType type = columns.named("wide");
    Path file = dir.resolve("wide.parquet");
    try (var writer =
        new ParquetFileWriter(
            new LocalOutputFile(file),
            type,
            ParquetFileWriter.Mode.CREATE,
            0,
            0,
            null,
            ParquetProperties.builder().build())) {
      writer.start();
      writer.startBlock(ROWS);
      ByteBuffer page = ByteBuffer.allocate(ROWS * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      for (int at = 0; at <= FEATURES; at++) {
        for (int row = 0; row < ROWS; row++) {
          page.putLong(row * Long.BYTES, at == 0 ? row : row % 2 * 2L * at);
        }
        var packed = new ByteArrayOutputStream();
        try (var out = new ZstdOutputStream(packed)) {
          out.write(page.array());
        }
        ColumnDescriptor column = type.getColumns().get(at);
        writer.startColumn(column, ROWS, CompressionCodecName.ZSTD);
        writer.writeDataPage(
            ROWS,
            page.capacity(),
            BytesInput.from(packed.toByteArray()),
            Statistics.getBuilderForReading(column.getPrimitiveType()).build(),
            ROWS,
            Encoding.RLE,
            Encoding.RLE,
            Encoding.PLAIN);
        writer.endColumn();
      }
      writer.endBlock();
      writer.end(Map.of());
    }
    return file;
  }

  @Test
  void pagesThatTogetherExceedTheHeapAreRead() throws IOException {
    ProcessBuilder command = Launcher.command(List.of("schema", write().toString()));
    command.environment().put("ALOOF_JAVA_OPTS", "-Xmx128m");
    JsonNode features = Aloof.start(command).join().ok().json().get("features");
    for (int f = 0; f < FEATURES; f++) {
      assertEquals(f + 1, features.get(f).get("scale").asDouble(), (f + 1) * 0.05);
    }
  }
}
