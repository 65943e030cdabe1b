package aloof.cli;

import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read a source. */
final class ReadFlags {
  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The ids' column (default: id).")
  String idColumn = "id";

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "A CSV file's decimal mark, if the file doesn't show it.")
  @Nullable String decimal;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "A CSV file's encoding (default: UTF-8).")
  Charset encoding = StandardCharsets.UTF_8;

  /** The options for the columns that a deletion doesn't read. */
  static final class Contents {
    @Option(
        names = "--list-column",
        paramLabel = "NAME",
        description = "A column that holds all the features as a list.")
    @Nullable String listColumn;

    @Option(
        names = "--time-column",
        paramLabel = "NAME",
        description = "The event times' column, for expiry.")
    @Nullable String timeColumn;

    @Option(
        names = "--time-format",
        paramLabel = "FORM",
        description =
            "epoch-seconds, epoch-millis or a pattern such as 'dd.MM.yyyy HH:mm' (default: ISO 8601).")
    @Nullable String timeFormat;

    @Option(
        names = "--time-zone",
        paramLabel = "ZONE",
        description = "The zone of times that have none (default: UTC).")
    @Nullable ZoneId zone;
  }

  ReadOptions options(Contents contents) {
    if (contents.timeColumn == null && (contents.timeFormat != null || contents.zone != null)) {
      throw new Refusal("--time-format and --time-zone need --time-column.");
    }
    Boolean comma =
        switch (decimal) {
          case null -> null;
          case "comma", "," -> true;
          case "point", "." -> false;
          default -> throw new Refusal("--decimal takes point or comma.");
        };
    return new ReadOptions(
        idColumn,
        contents.listColumn,
        contents.timeColumn,
        contents.timeFormat,
        contents.zone == null ? ZoneOffset.UTC : contents.zone,
        comma,
        encoding);
  }
}
