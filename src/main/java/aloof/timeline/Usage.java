package aloof.timeline;

/** A process's record of what its cores did. Times are those of its scheduler's {@code nanos}. */
public interface Usage {
  /** The place of the process's whole CPU time, which may be more than its cores' share. */
  int CPU = Activity.COUNT;

  /** For a simulation, which must not depend on the kernel's counters. */
  Usage NONE = _ -> new long[CPU + 1];

  /**
   * The nanoseconds of each {@link Activity} up to a time, as a mean over the cores, and then
   * {@link #CPU}.
   */
  long[] upTo(long nanos);

  /** Asks for a finer record for a while, since work is going on. */
  default void watchClosely() {}
}
