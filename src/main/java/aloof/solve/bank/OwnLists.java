package aloof.solve.bank;

import aloof.model.Entry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Where a bank keeps its own lists, as the solver sees it. */
public interface OwnLists {
  /**
   * Returns the digest for the certificate, once the list is durable. Safe to repeat.
   *
   * @param late the places of its late records
   */
  String keep(long run, List<Entry> list, List<Integer> late);

  /** That of a run which has ended, unless the bank has lost it. */
  Optional<List<Entry>> of(long run);

  /** For runs of which no other site hears. */
  static OwnLists inMemory() {
    Map<Long, List<Entry>> lists = new ConcurrentHashMap<>();
    return new OwnLists() {
      @Override
      public String keep(long run, List<Entry> list, List<Integer> late) {
        lists.put(run, list);
        return Entry.digest(list);
      }

      @Override
      public Optional<List<Entry>> of(long run) {
        return Optional.ofNullable(lists.get(run));
      }
    };
  }
}
