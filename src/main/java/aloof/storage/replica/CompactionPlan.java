package aloof.storage.replica;

import aloof.proto.PieceRef;
import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.Piece;
import aloof.storage.piece.SharedIds;
import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides what to erase or rewrite in one partition. The pins cut its history into stripes, and
 * every snapshot sees all of a stripe or none of it. So a row that is replaced, deleted or expired
 * within its own stripe is waste, which no snapshot can see, and pieces of one stripe can be merged
 * without changing any snapshot. Retiring a snapshot joins two stripes.
 *
 * <p>While a load can be undone, two things are no waste: its own ids, which show that no later
 * load has touched them, and their previous versions. A rewrite moves those versions to history
 * pieces. An expiry that can be undone cuts the history as a pin does.
 *
 * <p>Stamps are treated like rows that never expire, with their digests as ids.
 */
final class CompactionPlan {
  /**
   * Pieces from this size on are never merged, since a rewrite makes the solver index them anew.
   */
  static final int LARGE_BYTES = 1 << 20;

  /** Small pieces are merged when this many are within the same power of this number in size. */
  private static final int FAN_IN = 8;

  /**
   * The last tier, from 128 KiB, waits for more. Many loaders at once leave a hundred such pieces
   * in a partition, which cost a run less than indexing their rows again would.
   */
  private static final int LAST_TIER = 3;

  private static final int LAST_TIER_FAN_IN = 200;

  /** So much that a hundred days in random order make a large piece each. */
  static final long MAX_JOB_BYTES = 256 << 20;

  /** A rewrite holds up to 32 bytes for each row. */
  private static final long MAX_JOB_ROWS = 3 << 19;

  /** A piece that expiries would go on cutting for longer than this is sorted by time. */
  private static final Duration SORTED_SPAN = Duration.ofDays(2);

  /** What a rewrite makes, each kind in pieces of its own. */
  enum Kind {
    ROWS(false, false),
    TOMBSTONES(true, false),
    HISTORY_ROWS(false, true),
    HISTORY_TOMBSTONES(true, true);

    final boolean tombstones;
    final boolean history;

    Kind(boolean tombstones, boolean history) {
      this.tombstones = tombstones;
      this.history = history;
    }
  }

  /**
   * A piece and the fate of its rows.
   *
   * @param stripe the position at which its stripe ends
   * @param superseded rows whose id comes again later in the stripe
   * @param lifeless tombstones, and rows that have expired by the stripe's end
   * @param needed rows whose id an older piece has too, or whose load can be undone
   * @param previous rows that an undo would look at or go back to
   * @param shuffled whether an expiry has cut into it, and those of many more nights would
   */
  record Input(
      ListedPiece listed,
      long stripe,
      BitSet superseded,
      BitSet lifeless,
      BitSet needed,
      BitSet previous,
      boolean shuffled) {
    /** The rows that a rewrite keeps as this kind. */
    BitSet kept(Kind kind) {
      BitSet rows = new BitSet();
      if (kind.history) {
        rows.or(previous);
        rows.and(superseded);
      } else if (kind.tombstones) {
        rows.or(needed);
        rows.andNot(superseded);
      } else {
        rows.or(listed.piece().present());
        rows.andNot(superseded);
      }
      if (kind.tombstones) {
        rows.and(lifeless);
      } else {
        rows.andNot(lifeless);
      }
      return rows;
    }

    int waste() {
      Piece piece = listed.piece();
      return piece.count()
          - piece.erased().cardinality()
          - Arrays.stream(Kind.values())
              .filter(kind -> kind.tombstones == piece.tombstones())
              .mapToInt(kind -> kept(kind).cardinality())
              .sum();
    }

    /** The rows that a rewrite would not keep in any form, with those erased before. */
    BitSet gone() {
      BitSet rows = new BitSet();
      rows.set(0, listed.piece().count());
      Arrays.stream(Kind.values()).map(this::kept).forEach(rows::andNot);
      return rows;
    }

    /**
     * Whether its waste is better erased in place. The catalog lists each erased row, and from
     * about one in sixteen on, wiping them touches every page anyway.
     */
    boolean erasable() {
      Piece piece = listed.piece();
      int gone = gone().cardinality();
      return piece.erasable()
          && gone == piece.erased().cardinality() + waste()
          && gone <= Math.min(piece.count() / 4, 32 + piece.count() / 16);
    }

    /** Whether it can be deleted without being read. */
    boolean spent() {
      return gone().cardinality() == listed.piece().count();
    }

    PieceRef ref() {
      return listed.ref();
    }

    /** Full pieces of tombstones have fewer bytes, and a merge would only make as many again. */
    boolean large() {
      return ref().getBytes() >= LARGE_BYTES || listed.piece().isFull();
    }

    /** Pieces up to 2 KiB are in tier 0, up to 16 KiB in tier 1, and so on. */
    int tier() {
      return (32 - Integer.numberOfLeadingZeros(ref().getBytes() >> 8) - 1) / 3;
    }
  }

  /** Pieces of one stripe: those to rewrite together, oldest first, and those to erase rows of. */
  record Work(long stripe, List<Input> inputs, List<Input> erasures) {
    long bytes() {
      return inputs.stream()
          .filter(input -> !input.spent())
          .mapToLong(input -> input.ref().getBytes())
          .sum();
    }

    boolean touches(long upToPosition) {
      return Stream.concat(inputs.stream(), erasures.stream())
          .anyMatch(input -> input.ref().getPosition() <= upToPosition);
    }
  }

  private final List<Input> inputs = new ArrayList<>();

