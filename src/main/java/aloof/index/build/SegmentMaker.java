package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a {@link Segment} within a given share of the heap. If its blocks exceed that, this is an
 * external sort: staged rows are spilled to files, and each cell is then gathered from all spills.
 * It computes in short portions, between which it may block or be cancelled.
 */
public final class SegmentMaker {
  /** What a core reads or packs in one portion: about 20 ms of work. */
  private static final int PORTION_BYTES = 4 << 20;

  /** Packing holds up to this many copies of a row, if it has twins. */
  private static final int PACKING_COPIES = 8;

  private static final int LEAST_PACKED_BLOCKS = 4096 / WIDTH;

  /** Some of a cell's staged blocks. */
  private record Job(int cell, List<Supplier<CellPacker.Staged>> blocks) {}

  private final Shape shape;
  private final RowRefs pieces;
  private final BitSet refs;
  private final Workspace space;
  private final Scheduler scheduler;
  private final long heapBytes;
  private final int blockBytes;
  private final Encoder encoder;
  private final int portionBlocks;
  private final List<Spill> spills = new ArrayList<>();

  private SegmentMaker(
      Tree tree, RowRefs pieces, BitSet refs, Workspace space, Scheduler scheduler) {
    this.pieces = pieces;
    this.refs = refs;
    this.space = space;
    this.scheduler = scheduler;
    shape = tree.shape();
    heapBytes = space.heapBytes();
    blockBytes = shape.layout().blockBytes();
    encoder = new Encoder(tree, pieces, refs, heapBytes, scheduler);
    long portionBytes = Math.min((long) PORTION_BYTES * encoder.workers(), heapBytes / 8);
    portionBlocks = (int) Math.max(1, portionBytes / blockBytes);
  }

  /** Encodes some live records in a tree's cells. */
  public static Segment make(
      Tree tree, RowRefs pieces, BitSet refs, Workspace space, Scheduler scheduler) {
    SegmentMaker maker = new SegmentMaker(tree, pieces, refs, space, scheduler);
    try {
      return maker.make();
    } finally {
      maker.spills.forEach(Spill::discard);
    }
  }

  private Segment make() {
    int records = refs.cardinality();
    int mostBlocks = records / WIDTH + Math.min(records, shape.cells());
    boolean fits = (long) mostBlocks * blockBytes <= heapBytes;
    long stagedBytes = 0;
    for (boolean left = records > 0; left; ) {
      left = encoder.advance(portionBlocks * WIDTH);
      stagedBytes += (long) portionBlocks * blockBytes;
      if (!fits && (!left || stagedBytes >= heapBytes / 2)) {
        spills.add(new Spill(shape, encoder::take, space.newFiles(shape.layout())));
        stagedBytes = 0;
      }
    }
    SegmentBuilder segment =
        fits
            ? new SegmentBuilder(shape, mostBlocks, new HeapBlocks(shape.layout()))
            : new SegmentBuilder(
                shape,
                spills.stream().mapToInt(Spill::blockCount).sum(),
                space.newFiles(shape.layout()));
    packAll(segment);
    return segment.finish(refs);
  }

  private void packAll(SegmentBuilder segment) {
    // A cell is only packed in parts if it outgrows memory, since each part keeps its own twins.
    int mostBlocks =
        Math.clamp(heapBytes / PACKING_COPIES / blockBytes, LEAST_PACKED_BLOCKS, 1 << 20);
    List<CellPacker> packers =
        Stream.generate(() -> new CellPacker(shape, pieces)).limit(encoder.workers()).toList();
    List<Job> jobs = new ArrayList<>();
    for (int cell = 0, blocks = 0; cell < shape.cells(); cell++) {
      for (List<Supplier<CellPacker.Staged>> part : Lists.partition(staged(cell), mostBlocks)) {
        jobs.add(new Job(cell, part));
        blocks += part.size();
        if (blocks >= portionBlocks) {
          pack(jobs, packers, segment);
          jobs.clear();
          blocks = 0;
        }
      }
    }
    pack(jobs, packers, segment);
  }

  private List<Supplier<CellPacker.Staged>> staged(int cell) {
    List<Supplier<CellPacker.Staged>> blocks = new ArrayList<>();
    encoder.take(cell).forEach(block -> blocks.add(() -> block));
    spills.forEach(spill -> blocks.addAll(spill.cell(cell)));
    return blocks;
  }

  private void pack(List<Job> jobs, List<CellPacker> packers, SegmentBuilder segment) {
    var packed =
        new ArrayList<List<CellPacker.Packed>>(Collections.nCopies(jobs.size(), List.of()));
    AtomicInteger dealt = new AtomicInteger();
    scheduler.parallel(
        packers.size(),
        p -> {
          for (int i; (i = dealt.getAndIncrement()) < jobs.size(); ) {
            Job job = jobs.get(i);
            packed.set(
                i, packers.get(p).pack(job.cell, job.blocks.stream().map(Supplier::get).toList()));
          }
        });
    for (int i = 0; i < jobs.size(); i++) {
      for (CellPacker.Packed block : packed.get(i)) {
        segment.add(jobs.get(i).cell, block);
      }
    }
  }
}
