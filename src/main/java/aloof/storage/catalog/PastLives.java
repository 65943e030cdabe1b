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
    if (before.getRevision() > 0 && Catalog.life(before) != Catalog.life(after)) {
      oldestFirst.add(ended(before));
    }
  }

  private static PastLife ended(CatalogHeadOrBuilder last) {
    return PastLife.newBuilder()
        .setLife(Catalog.life(last))
        .setPosition(last.getPosition())
        .setHistory(last.getHistory())
        .build();
  }

  /**
   * 0 if the life is not known. Life 0 stands for the time before the first that was noted, since
   * earlier releases didn't record in which they were last found whole.
   *
   * @param history that of the life, or 0. Release 0.5.0 recorded it, and took a new one when its
   *     folders may have been put back
   */
  long end(long life, long history, CatalogHeadOrBuilder now) {
    if (life == Catalog.life(now)) {
      return now.getPosition();
    }
    if (life == 0 && oldestFirst.size() < KEPT) {
      PastLife first = oldestFirst.isEmpty() ? ended(now) : oldestFirst.element();
      return history == 0 || history == first.getHistory() ? first.getPosition() : 0;
    }
    // A member's first command that is applied twice brings its life back. Only a member that has
    // kept running repeats one, so that comes before any load after a put-back.
    return oldestFirst.stream()
        .filter(past -> past.getLife() == life)
        .mapToLong(PastLife::getPosition)
        .max()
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