  /** The pieces are all of the partition's, in {@link CatalogView#READING_ORDER}. */
  CompactionPlan(CatalogView view, List<ListedPiece> pieces, SharedIds ids) {
    for (ListedPiece listed : pieces) {
      Piece piece = listed.piece();
      long stripe = view.nextKept(listed.ref().getPosition());
      BitSet lifeless = piece.olderThan(view.expiredBefore(listed.ref(), stripe));
      lifeless.set(0, piece.tombstones() ? piece.count() : 0);
      BitSet superseded = new BitSet();
      superseded.set(0, listed.ref().getHistory() ? piece.count() : 0);
      inputs.add(
          new Input(
              listed,
              stripe,
              superseded,
              lifeless,
              new BitSet(),
              new BitSet(),
              isShuffled(listed, view)));
    }
    Versions versions =
        new Versions(
            pieces,
            view.undoableFrom(),
            Set.of(),
            ids,
            (newer, newerRow, older, row) -> {
              inputs.get(newer).needed().set(newerRow);
              if (inputs.get(newer).stripe() == inputs.get(older).stripe()) {
                inputs.get(older).superseded().set(row);
              }
            });
    for (int i = 0; i < inputs.size(); i++) {
      inputs.get(i).needed().or(versions.recent(i));
      inputs.get(i).previous().or(versions.neededForUndo(i));
    }
  }

  private static boolean isShuffled(ListedPiece listed, CatalogView view) {
    long expired = view.expiredBefore(listed.ref(), view.head().getPosition());
    return !listed.ref().getByTime()
        && !listed.slice()
        && listed.piece().earliest() < expired
        && listed.piece().latest() > LongMath.saturatedAdd(expired, SORTED_SPAN.toMillis());
  }

  /**
   * Whether a thorough job may find work. A slice's waste goes with its bundle, and an old stamp
   * holds nothing to erase.
   */
  boolean hasChores() {
    return inputs.stream()
        .anyMatch(
            input ->
                input.shuffled()
                    || (!input.listed().slice() && !input.ref().getStamps() && input.waste() > 0));
  }

  /**
   * What is worth doing in the oldest stripe that has any. Spent pieces go first and alone, since
   * that needs no room and makes some.
   *
   * @param thorough whether to erase even a little waste in a large piece, and to sort by time
   * @param spread whether to take over the slices. Those of a job are then the partition's oldest
   */
  Optional<Work> nextJob(boolean thorough, boolean spread) {
    Collection<List<Input>> stripes = stripes(spread);
    return Stream.concat(
            stripes.stream().map(CompactionPlan::dropSpent),
            stripes.stream().map(stripe -> choose(stripe, thorough)))
        .filter(job -> job.touches(Long.MAX_VALUE))
        .findFirst();
  }

  /**
   * For full disks: a stripe's erasures in place, and the rewrite of at most one piece that has
   * waste. Each such job leaves less waste.
   */
  Optional<Work> nextSmallJob() {
    return stripes(false).stream()
        .map(stripe -> stripe.stream().filter(input -> input.waste() > 0).toList())
        .filter(wasteful -> !wasteful.isEmpty())
        .map(wasteful -> choose(wasteful, true))
        .map(job -> new Work(job.stripe(), job.inputs().stream().limit(1).toList(), job.erasures()))
        .filter(job -> job.touches(Long.MAX_VALUE))
        .findFirst();
  }

  private Collection<List<Input>> stripes(boolean withSlices) {
    return inputs.stream()
        .filter(input -> withSlices || !input.listed().slice())
        .collect(Collectors.groupingBy(Input::stripe, TreeMap::new, Collectors.toList()))
        .values();
  }

  private static Work dropSpent(List<Input> stripe) {
    return new Work(
        stripe.getFirst().stripe(),
        stripe.reversed().stream()
            .filter(input -> !input.listed().slice() && input.spent())
            .toList(),
        List.of());
  }

  private static Work choose(List<Input> stripe, boolean thorough) {
    // Stamps, and pieces with different columns, stay apart, so only like ones count together.
    Map<List<Integer>, Long> tiers =
        stripe.stream()
            .filter(input -> !input.large() && !input.listed().slice())
            .collect(
                Collectors.groupingBy(
                    input ->
                        List.of(
                            input.tier(),
                            input.ref().getColumns(),
                            input.ref().getStamps() ? 1 : 0),
                    Collectors.counting()));
    int mergeUpTo =
        tiers.entrySet().stream()
            .filter(
                tier ->
                    tier.getValue()
                        >= (tier.getKey().getFirst() < LAST_TIER ? FAN_IN : LAST_TIER_FAN_IN))
            .mapToInt(tier -> tier.getKey().getFirst())
            .max()
            .orElse(-1);
    var job = new Work(stripe.getFirst().stripe(), new ArrayList<>(), new ArrayList<>());
    long bytes = 0;
    long rows = 0;
    for (Input input : stripe.reversed()) {
      boolean moves =
          input.listed().slice()
              || (!input.large() && input.tier() <= mergeUpTo)
              || (thorough && input.shuffled());
      boolean patient = input.large() && (!thorough || input.ref().getStamps());
      if (!moves && input.waste() <= (patient ? input.listed().piece().count() / 4 : 0)) {
        continue;
      }
      if (!moves && input.erasable()) {
        job.erasures().add(input);
      } else if (bytes < MAX_JOB_BYTES && rows < MAX_JOB_ROWS) {
        job.inputs().add(input);
        if (!input.spent()) {
          bytes += input.ref().getBytes();
          rows += input.ref().getRows();
        }
      }
    }
    return job;
  }
}
