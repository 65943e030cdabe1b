package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Stages packed rows again, as they are encoded. Safe for many threads. */
final class Unpacker {
  private final BlockLayout layout;
  private final BitSet kept;
  private final BitSet held;

  /** It stages only the kept records, and takes each other one that it meets out of the held. */
  Unpacker(BlockLayout layout, BitSet kept, BitSet held) {
    this.layout = layout;
    this.kept = kept;
    this.held = held;
  }

  /** Each of a unit's cells' blocks in a tier and all later ones, in lists that may be changed. */
  List<List<CellPacker.Source>> cells(Unit unit, int fromTier) {
    unit.tiers().stream()
        .skip(fromTier)
        .forEach(tier -> tier.blocks().expect(0, tier.blockCount()));
    return IntStream.range(0, unit.cells()).mapToObj(cell -> cell(unit, cell, fromTier)).toList();
  }

  private List<CellPacker.Source> cell(Unit unit, int cell, int fromTier) {
    List<CellPacker.Source> blocks = new ArrayList<>();
    for (int tier = fromTier; tier < Unit.TIERS; tier++) {
      Segment segment = unit.tier(tier);
      for (int b = segment.firsts()[cell]; b < segment.firsts()[cell + 1]; b++) {
        int block = b;
        blocks.add(buffer -> unpack(segment, block, buffer));
      }
    }
    return blocks;
  }

  private CellPacker.Staged unpack(Segment segment, int block, Blocks.Buffer buffer) {
    int[] packed = segment.blocks().read(block, buffer);
    int keptRows = 0;
    int dropped = 0;
    int fields = layout.fields();
    int refField = layout.refField();
    int twinRows = segment.twins().rows(block);
    List<int[]> groups = twinRows == 0 ? List.of() : new ArrayList<>();
    int[] data = layout.newBlock();
    int size = 0;
    for (int row = 0; row < segment.sizes()[block]; row++) {
      int ref = packed[refField * WIDTH + row];
      if ((twinRows >>> row & 1) != 0) {
        Twins twins = segment.twins();
        int[] copies = twins.stream(twins.group(block, row)).filter(this::keeps).toArray();
        if (copies.length == 0) {
          continue;
        }
        groups.add(copies);
        ref = copies[0];
      } else if (!kept.get(ref)) {
        dropped |= 1 << row;
        continue;
      }
      for (int field = 0; field < fields; field++) {
        data[size * fields + field] = packed[field * WIDTH + row];
      }
      data[size++ * fields + refField] = ref;
      keptRows |= 1 << row;
    }
    // One lock for the block, since one for each row was a third of the tidying.
    synchronized (held) {
      for (; dropped != 0; dropped &= dropped - 1) {
        held.clear(packed[refField * WIDTH + Integer.numberOfTrailingZeros(dropped)]);
      }
    }
    segment.blocks().require(keptRows, buffer);
    return new CellPacker.Staged(data, size, groups);
  }

  private boolean keeps(int ref) {
    if (kept.get(ref)) {
      return true;
    }
    synchronized (held) {
      held.clear(ref);
    }
    return false;
  }
}
