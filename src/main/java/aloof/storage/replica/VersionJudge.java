package aloof.storage.replica;

import aloof.model.Attributes;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.JudgeReply;
import aloof.proto.JudgeRequest;
import aloof.proto.StoredId;
import aloof.proto.VersionRules;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.CatalogView;
import aloof.storage.load.Ruling;
import aloof.storage.piece.IdVersions;
import aloof.storage.piece.KeySearch;
import aloof.storage.piece.Piece;
import aloof.storage.piece.Stamp;
import aloof.storage.piece.Version;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's part of a versioned load: it finds what {@link Contest} needs to rule on each row. */
record VersionJudge(CatalogCache follower, PieceFetcher fetcher) {

  void serve(Endpoint endpoint) {
    endpoint.serve(
        BankCalls.JUDGE,
        (_, request) ->
            follower.withView(
                request.getHistory(),
                request.getMinPosition(),
                List.of(request.getPartition()),
                view -> request.hasLookup() ? lookUp(view, request) : judge(view, request)));
  }

  private JudgeReply judge(CatalogView view, JudgeRequest request) {
    var hearing = new Hearing(request);
    findStamps(view, request, hearing::hear);
    int[] undecided = hearing.undecided.keySet().stream().mapToInt(row -> row).toArray();
    Map<Integer, Set<Long>> records = records(view, request, undecided);
    hearing.undecided.forEach(
        (row, contest) -> hearing.decide(row, contest, records.getOrDefault(row, Set.of())));
    JudgeReply.Builder reply = hearing.reply();
    if (!hearing.passedOver.isEmpty()) {
      addGrounds(view, request, hearing, reply);
    }
    return reply.build();
  }

  private JudgeReply lookUp(CatalogView view, JudgeRequest request) {
    List<StoredId.Builder> stored =
        Stream.generate(StoredId::newBuilder).limit(request.getKeysCount()).toList();
    findStamps(
        view,
        request,
        (row, stamp) -> {
          if (stamp != null) {
            stored.get(row).setVersion(stamp.version().toMessage()).setContent(stamp.content());
          }
        });
    List<String> asked = request.getLookup().getAttributesList();
    findRecords(
        view,
        request,
        IntStream.range(0, stored.size()).toArray(),
        listed -> {
          List<String> names =
              BankSchemas.stored(view.head(), listed.ref().getColumns()).getAttributesList();
          return (i, row) -> {
            stored.get(i).setRecord(true).setTimed(listed.piece().time(row) != Rows.NO_TIME);
            Attributes.decode(names, listed.piece().attributes(row)).keySet().stream()
                .filter(asked::contains)
                .forEach(name -> stored.get(i).addAttributes(asked.indexOf(name)));
          };
        });
    return JudgeReply.newBuilder()
        .addAllStored(Lists.transform(stored, StoredId.Builder::build))
        .build();
  }

  private static Version version(JudgeRequest request, int row) {
    return new Version(request.getVersions(2 * row), request.getVersions(2 * row + 1));
  }

  /** Most rows are decided as their stamps are found, and leave the collector nothing to copy. */
  private static final class Hearing {
    private final JudgeRequest request;
    private final VersionRules.Skipped skipped;
    private final List<Version> ends;
    private final byte[] rulings;
    private final Map<Integer, Contest> undecided = new LinkedHashMap<>();
    private final BitSet passedOver = new BitSet();
    private final Set<Integer> met = new TreeSet<>();
    private final Set<Integer> restamped = new TreeSet<>();

    Hearing(JudgeRequest request) {
      this.request = request;
      skipped = request.getRules().getSkipped();
      ends = skipped.getEndsList().stream().map(Version::of).toList();
      rulings = new byte[request.getKeysCount()];
    }

    void hear(int row, @Nullable Stamp stamp) {
      Version version = version(request, row);
      if (stamp != null) {
        met.add(stamp.feed());
        if (skipped.getSkippedCount() > 0 && skipped.getSkipped(stamp.version().rangeIn(ends))) {
          rulings[row] = Ruling.SKIPPED.code();
          return;
        }
      }
      boolean superseded = Collections.binarySearch(request.getSupersededList(), row) >= 0;
      var contest =
          new Contest(request.getRules(), version, request.getContents(row), superseded, stamp);
      if (contest.needsRecord()) {
        undecided.put(row, contest);
      } else {
        decide(row, contest, Set.of());
      }
    }

    void decide(int row, Contest contest, Set<Long> record) {
      Ruling ruling = contest.ruling(record);
      rulings[row] = ruling.code();
      passedOver.set(row, needsGrounds(ruling));
      Stamp stamp = contest.stamp();
      if (stamp != null && ruling.stamps()) {
        restamped.add(stamp.feed());
      }
    }

    private boolean needsGrounds(Ruling ruling) {
      return request.getWantsGrounds()
          ? ruling != Ruling.TAKE
          : ruling == Ruling.CAUGHT_UP || (request.hasPoll() && !ruling.stamps());
    }

    JudgeReply.Builder reply() {
      return JudgeReply.newBuilder()
          .setRulings(ByteString.copyFrom(rulings))
          .addAllMet(met)
          .addAllRestamped(restamped);
    }
  }

