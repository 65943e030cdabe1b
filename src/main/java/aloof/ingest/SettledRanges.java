package aloof.ingest;

import aloof.ingest.sql.MarkColumn;
import aloof.ingest.sql.RangeSums;
import aloof.ingest.sql.RangeSums.Sum;
import aloof.proto.FeedRanges;
import aloof.proto.VersionRules;
import aloof.storage.piece.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A feed's source, cut into ranges of versions. A range is settled if each of its rows is the one
 * that its id's stamp tells of. While the range's sum and those stamps stay the same, the bank
 * wants none of its rows, so a survey may skip it (journal/settled-ranges.md).
 */
final class SettledRanges {
  private static final int USUAL_RANGES = 64;
  private static final int LEAST_ROWS = 256;
  private static final int SAMPLE = 8192;

  private static final class Span {
    Sum sum;
    boolean settled = true;
    boolean skipped;
    boolean wanted;
    long goodRows;

    Span(Sum sum) {
      this.sum = sum;
    }
  }

  private final RangeSums source;
  private final MarkColumn mark;
  private final Landmarks landmarks;

  /** As in {@link RangeSums}. */
  private List<Version> ends;

  private List<Span> spans;

  /** Every {@link #stride}th version that was read. */
  private List<Version> sample = new ArrayList<>();

  private long stride = 1;
  private long read;

  /** Sums the source up. Nothing is skipped yet. */
  SettledRanges(RangeSums source, MarkColumn mark, Landmarks landmarks, FeedRanges before) {
    this.landmarks = landmarks;
    this.source = source;
    this.mark = mark;
    ends = before.getEndsList().stream().map(Version::of).toList();
    var all = new BitSet();
    all.set(0, ends.size() + 1);
    spans = source.of(ends, all).stream().map(Span::new).toList();
  }

  /** Skips those that were settled and have not changed. */
  void skipUnchanged(FeedRanges before) {
    for (int at = 0; at < before.getRangesCount(); at++) {
      FeedRanges.Range range = before.getRanges(at);
      Span span = spans.get(at);
      span.skipped =
          range.getSettled() && span.sum.equals(new Sum(range.getRows(), range.getHashes()));
    }
  }

  void surveyFrom(Version version) {
    spans.subList(version.rangeIn(ends), spans.size()).forEach(span -> span.skipped = false);
  }

  /** Forgets any survey so far. */
  void surveyAll() {
    spans = spans.stream().map(span -> new Span(span.sum)).toList();
    sample.clear();
    stride = 1;
  }

  boolean skips(Version version) {
    return spanOf(version).skipped;
  }

  long rows() {
    return rows(_ -> true);
  }

  long skippedRows() {
    return rows(span -> span.skipped);
  }

  boolean skipsAll() {
    return spans.stream().allMatch(span -> span.skipped);
  }

  private long rows(Predicate<Span> which) {
    return spans.stream().filter(which).mapToLong(span -> span.sum.rows()).sum();
  }

  /** For the rows to survey. */
  String condition() {
    var surveyed = new BitSet();
    for (int at = 0; at < spans.size(); at++) {
      surveyed.set(at, !spans.get(at).skipped);
    }
    return source.within(ends, surveyed);
  }

  /** As {@code VersionRules.skipped} has it. */
  VersionRules.Skipped skipped() {
    var skipped = VersionRules.Skipped.newBuilder();
    ends.forEach(end -> skipped.addEnds(end.toMessage()));
    spans.forEach(span -> skipped.addSkipped(span.skipped && span.sum.rows() > 0));
    return skipped.build();
  }

  /** A good row was read. */
  void see(Version version) {
    spanOf(version).goodRows++;
    if ((read++ & (stride - 1)) == 0) {
      sample.add(version);
    }
    if (sample.size() == SAMPLE) {
      List<Version> half = new ArrayList<>();
      for (int at = 0; at < SAMPLE; at += 2) {
        half.add(sample.get(at));
      }
      sample = half;
      stride *= 2;
    }
  }

  /** The survey has asked for a row. */
  void want(Version version) {
    spanOf(version).wanted = true;
  }

  void unsettle(Version version) {
    spanOf(version).settled = false;
  }

  private Span spanOf(Version version) {
    return spans.get(version.rangeIn(ends));
  }

  /**
   * After the last read. Cuts up the ranges that have grown, and leaves none settled whose rows may
   * not be those that were summed.
   *
   * @param fetchedAll whether no wanted row can have been rejected
   * @param oneSnapshot whether all reads are sure to have seen the same rows
   */
  void finish(boolean fetchedAll, boolean oneSnapshot) {
    List<Version> finer = List.copyOf(finerEnds());
    List<Span> parents = new ArrayList<>(finer.stream().map(this::spanOf).toList());
    parents.add(spans.getLast());
    var again = new BitSet();
    for (int at = 0; at < parents.size(); at++) {
      Span parent = parents.get(at);
      again.set(
          at, !parent.skipped && (!oneSnapshot || Collections.frequency(parents, parent) > 1));
    }
    List<Sum> sums = again.isEmpty() ? List.of() : source.of(finer, again);
    List<Span> parts = new ArrayList<>();
    for (int at = 0; at < parents.size(); at++) {
      parts.add(new Span(again.get(at) ? sums.get(at) : parents.get(at).sum));
    }
    for (Span span : spans) {
      List<Span> own = parts.subList(parents.indexOf(span), parents.lastIndexOf(span) + 1);
      boolean settled =
          span.settled
              && (span.skipped || span.goodRows == span.sum.rows())
              && (fetchedAll || !span.wanted)
              && own.stream().map(part -> part.sum).reduce(Sum.NONE, Sum::plus).equals(span.sum);
      own.forEach(part -> part.settled = settled);
    }
    ends = finer;
    spans = parts;
  }

  private long usualRows() {
    return Math.max(LEAST_ROWS, rows() / USUAL_RANGES);
  }

  private NavigableSet<Version> finerEnds() {
    var finer = new TreeSet<>(ends);
    long usual = usualRows();
    int step = Math.clamp(usual / stride, 1, SAMPLE);
    sample.sort(null);
    for (int at = step; at < sample.size(); at += step) {
      Version end = landmarks.upTo(sample.get(at - Math.ceilDiv(step, 2)), sample.get(at));
      if (spanOf(end).sum.rows() > 2 * usual && mark.canSpell(end)) {
        finer.add(end);
      }
    }
    return finer;
  }

  /** With small neighbors joined. */
  FeedRanges.Builder toMessage() {
    var message = FeedRanges.newBuilder();
    long usual = usualRows();
    Sum sum = Sum.NONE;
    boolean settled = true;
    for (int at = 0; at < spans.size(); at++) {
      sum = sum.plus(spans.get(at).sum);
      settled &= spans.get(at).settled;
      if (at < ends.size() && sum.rows() + spans.get(at + 1).sum.rows() <= usual) {
        continue;
      }
      message.addRangesBuilder().setRows(sum.rows()).setHashes(sum.hashes()).setSettled(settled);
      if (at < ends.size()) {
        message.addEnds(ends.get(at).toMessage());
      }
      sum = Sum.NONE;
      settled = true;
    }
    return message;
  }
}
