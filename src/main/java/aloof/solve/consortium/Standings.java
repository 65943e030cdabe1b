package aloof.solve.consortium;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.EntryMessage;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The best exact scores so far, under their banks' tokens. Ids are asked for only where the order
 * needs them: for the final list, and for the records that tie the cut-off once the tie matters.
 */
final class Standings {
  /** A candidate with an exact score. */
  record Scored(int bank, ByteString token, double score) {}

  /** Asks the banks for some candidates' ids. */
  interface Identifier {
    List<RecordId> ids(List<Scored> scored);
  }

  final int top;
  private final List<String> banks;

  /** Null for a bank's own list, whose ties only that bank breaks. */
  private final @Nullable Identifier identifier;

  private final Map<Scored, Entry> known = new HashMap<>();

  /** Highest first: the list so far, and all that tie its last and aren't known to be behind it. */
  private List<Scored> best = List.of();

  /** The cut-off with its id, as of the last time that ties were broken. */
  private @Nullable Entry named;

  Standings(int top, List<String> banks, @Nullable Identifier identifier) {
    this.top = top;
    this.banks = banks;
    this.identifier = identifier;
  }

  int size() {
    return Math.min(top, best.size());
  }

  boolean full() {
    return size() == top;
  }

  /** The cut-off's score, or 0. */
  double score() {
    return full() ? best.get(top - 1).score : 0;
  }

  DoubleStream scores() {
    return best.stream().mapToDouble(Scored::score);
  }

  /** How many scores are at this one or over it. */
  long reaching(double score) {
    return best.stream().takeWhile(one -> one.score >= score).count();
  }

  /** Whether records that tie the cut-off are told apart by their ids. */
  boolean breaksTies() {
    return identifier == null ? full() : named != null && named.score() == score();
  }

  EntryMessage cutoff() {
    return named != null && breaksTies()
        ? named.toMessage()
        : EntryMessage.newBuilder().setScore(score()).build();
  }

  void admit(List<Scored> scored) {
    best =
        Stream.concat(best.stream(), scored.stream())
            .sorted(Comparator.comparingDouble(Scored::score).reversed())
            .toList();
    best = best.subList(0, (int) reaching(score()));
    if (identifier != null && breaksTies()) {
      breakTies();
    }
  }

  /** Gives the cut-off its id. */
  void breakTies() {
    int ahead = (int) reaching(Math.nextUp(score()));
    best =
        Stream.concat(
                best.stream().limit(ahead), inOrder(best.subList(ahead, best.size())).stream())
            .limit(top)
            .toList();
    named = entry(best.getLast());
  }

  List<Entry> list() {
    return inOrder(best).stream().limit(top).map(this::entry).toList();
  }

  private List<Scored> inOrder(List<Scored> some) {
    List<Scored> unknown = some.stream().filter(one -> !known.containsKey(one)).toList();
    Iterator<RecordId> ids = Objects.requireNonNull(identifier).ids(unknown).iterator();
    unknown.forEach(one -> known.put(one, new Entry(banks.get(one.bank), ids.next(), one.score)));
    return some.stream().sorted(Comparator.comparing(this::entry)).toList();
  }

  private Entry entry(Scored one) {
    return Objects.requireNonNull(known.get(one));
  }
}
