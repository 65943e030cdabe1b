package aloof.sim;

import aloof.index.store.Memory;

/** Memory whose room doesn't depend on the real heap, so that a seed replays. */
public final class FixedMemory extends Memory {
  private final long bytes;
  private final long total;

  public FixedMemory(long bytes) {
    this(bytes, 1L << 40);
  }

  public FixedMemory(long bytes, long total) {
    this.bytes = bytes;
    this.total = total;
  }

  @Override
  protected long heapRoom() {
    return bytes;
  }

  @Override
  protected long total() {
    return total;
  }
}
