package aloof.storage.load;

import aloof.model.Attributes;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.model.ValueTexts;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.DayCounts;
import aloof.proto.DaysQuery;
import aloof.proto.FoundRecord;
import aloof.proto.MisfitQuery;
import aloof.proto.Misfits;
import aloof.proto.RecordHits;
import aloof.proto.RecordQueries;
import aloof.proto.RecordQuery;
import aloof.proto.RecordReply;
import aloof.proto.RecordSearch;
import aloof.proto.SizesQuery;
import aloof.proto.SizesReply;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.Etags;
import aloof.storage.piece.IdKeys;
import aloof.task.Scheduler;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.Message;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a bank's records as they are at one position: a snapshot's, or else the newest. */
public final class StoredRecords {
  private static final int ATTEMPTS = 10;

  /** So many of the widest records fit one message. */
  private static final int IDS_AT_ONCE = 500;

  /**
   * The number of records at a position.
   *
   * @param etag null for a snapshot's
   * @param days only those that have a record, in rising order
   */
  public record Days(
      long position,
      @Nullable String etag,
      String timeZone,
      long records,
      long withoutTime,
      List<Day> days) {}

  /** The records whose event time lies in one day. */
  public record Day(LocalDate day, long records) {}

  /**
   * One record.
   *
   * @param etag null for a snapshot's
   * @param features those that it was loaded with, as given, but for the empty ones. None for a
   *     loader
   * @param texts the same for people to read
   * @param empty the names of those whose value is empty
   * @param attributes those that are not empty. None for a loader
   */
  public record Found(
      long position,
      @Nullable String etag,
      String id,
      @Nullable Instant time,
      Map<String, Double> features,
      Map<String, String> texts,
      List<String> empty,
      Map<String, String> attributes) {
    public Found withoutValues() {
      return new Found(position, etag, id, time, Map.of(), Map.of(), List.of(), Map.of());
    }
  }

  /** The records at a position that don't fit a schema. */
  public record Checked(long position, Misfits misfits) {}

  private final OptionalLong snapshot;
  private final BankCaller peers;
  private final Scheduler scheduler;

  /** The state of all its reads, or null if each takes the latest. */
  private final @Nullable CatalogUpdate pinned;

  /** The machines no longer have the pinned position. */
  private static final class Outdated extends RuntimeException {}

  StoredRecords(OptionalLong snapshot, BankCaller peers, Scheduler scheduler) {
    this(snapshot, peers, scheduler, null);
  }

