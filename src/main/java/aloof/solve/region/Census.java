package aloof.solve.region;

import aloof.solve.protocol.Histogram;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;

/** Counts some open records by their rungs, and those that are known by their bounds too. */
final class Census {
  /** How a record is counted. */
  record Entry(Rung rung, double bound, boolean known, boolean group) {}

  final Multiset<Rung> rungs = EnumMultiset.create(Rung.class);
  final Histogram lone = new Histogram();
  final Histogram grouped = new Histogram();

  /** A negative count takes records out again. */
  void add(Entry entry, int count) {
    rungs.setCount(entry.rung, rungs.count(entry.rung) + count);
    if (entry.known) {
      (entry.group ? grouped : lone).add(entry.bound, count);
    }
  }

  /** Leaves out the other's bounds that are under {@code least}. */
  void addAll(Census other, double least) {
    other.rungs.forEachEntry(rungs::add);
    lone.addAll(other.lone, least);
    grouped.addAll(other.grouped, least);
  }
}
