package aloof.solve.coordinator;

import aloof.task.Scheduler;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;

/**
 * Gives each candidate a number that is the same from night to night and that no bank can guess.
 * Nodes file what they found for it under a digest of its values and that salt, and keep neither.
 * So the entry can't be tied to a record, or tested against a guess, until that record is disclosed
 * again. The key lives only in one coordinator's memory: losing it costs time.
 */
final class Salts {
  private final HashFunction keyed;

  Salts(Scheduler scheduler) {
    keyed = Hashing.sipHash24(scheduler.randomLong(), scheduler.randomLong());
  }

  /** Never 0, which stands for none. */
  long of(double[] point) {
    Hasher hasher = keyed.newHasher();
    for (double value : point) {
      hasher.putDouble(value);
    }
    return hasher.hash().asLong() | Long.MIN_VALUE;
  }
}
