package aloof.storage.load;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.HalvesNote;
import aloof.storage.piece.IdDigest;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Version;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the halves of an update come in separate loads, as Snowflake's files cut them. A first half
 * that is alone is passed over, unless second halves under new ids show that ids have changed. Only
 * a load with both halves can apply such a change. So a note in the catalog tells of the loads that
 * had one kind alone, and a load with the other kind is refused unless it holds their rows too.
 */
final class SplitUpdates {
  /** Of each kind. An entry has at most 36 bytes, and a note 64 KiB. */
  private static final int MOST_NOTED = 900;

  /**
   * Stands for a load's lone halves of one kind and version.
   *
   * @param id the least digest of their ids
   * @param inDoubt for second halves, as in {@link LoneRow#lostItsRecord}
   */
  private record Half(Version version, boolean first, long id, boolean inDoubt) {}

  /** One version's lone halves. */
  private static final class Tally {
    /** First halves, and those of them that would end a record. */
    int first;

    int deleting;

    /** Second halves whose ids may be new, and those that the bank has had before. */
    int newIds;

    int replayed;

    /** Those of the latter whose ids this load shows as deleted just before. */
    int reused;

    /** Whether a second half's id is new if its source has deleted what the bank has. */
    boolean inDoubt;

    long leastDeleting = Long.MAX_VALUE;
    long leastNew = Long.MAX_VALUE;
    long leastInDoubt = Long.MAX_VALUE;
    @Nullable RecordId example;
  }

  private final Schema schema;
  private final IdDigest.Maker digests;
  private final Set<Half> earlier = new LinkedHashSet<>();

  /** This load's own. They are noted even if an earlier load has, since that may be undone. */
  private final Set<Half> own = new LinkedHashSet<>();

  /** The noted ones that this load lacks. */
  private final Set<Half> elsewhere;

  /** By kind, with true for first halves: any of these versions may have had a note. */
  private final Map<Boolean, Range<Version>> dropped = new TreeMap<>();

  private final Set<Version> notedVersions = new HashSet<>();
  private final Map<Version, Tally> tallies = new TreeMap<>();

  /** By their places in each share, the first halves that would end a record. */
  private final Map<Offers.Share, BitSet> deleting = new HashMap<>();

  private final Set<Version> waiting = new HashSet<>();

  SplitUpdates(
      Offers offers, Schema schema, IdDigest.Maker digests, BankClient.Note note, IdLookup lookup) {
    this.schema = schema;
    this.digests = digests;
    HalvesNote stored = parse(note);
    for (var half : stored.getHalvesList()) {
      earlier.add(
          new Half(
              Version.of(half.getVersion()), half.getFirst(), half.getId(), half.getInDoubt()));
    }
    for (var span : stored.getDroppedList()) {
      dropped.put(
          span.getFirst(),
          Range.closed(Version.of(span.getLowest()), Version.of(span.getHighest())));
    }
    elsewhere = new HashSet<>(earlier);
    earlier.forEach(half -> notedVersions.add(half.version()));
    offers.shares().forEach(share -> count(share, offers.all(share), lookup));
    tallies.forEach(this::decide);
    if (offers.anyUnreadable()) {
      // Such a row may be a second half under a new id, so LoneImages refuses the load.
      waiting.clear();
    }
  }

  static String noteName(String scope) {
    return "halves/1/" + scope;
  }

  private long digest(Offer offer) {
    return digests.of(offer.key(), offer.text()).head();
  }

  private void count(Offers.Share share, List<Offer> sorted, IdLookup lookup) {
    Set<Offer> ending = Collections.newSetFromMap(new IdentityHashMap<>());
    for (LoneRow lone :
        LoneRow.find(
            sorted,
            Operation.FIRST_HALF,
            Operation.SECOND_HALF,
            _ -> true,
            share.partition(),
            lookup)) {
      if (lone.first() ? !lone.isPaired() : !lone.keptItsId()) {
        count(lone, tallies.computeIfAbsent(lone.offer().version(), _ -> new Tally()));
      } else if (!lone.first() && lone.lostItsRecord()) {
        doubt(lone, tallies.computeIfAbsent(lone.offer().version(), _ -> new Tally()));
      }
      if (lone.first() && lone.wouldDelete()) {
        ending.add(lone.offer());
      }
    }
    BitSet places = new BitSet();
    for (int at = 0; at < sorted.size(); at++) {
      Offer offer = sorted.get(at);
      boolean repeats = at > 0 && places.get(at - 1) && offer.sameIdAndVersion(sorted.get(at - 1));
      places.set(at, repeats || ending.contains(offer));
      if (offer.operation().isGood() && notedVersions.contains(offer.version())) {
        long id = digest(offer);
        elsewhere.remove(new Half(offer.version(), offer.deletes(), id, false));
        elsewhere.remove(new Half(offer.version(), offer.deletes(), id, true));
      }
    }
    deleting.put(share, places);
  }

