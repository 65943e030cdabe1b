package aloof.index.build;

import aloof.kernel.BlockLayout;

/** Where a build may put its blocks. */
public interface Workspace {
  /** The heap, without a limit. */
  Workspace HEAP =
      new Workspace() {
        @Override
        public long heapBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public Blocks.Sink newFiles(BlockLayout layout) {
          return new HeapBlocks(layout);
        }
      };

  /** How much of the heap a build that starts now may take. */
  long heapBytes();

  /** For blocks that exceed that. */
  Blocks.Sink newFiles(BlockLayout layout);
}
