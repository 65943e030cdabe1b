package aloof.index.store;

import aloof.chore.GaveWay;
import aloof.chore.Yielding;
import aloof.index.build.Base;
import aloof.index.build.Oldest;
import aloof.index.build.RefSet;
import aloof.index.build.Revision;
import aloof.index.build.Rota;
import aloof.index.build.Segment;
import aloof.index.build.Unit;
import aloof.index.search.Index;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Rewrites a slot's kept base a unit at a time. Runs get each unit as soon as it is done, and a run
 * that moves the base on meanwhile costs only the unit in hand. For one thread.
 */
final class Rewriter {
  /** Rows are blanked where they lie while that changes at most one in so many blocks. */
  private static final int BLANKED_ONE_IN = 8;

  private final Slot slot;
  private final Saver saver;
  private final Revision revision;
  private final Yielding background;
  private Base base;

  /** The revision must have made this base last, and the slot must have kept it. */
  Rewriter(Slot slot, Saver saver, Revision revision, Base base, Yielding background) {
    this.slot = slot;
    this.saver = saver;
    this.revision = revision;
    this.base = base;
    this.background = background;
  }

  /** Takes the units whose turn has come. */
  void tidy() {
    Rota.due(base, revision.pieces(), background)
        .forEach(segment -> rewrite(segment, new BitSet()));
    saver.save(background);
  }

  /**
   * The same, but runs get all at once, with its masks and its fringe. A night that comes meanwhile
   * finds those of the old base, and the work is lost.
   */
  void tidyAside() {
    List<Segment> due = Rota.due(base, revision.pieces(), background);
    for (Segment segment : due) {
      background.check();
      revision.rewrite(segment);
      revision.continueFrom(saver.filed(revision.base()));
    }
    if (!due.isEmpty()) {
      Index index = Index.of(revision, null, background);
      index.prepare(background);
      if (!slot.replace(base, index)) {
        throw new GaveWay();
      }
    }
    saver.save(background);
  }

  /** Erases the codes of these records, as far as they are dead, from memory and from the disk. */
  void erase(BitSet gone) {
    gone.andNot(revision.pieces().live());
    BitSet due = base.unerased(gone);
    RefSet all = new RefSet(gone);
    List<Segment> segments = base.segments();
    List<Integer> rewritten = new ArrayList<>();
    base.find(due)
        .forEach(
            (number, marks) -> {
              Segment segment = segments.get(number);
              if (segment.blocks() instanceof FileBlocks file
                  && file.canBlank()
                  && marks.records() <= segment.blockCount() / BLANKED_ONE_IN) {
                file.blank(segment.twins().wholly(marks.rows(), all));
              } else {
                rewritten.add(number);
              }
            });
    Oldest oldest = new Oldest(revision.pieces());
    // Units that are packed together get different shares, and so fall due on different nights.
    double step = Oldest.SHARE / base.units().size();
    double share = Oldest.SHARE;
    for (int number : rewritten) {
      rewrite(segments.get(number), oldest.refs(share));
      share -= number % Unit.TIERS == Unit.PACKED ? step : 0;
    }
    revision.noteBlanked(due);
    publish();
    saver.save(background);
  }

  private void rewrite(Segment segment, BitSet loose) {
    background.check();
    revision.rewrite(segment, loose);
    publish();
  }

  private void publish() {
    Base next = saver.filed(revision.base());
    if (!slot.replace(base, next)) {
      throw new GaveWay();
    }
    revision.continueFrom(next);
    base = next;
  }
}
