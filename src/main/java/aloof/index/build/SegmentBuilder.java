package aloof.index.build;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Gathers packed blocks, which come in the order of their cells. */
final class SegmentBuilder {
  private final Shape shape;
  private final Blocks.Sink sink;
  private final int[] firsts;
  private final int[] sizes;
  private final float[] reaches;
  private final float[] errors;
  private final int[] twinRows;
  private final int[] firstGroups;
  private final IntStream.Builder groupSizes = IntStream.builder().add(0);
  private final IntStream.Builder twinRefs = IntStream.builder();
  private int blocks;
  private int groups;

  SegmentBuilder(Shape shape, int mostBlocks, Blocks.Sink sink) {
    this.shape = shape;
    this.sink = sink;
    firsts = new int[shape.cells() + 1];
    sizes = new int[mostBlocks];
    reaches = new float[mostBlocks];
    errors = new float[mostBlocks];
    twinRows = new int[mostBlocks];
    firstGroups = new int[mostBlocks];
  }

  void add(int cell, CellPacker.Packed block) {
    sink.add(block.data());
    firsts[cell + 1]++;
    sizes[blocks] = block.size();
    reaches[blocks] = block.reach();
    errors[blocks] = block.error();
    twinRows[blocks] = block.twinRows();
    firstGroups[blocks++] = groups;
    for (int[] group : block.groups()) {
      groups++;
      groupSizes.add(group.length);
      Arrays.stream(group).forEach(twinRefs);
    }
  }

  Segment finish(BitSet refs) {
    int twinBlocks = groups == 0 ? 0 : blocks;
    return new Segment(
        shape,
        refs,
        runningSums(firsts),
        Arrays.copyOf(sizes, blocks),
        Arrays.copyOf(reaches, blocks),
        Arrays.copyOf(errors, blocks),
        new Twins(
            Arrays.copyOf(twinRows, twinBlocks),
            Arrays.copyOf(firstGroups, twinBlocks),
            runningSums(groupSizes.build().toArray()),
            twinRefs.build().toArray()),
        sink.finish());
  }

  private static int[] runningSums(int[] values) {
    for (int i = 1; i < values.length; i++) {
      values[i] += values[i - 1];
    }
    return values;
  }
}
