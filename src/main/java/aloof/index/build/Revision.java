package aloof.index.build;

import aloof.kernel.BlockLayout;
import aloof.model.LiveRows;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next {@link Base} for one snapshot's records, at a cost that follows the units that it
 * changes. Whatever it rewrites loses the records that are dead in that snapshot. After a failure
 * it is of no more use. For one thread.
 */
public final class Revision {
  /** About what a unit's blocks take. */
  private static final int UNIT_BYTES = 4 << 20;

  /** A build is better once this share of a snapshot's records would be fresh. */
  private static final double MOST_FRESH = 1 / 3.0;

  /** Or once under this share of the held records live. */
  private static final double LEAST_ALIVE = 1 / 4.0;

  /** A feature that only ever rises can deepen the tree by a fork with each load. */
  private static final int MOST_DEPTH = 256;

  private final RowNumbering numbering;
  private final RowRefs pieces;
  private final BitSet held;
  private final BitSet blanked;
  private final List<Unit> units;
  private final BlockLayout layout;
  private final Workspace space;
  private final long heapBytes;
  private final Scheduler scheduler;
  private Tree tree;

  /** See {@link Base#fringe}. It is that of the {@link #origin} while their lasting rows agree. */
  private AtomicReference<@Nullable Fringe> fringe;

  private final List<int[]> origin;

  private Revision(
      Base base, RowNumbering numbering, RowRefs pieces, Workspace space, Scheduler scheduler) {
    this.numbering = numbering;
    this.pieces = pieces;
    this.space = space;
    this.scheduler = scheduler;
    held = copy(base.held());
    blanked = copy(base.blanked());
    units = new ArrayList<>(base.units());
    tree = base.tree();
    fringe = base.fringe();
    origin = lastingSizes(units);
    layout = base.layout();
    heapBytes = space.heapBytes();
  }

  /** Cloning would trim the original, which other threads may be reading. */
  private static BitSet copy(BitSet refs) {
    BitSet copy = new BitSet();
    copy.or(refs);
    return copy;
  }

  /** From nothing. The rows of the pieces that have any live ones are numbered in order, from 0. */
  public static Revision build(
      double[] scales, List<LiveRows> snapshot, Workspace space, Scheduler scheduler) {
    RowNumbering numbering = RowNumbering.EMPTY.with(snapshot, new BitSet());
    RowRefs pieces = numbering.at(snapshot);
    Tree tree = Trainer.train(Frame.around(scales, pieces), pieces, space.heapBytes(), scheduler);
    var revision =
        new Revision(Base.of(numbering, tree, List.of()), numbering, pieces, space, scheduler);
    revision.fill();
    return revision;
  }

  private void fill() {
    try (Stager stager = new Stager(tree, pieces, pieces.live(), space, heapBytes, scheduler)) {
      stager.encode();
      units.addAll(
          cut(
              maker(stager.workers()),
              0,
              tree.shape().cells(),
              stager::take,
              unitBlocks(),
              stager.bytes));
    }
    held.or(pieces.live());
  }

  /**
   * Adds the records that a base lacks of any snapshot, and reads hardly any others. Empty if the
   * base is damaged, or if so much has changed that a build serves better.
   */
  public static Optional<Revision> of(
      Base base, List<LiveRows> snapshot, Workspace space, Scheduler scheduler) {
    RowNumbering numbering = base.numbering().with(snapshot, base.held());
    RowRefs pieces = numbering.at(snapshot);
    var revision = new Revision(base, numbering, pieces, space, scheduler);
    BitSet arrivals = pieces.liveExcept(base.held());
    if (!base.isSound()
        || base.blanked().intersects(pieces.live())
        || revision.isOutgrown(arrivals.cardinality())) {
      return Optional.empty();
    }
    if (!arrivals.isEmpty()) {
      revision.add(arrivals);
      revision.relieveCrowds(base.units());
    }
    return Optional.of(revision);
  }

  private boolean isOutgrown(int arrivals) {
    long records = units.stream().mapToLong(Unit::records).sum();
    return Math.min(records, pieces.records()) < Frame.SAMPLE
        ? !held.equals(pieces.live())
        : fresh(Segment::records) + arrivals > MOST_FRESH * pieces.records()
            || pieces.records() < LEAST_ALIVE * records;
  }

  /** Whether the records have changed past what new cells can mend. It reads a sample. */
  public boolean needsBuild() {
    return tree.root().depth() > MOST_DEPTH || !tree.shape().frame().suits(pieces);
  }

