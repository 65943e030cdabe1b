package aloof.index.search;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A map of limited size, whose values last from run to run while they are used. */
final class AgingCache<K, V> {
  /** How many runs may pass a value over. */
  private static final int MAX_IDLE = 3;

  /** What an item takes besides the numbers in its value. */
  private static final int ITEM_BYTES = 160;

  private record Item<V>(V value, int idle) {}

  private final long maxBytes;
  private final ToIntFunction<V> bytesOf;
  private final Map<K, Item<V>> items = new HashMap<>();
  private long bytes;
  private boolean used;

  AgingCache(long maxBytes, ToIntFunction<V> bytesOf) {
    this.maxBytes = maxBytes;
    this.bytesOf = bytesOf;
  }

  /** The next run's cache, with each value changed or, where that gives null, dropped. */
  synchronized AgingCache<K, V> next(Function<V, @Nullable V> change) {
    AgingCache<K, V> next = new AgingCache<>(maxBytes, bytesOf);
    items.forEach(
        (key, item) -> {
          int idle = item.idle + (used ? 1 : 0);
          V value = idle > MAX_IDLE ? null : change.apply(item.value);
          if (value != null) {
            next.store(key, new Item<>(value, idle));
          }
        });
    return next;
  }

  synchronized boolean isEmpty() {
    return items.isEmpty();
  }

  synchronized @Nullable V get(K key) {
    used = true;
    Item<V> item = items.get(key);
    if (item != null && item.idle > 0) {
      items.put(key, new Item<>(item.value, 0));
    }
    return item == null ? null : item.value;
  }

  /** A full cache doesn't grow. The best bounds come first, so it holds the dearest work. */
  synchronized void put(K key, V value) {
    used = true;
    Item<V> old = items.get(key);
    if (bytes < maxBytes
        || (old != null && bytesOf.applyAsInt(value) <= bytesOf.applyAsInt(old.value))) {
      store(key, new Item<>(value, 0));
    }
  }

  private void store(K key, Item<V> item) {
    Item<V> old = items.put(key, item);
    bytes +=
        bytesOf.applyAsInt(item.value)
            + (old == null ? ITEM_BYTES : -bytesOf.applyAsInt(old.value));
  }
}
