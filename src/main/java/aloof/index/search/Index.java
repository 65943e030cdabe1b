package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.Expiring;
import aloof.index.build.Revision;
import aloof.index.build.RowRefs;
import aloof.index.build.Segment;
import aloof.index.build.Shape;
import aloof.index.build.Trainer;
import aloof.index.build.Workspace;
import aloof.kernel.BlockLayout;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Score;
import aloof.task.Scheduler;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some partitions' records at one snapshot, clustered into cells and held at a byte a feature:
 * those of a {@link Base} that are still alive. It is derived: it holds no bound on a score, and
 * exact distances come from the stored values.
 */
public final class Index {
  /** The records that a cell aims to hold. */
  public static final int CELL_RECORDS = Trainer.CELL_RECORDS;

  final Shape shape;
  final BlockLayout layout;
  final RowRefs pieces;

  /** The references of its records. */
  final BitSet live;

  final Cells cells;
  final Supplier<Stretches> stretches = Suppliers.memoize(() -> new Stretches(this));
  final Splitter splitter;

  /** Itself, or the index of which it is a view. */
  final Index whole;

  private final Base base;

  private Index(Base base, RowRefs pieces, Cells cells, Splitter splitter, @Nullable Index whole) {
    this.splitter = splitter;
    this.whole = whole == null ? this : whole;
    this.base = base;
    this.pieces = pieces;
    this.cells = cells;
    live = pieces.live();
    shape = base.tree().shape();
    layout = shape.layout();
  }

  /**
   * Of a revision's snapshot.
   *
   * @param last an index whose masks serve again if records have only arrived since
   */
  public static Index of(Revision revision, @Nullable Index last, Scheduler scheduler) {
    return of(revision, last, null, scheduler);
  }

  /** The same, and quicker after an expiry that was foreseen. */
  public static Index of(
      Revision revision, @Nullable Index last, @Nullable Expiring expiring, Scheduler scheduler) {
    Base base = revision.base();
    RowRefs pieces = revision.pieces();
    BitSet live = pieces.live();
    boolean agrees = last != null && last.agreesWith(live);
    if (last != null && agrees && base.hasSegmentsOf(last.base) && last.live.equals(live)) {
      boolean sameFringe = base.fringe().equals(last.base.fringe());
      return new Index(base, pieces, last.cells, sameFringe ? last.splitter : new Splitter(), null);
    }
    Map<Blocks, Segment.Marks> known =
        last != null && agrees
            ? last.cells.marks()
            : expiring == null ? Map.of() : expiring.marks(base, live, scheduler);
    Cells cells = new Cells(base, live, known, scheduler);
    return new Index(base, pieces, cells, new Splitter(), null);
  }

  /** Whether, of the references in its segments, just its own live ones are among these. */
  private boolean agreesWith(BitSet refs) {
    BitSet held = new BitSet();
    held.or(refs);
    held.and(base.held());
    return held.equals(live);
  }

  /** On the heap. The rows of the pieces that have any live ones are numbered in order, from 0. */
  public static Index build(double[] scales, List<LiveRows> snapshot, Scheduler scheduler) {
    return of(Revision.build(scales, snapshot, Workspace.HEAP, scheduler), null, scheduler);
  }

  /** The index of another snapshot, on the heap. See {@link Revision#of}. */
  public Optional<Index> moveTo(List<LiveRows> snapshot, Scheduler scheduler) {
    return Revision.of(base, snapshot, Workspace.HEAP, scheduler)
        .map(revision -> of(revision, this, scheduler));
  }

  /** A view without some rows of each piece. It shares the cells, blocks and references. */
  public Index without(Function<Rows, BitSet> hidden, Scheduler scheduler) {
    RowRefs rest = pieces.without(hidden);
    return new Index(
        base, rest, new Cells(base, rest.live(), Map.of(), scheduler), new Splitter(), whole);
  }

  /** The same with only some of its rows in the cells. */
  Index with(Cells some) {
    return new Index(base, pieces, some, new Splitter(), whole);
  }

  /** Does now what its first large batch of searches would. It takes seconds if it must build. */
  public void prepare(Scheduler scheduler) {
    splitter.prepare(this, scheduler);
  }

  public Base base() {
    return base;
  }

  public long records() {
    return pieces.records();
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
    if (count > records() / 1024) {
      pieces.expectIds();
    }
  }

  /** A disk serves many reads at once far faster than one after the other. */
  public List<double[]> points(int[] refs) {
    IntStream.of(refs).forEach(pieces::expect);
    return IntStream.of(refs).mapToObj(this::point).toList();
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

  /** Where its records are stored. */
  public RowRefs stored() {
    return pieces;
  }
}
