package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Detours;
import aloof.index.build.Frame;
import aloof.index.build.RowRefs;
import aloof.index.build.SegmentMaker;
import aloof.index.build.Shape;
import aloof.index.build.Trainer;
import aloof.index.build.Tree;
import aloof.index.build.Workspace;
import aloof.kernel.BlockLayout;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some partitions' records at one snapshot, clustered into cells and held at a byte a feature:
 * those of a {@link Base} that are still alive, and the {@link Arrivals}. It is derived: it holds
 * no bound on a score, and exact distances come from the stored values. Only its {@link
 * NeighborCache} changes.
 */
public final class Index {
  /** The records that a cell aims to hold. */
  public static final int CELL_RECORDS = Trainer.CELL_RECORDS;

  /** Past this share of records that have come or gone since the base, a fresh build is better. */
  private static final double MAX_DRIFT = 1 / 3.0;

  /** Past this share, searching all records is no dearer than indexing the unseen ones. */
  private static final double MAX_UNSEEN = 1 / 8.0;

  final Shape shape;
  final BlockLayout layout;
  final RowRefs pieces;

  /** The references of its records. */
  final BitSet live;

  final NeighborCache memory;
  final Cells cells;
  final Detours.Widths widths = new Detours.Widths();
  private final Base base;
  private final Arrivals arrivals;
  private final Workspace space;
  private final long records;
  private final Map<BitSet, Index> unseen = Collections.synchronizedMap(new IdentityHashMap<>());

  /**
   * Takes the base's records that are among the live ones.
   *
   * @param known the cells of an index of the same base, arrivals and live records
   */
  private Index(
      Base base,
      Arrivals arrivals,
      RowRefs pieces,
      BitSet live,
      Workspace space,
      @Nullable Cells known,
      NeighborCache memory,
      Scheduler scheduler) {
    this.base = base;
    this.arrivals = arrivals;
    this.pieces = pieces;
    this.live = live;
    this.space = space;
    shape = arrivals.shape();
    layout = shape.layout();
    this.memory = memory;
    records = live.cardinality();
    List<Cells.Part> parts = new ArrayList<>(arrivals.parts());
    parts.addFirst(new Cells.Part(base.segment(), 0, live));
    cells = known != null ? known : new Cells(shape, parts, scheduler);
  }

  /** On the heap. The rows of the pieces that have any live ones are numbered in order, from 0. */
  public static Index build(double[] scales, List<LiveRows> snapshot, Scheduler scheduler) {
    return build(scales, snapshot, null, Workspace.HEAP, scheduler);
  }

  /**
   * In a workspace.
   *
   * @param earlier what searches found with the same scales, which is taken over if possible
   */
  public static Index build(
      double[] scales,
      List<LiveRows> snapshot,
      @Nullable Findings earlier,
      Workspace space,
      Scheduler scheduler) {
    Findings findings =
        earlier == null
            ? new Findings()
            : earlier.numbering().isSparse(snapshot) ? earlier.heir().get() : earlier;
    RowRefs pieces = findings.numbering().at(snapshot);
    findings.memory().nextRun();
    return build(scales, findings, pieces, pieces.live(), space, scheduler);
  }

  private static Index build(
      double[] scales,
      Findings findings,
      RowRefs pieces,
      BitSet refs,
      Workspace space,
      Scheduler scheduler) {
    Frame frame = Frame.around(scales, pieces, refs);
    Tree tree = Trainer.train(frame, pieces, refs, space.heapBytes(), scheduler);
    Base base = new Base(findings, tree, SegmentMaker.make(tree, pieces, refs, space, scheduler));
    return new Index(
        base,
        Arrivals.of(base, pieces, new BitSet(), space, scheduler),
        pieces,
        refs,
        space,
        null,
        findings.memory(),
        scheduler);
  }

  /**
   * The index of any snapshot, which reads only the records that the base lacks. Empty if the base
   * is damaged, or if so much has changed that a fresh build serves better.
   */
  public static Optional<Index> over(
      Base base, List<LiveRows> snapshot, Workspace space, Scheduler scheduler) {
    return over(base, null, snapshot, space, scheduler);
  }

