package aloof.solve.consortium;

import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.protocol.Histogram;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * The two waves that a like day guides. Each bank knows its part of both, which together are about
 * what it sent then, so it goes at its own pace. Once any bank meets something unusual, the others
 * stop after their first, and the {@link Sizer} takes over.
 *
 * <p>Among many banks, some own lists always end under the guide. Those banks go on by themselves,
 * while slower ones are still at their second wave. Safe for a thread for each bank.
 */
final class UsualWaves {
  /** Numbers an order. The result has a bank carry it out. */
  interface Orders {
    IntFunction<WaveReport> of(Wave.Builder order, IntUnaryOperator most);
  }

  private final IntFunction<WaveReport> firstCount;
  private final IntFunction<WaveReport> first;
  private final IntFunction<WaveReport> secondCount;
  private final IntFunction<WaveReport> second;
  private final IntFunction<WaveReport> ownCount;
  private final IntFunction<WaveReport> own;
  private final double[] places;
  private final int[] shares;
  private final AtomicLong left = new AtomicLong();
  private final AtomicBoolean unusual;
  private volatile boolean third;

  /**
   * Without {@code ownLists}, only the hub can size a second wave.
   *
   * @param places each bank's part of the shared list, if all had like customers
   */
  UsualWaves(Wave.Builder wave, boolean ownLists, double[] places, Orders orders) {
    this.places = places;
    shares = new int[places.length];
    Wave.Builder later = wave.clone().setRound(Sizer.AFTER_USUAL).setGrouped(false);
    firstCount = orders.of(wave.clone().setCounting(true), _ -> 0);
    first = orders.of(wave, _ -> 0);
    secondCount = orders.of(later.clone().setCounting(true), _ -> 0);
    second = orders.of(later, bank -> shares[bank]);
    Wave.Builder last =
        later.clone().setRound(Sizer.AFTER_USUAL + 1).setLevel(Double.POSITIVE_INFINITY);
    ownCount = orders.of(last.clone().setCounting(true), _ -> 0);
    own = orders.of(last, _ -> 0);
    unusual = new AtomicBoolean(!ownLists);
  }

  /** Returns the bank's last report. */
  WaveReport drive(Broker broker) {
    var _ = firstCount.apply(broker.bank);
    WaveReport report = first.apply(broker.bank);
    long all = left.addAndGet(broker.candidates());
    if (!goesOn(isSurprising(report, all))) {
      return report;
    }
    WaveReport count = secondCount.apply(broker.bank);
    shares[broker.bank] = share(count, places[broker.bank]);
    if (!goesOn(count.getDoubts())) {
      return report;
    }
    report = second.apply(broker.bank);
    if (isSurprising(report, all) || unusual.get() || ownCount.apply(broker.bank).getDoubts()) {
      return report;
    }
    int before = broker.candidates();
    report = own.apply(broker.bank);
    if (broker.candidates() > before) {
      third = true;
    }
    return report;
  }

  private static boolean isSurprising(WaveReport report, long left) {
    return report.hasWithheld() || Lots.isCrowded(report.getCrowding(), left);
  }

  /**
   * How many leave for the shared list. The guide may be far too low, as on a peak, so a bank stops
   * where it expects to have its places and twice their usual error.
   */
  private static int share(WaveReport count, double places) {
    double level =
        Histogram.highestWith(
            places + 2 * Math.sqrt(places), Histogram.from(count.getExpected())::applyAsLong);
    return (int) Histogram.from(count.getReady()).applyAsLong(level);
  }

  private boolean goesOn(boolean surprised) {
    unusual.compareAndSet(false, surprised);
    return !unusual.get();
  }

  /** How many it took the bank with the most, once they {@link #areOver}. */
  int waves() {
    return third ? 3 : 2;
  }

  /** Whether every bank has had both, and records have left. */
  boolean areOver() {
    return !unusual.get() && left.get() > 0;
  }
}
