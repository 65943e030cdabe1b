package aloof.timeline;

/** A process's record of what its cores did. Times are those of its scheduler's {@code nanos}. */
public interface Usage {
  /** For a simulation, which must not depend on the kernel's counters. */
  Usage NONE = _ -> new long[Activity.COUNT];

  /** The nanoseconds of each {@link Activity} up to a time, as a mean over the cores. */
  long[] upTo(long nanos);

  /** Asks for a finer record for a while, since work is going on. */
  default void watchClosely() {}

  default int cores() {
    return 1;
  }
}
