package aloof.storage.replica;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.DayCounts;
import aloof.proto.FoundRecord;
import aloof.proto.Misfits;
import aloof.proto.RecordQuery;
import aloof.proto.RecordReplies;
import aloof.proto.RecordReply;
import aloof.proto.SizesReply;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Role;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.ValueSizes;
import aloof.storage.piece.Piece;
import aloof.storage.replica.SchemaFit.Stored;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** A node's answers to its bank's own questions about stored records. */
public record RecordService(NodeHoldings holdings) {
  private static final long DAY_SECONDS = 86_400;

  /** A large sample of a large partition takes this many rows from each page that it reads. */
  private static final int SAMPLED_RUN = 16;

  public void serve(Endpoint endpoint) {
    endpoint.serve(
        BankCalls.FIND, (caller, query) -> findAll(caller, List.of(query)).getFirst().getRecord());
    endpoint.serve(
        BankCalls.FIND_ALL,
        (caller, all) ->
            RecordReplies.newBuilder()
                .addAllReplies(findAll(caller, all.getQueriesList()))
                .build());
    endpoint.serve(
        BankCalls.MISFITS,
        (_, query) ->
            holdings
                .readRecent(query.getHistory(), query.getPosition(), query.getPartitionsList())
                .map(pieces -> new SchemaFit(Schema.from(query.getSchema())).misfits(pieces))
                .orElseGet(() -> Misfits.newBuilder().setOutdated(true).build()));
    endpoint.serve(
        BankCalls.SIZES,
        (_, query) ->
            holdings
                .readRecent(query.getHistory(), query.getPosition(), query.getPartitionsList())
                .map(pieces -> sampleSizes(pieces, Set.copyOf(query.getFeaturesList())))
                .orElseGet(() -> SizesReply.newBuilder().setOutdated(true).build()));
    endpoint.serve(
        BankCalls.DAYS,
        (_, query) ->
            holdings
                .readRecent(query.getHistory(), query.getPosition(), query.getPartitionsList())
                .map(
                    pieces ->
                        countByDay(
                            pieces,
                            ZoneId.of(query.getZone()).getRules(),
                            query.hasBeforeMillis() ? query.getBeforeMillis() : Long.MAX_VALUE,
                            query.getSumOnly()))
                .orElseGet(() -> DayCounts.newBuilder().setOutdated(true).build()));
  }

  private List<FoundRecord> findAll(Caller caller, List<RecordQuery> queries) {
    Map<Integer, Optional<List<Stored>>> partitions = new HashMap<>();
    List<FoundRecord> replies = new ArrayList<>();
    for (RecordQuery query : queries) {
      FoundRecord.Builder found =
          partitions
              .computeIfAbsent(
                  query.getPartition(),
                  partition ->
                      holdings.readRecent(
                          query.getHistory(), query.getPosition(), List.of(partition)))
              .map(pieces -> find(pieces, new RecordId(query.getId())))
              .orElseGet(
                  () ->
                      FoundRecord.newBuilder()
                          .setRecord(RecordReply.newBuilder().setOutdated(true)));
      // A loader's key sits in scripts, and needs only to see that a record has arrived.
      if (caller.role() == Role.CLIENT) {
        found.clearAttributes().getRecordBuilder().clearValues();
      }
      replies.add(found.setId(query.getId()).build());
    }
    return replies;
  }

  private static FoundRecord.Builder find(List<Stored> pieces, RecordId id) {
    for (Stored stored : pieces) {
      LiveRows live = stored.live();
      int row = live.rows().find(id);
      if (row >= 0 && !live.dead().get(row)) {
        double[] values = new double[stored.piece().features()];
        live.rows().read(row, 1, values);
        return FoundRecord.newBuilder()
            .setAttributes(ByteString.copyFrom(stored.piece().attributes(row)))
            .setRecord(
                RecordReply.newBuilder()
                    .setFound(true)
                    .setColumns(stored.number())
                    .addAllValues(Doubles.asList(values))
                    .setTimeMillis(live.rows().time(row)));
      }
    }
    return FoundRecord.newBuilder();
  }

  private static SizesReply sampleSizes(List<Stored> pieces, Set<String> chosen) {
    long step =
        1
            + pieces.stream().mapToLong(stored -> stored.live().count()).sum()
                / ValueSizes.sample(chosen.size());
    int run = !chosen.isEmpty() && step > SAMPLED_RUN ? SAMPLED_RUN : 1;
    var sizes = new ValueSizes();
    long row = 0;
    long visited = 0;
    for (Stored stored : pieces) {
      double[] values = new double[stored.piece().features()];
      List<String> all = stored.columns().getNamesList();
      int[] columns =
          IntStream.range(0, values.length)
              .filter(f -> chosen.isEmpty() || chosen.contains(all.get(f)))
              .toArray();
      List<String> names = IntStream.of(columns).mapToObj(all::get).toList();
      for (; row < stored.piece().count(); row += ++visited % run == 0 ? (step - 1) * run + 1 : 1) {
        if (!stored.live().dead().get((int) row)) {
          stored.piece().read((int) row, 1, values);
          sizes.add(names, IntStream.of(columns).mapToDouble(f -> values[f]).toArray());
        }
      }
      row -= stored.piece().count();
    }
    return sizes.toMessage();
  }

  private static DayCounts countByDay(
      List<Stored> pieces, ZoneRules zone, long before, boolean sumOnly) {
    Multiset<Long> days = HashMultiset.create();
    long timeless = 0;
    for (Stored stored : pieces) {
      Piece piece = stored.piece();
      timeless += stored.live().count() - liveBefore(stored, Rows.NO_TIME).cardinality();
      BitSet rows = liveBefore(stored, before);
      if (rows.isEmpty()) {
        continue;
      }
      if (sumOnly || isOneDay(piece.earliest(), Math.min(piece.latest(), before - 1), zone)) {
        days.add(day(piece.earliest(), zone), rows.cardinality());
      } else {
        long[] times = piece.times();
        rows.stream().forEach(row -> days.add(day(times[row], zone)));
      }
    }
    var counts = DayCounts.newBuilder().setTimeless(timeless);
    days.forEachEntry(counts::putRecords);
    return counts.build();
  }

  private static BitSet liveBefore(Stored stored, long millis) {
    BitSet rows = stored.piece().olderThan(millis);
    rows.andNot(stored.live().dead());
    return rows;
  }

  private static boolean isOneDay(long first, long last, ZoneRules zone) {
    // Where clocks are set back at midnight, a day comes twice.
    ZoneOffsetTransition change = zone.nextTransition(Instant.ofEpochMilli(first));
    return day(first, zone) == day(last, zone)
        && (change == null || change.getInstant().isAfter(Instant.ofEpochMilli(last)));
  }

  private static long day(long millis, ZoneRules zone) {
    Instant time = Instant.ofEpochMilli(millis);
    return Math.floorDiv(
        time.getEpochSecond() + zone.getOffset(time).getTotalSeconds(), DAY_SECONDS);
  }
}
