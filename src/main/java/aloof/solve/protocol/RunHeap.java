package aloof.solve.protocol;

/** The heap from which a run's windows of candidates get their sizes. */
public final class RunHeap {
  private static final long ALL = Runtime.getRuntime().maxMemory();

  /** For the process, its messages, and the few bytes of each record that has passed through. */
  private static final long RESERVED = 256 << 20;

  public static final long BYTES = Math.max(ALL / 4, ALL - RESERVED);

  private RunHeap() {}
}
