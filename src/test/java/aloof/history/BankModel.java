package aloof.history;

import static aloof.history.Findings.Rule.ACKNOWLEDGED;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * One bank as a plain map, replayed from the writes that have receipts. A write without one must
 * never show.
 *
 * <p>An expiry has no key, so an attempt whose reply was lost may have taken effect unseen. Because
 * clients load no rows older than an expiry that they have begun, expiries commute with writes, and
 * all that is open is how far back the bank's rows reach: its horizon, which only rises.
 */
final class BankModel {
  private record Row(double[] values, long time) {}

  private final String bank;
  private final Findings findings;
  private final Map<String, Event.Receipt> receipts;
  private final Map<String, Event.Based> bases;
  private final Queue<Event.Write> ahead;
  private final List<Event.Expire> expiries;
  private final Queue<Event.Loss> losses;
  private final List<Event.Write> applied = new ArrayList<>();
  private final Map<String, Row> rows = new HashMap<>();

  /** When the write that last changed each id was acknowledged. */
  private final Map<String, Long> changed = new HashMap<>();

  /** The position of that write. */
  private final Map<String, Long> changedAt = new HashMap<>();

  private long horizon = Long.MIN_VALUE;
  private boolean first = true;

  BankModel(History history, String bank, Findings findings) {
    this.bank = bank;
    this.findings = findings;
    receipts = history.firstBy(Event.Receipt.class, Event.Receipt::key);
    bases = history.firstBy(Event.Based.class, Event.Based::key);
    expiries = history.all(Event.Expire.class).filter(e -> e.bank().equals(bank)).toList();
    losses =
        new ArrayDeque<>(
            history.all(Event.Loss.class).filter(loss -> loss.bank().equals(bank)).toList());
    ahead =
        new ArrayDeque<>(
            history
                .all(Event.Write.class)
                .filter(write -> write.bank().equals(bank) && receipts.containsKey(write.key()))
                .sorted(Comparator.comparingLong(write -> receipts.get(write.key()).position()))
                .toList());
  }

  /** Applies the writes up to a position, and checks their receipts' counts. */
  void advanceTo(long position) {
    while (!ahead.isEmpty() && receipts.get(ahead.peek().key()).position() <= position) {
      Event.Write write = ahead.remove();
      loseBefore(receipts.get(write.key()).position());
      checkCounts(write, receipts.get(write.key()));
      checkBase(write);
      applied.add(write);
      apply(write);
    }
    loseBefore(position);
  }

  /** A position past a loss holds none of the lost writes. */
  private void loseBefore(long position) {
    while (!losses.isEmpty() && losses.peek().through() < position) {
      long kept = losses.remove().kept();
      applied.removeIf(write -> receipts.get(write.key()).position() > kept);
      rows.clear();
      changedAt.clear();
      applied.forEach(this::apply);
    }
  }

  private void apply(Event.Write write) {
    long time = write.time() == null ? Long.MAX_VALUE : write.time();
    for (int i = 0; i < write.ids().size(); i++) {
      changed.merge(write.ids().get(i), receipts.get(write.key()).at(), Math::max);
      changedAt.put(write.ids().get(i), receipts.get(write.key()).position());
      if (write.rows() == null) {
        rows.remove(write.ids().get(i));
      } else {
        rows.put(write.ids().get(i), new Row(write.rows()[i], time));
      }
    }
  }

  /**
   * The records of a snapshot. Of the horizons that it may have, the lowest that leaves {@code
   * reported} records is taken: those that leave equally many leave the same ones.
   */
  List<BruteForce.Point> at(Event.Pinned snapshot, long reported) {
    long position = snapshot.positions().get(bank);
    advanceTo(position);
    horizon = Math.max(horizon, highest(expiry -> acknowledgedBy(expiry, position)));
    LongStream begun =
        expiries.stream().filter(e -> e.at() <= snapshot.at()).mapToLong(Event.Expire::before);
    horizon =
        LongStream.concat(LongStream.of(horizon), begun.filter(before -> before > horizon).sorted())
            .filter(h -> rows.values().stream().filter(row -> row.time() >= h).count() == reported)
            .findFirst()
            .orElse(horizon);
    return rows.entrySet().stream()
        .filter(row -> row.getValue().time() >= horizon)
        .map(
            row ->
                new BruteForce.Point(
                    bank, row.getKey(), row.getValue().values(), row.getValue().time()))
        .toList();
  }

  /** How many of a snapshot's records are from before a time, even if every expiry took effect. */
  long surelyOlder(Event.Pinned snapshot, long before) {
    advanceTo(snapshot.positions().get(bank));
    long expired = highest(expiry -> expiry.at() <= snapshot.at());
    return rows.values().stream()
        .filter(row -> row.time() >= expired && row.time() < before)
        .count();
  }

  private void checkBase(Event.Write write) {
    Event.Based base = bases.get(write.key());
    if (base != null) {
      findings.require(
          write.ids().stream().allMatch(id -> changedAt.getOrDefault(id, 0L) <= base.position()),
          ACKNOWLEDGED,
          "%s: %s overruled a later write",
          bank,
          base);
      findings.count("writes with an etag applied", 1);
    }
  }

  /** A receipt counts the replaced rows at some time during its write. */
  private void checkCounts(Event.Write write, Event.Receipt receipt) {
    List<String> settled =
        write.ids().stream().filter(id -> changed.getOrDefault(id, 0L) < write.at()).toList();
    long fewest = present(settled, highest(expiry -> expiry.at() <= receipt.at()));
    long expired =
        highest(e -> receipts.containsKey(e.key()) && receipts.get(e.key()).at() < write.at());
    long most = present(settled, expired) + write.ids().size() - settled.size();
    // The first load replaces whatever an earlier check left behind.
    findings.require(
        receipt.rows() == write.ids().size()
            && (first || (fewest <= receipt.replaced() && receipt.replaced() <= most)),
        ACKNOWLEDGED,
        "%s: %s, but the write has %d ids, of which %d to %d were stored",
        bank,
        receipt,
        write.ids().size(),
        fewest,
        most);
    first = false;
    findings.count(write.rows() == null ? "deletions applied" : "loads applied", 1);
  }

  private long present(List<String> ids, long since) {
    return ids.stream().map(rows::get).filter(r -> r != null && r.time() >= since).count();
  }

  private boolean acknowledgedBy(Event.Expire expiry, long position) {
    return receipts.containsKey(expiry.key()) && receipts.get(expiry.key()).position() <= position;
  }

  private long highest(Predicate<Event.Expire> which) {
    return expiries.stream()
        .filter(which)
        .mapToLong(Event.Expire::before)
        .max()
        .orElse(Long.MIN_VALUE);
  }
}
