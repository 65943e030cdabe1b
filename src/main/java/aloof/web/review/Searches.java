package aloof.web.review;

import aloof.model.Attributes;
import aloof.model.Limits;
import aloof.model.PastedId;
import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.TimeWindows;
import aloof.proto.RecordSearch;
import aloof.proto.SearchOrder;
import aloof.proto.StoredAccess;
import aloof.proto.StoredAccesses;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.storage.load.BankClient;
import aloof.storage.load.Hits;
import aloof.storage.load.Hits.Hit;
import aloof.storage.load.StoredRecords;
import aloof.storage.load.StoredRecords.Found;
import aloof.task.Scheduler;
import aloof.web.http.Json;
import aloof.web.state.WebState;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import com.google.protobuf.StringValue;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a record up among the bank's newest stored ones: those that share an attribute's value,
 * or lie nearest to it. Nothing leaves the bank, and each search is in the access log before it is
 * answered.
 */
public record Searches(BankClient bank, WebState state, Scheduler scheduler) {
  public static final Method<SearchOrder, StringValue> BY_KEY =
      new Method<>(
          "web.Search",
          SearchOrder.getDefaultInstance(),
          StringValue.getDefaultInstance(),
          Set.of(Role.CLIENT),
          /* ownOnly= */ Set.of(Role.CLIENT));

  static final int MOST_FOUND = 10_000;
  static final String NO_RECORD = "This bank holds no record with that id.";

  record StoredRow(
      String id,
      @JsonPropertyDescription("The event time.") @Nullable Instant time,
      @JsonPropertyDescription("Only for a neighbor, in the schema's scaled units.")
          @Nullable Double distance,
      @JsonPropertyDescription("Those that are not empty.") Map<String, String> attributes,
      @Nullable AnalystVerdict verdict,
      @JsonPropertyDescription(AnalystVerdict.OF_RECORD) long verdictRevision,
      @JsonPropertyDescription("Only in an export: its features, but for empty ones.")
          @Nullable Map<String, Double> values) {}

  record Sharing(
      @JsonPropertyDescription("The newest first, and those without a time last.")
          List<StoredRow> records,
      long total,
      List<String> attributes,
      List<String> features) {}

  record Neighbors(
      String id,
      @JsonPropertyDescription("The nearest first.") List<StoredRow> neighbors,
      List<String> attributes,
      List<String> features) {}

  /** Who asks, and for which of the records found. */
  record Reader(StoredAccess who, int offset, int limit, boolean exports) {}

  public void serve(Endpoint endpoint) {
    endpoint.serve(
        BY_KEY,
        (caller, order) -> {
          var who = StoredAccess.newBuilder().setName(caller.name() + " (key)").build();
          var reader = new Reader(who, 0, order.getLimit(), false);
          Object answer =
              order.hasSharing()
                  ? sharing(order.getSharing(), reader)
                  : neighbors(order.getId(), reader).orElseThrow(() -> new Refusal(NO_RECORD));
          return StringValue.of(Json.MAPPER.writeValueAsString(answer));
        });
  }

  /** The search has one value. */
  Sharing sharing(RecordSearch.Sharing asked, Reader reader) {
    Schema schema = bank.schema();
    if (!schema.attributes().contains(asked.getAttribute())) {
      throw new Refusal(
          schema.attributes().isEmpty()
              ? "The schema has no attributes."
              : "The attributes are: " + String.join(", ", schema.attributes()) + ".");
    }
    String value = asked.getValuesCount() == 1 ? asked.getValues(0).strip() : "";
    if (value.isEmpty()) {
      throw new Refusal("Give the attribute's value.");
    }
    if (reader.limit < 1 || (long) reader.offset + reader.limit > MOST_FOUND) {
      throw new Refusal(
          "A search gives 1 to 10,000 of the newest records. For older ones, give until.");
    }
    TimeWindows.check(asked.getWindow());
    // The access log is never cut, so it must not get a card's number.
    log(
        reader,
        ("by " + asked.getAttribute() + " " + TimeWindows.words(asked.getWindow())).strip());
    RecordSearch search =
        RecordSearch.newBuilder()
            .setSharing(asked.toBuilder().clearValues().addAllValues(Attributes.spellings(value)))
            .setLimit(reader.offset + reader.limit)
            .build();
    return records()
        .together(
            stored -> {
              Hits hits = stored.search(search);
              return new Sharing(
                  rows(stored, hits, false, schema, reader),
                  hits.total(),
                  schema.attributes(),
                  schema.names());
            });
  }

  /** Empty if no record has the id. */
  Optional<Neighbors> neighbors(String text, Reader reader) {
    if (reader.limit < 1 || reader.limit > Limits.MAX_NEIGHBORS) {
      throw new Refusal("count must be between 1 and 1,000, not " + reader.limit + ".");
    }
    Schema schema = bank.schema();
    return PastedId.readings(text, schema).stream()
        .flatMap(id -> records().find(schema.format(id)).stream())
        .findFirst()
        .flatMap(record -> neighbors(record.id(), schema, reader));
  }

  private Optional<Neighbors> neighbors(String id, Schema schema, Reader reader) {
    log(reader, "neighbors of " + schema.with(Pseudonyms.NONE).format(schema.parseId(id)));
    return records()
        .together(
            stored -> stored.find(id).map(record -> neighbors(stored, record, schema, reader)));
  }

  private Neighbors neighbors(StoredRecords stored, Found record, Schema schema, Reader reader) {
    RecordId id = schema.parseId(record.id());
    double[] given =
        schema.names().stream()
            .mapToDouble(name -> record.features().getOrDefault(name, Double.NaN))
            .toArray();
    var search = RecordSearch.newBuilder().setLimit(reader.limit);
    search
        .getNearestBuilder()
        .setSchema(schema.toMessage())
        .setId(id.bytes())
        .addAllPoint(Doubles.asList(schema.prepare(given)));
    return new Neighbors(
        record.id(),
        rows(stored, stored.search(search.build()), true, schema, reader),
        schema.attributes(),
        schema.names());
  }

  private StoredRecords records() {
    return bank.records(OptionalLong.empty());
  }

  private void log(Reader reader, String search) {
    var entry =
        reader.who.toBuilder()
            .setKey(scheduler.randomLong())
            .setMillis(scheduler.now().toEpochMilli())
            .setSearch(search + (reader.exports ? ", exported" : ""));
    state.record(StoredAccesses.newBuilder().addEntries(entry).build());
  }

  private List<StoredRow> rows(
      StoredRecords stored, Hits hits, boolean measured, Schema schema, Reader reader) {
    List<Hit> wanted = hits.inOrder().stream().skip(reader.offset).toList();
    Map<RecordId, Hit> byId = Maps.uniqueIndex(wanted, Hit::id);
    List<Found> found = stored.findAll(Lists.transform(wanted, hit -> schema.format(hit.id())));
    state.freshness.current();
    return found.stream()
        .map(
            record -> {
              RecordId id = schema.parseId(record.id());
              // Before the verdict, so that it never stands for a later one than the row shows.
              long revision = state.verdicts.revision(id);
              return new StoredRow(
                  record.id(),
                  record.time(),
                  measured ? Objects.requireNonNull(byId.get(id)).key() : null,
                  record.attributes(),
                  state.verdicts.of(id).map(AnalystVerdict::of).orElse(null),
                  revision,
                  reader.exports ? record.features() : null);
            })
        .toList();
  }
}
