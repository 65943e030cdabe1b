package aloof.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import aloof.ingest.csv.CsvTable;
import aloof.ingest.parquet.ParquetTable;
import aloof.ingest.table.Expected;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Opens a file by its first bytes, whatever its name. */
final class Formats {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAGIC_BYTES = 262;

  /** By their first bytes, read as ISO 8859-1. */
  private static final Map<Pattern, String> OTHERS =
      Map.of(
          Pattern.compile("PK\3\4|\320\317\21\340"), "a workbook or a zip archive",
          Pattern.compile("(?s).{257}ustar"), "a tar archive",
          Pattern.compile("\3757zXZ|7z\274|\4\"M\30|\377\6\0\0sNaPpY|x[\1\234\332]"),
              "compressed with another codec than gzip, bzip2 or Zstandard",
          Pattern.compile("ORC[\0-\37]"), "an ORC file",
          Pattern.compile("Obj\1"), "an Avro file",
          Pattern.compile("ARROW1"), "an Arrow or Feather file",
          Pattern.compile("\\[?\\s*\\{\\s*\""), "a JSON file",
          Pattern.compile("PARE"), "encrypted Parquet",
          Pattern.compile("PAR1"), "Parquet in a compressed file");

  private Formats() {}

  static Table open(Path file, Expected expected, ReadOptions options) {
    try {
      return FolderColumns.add(openBare(file, expected, options), file, options);
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  private static Table openBare(Path file, Expected expected, ReadOptions options)
      throws IOException {
    var bytes = new CountingInputStream(Files.newInputStream(file));
    try {
      var raw = new BufferedInputStream(bytes, BUFFER_BYTES);
      if (peek(raw).startsWith("PAR1")) {
        bytes.close();
        return new ParquetTable(file);
      }
      var text = new BufferedInputStream(decompress(raw), BUFFER_BYTES);
      refuseOthers(file, peek(text));
      return new CsvTable(file, text, bytes, expected, options);
    } catch (IOException | RuntimeException e) {
      bytes.close();
      throw e instanceof Refusal refusal ? refusal : FileErrors.unreadable(file, e);
    }
  }

  static boolean isParquet(Path file) {
    try (var raw = new BufferedInputStream(Files.newInputStream(file))) {
      return peek(raw).startsWith("PAR1");
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  /** Whether the file has no bytes, or none once it is decompressed. */
  static boolean isEmpty(Path file) {
    try (var raw = new BufferedInputStream(Files.newInputStream(file))) {
      return Files.size(file) < MAGIC_BYTES && decompress(raw).read() < 0;
    } catch (IOException | RuntimeException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  /** The JDK's gzip would end quietly at a damaged member, and drop all that follows. */
  private static InputStream decompress(BufferedInputStream raw) throws IOException {
    String magic = peek(raw);
    if (magic.startsWith("\37\213")) {
      return GzipCompressorInputStream.builder()
          .setInputStream(raw)
          .setDecompressConcatenated(true)
          .get();
    }
    // The second is the end mark, which comes first if there is nothing before it.
    if (magic.matches("(?s)BZh\\d(1AY&SY|\27rE8P\220).*")) {
      return new BZip2CompressorInputStream(raw, true);
    }
    return Zstandard.begins(magic) ? Zstandard.open(raw) : raw;
  }

  private static void refuseOthers(Path file, String magic) {
    if (magic.isEmpty()) {
      throw new Refusal(
          file
              + " is empty; even a file with no rows needs a header. Copy it again. If it is an empty part of an export, move it away or give --expect-rows.");
    }
    OTHERS.forEach(
        (start, format) -> {
          if (start.matcher(magic).lookingAt()) {
            throw new Refusal(file + " is " + format + "; save it as plain CSV or Parquet.");
          }
        });
  }

  private static String peek(BufferedInputStream in) throws IOException {
    in.mark(MAGIC_BYTES);
    String magic = new String(in.readNBytes(MAGIC_BYTES), ISO_8859_1);
    in.reset();
    return magic;
  }
}
