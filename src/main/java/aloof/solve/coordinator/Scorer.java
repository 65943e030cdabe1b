package aloof.solve.coordinator;

import aloof.index.search.Revisits;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Invariant;
import aloof.proto.Measure;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Turns a batch of disclosed candidates into verdicts, from the banks' distances to them. */
final class Scorer {
  private static final double LEAST_ROOM = 1.01;

  private final Exchange exchange;
  private final int banks;
  private final int k;

  Scorer(Exchange exchange, int banks, int k) {
    this.exchange = exchange;
    this.banks = banks;
    this.k = k;
  }

  /** Which banks to ask about a candidate. */
  interface Whom {
    boolean asks(Pending pending, int bank);
  }

  /** Tightens bounds and radii from some banks' nearest cells. Most false candidates end here. */
  void probe(List<Pending> batch, int depth, Whom whom, ToDoubleFunction<Pending> square) {
    measure(batch, whom, square, Measure.newBuilder().setLimit(k).setDepth(depth));
    for (Pending pending : batch) {
      double[] list = pending.merged(k);
      pending.square = Math.min(pending.square, Squares.radius(list, k));
      pending.bound = Math.min(pending.bound, Score.of(list, k));
      pending.twinned = pending.group && Squares.radius(list, Math.ceilDiv(k, 4)) == 0;
      // No score is lower.
      pending.exact = pending.bound == 0;
    }
  }

  /**
   * Scores all but those whose guess was too small. Any radius that holds k records holds the k
   * nearest.
   */
  void scoreExactly(List<Pending> batch) {
    measure(
        batch, (_, _) -> true, pending -> Math.min(pending.square, pending.guess), exhaustive(k));
    for (Pending pending : batch) {
      double[] list = pending.merged(k);
      if (pending.guess >= pending.square || list.length == k) {
        finish(pending, list);
      }
      double near = Squares.radius(list, k);
      // The nodes' notes reach just as far as the guess, so it stands while it has some room left.
      if (near * LEAST_ROOM > pending.guess || !pending.guessed()) {
        pending.guess = near * Revisits.SPARE_SQUARE;
      }
    }
  }

  /**
   * The lazy exchange: each bank first sends a little more than its even share of distances, and
   * the rest only where its last one is still under the k-th of the merged list.
   */
  void scoreLazily(List<Pending> batch) {
    int share = Math.min(k, Math.ceilDiv(k, banks) + 1);
    measure(batch, (_, _) -> true, pending -> pending.square, exhaustive(share));
    batch.forEach(pending -> pending.square = Squares.radius(pending.merged(k), k));
    measure(
        batch,
        (pending, bank) -> share < k && Squares.radius(pending.lists[bank], share) < pending.square,
        pending -> pending.square,
        exhaustive(k));
    batch.forEach(pending -> finish(pending, pending.merged(k)));
  }

  private void finish(Pending pending, double[] list) {
    double score = Score.of(list, k);
    if (score > pending.bound || score == Double.POSITIVE_INFINITY) {
      throw new BrokenInvariant(Invariant.SCORE_OVER_BOUND);
    }
    pending.bound = score;
    pending.exact = true;
  }

  private static Measure.Builder exhaustive(int limit) {
    return Measure.newBuilder().setExhaustive(true).setLimit(limit);
  }

  /** An exhaustive answer replaces its bank's list, and a probe's improves it. */
  private void measure(
      List<Pending> batch, Whom whom, ToDoubleFunction<Pending> square, Measure.Builder kind) {
    List<List<Pending>> asked =
        IntStream.range(0, banks)
            .mapToObj(b -> batch.stream().filter(pending -> whom.asks(pending, b)).toList())
            .toList();
    List<BankReply> replies =
        exchange.ask(
            b -> {
              var measure =
                  kind.clone()
                      .addAllCandidates(
                          Codec.differences(
                              asked.get(b).stream().mapToInt(pending -> pending.place).toArray()));
              asked
                  .get(b)
                  .forEach(pending -> measure.addRadii(Codec.upper(square.applyAsDouble(pending))));
              return asked.get(b).isEmpty()
                  ? BankRequest.newBuilder()
                  : BankRequest.newBuilder().setMeasure(measure);
            });
    for (int b = 0; b < banks; b++) {
      Iterator<double[]> lists =
          Codec.lists(replies.get(b).getMeasure(), asked.get(b).size(), kind.getExhaustive())
              .iterator();
      for (Pending pending : asked.get(b)) {
        pending.lists[b] =
            kind.getExhaustive() ? lists.next() : Squares.least(pending.lists[b], lists.next());
      }
    }
  }
}