  public RowRefs pieces() {
    return pieces;
  }

  /** As it stands. */
  public Base base() {
    blanked.and(held);
    if (!lastingSizes(units).equals(origin)) {
      fringe = new AtomicReference<>();
    }
    return new Base(numbering, copy(held), copy(blanked), tree, List.copyOf(units), fringe);
  }

  /** A segment's copies in files and its new cuts share this array, and no other segment does. */
  private static List<int[]> lastingSizes(List<Unit> units) {
    return units.stream()
        .flatMap(unit -> unit.lasting().stream())
        .filter(segment -> segment.records() > 0)
        .map(Segment::sizes)
        .toList();
  }

  /** The fresh and the dead records, as a share of the live ones. */
  public double backlog() {
    long dead = units.stream().mapToLong(Unit::records).sum() - pieces.records();
    return (double) (fresh(Segment::records) + dead) / Math.max(1, pieces.records());
  }

  private long fresh(ToIntFunction<Segment> measure) {
    return units.stream().mapToLong(unit -> measure.applyAsInt(unit.tier(Unit.FRESH))).sum();
  }

  /** Goes on with a copy of its last {@link #base}. */
  public void continueFrom(Base copy) {
    Collections.copy(units, copy.units());
  }

  /** See {@link Base#blanked}. */
  public void noteBlanked(BitSet refs) {
    blanked.or(refs);
    // Even its boxes could tell of them.
    fringe = refs.isEmpty() ? fringe : new AtomicReference<>();
  }

  /** Encodes some live records that it doesn't hold, as fresh ones. */
  private void add(BitSet refs) {
    try (Stager stager = new Stager(tree, pieces, refs, space, heapBytes, scheduler)) {
      stager.encode();
      long bytes = stager.bytes + fresh(Segment::blockCount) * layout.blockBytes();
      SegmentMaker maker = maker(stager.workers());
      Unpacker unpacker = new Unpacker(layout, pieces.live(), held);
      for (int u = 0, first = 0; u < units.size(); first += units.get(u++).cells()) {
        Unit unit = units.get(u);
        if (stager.hasAny(first, first + unit.cells())) {
          List<List<CellPacker.Source>> cells = unpacker.cells(unit, Unit.FRESH);
          for (int cell = 0; cell < cells.size(); cell++) {
            cells.get(cell).addAll(stager.take(first + cell));
          }
          units.set(u, unit.endingWith(layout, Unit.FRESH, maker.make(first, cells, sink(bytes))));
        }
      }
    }
    held.or(refs);
  }

  private void relieveCrowds(List<Unit> before) {
    double freshShare = (double) fresh(Segment::records) / pieces.records();
    Replanting plan = new Replanting(tree, pieces, scheduler);
    for (int u = 0, first = 0; u < units.size(); first += units.get(u++).cells()) {
      for (int cell = 0; cell < leaves(u, first); cell++) {
        if (Survey.isCrowded(units.get(u), before.get(u), cell, freshShare)) {
          plan.renew(
              units.get(u), first, cell, Unit.FRESH, units.get(u).tier(Unit.FRESH).blocksIn(cell));
        }
      }
    }
    replant(plan, Unit.FRESH);
  }

  /** A unit's cells but the wild one. */
  private int leaves(int unit, int first) {
    return Math.min(units.get(unit).cells(), tree.shape().leaves() - first);
  }

  /** Takes the moving records out of a tier, changes the tree, and adds them again. */
  private void replant(Replanting plan, int tier) {
    if (plan.nodes.isEmpty()) {
      return;
    }
    BitSet staying = pieces.liveExcept(plan.moving);
    for (int u = 0, next = 0; u < units.size(); u++) {
      int first = next;
      next += units.get(u).cells();
      if (!plan.nodes.subMap(first, next).isEmpty()) {
        Stream<Segment> tiers = merged(units.get(u), first, tier, staying).tiers().stream();
        units.set(
            u, new Unit(tiers.map(old -> old.recut(cell -> plan.heirs(first + cell))).toList()));
      }
    }
    units.removeIf(unit -> unit.cells() == 0);
    tree = plan.tree();
    add(plan.moving);
  }

  private Unit merged(Unit unit, int first, int tier, BitSet kept) {
    List<List<CellPacker.Source>> cells = new Unpacker(layout, kept, held).cells(unit, tier);
    return unit.endingWith(layout, tier, maker(1).make(first, cells, sink(bytes(cells))));
  }