  private StoredRecords(
      OptionalLong snapshot,
      BankCaller peers,
      Scheduler scheduler,
      @Nullable CatalogUpdate pinned) {
    this.pinned = pinned;
    this.snapshot = snapshot;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  /** Makes several reads see one position, whatever is loaded meanwhile. It may repeat them. */
  public <T> T together(Function<StoredRecords, T> reads) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      try {
        return reads.apply(new StoredRecords(snapshot, peers, scheduler, state()));
      } catch (Outdated _) {
        // The next attempt takes a newer one.
      }
    }
    throw changing();
  }

  public Days countByDay(ZoneId zone) {
    return count(zone, Long.MAX_VALUE, false);
  }

  /** The records that have an event time, and an earlier one than this. */
  public long countBefore(long millis) {
    Days days = sumBefore(millis);
    return days.records() - days.withoutTime();
  }

  /** Without the records from this event time on. Only the sums are right. */
  Days sumBefore(long millis) {
    return count(ZoneOffset.UTC, millis, true);
  }

  private Days count(ZoneId zone, long beforeMillis, boolean sumOnly) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      CatalogUpdate state = state(attempt);
      var query =
          DaysQuery.newBuilder()
              .setPosition(position(state))
              .setHistory(state.getHead().getHistory())
              .setZone(zone.getId())
              .setBeforeMillis(beforeMillis)
              .setSumOnly(sumOnly)
              .build();

      List<DayCounts> parts =
          ask(
              state,
              all(state),
              BankCalls.DAYS,
              (partitions, _) -> query.toBuilder().addAllPartitions(partitions).build());
      if (parts.stream().noneMatch(DayCounts::getOutdated)) {
        SortedMap<LocalDate, Long> days = new TreeMap<>();
        parts.forEach(
            part ->
                part.getRecordsMap()
                    .forEach(
                        (day, count) -> days.merge(LocalDate.ofEpochDay(day), count, Long::sum)));
        long timeless = parts.stream().mapToLong(DayCounts::getTimeless).sum();
        return new Days(
            query.getPosition(),
            etag(state),
            zone.getId(),
            timeless + days.values().stream().mapToLong(Long::longValue).sum(),
            timeless,
            days.entrySet().stream().map(day -> new Day(day.getKey(), day.getValue())).toList());
      }
    }
    throw changing();
  }

  public Checked misfits(Schema schema) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      CatalogUpdate state = state(attempt);
      var query =
          MisfitQuery.newBuilder()
              .setHistory(state.getHead().getHistory())
              .setPosition(position(state))
              .setSchema(schema.toMessage())
              .build();
      List<Misfits> parts =
          ask(
              state,
              all(state),
              BankCalls.MISFITS,
              (partitions, _) -> query.toBuilder().addAllPartitions(partitions).build());
      if (parts.stream().noneMatch(Misfits::getOutdated)) {
        return new Checked(
            query.getPosition(),
            Misfits.newBuilder()
                .setLacking(parts.stream().mapToLong(Misfits::getLacking).sum())
                .setTooLarge(parts.stream().mapToLong(Misfits::getTooLarge).sum())
                .setEmpty(parts.stream().mapToLong(Misfits::getEmpty).sum())
                .build());
      }
    }
    throw changing();
  }

  /**
   * By a sample. Ids are hashed to partitions, so in a large bank one partition will do. It is one
   * of this host's, or all of a night's loaders would ask the same machine.
   *
   * @param features those to take a large sample of, or none for a small one of all
   */
  public ValueSizes sizes(List<String> features) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      CatalogUpdate state = state(attempt);
      if (position(state) == 0) {
        return new ValueSizes();
      }
      List<Integer> near = Target.following(state, peers, scheduler).get().ledFromHere(0, peers);
      Optional<ValueSizes> sizes =
          sizes(state, features, List.of(Iterables.getFirst(near, 0)))
              .filter(first -> first.records() >= ValueSizes.sample(features.size()) / 2)
              .or(() -> sizes(state, features, all(state)));
      if (sizes.isPresent()) {
        return sizes.get();
      }
    }
    throw changing();
  }

  private Optional<ValueSizes> sizes(
      CatalogUpdate state, List<String> features, List<Integer> asked) {
    var query =
        SizesQuery.newBuilder()
            .addAllFeatures(features)
            .setHistory(state.getHead().getHistory())
            .setPosition(position(state))
            .build();
    List<SizesReply> parts =
        ask(
            state,
            asked,
            BankCalls.SIZES,
            (partitions, _) -> query.toBuilder().addAllPartitions(partitions).build());
    var sizes = new ValueSizes();
    parts.forEach(sizes::add);
    return Optional.of(sizes).filter(_ -> parts.stream().noneMatch(SizesReply::getOutdated));
  }

  /** The search needs only its kind and its limit. */
  public Hits search(RecordSearch search) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      CatalogUpdate state = state(attempt);
      var query =
          search.toBuilder()
              .setHistory(state.getHead().getHistory())
              .setPosition(position(state))
              .build();
      List<RecordHits> parts =
          ask(
              state,
              all(state),
              BankCalls.SEARCH,
              (partitions, _) -> query.toBuilder().addAllPartitions(partitions).build());
      if (parts.stream().noneMatch(RecordHits::getOutdated)) {
        Hits hits = new Hits(search.getLimit());
        parts.forEach(hits::add);
        return hits;
      }
    }
    throw changing();
  }

  private static List<Integer> all(CatalogUpdate state) {
    return IntStream.range(0, state.getHead().getLayout().getPartitions()).boxed().toList();
  }

  /** Empty if no record has the id. Refuses text that can't be an id of this bank. */
  public Optional<Found> find(String text) {
    return findAll(List.of(text)).stream().findFirst();
  }

  /** Those that are stored, in the ids' order and each once. */
  public List<Found> findAll(List<String> ids) {
    Map<String, Found> found = new LinkedHashMap<>();
    for (List<String> some : Lists.partition(ids, IDS_AT_ONCE)) {
      findSome(some).forEach(each -> found.putIfAbsent(each.id(), each));
    }
    return List.copyOf(found.values());
  }

  private List<Found> findSome(List<String> texts) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      CatalogUpdate state = state(attempt);
      Schema schema = BankSchemas.inForce(state.getHead());
      List<RecordId> ids = texts.stream().map(schema::parseId).distinct().toList();
      Map<Integer, List<RecordQuery>> queries =
          ids.stream()
              .map(id -> query(state, id))
              .collect(Collectors.groupingBy(RecordQuery::getPartition));
      List<FoundRecord> replies =
          ask(
                  state,
                  List.copyOf(queries.keySet()),
                  BankCalls.FIND_ALL,
                  (partitions, _) -> {
                    var request = RecordQueries.newBuilder();
                    partitions.forEach(partition -> request.addAllQueries(queries.get(partition)));
                    return request.build();
                  })
              .stream()
              .flatMap(part -> part.getRepliesList().stream())
              .toList();
      if (replies.stream().noneMatch(reply -> reply.getRecord().getOutdated())) {
        Map<RecordId, Found> found = new HashMap<>();
        replies.stream()
            .filter(reply -> reply.getRecord().getFound())
            .forEach(reply -> found.put(new RecordId(reply.getId()), found(state, reply)));
        return ids.stream().map(found::get).filter(Objects::nonNull).toList();
      }
    }
    throw changing();
  }

  private RecordQuery query(CatalogUpdate state, RecordId id) {
    CatalogHead head = state.getHead();
    long key = IdKeys.of(id, head.getSchema().getTextIds());
    return RecordQuery.newBuilder()
        .setPosition(position(state))
        .setHistory(head.getHistory())
        .setPartition(IdKeys.partition(key, head.getLayout().getPartitions()))
        .setId(id.bytes())
        .build();
  }

  private Found found(CatalogUpdate state, FoundRecord stored) {
    RecordReply reply = stored.getRecord();
    Schema schema = BankSchemas.columns(state.getHead(), reply.getColumns());
    RecordId id = new RecordId(stored.getId());
    Map<String, Double> values = new LinkedHashMap<>();
    List<String> empty = new ArrayList<>();
    for (int f = 0; f < reply.getValuesCount(); f++) {
      String name = schema.features().get(f).name();
      if (Double.isNaN(reply.getValues(f))) {
        empty.add(name);
      } else {
        values.put(name, reply.getValues(f));
      }
    }
    Instant time =
        reply.getTimeMillis() == Rows.NO_TIME ? null : Instant.ofEpochMilli(reply.getTimeMillis());
    Map<String, String> texts = Maps.transformValues(values, ValueTexts.of(values.values())::apply);
    return new Found(
        position(state),
        etag(state),
        schema.format(id),
        time,
        values,
        texts,
        empty,
        Attributes.decode(schema.attributes(), stored.getAttributes().toByteArray()));
  }

  private CatalogUpdate state(int attempt) {
    if (pinned != null && attempt > 0) {
      throw new Outdated();
    }
    return pinned != null ? pinned : state();
  }

  CatalogUpdate state() {
    return peers.askCatalog(BankCalls.QUERY, CatalogQuery.newBuilder().setLatest(true).build());
  }

  private @Nullable String etag(CatalogUpdate state) {
    return snapshot.isEmpty() ? Etags.format(state.getSeen()) : null;
  }

  private long position(CatalogUpdate state) {
    return snapshot.isEmpty()
        ? state.getHead().getPosition()
        : Catalog.position(state.getHead(), snapshot.getAsLong());
  }

  private <Q extends Message, R extends Message> List<R> ask(
      CatalogUpdate state,
      List<Integer> partitions,
      Method<Q, R> method,
      Fanout.Question<Q> question) {
    var fanout = new Fanout(Target.following(state, peers, scheduler), peers, scheduler);
    return Lists.transform(
        fanout.insist(partitions, Map.of(), method, question), Fanout.Answer::reply);
  }

  private static Unavailable changing() {
    return new Unavailable("The bank's records change too fast to be read. Name a snapshot.");
  }
}
