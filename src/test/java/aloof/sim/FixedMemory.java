package aloof.sim;

import aloof.index.store.Memory;

/** Memory whose room doesn't depend on the real heap, so that a seed replays. */
public final class FixedMemory extends Memory {
  private final long bytes;

  public FixedMemory(long bytes) {
    this.bytes = bytes;
  }

  @Override
  protected long heapRoom() {
    return bytes;
  }

  @Override
  protected long total() {
    return 1L << 40;
  }
}
