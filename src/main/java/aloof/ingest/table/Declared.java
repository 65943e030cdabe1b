package aloof.ingest.table;

import aloof.model.Refusal;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * What the user says of a source's rows, since its bytes can't show it.
 *
 * @param multiline a quoted field of a CSV file may hold line breaks
 * @param unquoted quotes in a CSV file are plain text
 * @param singleHeader a line of words under a CSV file's header is a row, good or bad
 * @param trailingSeparator a CSV row's extra field is its last, and not a row name
 * @param idPattern what each text id matches, or null
 * @param rows how many the whole source has, good and bad, or null
 * @param listOrder the features that a list column holds, between commas, or null
 */
public record Declared(
    boolean multiline,
    boolean unquoted,
    boolean singleHeader,
    boolean trailingSeparator,
    @Nullable Pattern idPattern,
    @Nullable Long rows,
    @Nullable String listOrder) {
  public static final Declared NOTHING = new Declared(false, false, false, false, null, null, null);

  /** From the options as typed. Null stands for the default. */
  public static Declared parse(
      boolean multiline,
      @Nullable String quote,
      boolean singleHeader,
      boolean trailingSeparator,
      @Nullable String idPattern,
      @Nullable Long rows,
      @Nullable String listOrder) {
    boolean unquoted =
        switch (quote) {
          case null -> false;
          case "double", "\"" -> false;
          case "none" -> true;
          default -> throw new Refusal("--quote takes double or none.");
        };
    if (multiline && unquoted) {
      throw new Refusal("Give either --multiline or --quote none: only quotes hold a line break.");
    }
    if (rows != null && rows < 0) {
      throw new Refusal("--expect-rows takes a number from 0 up.");
    }
    try {
      Pattern ids = idPattern == null ? null : Pattern.compile("(?s)" + idPattern);
      return new Declared(
          multiline, unquoted, singleHeader, trailingSeparator, ids, rows, listOrder);
    } catch (PatternSyntaxException e) {
      throw new Refusal("--id-pattern takes a regular expression: " + e.getDescription() + ".");
    }
  }
}
