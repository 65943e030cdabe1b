package aloof.sim;

import aloof.model.RecordId;
import aloof.proto.LoadReceipt;
import aloof.sim.Change.Row;
import aloof.sim.VersionedChange.Entry;
import aloof.storage.load.Load;
import aloof.storage.load.Offer;
import aloof.storage.load.Ruling;
import aloof.storage.load.VersionedLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The part of the {@link Books} that checks which rows of a versioned load a bank took. */
final class VersionBook {
  /**
   * A bank at one position.
   *
   * @param taken for each id, the last entry that won
   */
  record State(Map<RecordId, Row> rows, Map<RecordId, Entry> taken) {
    boolean mayTake(Entry entry) {
      Entry last = taken.get(entry.row().id());
      return last == null
          || entry.version() > last.version()
          || (entry.version() == last.version()
              && !last.deletes()
              && Objects.equals(last.result(), rows.get(entry.row().id())));
    }

    boolean mustTake(Entry entry) {
      Entry last = taken.get(entry.row().id());
      return mayTake(entry)
          && (last == null
              || last.version() < entry.version()
              || !Objects.equals(last.result(), entry.result()));
    }
  }

  private final Simulation sim;
  private final Map<String, VersionedChange> intended = new HashMap<>();
  private final List<Set<RecordId>> claims = new ArrayList<>();

  VersionBook(Simulation sim) {
    this.sim = sim;
  }

  void intend(VersionedChange change) {
    intended.put(change.key(), change);
  }

  Map<RecordId, Entry> offered(String key) {
    return intended.get(key).newest();
  }

  /** Whether only a change by hand can keep this entry out, if it differs from the last taken. */
  static boolean isTie(Entry entry, Entry last) {
    return last != null && last.version() == entry.version() && !last.deletes();
  }

  /** Notes which ids each attempt takes, under a number that its receipt carries. */
  VersionedLoad.Hearer hearer(Load load) {
    return new VersionedLoad.Hearer() {
      private Set<RecordId> ids;

      @Override
      public void begin() {
        ids = new HashSet<>();
        claims.add(ids);
        load.describe(LoadReceipt.newBuilder().setQuery(claims.size()).build());
      }

      @Override
      public void hear(Offer offer, Ruling ruling) {
        if (ruling == Ruling.TAKE) {
          ids.add(offer.id());
        }
      }
    };
  }

  /**
   * Returns the entries that the load took. Each must win at its commit, and each of the others
   * must have lost at some time during the load.
   *
   * @param during the states since the load was intended, up to its commit
   * @param atCommit the last of those, also as if the keep rule had rested from some time on
   */
  Map<RecordId, Entry> check(LoadReceipt receipt, List<State> during, List<State> atCommit) {
    VersionedChange change = intended.get(receipt.getKey());
    Set<RecordId> ids = claims.get((int) receipt.getQuery() - 1);
    Map<RecordId, Entry> taken = change.newest();
    for (Entry entry : taken.values()) {
      boolean took = ids.contains(entry.row().id());
      sim.check(
          took
              ? atCommit.stream().anyMatch(state -> state.mayTake(entry))
              : during.stream().anyMatch(state -> !state.mustTake(entry)),
          "%s wrongly %s %s",
          change.key(),
          took ? "took" : "passed over",
          entry);
      sim.mark(took ? "versioned row taken" : "versioned row passed over");
    }
    taken.keySet().retainAll(ids);
    Map<RecordId, Row> rows = during.getLast().rows();
    List<Entry> met = taken.values().stream().filter(e -> rows.containsKey(e.row().id())).toList();
    long removed = met.stream().filter(Entry::deletes).count();
    sim.check(
        receipt.getRows() == taken.size()
            && receipt.getPassedOver() == change.entries().size() - taken.size()
            && (during.size() > 1
                || (receipt.getRemoved() == removed
                    && receipt.getReplaced() == met.size() - removed)),
        "A load that took %d rows gave %s",
        taken.size(),
        receipt);
    return taken;
  }
}