  /**
   * Rewrites a segment from its own codes, together with the later tiers of its unit. Does nothing
   * if an earlier step has replaced it.
   */
  public void rewrite(Segment segment) {
    rewrite(segment, new BitSet());
  }

  /** The same, but a unit that is packed has these records as its loose ones afterwards. */
  public void rewrite(Segment segment, BitSet loose) {
    for (int u = 0; u < units.size(); u++) {
      int tier = Lists.transform(units.get(u).tiers(), Segment::blocks).indexOf(segment.blocks());
      if (tier == Unit.PACKED) {
        overhaul(u, loose);
        return;
      } else if (tier > 0) {
        units.set(u, merged(units.get(u), firstCell(u), tier, pieces.live()));
        return;
      }
    }
  }

  /** Packs a unit, with a neighbor if it has become small, and renews the cells that are due. */
  private void overhaul(int unit, BitSet loose) {
    boolean small = units.size() > 1 && units.get(unit).blockCount() < unitBlocks() / 4;
    int from = small ? Math.max(0, unit - 1) : unit;
    int later = units.size() - from - (small ? 2 : 1);
    repack(from, units.size() - later);
    Survey survey = new Survey(layout);
    Replanting plan = new Replanting(tree, pieces, scheduler);
    for (int u = from; u < units.size() - later; u++) {
      int first = firstCell(u);
      Segment packed = units.get(u).tier(Unit.PACKED);
      for (int cell = 0; cell < leaves(u, first); cell++) {
        int strays = survey.strayBlocks(packed, cell);
        if (strays > 0 || survey.isDue(packed, cell)) {
          plan.renew(
              units.get(u), first, cell, Unit.PACKED, strays > 0 ? strays : packed.blocksIn(cell));
        }
      }
    }
    replant(plan, Unit.PACKED);
    if (!plan.moving.isEmpty()) {
      repack(from, units.size() - later);
    }
    for (int u = from; !loose.isEmpty() && u < units.size() - later; u++) {
      BitSet packed = pieces.liveExcept(loose);
      units.set(u, Unit.of(layout, List.of(part(u, packed), part(u, loose))));
    }
  }

  /** Some of the records of a unit that has no dead ones. The others stay held. */
  private Segment part(int unit, BitSet refs) {
    var cells = new Unpacker(layout, refs, new BitSet()).cells(units.get(unit), Unit.PACKED);
    return maker(1).make(firstCell(unit), cells, sink(bytes(cells)));
  }

  private void repack(int from, int to) {
    List<Unit> range = units.subList(from, to);
    Unpacker unpacker = new Unpacker(layout, pieces.live(), held);
    List<List<CellPacker.Source>> cells =
        range.stream().flatMap(unit -> unpacker.cells(unit, Unit.PACKED).stream()).toList();
    int blocks = range.stream().mapToInt(Unit::blockCount).sum();
    int each = blocks / Math.max(1, blocks / unitBlocks()) + 1;
    int first = firstCell(from);
    range.clear();
    range.addAll(
        cut(
            maker(1),
            first,
            first + cells.size(),
            cell -> cells.get(cell - first),
            each,
            bytes(cells)));
  }

  /** Packs some cells, which take so many bytes in all, into units of about so many blocks. */
  private List<Unit> cut(
      SegmentMaker maker,
      int from,
      int to,
      IntFunction<List<CellPacker.Source>> source,
      int unitBlocks,
      long bytes) {
    List<Unit> made = new ArrayList<>();
    for (int first = from; first < to; first += made.getLast().cells()) {
      List<List<CellPacker.Source>> cells = new ArrayList<>();
      for (int blocks = 0; blocks < unitBlocks && first + cells.size() < to; ) {
        cells.add(source.apply(first + cells.size()));
        blocks += cells.getLast().size();
      }
      made.add(Unit.of(layout, List.of(maker.make(first, cells, sink(bytes)))));
    }
    return made;
  }

  private int firstCell(int unit) {
    return units.stream().limit(unit).mapToInt(Unit::cells).sum();
  }

  private int unitBlocks() {
    return UNIT_BYTES / layout.blockBytes();
  }

  private long bytes(List<List<CellPacker.Source>> cells) {
    return cells.stream().mapToLong(List::size).sum() * layout.blockBytes();
  }

  private SegmentMaker maker(int workers) {
    return new SegmentMaker(tree.shape(), pieces, workers, heapBytes, scheduler);
  }

  /** For one of some segments that take so many bytes together. */
  private Blocks.Sink sink(long bytes) {
    return bytes <= heapBytes ? new HeapBlocks(layout) : space.newFiles(layout);
  }
}
