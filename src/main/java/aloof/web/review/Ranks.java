package aloof.web.review;

import aloof.model.Entry;
import aloof.model.RecordId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which places in a review are ranks. Past the shared list, nobody knows how many of the
 * other banks' records come between.
 *
 * @param inBank the ranks in the bank's own list
 */
record Ranks(
    int shared,
    int sharedBefore,
    Map<RecordId, Integer> inBank,
    Map<RecordId, Integer> inBankBefore) {
  static Ranks of(List<Entry> list, List<Entry> before, List<Entry> own, List<Entry> ownBefore) {
    return new Ranks(list.size(), before.size(), byId(own), byId(ownBefore));
  }

  private static Map<RecordId, Integer> byId(List<Entry> own) {
    Map<RecordId, Integer> ranks = new HashMap<>();
    own.forEach(entry -> ranks.put(entry.id(), ranks.size() + 1));
    return ranks;
  }

  @Nullable Integer pooled(@Nullable Integer place) {
    return place != null && place <= shared ? place : null;
  }

  @Nullable Integer pooledBefore(@Nullable Integer place) {
    return place != null && place <= sharedBefore ? place : null;
  }
}