  /** Has each row heard once, with its id's stamp. */
  private void findStamps(
      CatalogView view, JudgeRequest request, BiConsumer<Integer, @Nullable Stamp> hearing) {
    OfferedIds ids = ids(view, request, IntStream.range(0, request.getKeysCount()));
    Supplier<Schema> schema = Suppliers.memoize(() -> BankSchemas.inForce(view.head()));
    BitSet found = new BitSet();
    for (Piece piece : ListedPiece.pieces(fetcher.stamps(view, request.getPartition()))) {
      ids.in(
          piece,
          (i, row) -> {
            if (!found.get(i)) {
              found.set(i);
              hearing.accept(
                  i, piece.tombstones() ? null : against(piece.stamp(row), request, i, schema));
            }
          });
    }
    found.flip(0, request.getKeysCount());
    found.stream().forEach(row -> hearing.accept(row, null));
  }

  private static Stamp against(
      Stamp stored, JudgeRequest request, int row, Supplier<Schema> schema) {
    return stored.against(
        version(request, row),
        () ->
            request.getRules().getIdsAreVersions()
                ? Optional.empty()
                : IdVersions.of(
                    schema.get(),
                    request.getTextsCount() > 0
                        ? new RecordId(request.getTexts(row))
                        : RecordId.of(request.getKeys(row))));
  }

  private static OfferedIds ids(CatalogView view, JudgeRequest request, IntStream rows) {
    return new OfferedIds(request, rows.toArray(), view.head().getIdSalt());
  }

  /** A row has lost to its id's stamps, and to its records too if the ruling has read those. */
  private void addGrounds(
      CatalogView view, JudgeRequest request, Hearing hearing, JudgeReply.Builder reply) {
    OfferedIds byStamp = ids(view, request, hearing.passedOver.stream());
    int[] read = hearing.passedOver.stream().filter(hearing.undecided::containsKey).toArray();
    OfferedIds byRecord = ids(view, request, Arrays.stream(read));
    boolean anyStamp = request.getWantsGrounds() || !request.hasPoll();
    Set<Long> others = Set.copyOf(request.getPoll().getOthersList());
    // A row that differs from its stamp has lost even to its own query's poll.
    int[] lost =
        hearing.passedOver.stream()
            .filter(row -> !anyStamp && hearing.rulings[row] != Ruling.SAME.code())
            .toArray();
    OfferedIds byOwnStamp = ids(view, request, Arrays.stream(lost));
    boolean readsStamps = anyStamp || !others.isEmpty() || lost.length > 0;
    if (!readsStamps && read.length == 0) {
      return;
    }
    var finder = new GroundsFinder(view);
    for (ListedPiece listed : fetcher.all(view, request.getPartition())) {
      if (listed.piece().stamps() && readsStamps) {
        finder.add(listed, byStamp, origin -> anyStamp || others.contains(origin));
        if (lost.length > 0) {
          finder.add(listed, byOwnStamp, _ -> true);
        }
      } else if (!listed.piece().stamps() && read.length > 0) {
        finder.add(listed, byRecord, _ -> true);
      }
    }
    reply.setGrounds(finder.found());
    if (request.hasPoll()) {
      reply.setGrounded(finder.rows().mapToLong(row -> hash(request, row)).sum());
    }
  }

  private static long hash(JudgeRequest request, int row) {
    Version version = version(request, row);
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(request.getKeys(row))
        .putLong(version.high())
        .putLong(version.low())
        .putLong(request.getContents(row))
        .hash()
        .asLong();
  }

  /** For those of the asked rows whose ids have a record, its {@link RecordContents}. */
  private Map<Integer, Set<Long>> records(CatalogView view, JudgeRequest request, int[] asked) {
    Map<Integer, Set<Long>> records = new HashMap<>();
    findRecords(
        view,
        request,
        asked,
        listed -> {
          Supplier<RecordContents> contents =
              Suppliers.memoize(
                  () -> new RecordContents(listed, view.head(), request.getFeaturesList()));
          return (i, row) -> records.put(i, contents.get().of(row));
        });
    return records;
  }

  /** Tells each piece's reader of the live records in it that the asked rows' ids have. */
  private void findRecords(
      CatalogView view,
      JudgeRequest request,
      int[] asked,
      Function<ListedPiece, KeySearch.Hits> readers) {
    if (asked.length == 0) {
      return;
    }
    long position = view.head().getPosition();
    OfferedIds ids = ids(view, request, Arrays.stream(asked));
    BitSet found = new BitSet();
    for (ListedPiece listed :
        fetcher.visible(view, List.of(request.getPartition()), position).getFirst()) {
      Piece piece = listed.piece();
      long expiredBefore = view.expiredBefore(listed.ref(), position);
      KeySearch.Hits reader = readers.apply(listed);
      ids.in(
          piece,
          (i, row) -> {
            if (!found.get(i) && !piece.tombstones() && piece.time(row) >= expiredBefore) {
              reader.found(i, row);
            }
            found.set(i);
          });
    }
  }
}
