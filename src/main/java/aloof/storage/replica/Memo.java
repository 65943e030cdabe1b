package aloof.storage.replica;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last result of work that a chore would otherwise repeat every second. Safe for many threads.
 */
final class Memo<T> {
  private record Entry<T>(Object basis, T result) {}

  private volatile @Nullable Entry<T> last;

  /**
   * @param basis all that the result depends on, as it was before the work began
   */
  T get(Object basis, Supplier<T> work) {
    Entry<T> known = last;
    T result = known != null && known.basis.equals(basis) ? known.result : work.get();
    // The next comparison is quickest with the same objects.
    last = new Entry<>(basis, result);
    return result;
  }
}
