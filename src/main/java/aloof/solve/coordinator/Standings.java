package aloof.solve.coordinator;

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
import java.util.stream.Stream;

/**
 * The best exact scores so far, under their banks' tokens. Ids are asked for only where the order
 * needs them: for the final list, and for the records that tie the cut-off once the tie matters.
 * Until then it keeps any of the tied ones, and their banks offer the others again.
 */
final class Standings {
  /** A candidate with an exact score. */
  record Scored(int bank, ByteString token, double score) {}

  /** Asks the banks for some candidates' ids. */
  interface Identifier {
    List<RecordId> ids(List<Scored> scored);
  }

  private final int top;
  private final List<String> banks;
  private final Identifier identifier;
  private final Map<Scored, Entry> known = new HashMap<>();

  /** Highest first. */
  private List<Scored> best = List.of();

  /** The score at which ties are broken by id, if it is still the cut-off's. */
  private double namedScore = -1;

  Standings(int top, List<String> banks, Identifier identifier) {
    this.top = top;
    this.banks = banks;
    this.identifier = identifier;
  }

  List<Scored> best() {
    return best;
  }

  boolean full() {
    return best.size() == top;
  }

  /** The cut-off's score, or 0. */
  double score() {
    return full() ? best.getLast().score : 0;
  }

  private boolean named() {
    return full() && score() == namedScore;
  }

  /** Whether a record with this bound has to be scored, as things stand. */
  boolean isOpen(double bound) {
    return !full() || bound > score() || (bound == score() && named());
  }

  EntryMessage cutoff() {
    return named()
        ? entry(best.getLast()).toMessage()
        : EntryMessage.newBuilder().setScore(score()).build();
  }

  void admit(List<Scored> scored) {
    List<Scored> all =
        Stream.concat(best.stream(), scored.stream())
            .distinct()
            .sorted(Comparator.comparingDouble(Scored::score).reversed())
            .toList();
    if (all.size() >= top && all.get(top - 1).score == namedScore) {
      all =
          Stream.concat(
                  all.stream().filter(one -> one.score > namedScore),
                  inOrder(all.stream().filter(one -> one.score == namedScore).toList()).stream())
              .toList();
    }
    best = List.copyOf(all.subList(0, Math.min(top, all.size())));
  }

  /** Gives the cut-off its id, since only records that tie it are left to offer. */
  void breakTies() {
    namedScore = score();
    admit(List.of());
  }

  List<Entry> list() {
    return inOrder(best).stream().map(this::entry).toList();
  }

  private List<Scored> inOrder(List<Scored> some) {
    List<Scored> unknown = some.stream().filter(one -> !known.containsKey(one)).toList();
    Iterator<RecordId> ids = identifier.ids(unknown).iterator();
    unknown.forEach(one -> known.put(one, new Entry(banks.get(one.bank), ids.next(), one.score)));
    return some.stream().sorted(Comparator.comparing(this::entry)).toList();
  }

  private Entry entry(Scored one) {
    return Objects.requireNonNull(known.get(one));
  }
}