  private static Optional<Index> over(
      Base base,
      @Nullable Index last,
      List<LiveRows> snapshot,
      Workspace space,
      Scheduler scheduler) {
    RowRefs pieces = base.findings().numbering().at(snapshot);
    if (drift(base, pieces) > MAX_DRIFT || !base.segment().blocks().isSound()) {
      return Optional.empty();
    }
    base.findings().memory().nextRun();
    BitSet missing = pieces.liveExcept(base.segment().refs());
    Arrivals arrivals;
    Cells cells = null;
    if (last != null && last.arrivals.refs().equals(missing) && last.arrivals.isSound()) {
      arrivals = last.arrivals;
      // The background has mostly been here before a run, and masking reads every reference.
      cells = last.live.equals(pieces.live()) ? last.cells : null;
    } else {
      arrivals = Arrivals.of(base, pieces, missing, space, scheduler);
    }
    return Optional.of(
        new Index(
            base,
            arrivals,
            pieces,
            pieces.live(),
            space,
            cells,
            base.findings().memory(),
            scheduler));
  }

  /** See {@link #over}. */
  public Optional<Index> moveTo(List<LiveRows> snapshot, Scheduler scheduler) {
    return moveTo(snapshot, space, scheduler);
  }

  /** The same in another workspace. */
  public Optional<Index> moveTo(List<LiveRows> snapshot, Workspace other, Scheduler scheduler) {
    return over(base, this, snapshot, other, scheduler);
  }

  /** Has the leases follow its records, which are those of this position. */
  public Index leasedAt(long position, Scheduler scheduler) {
    base.findings().leases().follow(this, position, scheduler);
    return this;
  }

  /** The same for a run whose searches must leave the kept neighbors as they are. */
  public Index aside(Scheduler scheduler) {
    return new Index(base, arrivals, pieces, live, space, cells, memory.readOnly(), scheduler);
  }

  public Base base() {
    return base;
  }

  /** The names of the pieces whose records it describes, dead or alive. */
  public Set<String> pieces() {
    BitSet described = (BitSet) arrivals.refs().clone();
    described.or(base.segment().refs());
    return base.findings().numbering().namesOf(described);
  }

  /** The records that have come or gone since the base, as a share of the snapshot's. */
  public double drift() {
    return drift(base, pieces);
  }

  private static double drift(Base base, RowRefs pieces) {
    BitSet changed = new BitSet();
    changed.or(pieces.live());
    changed.xor(base.segment().refs());
    return (double) changed.cardinality() / Math.max(1, pieces.live().cardinality());
  }

  /** An index, for exact searches, that has at least the records that are not among these. */
  Index beyond(BitSet seen, Scheduler scheduler) {
    Index known = unseen.get(seen);
    if (known == null) {
      BitSet refs = pieces.liveExcept(seen);
      known =
          refs.cardinality() > MAX_UNSEEN * records
              ? this
              : build(base.scales(), base.findings(), pieces, refs, space, scheduler);
      unseen.put(seen, known);
    }
    return known;
  }

  public long records() {
    return records;
  }

  int cellOf(int slot) {
    return cells.cellOf(slot / WIDTH);
  }

  /** The references of the equal records in a slot. */
  public int[] refs(int slot) {
    return cells.refs(slot, Integer.MAX_VALUE);
  }

  /** The reference of one of them. */
  int ref(int slot) {
    return cells.refs(slot, 1)[0];
  }

  /** A live record's scaled values. */
  public double[] point(int ref) {
    return pieces.point(ref, base.scales());
  }

  /** Starts to fetch a live record's values, if they are not in memory. */
  public void expect(int ref) {
    pieces.expect(ref);
  }

  /** Starts to fetch the ids, if so many will be read that they lie on most pages. */
  public void expectIds(int count) {
    if (count > records / 1024) {
      pieces.expectIds();
    }
  }

  /** Some live records' defining squared distances from a point, in a list that may be changed. */
  List<Search.Neighbor> measure(int[] refs, double[] point) {
    for (int ref : refs) {
      pieces.expect(ref);
    }
    List<Search.Neighbor> measured = new ArrayList<>(refs.length);
    for (int ref : refs) {
      measured.add(new Search.Neighbor(Score.squaredDistance(point(ref), point), ref));
    }
    return measured;
  }

  public RecordId id(int ref) {
    return pieces.id(ref);
  }
}
