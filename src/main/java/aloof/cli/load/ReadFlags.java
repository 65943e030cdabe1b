package aloof.cli.load;

import aloof.ingest.table.Declared;
import aloof.ingest.table.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read a source. */
public final class ReadFlags {
  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The ids' column (default: id).")
  @Nullable String idColumn;

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "A CSV file's decimal mark, if the file doesn't show it.")
  @Nullable String decimal;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "A CSV file's encoding (default: UTF-8).")
  @Nullable String encoding;

  @Option(
      names = "--verbatim-ids",
      description = "Take text ids such as 101.0 or padded ones, which look changed by an export.")
  boolean verbatimIds;

  @Option(names = "--multiline", description = "A CSV file's quoted fields may hold line breaks.")
  boolean multiline;

  @Option(
      names = "--quote",
      paramLabel = "double|none",
      description = "With none, quotes in a CSV file are plain text (default: double).")
  @Nullable String quote;

  @Option(
      names = "--single-header",
      description = "A line of words in a CSV file is a bad row, and not another header.")
  boolean singleHeader;

  @Option(
      names = "--trailing-separator",
      description = "A CSV file's rows end in a separator, and don't begin with row names.")
  boolean trailingSeparator;

  @Option(
      names = "--id-pattern",
      paramLabel = "REGEX",
      description = "What every text id matches. A row with another id is bad.")
  @Nullable String idPattern;

  @Option(
      names = "--expect-rows",
      paramLabel = "N",
      description = "Refuse a source that doesn't have exactly so many rows, bad ones included.")
  @Nullable Long expectRows;

  /** The options for the columns that a deletion doesn't read. */
  public static final class Contents {
    @Option(
        names = "--list-column",
        paramLabel = "NAME",
        description = "A column that holds all the features as a list.")
    @Nullable String listColumn;

    @Option(
        names = "--list-order",
        paramLabel = "NAME,...",
        description = "The features in a list, once the schema has changed their order.")
    @Nullable String listOrder;

    @Option(
        names = "--time-column",
        paramLabel = "NAME",
        description = "The event times' column, for expiry.")
    @Nullable String timeColumn;

    @Option(
        names = "--time-format",
        paramLabel = "FORM",
        description =
            "epoch-seconds, -millis, -micros or -nanos, or a pattern such as 'dd.MM.yyyy HH:mm'"
                + " (default: ISO 8601).")
    @Nullable String timeFormat;

    @Option(
        names = "--time-zone",
        paramLabel = "ZONE",
        description = "The zone of times that have none (default: UTC).")
    @Nullable String zone;
  }

  public ReadOptions options(Contents contents) {
    return given(contents).parse();
  }

  ReadOptions.Given given(Contents contents) {
    return new ReadOptions.Given(
        idColumn,
        contents.listColumn,
        contents.timeColumn,
        contents.timeFormat,
        contents.zone,
        decimal,
        encoding,
        verbatimIds,
        Declared.parse(
            multiline,
            quote,
            singleHeader,
            trailingSeparator,
            idPattern,
            expectRows,
            contents.listOrder));
  }
}
