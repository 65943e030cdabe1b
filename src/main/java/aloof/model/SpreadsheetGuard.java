package aloof.model;

import java.util.regex.Pattern;

/**
 * A spreadsheet runs a cell that looks like a formula, rounds long numbers and turns "007" and
 * "1-2" into a number and a date, quoted or not. An apostrophe in front prevents all that.
 */
public final class SpreadsheetGuard {
  /** Spreadsheets show longer numbers as 1.2E+11, and save them that way. */
  private static final Pattern SHORT_INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,10}");

  private static final Pattern CONVERTED =
      Pattern.compile(
          "(?is)\\P{L}.*|(true|false)\\s*"
              + "|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[\\s./,-]*[0-9][0-9\\s./,:-]*");

  /**
   * A spreadsheet that splits at semicolons or tabs sees our quotes in the middle of a cell, where
   * they hold nothing together. So a cell can also begin after one of those, or a line break.
   */
  private static final String CELL_START = "(?<=[;\\t\\r\\n])";

  private static final String FORMULA = "(?=[ \"]*+[-=+@\\uFF0D\\uFF1D\\uFF0B\\uFF20])";
  private static final Pattern INNER_FORMULA = Pattern.compile(CELL_START + FORMULA);
  private static final Pattern INNER_GUARD = Pattern.compile(CELL_START + "'" + FORMULA);

  private SpreadsheetGuard() {}

  public static String guard(String text) {
    return (isAtRisk(text) ? "'" : "") + INNER_FORMULA.matcher(text).replaceAll("'");
  }

  /** Whether {@link #guard} makes this text of another, or an export that writes ="007" does. */
  public static boolean isGuarded(String text) {
    return (text.startsWith("'") && isAtRisk(text.substring(1)))
        || (text.indexOf('\'') > 0 && INNER_GUARD.matcher(text).find())
        || (text.startsWith("=\"") && text.endsWith("\""));
  }

  private static boolean isAtRisk(String text) {
    return CONVERTED.matcher(text).matches() && !SHORT_INTEGER.matcher(text).matches();
  }
}
