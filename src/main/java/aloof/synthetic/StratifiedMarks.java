package aloof.synthetic;

import java.util.stream.LongStream;

/** Marks one random position in each stretch of equal length, so marks are cheap to list. */
record StratifiedMarks(long seed, long stretch) {
  /** About {@code marks} marks among the first {@code positions} positions, and never fewer. */
  static StratifiedMarks of(long seed, long marks, long positions) {
    return new StratifiedMarks(seed, Math.max(1, positions / Math.max(1, marks)));
  }

  /** The number of the mark at this position, counting from 0, or -1 if it has none. */
  long markAt(long position) {
    long mark = position / stretch;
    return position(mark) == position ? mark : -1;
  }

  /** The marked positions in [from, to). */
  LongStream between(long from, long to) {
    return LongStream.rangeClosed(from / stretch, to / stretch)
        .map(this::position)
        .filter(position -> position >= from && position < to);
  }

  private long position(long mark) {
    return mark * stretch + Math.floorMod(new SplitMix(seed, mark).nextLong(), stretch);
  }
}
