package aloof.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.model.Refusal;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * How to read a source.
 *
 * @param listColumn a column that holds all features as a list, or null to match by name
 * @param timeColumn the event time, or null for none
 * @param timeFormat a DateTimeFormatter pattern or a unit such as epoch-seconds; null for ISO 8601
 * @param zone the zone of times that carry no offset
 * @param decimalComma null to tell from the file
 * @param encoding of a CSV file without a byte-order mark
 * @param verbatimIds take text ids even if they look as if an export had changed them
 */
public record ReadOptions(
    String idColumn,
    @Nullable String listColumn,
    @Nullable String timeColumn,
    @Nullable String timeFormat,
    ZoneId zone,
    @Nullable Boolean decimalComma,
    Charset encoding,
    boolean verbatimIds,
    Declared declared) {
  public static final ReadOptions DEFAULT =
      new Given(null, null, null, null, null, null, null, false, Declared.NOTHING).parse();

  /** The decimal mark that the user gave, or null. */
  public @Nullable NumberText spelling() {
    return decimalComma == null ? null : decimalComma ? NumberText.COMMA : NumberText.POINT;
  }

  public ReadOptions with(Declared other) {
    return new ReadOptions(
        idColumn,
        listColumn,
        timeColumn,
        timeFormat,
        zone,
        decimalComma,
        encoding,
        verbatimIds,
        other);
  }

  /** The options as typed on a command line or in a request. Null stands for the default. */
  public record Given(
      @Nullable String idColumn,
      @Nullable String listColumn,
      @Nullable String timeColumn,
      @Nullable String timeFormat,
      @Nullable String timeZone,
      @Nullable String decimal,
      @Nullable String encoding,
      boolean verbatimIds,
      Declared declared) {

    public ReadOptions parse() {
      if (timeColumn == null && (timeFormat != null || timeZone != null)) {
        throw new Refusal("--time-format and --time-zone need --time-column.");
      }
      return convert();
    }

    /** A deletion reads no event times, so its time format is that of its versions. */
    public ReadOptions parseForDeletion(@Nullable String versionColumn) {
      if (versionColumn == null && timeFormat != null) {
        throw new Refusal("A deletion's --time-format needs --version-column.");
      }
      return convert();
    }

    private ReadOptions convert() {
      Boolean comma =
          switch (decimal) {
            case null -> null;
            case "comma", "," -> true;
            case "point", "." -> false;
            default -> throw new Refusal("--decimal takes point or comma.");
          };
      try {
        return new ReadOptions(
            idColumn == null ? "id" : idColumn,
            listColumn,
            timeColumn,
            timeFormat,
            timeZone == null ? ZoneOffset.UTC : ZoneId.of(timeZone).normalized(),
            comma,
            encoding == null ? UTF_8 : Charset.forName(encoding),
            verbatimIds,
            declared);
      } catch (DateTimeException _) {
        throw new Refusal("--time-zone takes a zone such as Europe/Berlin, UTC or +01:00.");
      } catch (IllegalArgumentException _) {
        throw new Refusal("--encoding takes a name such as UTF-8 or windows-1252.");
      }
    }
  }
}
