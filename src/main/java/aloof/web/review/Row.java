package aloof.web.review;

import aloof.model.Schema;
import aloof.model.ValueTexts;
import aloof.proto.Explanation;
import aloof.web.http.Csv.Column;
import aloof.web.http.Json;
import aloof.web.review.Comparison.Change;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.primitives.ImmutableDoubleArray;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A record as an analyst sees it. From ownBankScore on, fields are set only for her own bank's. */
record Row(
    @JsonPropertyDescription("Absent if the record is not on the list of all banks.")
        @Nullable Integer rank,
    @JsonPropertyDescription("Its rank in this bank's own list, if it is on that.")
        @Nullable Integer bankRank,
    String bank,
    String id,
    @JsonPropertyDescription("The pooled score. A dropped record has its earlier one.")
        @Nullable Double score,
    @JsonPropertyDescription("Present if it was loaded late, and is from before the window.")
        @Nullable Boolean late,
    @Nullable Change change,
    @Nullable Integer previousRank,
    @Nullable Integer previousBankRank,
    @Nullable Double ownBankScore,
    @Nullable List<Feature> drivers,
    @Nullable AnalystVerdict verdict,
    @JsonPropertyDescription(AnalystVerdict.OF_RECORD) @Nullable Long verdictRevision,
    @JsonPropertyDescription("The id that other sites see, if this bank uses pseudonyms.")
        @Nullable String pseudonym,
    @JsonPropertyDescription("The event time.") @Nullable Instant time,
    @JsonPropertyDescription("Those that are not empty.") @Nullable Map<String, String> attributes,
    @JsonPropertyDescription(
            "Only in an export: the features that were scored, but for empty ones.")
        @Nullable Map<String, Double> values) {

  @JsonTypeName("FeatureValue")
  record Feature(
      String name,
      @JsonPropertyDescription("As loaded, not transformed or scaled. Absent if it is empty.")
          @Nullable Double value,
      @JsonPropertyDescription("The value for people to read: a float32 has only its own digits.")
          @Nullable String text,
      @JsonPropertyDescription(
              "The mean of the own-bank neighbors after the transform, in the value's units.")
          double typical,
      @JsonPropertyDescription("The feature's part of the squared distances to them.")
          double share) {}

  static final List<Column<Row>> COLUMNS =
      List.of(
          new Column<>("rank", Row::rank),
          new Column<>("bank", Row::bank),
          new Column<>("id", Row::id),
          new Column<>("score", Row::score),
          new Column<>("change", row -> row.change == null ? null : Json.word(row.change)),
          new Column<>("previous_rank", Row::previousRank),
          new Column<>("own_bank_score", Row::ownBankScore),
          new Column<>("driving_features", Row::driverNames));

  private static final int DRIVERS = 3;
  private static final double LEAST_DRIVING_SHARE = 0.05;

  Row withValues(List<String> names, @Nullable ImmutableDoubleArray stored) {
    if (stored == null) {
      return this;
    }
    Map<String, Double> named = new LinkedHashMap<>();
    IntStream.range(0, names.size())
        .filter(f -> !Double.isNaN(stored.get(f)))
        .forEach(f -> named.put(names.get(f), stored.get(f)));
    return new Row(
        rank,
        bankRank,
        bank,
        id,
        score,
        late,
        change,
        previousRank,
        previousBankRank,
        ownBankScore,
        drivers,
        verdict,
        verdictRevision,
        pseudonym,
        time,
        attributes,
        named);
  }

  private @Nullable String driverNames() {
    return drivers == null
        ? null
        : drivers.stream().map(Feature::name).collect(Collectors.joining(" | "));
  }

  /** In the schema's order. */
  static List<Feature> features(Schema schema, Explanation explanation) {
    var texts = ValueTexts.of(explanation.getValuesList());
    return IntStream.range(0, schema.size())
        .mapToObj(
            f ->
                new Feature(
                    schema.features().get(f).name(),
                    Double.isNaN(explanation.getValues(f)) ? null : explanation.getValues(f),
                    Double.isNaN(explanation.getValues(f))
                        ? null
                        : texts.apply(explanation.getValues(f)),
                    explanation.getNeighborMeans(f),
                    explanation.getShares(f)))
        .toList();
  }

  /** The feature with the largest share, and up to two more that matter. */
  static List<Feature> drivers(List<Feature> features) {
    List<Feature> largest =
        features.stream()
            .filter(feature -> feature.share() > 0)
            .sorted(Comparator.comparingDouble(Feature::share).reversed())
            .limit(DRIVERS)
            .toList();
    return largest.stream()
        .filter(each -> each.equals(largest.getFirst()) || each.share() >= LEAST_DRIVING_SHARE)
        .toList();
  }
}
