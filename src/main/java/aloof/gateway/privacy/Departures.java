package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * To which members each version of a record has ever left, which tells whether it is new. It takes
 * about 60 bytes of heap for each version, however often that has left. One task at a time may add
 * to it, and any may read.
 */
final class Departures {
  /** All who have had a version, and the last run in which it was new. */
  private record Reach(Set<String> members, long run) {}

  private final Map<Long, Reach> reached = new ConcurrentHashMap<>();

  /** No more records than this are known to any members. */
  long size() {
    return reached.size();
  }

  boolean isNew(long run, Set<String> members, ByteString id, long fingerprint) {
    Reach reach = reached.get(key(id, fingerprint));
    return reach == null || reach.run() == run || !reach.members().containsAll(members);
  }

  void add(DisclosureBatch batch) {
    Reach first = new Reach(Set.copyOf(batch.getRecipientsList()), batch.getRun());
    Map<Set<String>, Reach> widened = new HashMap<>(); // So that records share their objects.
    for (int n = 0; n < batch.getNewPlacesCount(); n++) {
      reached.merge(
          key(batch.getIds(batch.getNewPlaces(n)), batch.getFingerprints(n)),
          first,
          (earlier, _) ->
              widened.computeIfAbsent(
                  earlier.members(),
                  had -> new Reach(Set.copyOf(Sets.union(had, first.members())), first.run())));
    }
  }

  private static long key(ByteString id, long fingerprint) {
    return Hashing.sipHash24()
        .newHasher()
        .putLong(fingerprint)
        .putBytes(id.toByteArray())
        .hash()
        .asLong();
  }
}
