package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.RowRefs;
import aloof.index.build.Segment;
import aloof.index.build.SegmentMaker;
import aloof.index.build.Shape;
import aloof.index.build.Trainer;
import aloof.index.build.Tree;
import aloof.index.build.Workspace;
import aloof.task.Scheduler;
import java.util.BitSet;
import java.util.List;

/**
 * The records that a snapshot has and its {@link Base} lacks. Most join the base's cells. Those of
 * a new group would crowd the outskirts of a few cells, which then bound nothing for them, so they
 * get cells of their own.
 *
 * @param refs all of them
 * @param shape the base's cells, then the new ones
 */
record Arrivals(BitSet refs, Shape shape, List<Cells.Part> parts) {
  /** A cell is crowded if it gets this many times its share of the arrivals, and some more. */
  private static final int CROWDING = 4;

  private static final int LEAST_CROWD = Trainer.CELL_RECORDS / 8;

  static Arrivals of(Base base, RowRefs pieces, BitSet refs, Workspace space, Scheduler scheduler) {
    Shape shape = base.tree().shape();
    if (refs.isEmpty()) {
      return new Arrivals(refs, shape, List.of());
    }
    Segment placed = SegmentMaker.make(base.tree(), pieces, refs, space, scheduler);
    Cells.Part all = new Cells.Part(placed, 0, refs);
    BitSet strays = strays(base.segment(), all, scheduler);
    if (strays.isEmpty()) {
      return new Arrivals(refs, shape, List.of(all));
    }
    Tree graft = Trainer.train(shape.frame(), pieces, strays, space.heapBytes(), scheduler);
    BitSet settled = (BitSet) refs.clone();
    settled.andNot(strays);
    return new Arrivals(
        refs,
        shape.with(graft.shape()),
        List.of(
            new Cells.Part(placed, 0, settled),
            new Cells.Part(
                SegmentMaker.make(graft, pieces, strays, space, scheduler),
                shape.leaves(),
                strays)));
  }

  boolean isSound() {
    return parts.stream().allMatch(part -> part.segment().blocks().isSound());
  }

  /** The arrivals in crowded cells. */
  private static BitSet strays(Segment base, Cells.Part arrivals, Scheduler scheduler) {
    double share = (double) arrivals.live().cardinality() / Math.max(1, base.refs().cardinality());
    Cells cells = new Cells(base.shape(), List.of(arrivals), scheduler);
    BitSet strays = new BitSet();
    for (int cell = 0; cell < base.shape().leaves(); cell++) {
      double expected = share * (base.firsts()[cell + 1] - base.firsts()[cell]) * WIDTH;
      int rows = 0;
      for (int b = cells.first(cell); b < cells.end(cell); b++) {
        rows += Integer.bitCount(cells.live(b));
      }
      if (rows > LEAST_CROWD + CROWDING * expected) {
        cells.addRefs(cell, strays);
      }
    }
    return strays;
  }
}
