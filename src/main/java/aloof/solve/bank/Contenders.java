package aloof.solve.bank;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.Invariant;
import aloof.proto.RungCount;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.IdTable;
import aloof.solve.protocol.Rung;
import aloof.solve.protocol.Tallies;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that a gateway answers for. Each is here until it is settled, and for good once it
 * has left. For one thread at a time.
 */
final class Contenders {
  /** Those that haven't left take at most one part of the heap in so many. Limits hold the rest. */
  private static final int HEAP_PARTS = 3;

  /** It is full with this share of its room left, since a lift for fewer costs nearly as much. */
  private static final int SLACK = 8;

  private final BankView view;
  private final long most;

  /** A shard that starts again hands the same records over once more. */
  private final IdTable ids = new IdTable();

  private final List<@Nullable Contender> byNumber = new ArrayList<>();
  private final List<Contender> open = new ArrayList<>();
  private final Shelf shelf = new Shelf();
  private final Multiset<Rung> settled = EnumMultiset.create(Rung.class);

  /** Those that came by their ids, and that their shards count until they hand them over. */
  private final Set<RecordId> early = new HashSet<>();

  /** By token. */
  final List<Contender> left = new ArrayList<>();

  Contenders(BankView view) {
    this.view = view;
    most =
        Math.max(
            1,
            view.machines().heapBytes()
                / HEAP_PARTS
                / Contender.bytes(view.schema().size(), view.k()));
  }

  /** How many more may arrive. */
  long room() {
    return Math.max(0, most - open.stream().filter(one -> !one.hasLeft()).count());
  }

  boolean isFull() {
    return room() <= most / SLACK;
  }

  /**
   * Puts the lowest of those under a bound on the {@link Shelf}, up to half of its room. It spares
   * the first of the {@code wanted}, whose rungs would be lost.
   */
  void shelve(double bound, List<Contender> wanted) {
    Set<Contender> spared = wanted.stream().limit(most / 4).collect(Collectors.toSet());
    List<Contender> under =
        best(one -> !one.hasLeft() && one.bound < bound && !spared.contains(one), Long.MAX_VALUE);
    Set<Contender> low =
        new HashSet<>(
            under.subList((int) Math.max(0, under.size() - Math.ceilDiv(most, 2)), under.size()));
    for (Contender one : low) {
      int number = ids.find(one.id.bytes());
      shelf.put(number, one);
      byNumber.set(number, null);
    }
    open.removeIf(low::contains);
  }

  /** The highest bound on the shelf, or -1. */
  double shelved() {
    return shelf.rest();
  }

  /** Fetches the highest so many again, as far as they reach the floor and there is room. */
  void unshelve(double floor, long count) {
    List<Integer> due = shelf.highest(floor, Math.min(count, room()));
    view.fetch(Lists.transform(due, ids::get)).forEach(this::summon);
    BrokenInvariant.check(due.stream().noneMatch(shelf::holds), Invariant.RECORD_LOST);
  }

  void arrive(Bounded record, double square, double[] nearest, double[] cited, int step) {
    early.remove(record.id());
    if (ids.add(record.id().bytes()) == byNumber.size()) {
      var fresh = new Contender(record, square, step);
      fresh.home = nearest;
      fresh.cited = cited;
      byNumber.add(fresh);
      open.add(fresh);
    }
  }

  /** A record that is wanted whether or not its shard has handed it over, or it is settled. */
  Contender summon(Bounded record) {
    int number = ids.add(record.id().bytes());
    if (number == byNumber.size()) {
      byNumber.add(null);
      early.add(record.id());
    } else if (byNumber.get(number) == null && !shelf.holds(number)) {
      settled.stream().findFirst().ifPresent(settled::remove);
    }
    Contender known = byNumber.get(number);
    if (known == null) {
      known = new Contender(record);
      if (shelf.holds(number)) {
        shelf.take(number, known);
      }
      byNumber.set(number, known);
      open.add(known);
    }
    return known;
  }

  Optional<Contender> find(RecordId id) {
    int number = ids.find(id.bytes());
    return Optional.ofNullable(number < 0 ? null : byNumber.get(number));
  }

  /** It has the next place in the log. */
  void leave(Contender record) {
    record.token = left.size();
    left.add(record);
  }

  boolean isSettled(Contender record) {
    return record.bound <= view.cutoff().score()
        && view.cutoff().settles(new Entry(view.bank(), record.id, record.bound));
  }

  /** Lets go of the records that are settled or scored, and returns those that never left. */
  List<Contender> sweep() {
    settled.addAll(shelf.settle(view.cutoff().score()));
    List<Contender> gone = new ArrayList<>();
    open.removeIf(
        record -> {
          if (!record.exact && !isSettled(record)) {
            return false;
          }
          if (!record.hasLeft()) {
            byNumber.set(ids.find(record.id.bytes()), null);
            settled.add(record.by);
            gone.add(record);
          }
          return true;
        });
    return gone;
  }

  /** Those that are neither settled nor scored. */
  Stream<Contender> open() {
    return open.stream().filter(record -> !record.exact && !isSettled(record));
  }

  /** The highest so many of some open ones, in the list's order. */
  List<Contender> best(Predicate<Contender> among, long most) {
    return open().filter(among).sorted(Contender.BEST_FIRST).limit(most).toList();
  }

  /** Adds its records to the rungs that the shards have counted. */
  List<RungCount> tally(Tallies ofShards) {
    Multiset<Rung> done = EnumMultiset.create(settled, Rung.class);
    done.add(Rung.DISCLOSED, left.size());
    Stream<Rung> atHand = open.stream().filter(one -> !one.hasLeft()).map(one -> one.by);
    Rung.tally(done, Stream.concat(atHand, shelf.rungs()), ofShards);
    return withoutEarly(ofShards.list());
  }

  /** Which rung of its shard holds such a record isn't known, so the fullest gives way. */
  private List<RungCount> withoutEarly(List<RungCount> rungs) {
    List<RungCount> fixed = new ArrayList<>(rungs);
    for (long twice = early.size(); twice > 0; ) {
      RungCount fullest =
          Collections.max(
              fixed, Comparator.comparingLong(rung -> rung.getSettled() + rung.getOpen()));
      long ofSettled = Math.min(twice, fullest.getSettled());
      long ofOpen = Math.min(twice - ofSettled, fullest.getOpen());
      fixed.set(
          fixed.indexOf(fullest),
          fullest.toBuilder()
              .setSettled(fullest.getSettled() - ofSettled)
              .setOpen(fullest.getOpen() - ofOpen)
              .build());
      twice -= Math.max(1, ofSettled + ofOpen);
    }
    return fixed;
  }
}
