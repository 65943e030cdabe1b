package aloof.solve.consortium;

import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.protocol.Histogram;
import java.util.List;
import java.util.function.DoubleToLongFunction;
import java.util.function.DoubleUnaryOperator;

/** Sizes the waves of audits and of the classic method, which expect nothing of their scores. */
final class Rounds {
  private Rounds() {}

  /** Each of an audit's waves reads all records, so one has room for the entries of all lists. */
  static int size(Question question, int missing, int banks) {
    int top = question.getTop();
    if (question.getMethod() == Question.Method.AUDIT) {
      return top + banks * question.getPerBank();
    }
    int size = question.getBatch() > 0 ? question.getBatch() : Math.clamp(top, 100, 1000);
    // Until there is a cut-off, every record is open.
    return missing == 0 ? size : Math.min(size, missing + top / 4);
  }

  /** How many each bank sends: the highest bounds of all, and a tie in proportion. */
  static int[] divide(Question question, Wave.Builder wave, List<WaveReport> counts) {
    List<DoubleToLongFunction> ready =
        counts.stream().map(report -> Histogram.from(report.getReady())).toList();
    DoubleUnaryOperator all =
        bound -> (double) ready.stream().mapToLong(bank -> bank.applyAsLong(bound)).sum();
    // An audit's sample waits while any record reaches the list's last score.
    double floor = question.getAudit().getFloor();
    double least =
        Math.max(
            Histogram.highestWith(wave.getWidth(), all), all.applyAsDouble(floor) > 0 ? floor : 0);
    double above = Histogram.bound(Histogram.bin(least) + 1);
    long room = wave.getWidth() - (long) all.applyAsDouble(above);
    long tied = (long) (all.applyAsDouble(least) - all.applyAsDouble(above));
    int[] shares = new int[ready.size()];
    for (int bank = 0; bank < shares.length; bank++) {
      long over = ready.get(bank).applyAsLong(above);
      long ties = ready.get(bank).applyAsLong(least) - over;
      long taken = ties == 0 ? 0 : Math.min(ties, Math.ceilDiv(room * ties, tied));
      shares[bank] = (int) (over + taken);
      room -= taken;
      tied -= ties;
    }
    return shares;
  }
}
