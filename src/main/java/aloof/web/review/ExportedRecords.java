package aloof.web.review;

import aloof.model.RecordId;
import aloof.web.review.Comparison.Line;
import aloof.web.review.ListedRecords.Details;
import aloof.web.review.Reviews.Compared;
import java.util.List;
import java.util.Map;

/** What one list's snapshot holds of the own records in an export. */
record ExportedRecords(List<String> features, Map<RecordId, Details> details) {
  static final ExportedRecords NONE = new ExportedRecords(List.of(), Map.of());

  /** Fails unless the nodes answer, since a blank cell would pass for an empty value. */
  static ExportedRecords of(Reviews reviews, Compared list, List<Line> lines) {
    return reviews.retired(list)
        ? NONE
        : new ExportedRecords(
            reviews.schema(list).names(),
            reviews.withValues(list, lines, reviews.requireDetails(list)));
  }

  Row addValues(Row row, RecordId id) {
    Details found = details.get(id);
    return row.withValues(features, found == null ? null : found.values());
  }
}
