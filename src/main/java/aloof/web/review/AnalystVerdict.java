package aloof.web.review;

import aloof.proto.StoredVerdict;
import aloof.web.http.Csv.Column;
import aloof.web.http.Json;
import aloof.web.state.Verdicts;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.base.CaseFormat;
import com.google.common.base.Strings;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A verdict as the API shows it. */
@JsonTypeName("Verdict")
record AnalystVerdict(
    Kind verdict,
    String note,
    String by,
    @JsonPropertyDescription(BY_ID) @Nullable String byId,
    Instant at,
    @JsonPropertyDescription("Name it as `replaces` to change this verdict.") long revision,
    @JsonPropertyDescription(FOLLOWS) long follows) {
  static final String FOLLOWS = "The record's revision before this one, or 0.";

  static final String BY_ID =
      "The author's `subject`, or without one the `id` of the token. Absent before release 0.4.0.";

  static final String OF_RECORD =
      "That of the record's last verdict or removal, or 0. The next change must name it.";

  @JsonTypeName("VerdictKind")
  enum Kind {
    FRAUD,
    BENIGN,
    BAD_DATA;

    /** As it is stored and sent. */
    @Override
    public String toString() {
      return Json.word(this);
    }

    static Kind named(String word) {
      return valueOf(CaseFormat.LOWER_HYPHEN.to(CaseFormat.UPPER_UNDERSCORE, word));
    }
  }

  static AnalystVerdict of(StoredVerdict stored) {
    return new AnalystVerdict(
        Kind.named(stored.getVerdict()),
        stored.getNote(),
        stored.getAuthor(),
        Strings.emptyToNull(stored.getAuthorId()),
        Instant.ofEpochMilli(stored.getMillis()),
        Verdicts.revision(stored),
        stored.getEarlier());
  }

  /** An export's columns for its rows' verdicts. */
  static <T> List<Column<T>> columns(Function<T, @Nullable AnalystVerdict> of) {
    return List.of(
        column("verdict", of, AnalystVerdict::verdict),
        column("note", of, AnalystVerdict::note),
        column("verdict_by", of, AnalystVerdict::by),
        column("verdict_at", of, AnalystVerdict::at));
  }

  private static <T> Column<T> column(
      String name,
      Function<T, @Nullable AnalystVerdict> of,
      Function<AnalystVerdict, Object> field) {
    return new Column<T>(name, row -> Optional.ofNullable(of.apply(row)).map(field).orElse(null));
  }
}
