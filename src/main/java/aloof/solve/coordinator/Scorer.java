package aloof.solve.coordinator;

import aloof.index.search.Revisits;
import aloof.model.Entry;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Measure;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Codec;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Turns a batch of disclosed candidates into verdicts, from every bank's distances to them. */
final class Scorer {
  /** A candidate being scored. */
  static final class Pending {
    /** Its place in the coordinator's log. */
    final int place;

    final Candidate.Key key;

    /** From {@link Salts}, or 0 if nodes are to remember nothing. */
    final long salt;

    /** It has k neighbors at or under this squared distance. */
    double square;

    /** An upper bound on its score, and the score itself once exact. */
    double bound;

    boolean exact;

    /**
     * A squared radius that likely holds k neighbors, now or, once it is exact, in the next run.
     */
    double guess = Double.POSITIVE_INFINITY;

    Pending(int place, Candidate.Key key, long salt, double square, double bound) {
      this.salt = salt;
      this.place = place;
      this.key = key;
      this.square = square;
      this.bound = bound;
    }

    boolean guessed() {
      return guess < Double.POSITIVE_INFINITY;
    }

    Entry entry() {
      return new Entry(key.bank(), key.id(), bound);
    }
  }

  private static final double LEAST_ROOM = 1.01;

  private final Exchange exchange;
  private final int banks;
  private final int k;

  Scorer(Exchange exchange, int banks, int k) {
    this.exchange = exchange;
    this.banks = banks;
    this.k = k;
  }

  /** Tightens bounds and radii from each bank's nearest cells. Most false candidates end here. */
  void probe(List<Pending> batch, int depth) {
    List<List<double[]>> answers =
        measure(_ -> batch, Measure.newBuilder().setLimit(k).setDepth(depth).build());
    for (int c = 0; c < batch.size(); c++) {
      double[] list = merge(answers, c);
      batch.get(c).square = Math.min(batch.get(c).square, Squares.radius(list, k));
      batch.get(c).bound = Math.min(batch.get(c).bound, Score.of(list, k));
    }
  }

  /**
   * Scores all but those whose guess was too small. Any radius that holds k records holds the k
   * nearest.
   */
  void scoreExactly(List<Pending> batch) {
    List<List<double[]>> answers = measure(_ -> batch, exhaustive(k));
    for (int c = 0; c < batch.size(); c++) {
      Pending pending = batch.get(c);
      double[] list = merge(answers, c);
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
    List<List<double[]>> answers = measure(_ -> batch, exhaustive(share));
    for (int c = 0; c < batch.size(); c++) {
      batch.get(c).square = Squares.radius(merge(answers, c), k);
    }
    List<List<Integer>> again =
        answers.stream()
            .map(
                lists ->
                    IntStream.range(0, batch.size())
                        .filter(
                            c ->
                                share < k
                                    && Squares.radius(lists.get(c), share) < batch.get(c).square)
                        .boxed()
                        .toList())
            .toList();
    List<List<double[]>> fuller =
        measure(b -> Lists.transform(again.get(b), batch::get), exhaustive(k));
    for (int b = 0; b < banks; b++) {
      for (int i = 0; i < again.get(b).size(); i++) {
        answers.get(b).set(again.get(b).get(i), fuller.get(b).get(i));
      }
    }
    for (int c = 0; c < batch.size(); c++) {
      finish(batch.get(c), merge(answers, c));
    }
  }

  private void finish(Pending pending, double[] list) {
    double score = Score.of(list, k);
    if (score > pending.bound || score == Double.POSITIVE_INFINITY) {
      throw new IllegalStateException("a score exceeds its bound");
    }
    pending.bound = score;
    pending.exact = true;
  }

  /** There is one answer for each bank, so no record counts twice. */
  private double[] merge(List<List<double[]>> answers, int c) {
    double[] list = Squares.NONE;
    for (List<double[]> bank : answers) {
      list = Squares.merge(list, bank.get(c), k);
    }
    return list;
  }

  private static Measure exhaustive(int limit) {
    return Measure.newBuilder().setExhaustive(true).setLimit(limit).build();
  }

  private List<List<double[]>> measure(IntFunction<List<Pending>> batches, Measure kind) {
    List<BankReply> replies =
        exchange.ask(
            b -> {
              var measure = kind.toBuilder();
              for (Pending pending : batches.apply(b)) {
                measure
                    .addCandidates(pending.place)
                    .addSquares(Math.min(pending.square, pending.guess));
                if (pending.salt != 0) {
                  measure.addSalts(pending.salt);
                }
              }
              return measure.getCandidatesCount() == 0
                  ? BankRequest.newBuilder()
                  : BankRequest.newBuilder().setMeasure(measure);
            });
    return IntStream.range(0, banks)
        .mapToObj(
            b ->
                Codec.lists(
                    replies.get(b).getMeasure(), batches.apply(b).size(), kind.getExhaustive()))
        .toList();
  }
}
