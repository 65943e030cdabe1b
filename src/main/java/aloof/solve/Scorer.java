package aloof.solve;

import aloof.model.Entry;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Measure;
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

    Pending(int place, Candidate.Key key, long salt, double square, double bound) {
      this.salt = salt;
      this.place = place;
      this.key = key;
      this.square = square;
      this.bound = bound;
    }

    Entry entry() {
      return new Entry(key.bank(), key.id(), bound);
    }
  }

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

  void scoreExactly(List<Pending> batch) {
    finish(batch, measure(_ -> batch, exhaustive(k)));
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
    finish(batch, answers);
  }

  private void finish(List<Pending> batch, List<List<double[]>> answers) {
    for (int c = 0; c < batch.size(); c++) {
      double score = Score.of(merge(answers, c), k);
      if (score > batch.get(c).bound || score == Double.POSITIVE_INFINITY) {
        throw new IllegalStateException("a score exceeds its bound");
      }
      batch.get(c).bound = score;
      batch.get(c).exact = true;
    }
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
                measure.addCandidates(pending.place).addSquares(pending.square);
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
