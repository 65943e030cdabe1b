package aloof.storage.load;

import aloof.model.RecordId;
import aloof.proto.RecordHits;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** The first records of a search, by a key and then by id, and how many it has found in all. */
public final class Hits {
  public record Hit(RecordId id, double key) {}

  private static final Comparator<Hit> ORDER =
      Comparator.comparingDouble(Hit::key).thenComparing(Hit::id);

  private final int limit;
  private final PriorityQueue<Hit> lastFirst = new PriorityQueue<>(ORDER.reversed());
  private long total;

  public Hits(int limit) {
    this.limit = limit;
  }

  /** No record with a higher key is among the first. */
  public double worst() {
    return lastFirst.size() < limit ? Double.POSITIVE_INFINITY : lastFirst.element().key;
  }

  public void offer(RecordId id, double key) {
    lastFirst.add(new Hit(id, key));
    if (lastFirst.size() > limit) {
      lastFirst.remove();
    }
  }

  public void count(long records) {
    total += records;
  }

  /** Takes in those of other partitions. */
  void add(RecordHits more) {
    count(more.getTotal());
    for (int i = 0; i < more.getIdsCount(); i++) {
      offer(new RecordId(more.getIds(i)), more.getKeys(i));
    }
  }

  public long total() {
    return total;
  }

  public List<Hit> inOrder() {
    return lastFirst.stream().sorted(ORDER).toList();
  }

  public RecordHits toMessage() {
    var message = RecordHits.newBuilder().setTotal(total);
    lastFirst.forEach(hit -> message.addIds(hit.id.bytes()).addKeys(hit.key));
    return message.build();
  }
}
