package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import java.util.ArrayList;
import java.util.List;

/** Blocks on the heap, which need neither copying nor checking. */
final class HeapBlocks implements Blocks, Blocks.Sink {
  private final BlockLayout layout;
  private final List<int[]> blocks = new ArrayList<>();

  HeapBlocks(BlockLayout layout) {
    this.layout = layout;
  }

  @Override
  public void add(int[] block) {
    blocks.add(block);
  }

  @Override
  public Blocks finish() {
    return this;
  }

  @Override
  public int[] read(int block, Buffer buffer) {
    return blocks.get(block);
  }

  @Override
  public void readRefs(int block, int[] into) {
    System.arraycopy(blocks.get(block), layout.refField() * WIDTH, into, 0, WIDTH);
  }
}
