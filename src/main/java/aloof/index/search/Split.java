package aloof.index.search;

import aloof.index.build.Boxes;
import aloof.index.build.Fringe;
import aloof.index.build.Grid;
import aloof.index.build.RefSet;
import aloof.task.Scheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An index's records in two parts: those that are searched in a {@link Fringe}, and the core, whose
 * cells are narrow without them. Each row is taken out of the very block that it was copied from,
 * so a live record is in exactly one part. Safe for many threads.
 */
final class Split {
  final Fringe fringe;

  /** The fringe's own rows, and then the like rows of other segments, if there are any. */
  final List<Boxes> parts;

  /** Of all parts. */
  final Grid.Ranges ranges;

  final RefSet live;
  final ProbeJudge judge = new ProbeJudge();

  /** Only its cells differ from the index's. */
  final Index core;

  Split(Index index, Fringe fringe, Scheduler scheduler) {
    this.fringe = fringe;
    live = new RefSet(index.live);
    Cells cells = index.cells;
    Fringe.@Nullable Loan[] loans =
        index.base().segments().stream().map(fringe::loan).toArray(Fringe.Loan[]::new);
    Outskirts later = new Outskirts(index, fringe.radius, FringeBuilder.room(index) / 4);
    int[] slots = later.take(block -> loans[cells.segmentOf(block)] == null, scheduler);
    int[] staying = new int[cells.blockCount()];
    float[] reaches = new float[staying.length];
    for (int b = 0; b < staying.length; b++) {
      Fringe.Loan loan = loans[cells.segmentOf(b)];
      int number = cells.number(b);
      int taken = loan == null ? later.taken[b] : loan.taken()[number];
      staying[b] = cells.live(b) & ~taken;
      // An older snapshot has rows that were dead when the fringe was built.
      boolean shorter = taken != 0 && (loan == null || (staying[b] & ~loan.left()[number]) == 0);
      reaches[b] =
          !shorter ? cells.reach(b) : loan == null ? later.reaches[b] : loan.reaches()[number];
    }
    core = index.with(new Cells(cells, staying, reaches));
    Slots source = Slots.of(index, slots, fringe.radius, fringe.error);
    parts =
        slots.length == 0
            ? List.of(fringe.boxes)
            : List.of(fringe.boxes, new Boxes(index.shape, fringe.grid, source, scheduler));
    ranges = parts.stream().map(part -> part.ranges).reduce(Grid.Ranges::with).orElseThrow();
  }
}
