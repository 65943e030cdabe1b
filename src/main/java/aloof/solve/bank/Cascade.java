package aloof.solve.bank;

import aloof.proto.Batch;
import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.solve.proof.Reuse;
import aloof.solve.protocol.Codec;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;

/**
 * The rungs abroad: ever more of the other banks probe for a candidate, and last all search
 * exactly. Only those that stay open go on, sealed anew. For one thread at a time.
 */
final class Cascade {
  /**
   * The shares of the other banks' records that each rung has probed in all. A rung of 1/32 spared
   * too few probes to pay for its trip.
   */
  private static final double[] REACHES = {1 / 8.0, 1 / 2.0, 1};

  /** For fewer candidates, the trips to the hub cost more than the probes that they could spare. */
  private static final int FEW = 64;

  /** The same where each trip waits for the slowest of very many machines. */
  private static final int FEW_AMONG_MANY = 256;

  /** Some candidates for one rung, or for proofs. */
  record Parcel(List<Contender> records, Batch.Builder batch) {}

  private final BankView view;
  private final int k;
  private final int batchLimit;
  private final boolean lasting;
  private final Contenders contenders;
  private final ExactAtHome home;
  private final int few;

  /** This bank's rungs, from 0 on. The exact search follows the last. */
  private final double[] reaches;

  // This wave's floor, its exact searches, the turn that it has reached, and what is yet to go in
  // that.
  private double floor;
  private int searches;
  private int turn;
  private final Deque<Parcel> due = new ArrayDeque<>();

  Cascade(BankView view, Question question, Contenders contenders, Ring ring, Wave wave) {
    home = new ExactAtHome(view, ring);
    few = Chooser.isHurried(wave) ? FEW_AMONG_MANY : FEW;
    lasting = Reuse.servesAgain(question);
    this.view = view;
    this.contenders = contenders;
    k = view.k();
    batchLimit = Codec.batchLimit(view.schema().size(), k);
    double share = wave.getShare();
    // A bank skips the rungs that would add too little to its own records.
    reaches =
        DoubleStream.concat(
                DoubleStream.of(0),
                Arrays.stream(REACHES)
                    .filter(
                        reach ->
                            reach == 1
                                || (reach * wave.getForeignSections() >= 1
                                    && reach * (1 - share) >= (reach < 0.5 ? 2 : 1) * share)))
            .toArray();
  }

  /** For a hub that lacks the distances so far. */
  static void restart(Contender one) {
    one.step = Math.min(one.step, HomeLadder.READY);
  }

  /** Begins a wave in which the candidates with verdicts under a bound wait, unless wanted. */
  void begin(double least, boolean late) {
    floor = least;
    searches = late ? 2 : 1;
    turn = 0;
    due.clear();
  }

  /**
   * The wave's next batch, given the verdicts on all before it. The exact search has a floor of its
   * own. That may fall with the scores, so a late wave searches twice.
   */
  Optional<Parcel> next(DoubleSupplier exactFloor) {
    int last = reaches.length - 1;
    if (turn == 0) {
      gather(HomeLadder.READY + last);
    }
    for (; due.isEmpty() && turn < last + searches; turn++) {
      int rung = Math.min(turn, last);
      int step = HomeLadder.READY + rung;
      double least = rung == last ? Math.max(floor, exactFloor.getAsDouble()) : floor;
      List<Contender> chosen =
          contenders.left.stream()
              .filter(one -> !one.exact && one.step <= step)
              .filter(one -> isCenter(one) ? rung == last : one.step == step && isDue(one, least))
              .toList();
      Lists.partition(chosen, batchLimit)
          .forEach(part -> due.add(parcel(part, rung, chosen.size())));
    }
    return Optional.ofNullable(due.poll());
  }

  /** A few that wait on different rungs start again together, which takes one trip. */
  private void gather(int exactStep) {
    List<Contender> waiting =
        contenders.left.stream()
            .filter(one -> !one.exact && one.step >= HomeLadder.READY && one.step < exactStep)
            .filter(one -> !isCenter(one) && isDue(one, floor))
            .toList();
    if (waiting.size() < few) {
      waiting.forEach(Cascade::restart);
    }
  }

  private Parcel parcel(List<Contender> records, int rung, int together) {
    boolean exact = rung + 1 == reaches.length;
    int next = exact || together >= few ? rung + 1 : reaches.length - 1;
    var batch = Batch.newBuilder().setPurpose(exact ? Batch.Purpose.SCORE : Batch.Purpose.PROBE);
    if (!exact) {
      batch.setFrom(reaches[rung]).setTo(reaches[next]);
      // Of a whole wave, too few will need a score.
      if (next == reaches.length - 1 && (rung > 0 || together < few)) {
        home.expect(records);
      }
    }
    if (exact || rung == 0) {
      batch.setHome(
          Codec.distances(
              exact ? home.forScores(records) : Lists.transform(records, one -> one.home), exact));
    }
    for (Contender one : records) {
      one.pending = one.step + 1 == HomeLadder.READY + next && !isCenter(one) ? one.step : -1;
      one.step = HomeLadder.READY + next;
    }
    return new Parcel(records, batch);
  }

  private boolean isCenter(Contender one) {
    return one.isCenter(k, view.cutoff().score()) && view.neighborhood().passesVerdictsOn();
  }

  /**
   * A proof rounds its distances up and loses witnesses, so one that is to last must start this
   * low.
   */
  static double deep(double cutoff) {
    return 0.97 * cutoff;
  }

  private boolean isDue(Contender one, double least) {
    if (!one.judged || one.wanted) {
      return true;
    }
    return lasting
        ? one.bound >= deep(Math.max(least, view.cutoff().score()))
        : one.bound >= least && !contenders.isSettled(one);
  }
}