  private void count(LoneRow lone, Tally tally) {
    if (lone.first()) {
      tally.first++;
      if (lone.wouldDelete()) {
        tally.deleting++;
        tally.leastDeleting = Math.min(tally.leastDeleting, digest(lone.offer()));
        tally.example = lone.offer().id();
      }
    } else if (lone.isReplay()) {
      tally.replayed++;
      tally.reused += lone.followsDeletion() ? 1 : 0;
    } else {
      tally.newIds++;
      tally.leastNew = Math.min(tally.leastNew, digest(lone.offer()));
      tally.example = tally.example == null ? lone.offer().id() : tally.example;
    }
  }

  private void doubt(LoneRow lone, Tally tally) {
    tally.inDoubt = true;
    tally.leastInDoubt = Math.min(tally.leastInDoubt, digest(lone.offer()));
    tally.example = tally.example == null ? lone.offer().id() : tally.example;
  }

  private void decide(Version version, Tally tally) {
    if (tally.example == null) {
      return;
    }
    // The bank no longer knows whether a replayed half's id was new, but the note does.
    List<Half> seconds = among(earlier, version, false);
    boolean hadNewIds = !seconds.stream().allMatch(Half::inDoubt) || isDropped(version, false);
    boolean inDoubt = tally.inDoubt || (tally.replayed > 0 && !seconds.isEmpty());
    int newIds = tally.newIds + (hadNewIds ? tally.replayed : tally.reused);
    boolean lacksFirst =
        !among(elsewhere, version, true).isEmpty()
            || (tally.first == 0 && isDropped(version, true));
    boolean lacksSecond =
        !among(elsewhere, version, false).isEmpty() || (newIds == 0 && isDropped(version, false));
    if (((tally.newIds > 0 || tally.inDoubt) && lacksFirst)
        || (tally.deleting > 0 && lacksSecond)
        || (tally.deleting > 0 && (newIds > 0 || inDoubt) && newIds < tally.first)) {
      throw new Refusal(
          "The id %s has only half of an update of version %s, and such an update may have changed an id. Load all files with rows of that version together. If a half is all that there is, make its METADATA$ISUPDATE false."
              .formatted(schema.formatMasked(tally.example), version));
    }
    if (tally.deleting > 0 && newIds == 0) {
      waiting.add(version);
      own.add(new Half(version, true, tally.leastDeleting, false));
    }
    if (tally.newIds > 0) {
      own.add(new Half(version, false, tally.leastNew, false));
    } else if (tally.inDoubt) {
      own.add(new Half(version, false, tally.leastInDoubt, true));
    }
  }

  private boolean isDropped(Version version, boolean first) {
    Range<Version> span = dropped.get(first);
    return span != null && span.contains(version);
  }

  private List<Half> among(Set<Half> halves, Version version, boolean first) {
    if (!notedVersions.contains(version)) {
      return List.of();
    }
    return halves.stream()
        .filter(half -> half.first() == first && half.version().equals(version))
        .toList();
  }

  /** A share's sorted rows without the first halves that are passed over. Safe for many threads. */
  List<Offer> rest(Offers.Share share, List<Offer> sorted) {
    BitSet places = deleting.getOrDefault(share, new BitSet());
    return IntStream.range(0, sorted.size())
        .filter(at -> !places.get(at) || !waiting.contains(sorted.get(at).version()))
        .mapToObj(sorted::get)
        .toList();
  }

  /** How many those are. */
  long waiting() {
    return waiting.stream().map(tallies::get).mapToLong(tally -> tally.deleting).sum();
  }

  /** The note's new value, if it has one. */
  Optional<ByteString> note() {
    if (own.isEmpty()) {
      return Optional.empty();
    }
    var note = HalvesNote.newBuilder();
    for (boolean first : List.of(true, false)) {
      List<Half> kind =
          Sets.union(earlier, own).stream().filter(half -> half.first() == first).toList();
      int surplus = Math.max(0, kind.size() - MOST_NOTED);
      Stream.concat(
              Stream.ofNullable(dropped.get(first)),
              kind.stream().limit(surplus).map(half -> Range.singleton(half.version())))
          .reduce(Range::span)
          .ifPresent(
              span ->
                  note.addDroppedBuilder()
                      .setFirst(first)
                      .setLowest(span.lowerEndpoint().toMessage())
                      .setHighest(span.upperEndpoint().toMessage()));
      for (Half half : kind.subList(surplus, kind.size())) {
        note.addHalvesBuilder()
            .setVersion(half.version().toMessage())
            .setFirst(first)
            .setId(half.id())
            .setInDoubt(half.inDoubt());
      }
    }
    return Optional.of(note.build().toByteString());
  }

  private static HalvesNote parse(BankClient.Note note) {
    try {
      return HalvesNote.parseFrom(note.value().orElse(ByteString.EMPTY));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The catalog's note of split updates is unreadable", e);
    }
  }
}
