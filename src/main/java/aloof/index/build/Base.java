package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of an index that outlasts its snapshot, and that may be stored. Immutable: a {@link
 * Revision} makes the next, which shares all segments that stay.
 *
 * @param held the references in its segments, dead or alive. Each is there once
 * @param blanked those of them that have been erased where they lie
 * @param units they have the tree's cells in order, and then the wild one
 * @param fringe empty until a search or the background has built one. Bases with the same lasting
 *     segments share it, and it is never stored
 */
public record Base(
    RowNumbering numbering,
    BitSet held,
    BitSet blanked,
    Tree tree,
    List<Unit> units,
    AtomicReference<@Nullable Fringe> fringe) {

  /** Reads all references. */
  public static Base of(RowNumbering numbering, Tree tree, List<Unit> units) {
    Base base =
        new Base(numbering, new BitSet(), new BitSet(), tree, units, new AtomicReference<>());
    int[] refs = new int[WIDTH];
    for (Segment segment : base.segments()) {
      segment.blocks().expectRefs();
      for (int b = 0; b < segment.blockCount(); b++) {
        segment.blocks().readRefs(b, 1, refs);
        for (int row = 0; row < segment.sizes()[b]; row++) {
          base.held.set(refs[row]);
        }
      }
      Arrays.stream(segment.twins().refs()).forEach(base.held::set);
    }
    return base;
  }

  public double[] scales() {
    return tree.shape().frame().scales;
  }

  public BlockLayout layout() {
    return tree.shape().layout();
  }

  /** Unit by unit, and tier by tier. */
  public List<Segment> segments() {
    return units.stream().flatMap(unit -> unit.tiers().stream()).toList();
  }

  /** The segments that are stored, or should be. */
  public List<Segment> lasting() {
    return units.stream()
        .flatMap(unit -> unit.lasting().stream())
        .filter(segment -> segment.records() > 0)
        .toList();
  }

  public long bytes() {
    return units.stream().mapToLong(Unit::blockCount).sum() * layout().blockBytes();
  }

  /** False once a read has failed. */
  public boolean isSound() {
    return segments().stream().allMatch(segment -> segment.blocks().isSound());
  }

  /** Whether it holds the same records in the same places. */
  public boolean hasSegmentsOf(Base other) {
    return units.equals(other.units);
  }

  /** Those of some records whose codes it still has. */
  public BitSet unerased(BitSet refs) {
    BitSet left = new BitSet();
    left.or(refs);
    left.and(held);
    left.andNot(blanked);
    return left;
  }

  /** The same, with copies in place of some blocks. */
  public Base in(Map<Blocks, ? extends Blocks> copies) {
    UnaryOperator<Segment> copy =
        segment -> {
          Blocks blocks = copies.get(segment.blocks());
          return blocks == null ? segment : segment.in(blocks);
        };
    return new Base(
        numbering,
        held,
        blanked,
        tree,
        units.stream().map(unit -> new Unit(unit.tiers().stream().map(copy).toList())).toList(),
        fringe);
  }

  /**
   * Where some of its records are, by the numbers of the {@link #segments} that have any. It looks
   * in the youngest first, so a day's arrivals are found without reading all references.
   */
  public SortedMap<Integer, Segment.Marks> find(BitSet refs) {
    SortedMap<Integer, Segment.Marks> found = new TreeMap<>();
    RefSet wanted = new RefSet(refs);
    int left = refs.cardinality();
    for (int tier = Unit.FRESH; tier >= 0; tier--) {
      for (int unit = 0; unit < units.size() && left > 0; unit++) {
        Segment.Marks marks = units.get(unit).tier(tier).mark(wanted);
        if (marks.records() > 0) {
          found.put(unit * Unit.TIERS + tier, marks);
          left -= marks.records();
        }
      }
    }
    return found;
  }
}
