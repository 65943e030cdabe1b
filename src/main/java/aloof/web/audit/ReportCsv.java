package aloof.web.audit;

import aloof.gateway.privacy.ReportRow;
import aloof.web.http.Csv;
import aloof.web.http.Csv.Column;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The dated disclosure report as CSV, the same from the command and from the API. */
public final class ReportCsv {
  static final List<Column<ReportRow>> COLUMNS =
      List.of(
          new Column<>("at", ReportRow::at),
          new Column<>("id", ReportRow::id),
          new Column<>("isNew", ReportRow::isNew),
          new Column<>("idLeft", ReportRow::idLeft),
          new Column<>("to", row -> String.join(" ", row.to())),
          new Column<>("askedBy", ReportRow::askedBy),
          new Column<>("run", ReportRow::run),
          new Column<>("snapshot", ReportRow::snapshot),
          new Column<>("question", ReportRow::question),
          new Column<>("top", ReportRow::top),
          new Column<>("neighbors", ReportRow::neighbors),
          new Column<>("method", ReportRow::method),
          new Column<>("since", ReportRow::since),
          new Column<>("until", ReportRow::until),
          new Column<>("perBank", ReportRow::perBank),
          new Column<>("neighborsBefore", ReportRow::neighborsBefore),
          // Not a user's text, and it must be given back as it is.
          new Column<>("cursor", row -> CharBuffer.wrap(row.cursor())));

  private ReportCsv() {}

  /** Only the first page needs the header. */
  public static String text(List<ReportRow> rows, boolean forSpreadsheet, boolean header) {
    String text = new String(Csv.write(COLUMNS, rows, forSpreadsheet), StandardCharsets.UTF_8);
    return header ? text : text.substring(text.indexOf('\n') + 1);
  }
}
