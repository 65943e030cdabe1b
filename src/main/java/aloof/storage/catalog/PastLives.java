package aloof.storage.catalog;

import aloof.proto.CatalogHeadOrBuilder;
import aloof.proto.PastLife;
import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Queue;

/**
 * Where each of the catalog's last {@linkplain Catalog#life lives} ended. No command depends on
 * this, and a life that is forgotten only makes the bank doubt more.
 */
final class PastLives {
  private static final int KEPT = 1000;

  private final Queue<PastLife> oldestFirst = EvictingQueue.create(KEPT);

  void note(CatalogHeadOrBuilder before, CatalogHeadOrBuilder after) {
    long life = Catalog.life(before);
    if (before.getRevision() > 0 && life != Catalog.life(after)) {
      oldestFirst.add(
          PastLife.newBuilder().setLife(life).setPosition(before.getPosition()).build());
    }
  }

  /**
   * 0 if the life is not known. Life 0 stands for the time before the first that was noted, since
   * earlier releases didn't record in which they were last found whole.
   */
  long end(long life) {
    if (life == 0 && oldestFirst.size() < KEPT) {
      return oldestFirst.isEmpty() ? Long.MAX_VALUE : oldestFirst.element().getPosition();
    }
    return oldestFirst.stream()
        .filter(past -> past.getLife() == life)
        .mapToLong(PastLife::getPosition)
        .findFirst()
        .orElse(0);
  }

  List<PastLife> all() {
    return List.copyOf(oldestFirst);
  }

  void restore(List<PastLife> saved) {
    oldestFirst.clear();
    oldestFirst.addAll(saved);
  }
}
