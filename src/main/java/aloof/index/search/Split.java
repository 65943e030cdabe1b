package aloof.index.search;

import aloof.index.build.Boxes;
import aloof.index.build.CellBoxes;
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

  /** Of all parts and boxes. */
  final Grid.Ranges ranges;

  final RefSet live;
  final ProbeJudge judge = new ProbeJudge();

  /** Only its cells differ from the index's. */
  final Index core;

  // The heads of the core's cells' boxes, and of the boxes around each of those heads.
  final byte[][] cellHeads;
  final byte[][] spanHeads;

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
    int[] unboxed = new int[staying.length];
    for (int b = 0; b < staying.length; b++) {
      Fringe.Loan loan = loans[cells.segmentOf(b)];
      int number = cells.number(b);
      int taken = loan == null ? later.taken[b] : loan.taken()[number];
      staying[b] = cells.live(b) & ~taken;
      // An older snapshot has rows that were dead when the fringe was built.
      unboxed[b] = loan == null ? staying[b] : staying[b] & ~loan.left()[number];
      boolean shorter = taken != 0 && (loan == null || unboxed[b] == 0);
      reaches[b] =
          !shorter ? cells.reach(b) : loan == null ? later.reaches[b] : loan.reaches()[number];
    }
    core = index.with(new Cells(cells, staying, reaches));
    CellBoxes boxes =
        new CoreSurvey(index, fringe.grid, fringe.radius, fringe.error).run(unboxed, scheduler);
    for (int cell = 0; cell < index.shape.leaves(); cell++) {
      for (int b = cells.first(cell), added = -1; b < cells.end(cell); b++) {
        Fringe.Loan loan = loans[cells.segmentOf(b)];
        if (loan != null && staying[b] != unboxed[b] && added != loan.cells()[cells.number(b)]) {
          added = loan.cells()[cells.number(b)];
          boxes.add(cell, fringe.core, added);
        }
      }
    }
    cellHeads = boxes.heads();
    spanHeads = boxes.coarser().heads();
    Slots source = Slots.of(index, slots, fringe.radius, fringe.error);
    parts =
        slots.length == 0
            ? List.of(fringe.boxes)
            : List.of(fringe.boxes, new Boxes(index.shape, fringe.grid, source, scheduler));
    ranges =
        parts.stream()
            .map(part -> part.ranges)
            .reduce(boxes.ranges.with(fringe.core.ranges), Grid.Ranges::with);
  }
}
