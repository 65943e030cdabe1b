package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.task.Scheduler;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Where the records lie that will expire next. Found ahead, this lets a night mask its expiry
 * without reading every reference. It takes 8 bytes for each of them. Immutable.
 */
public final class Expiring {
  /** Room for a peak day, and for pieces that span a few days. */
  private static final double SHARE = 0.06;

  /**
   * @param live the segment's live rows at that time
   * @param oldest some of them, each as its slot above its reference. None stands for twins
   */
  private record Found(Segment.Marks live, long[] oldest) {}

  private final BitSet held;
  private final BitSet live;
  private final Map<Blocks, Found> found = new HashMap<>();

  /** It reads all references twice. */
  public Expiring(Base base, RowRefs pieces, Scheduler scheduler) {
    held = base.held();
    live = pieces.live();
    BitSet oldest = new Oldest(pieces).refs(SHARE);
    oldest.and(live);
    RefSet alive = new RefSet(live);
    RefSet leaving = new RefSet(oldest);
    List<Segment> segments = base.lasting();
    Found[] each = new Found[segments.size()];
    scheduler.parallel(each.length, s -> each[s] = find(segments.get(s), alive, leaving));
    for (int s = 0; s < each.length; s++) {
      found.put(segments.get(s).blocks(), each[s]);
    }
  }

  private static Found find(Segment segment, RefSet alive, RefSet leaving) {
    LongStream.Builder oldest = LongStream.builder();
    int[] rows = segment.mark(leaving).rows();
    int[] refs = new int[WIDTH];
    for (int b = 0; b < rows.length; b++) {
      int bits = rows[b] & ~segment.twins().rows(b);
      if (bits != 0) {
        segment.blocks().readRefs(b, 1, refs);
      }
      for (; bits != 0; bits &= bits - 1) {
        int row = Integer.numberOfTrailingZeros(bits);
        oldest.add((long) (b * WIDTH + row) << Integer.SIZE | refs[row]);
      }
    }
    return new Found(segment.mark(alive), oldest.build().toArray());
  }

  /** Whether a base has just the segments that it knows. It keeps those from being freed. */
  public boolean isOf(Base base) {
    Set<Blocks> lasting = base.lasting().stream().map(Segment::blocks).collect(Collectors.toSet());
    return found.keySet().equals(lasting);
  }

  /** Whether none of the records that it met has died or come back. */
  public boolean isCurrent(BitSet now) {
    return among(now).equals(live);
  }

  private BitSet among(BitSet now) {
    BitSet refs = new BitSet();
    refs.or(now);
    refs.and(held);
    return refs;
  }

  /**
   * Where a snapshot's records are in all of a base's segments, or nothing if others than the
   * oldest have died too.
   *
   * <p>No record has come back, so a known segment's live rows are among those that it had, less
   * the ones found dead here. The marks therefore miss no live record, and each is held once. If
   * they count as many records as live, they have no dead one either.
   */
  public Map<Blocks, Segment.Marks> marks(Base base, BitSet now, Scheduler scheduler) {
    BitSet returned = among(now);
    returned.andNot(live);
    if (!returned.isEmpty()) {
      return Map.of();
    }
    RefSet alive = new RefSet(now);
    List<Segment> segments = base.segments();
    Segment.Marks[] each = new Segment.Marks[segments.size()];
    scheduler.parallel(each.length, s -> each[s] = mark(segments.get(s), alive));
    Map<Blocks, Segment.Marks> marks = new HashMap<>();
    long records = 0;
    for (int s = 0; s < each.length; s++) {
      marks.put(segments.get(s).blocks(), each[s]);
      records += each[s].records();
    }
    return records == now.cardinality() ? marks : Map.of();
  }

  private Segment.Marks mark(Segment segment, RefSet alive) {
    Found known = found.get(segment.blocks());
    if (known == null
        || IntStream.of(segment.twins().refs()).anyMatch(ref -> hasDied(ref, alive))) {
      return segment.mark(alive);
    }
    int[] rows = known.live.rows().clone();
    int records = known.live.records();
    for (long place : known.oldest) {
      if (!alive.has((int) place)) {
        int slot = (int) (place >>> Integer.SIZE);
        rows[slot / WIDTH] &= ~(1 << slot % WIDTH);
        records--;
      }
    }
    return new Segment.Marks(rows, records);
  }

  private boolean hasDied(int ref, RefSet alive) {
    return live.get(ref) && !alive.has(ref);
  }
}
