package aloof.gateway.privacy;

import aloof.ledger.RunJson;
import aloof.model.TimeWindows;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.proto.DisclosureReport.Part;
import aloof.proto.Question;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.Strings;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One departure of one record, as the dated report gives it. */
public record ReportRow(
    Instant at,
    String id,
    @JsonPropertyDescription("Absent for a run of release 0.2.0 or earlier.")
        @Nullable Boolean isNew,
    @JsonPropertyDescription(ID_LEFT) @Nullable Boolean idLeft,
    @JsonPropertyDescription("The other members. The leading coordinator had it too.")
        List<String> to,
    String askedBy,
    String run,
    long snapshot,
    @JsonPropertyDescription("Its name in the schedule.") @Nullable String question,
    int top,
    int neighbors,
    String method,
    @Nullable Instant since,
    @Nullable Instant until,
    @Nullable Integer perBank,
    @Nullable Instant neighborsBefore,
    @JsonPropertyDescription("Asks for what follows all rows with this cursor.") String cursor) {
  public static final String ID_LEFT =
      "Whether its id, or under pseudonyms its pseudonym, left too, and not only its values. Absent for an unlisted record if the run is of release 0.2.0 or earlier, or the log has lost entries of it.";

  /** A page of the report. */
  public record ReportPage(
      @JsonPropertyDescription("Asks for what follows.") String cursor,
      @JsonPropertyDescription("Whether more follows now.") boolean more,
      @JsonPropertyDescription("The running run before which it stops.") @Nullable String running,
      @JsonPropertyDescription("How many entries the whole log lacks, since the bank lost data.")
          @Nullable Long lostEntries,
      List<ReportRow> disclosures) {
    public static ReportPage of(DisclosureReport report) {
      return new ReportPage(
          report.getCursor(),
          report.getMore(),
          report.getRunning() == 0 ? null : "" + report.getRunning(),
          DisclosureReports.lostEntries(report),
          report.getPartsList().stream()
              .flatMap(part -> part.getItemsList().stream().map(item -> row(part, item)))
              .toList());
    }
  }

  /** Each of these may be absent. */
  public static DisclosureQuery.Period period(
      @Nullable String since, @Nullable String until, @Nullable String after) {
    return DisclosureQuery.Period.newBuilder()
        .setTimes(TimeWindows.set(Question.newBuilder(), since, until).getWindow())
        .setAfter(Strings.nullToEmpty(after))
        .build();
  }

  private static ReportRow row(Part part, Part.Item item) {
    Question asked = part.getRun().getQuestion();
    return new ReportRow(
        Instant.ofEpochMilli(part.getAt()),
        item.getId(),
        item.hasIsNew() ? item.getIsNew() : null,
        item.hasIdLeft() ? item.getIdLeft() : null,
        part.getRecipientsList(),
        part.getRun().getRequestedBy(),
        "" + asked.getRun(),
        asked.getSnapshot(),
        Strings.emptyToNull(part.getRun().getStanding().getName()),
        asked.getTop(),
        asked.getNeighbors(),
        RunJson.word(asked.getMethod()),
        TimeWindows.since(asked.getWindow()),
        TimeWindows.until(asked.getWindow()),
        asked.getPerBank() == 0 ? null : asked.getPerBank(),
        asked.hasNeighborsBefore() ? Instant.ofEpochMilli(asked.getNeighborsBefore()) : null,
        part.getCursor());
  }
}
