package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.solve.protocol.Judged;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.OptionalDouble;

/**
 * What a {@link Forecast} goes by: the verdicts that have been shown to all banks, and a random
 * sample of the bank's records. For one thread at a time.
 */
final class Evidence {
  /**
   * A sampled record, and its nearest known squares.
   *
   * @param group how many of the bank's records are in its tight group, or 1
   */
  record Sampled(RecordId id, double[] point, double bound, double[] neighbors, int group) {}

  private static final int SAMPLE = 6000;

  private final BankView view;
  private final Contenders contenders;
  private final HomeLadder home;
  private final Centers centers;
  private final Published published;

  /** They are not among the contenders, whose shards answer for them. */
  private List<Contender> sample = List.of();

  Evidence(
      BankView view, Contenders contenders, HomeLadder home, Centers centers, Published published) {
    this.view = view;
    this.contenders = contenders;
    this.home = home;
    this.centers = centers;
    this.published = published;
  }

  Judged verdicts() {
    published.catchUp();
    return published;
  }

  /** The lowest on one of the bank's records. */
  OptionalDouble verdict(RecordId id) {
    return contenders.find(id).filter(one -> one.judged).stream()
        .mapToDouble(one -> one.bound)
        .findFirst();
  }

  /** The values of the whole sample. None until the first call of {@link #open}. */
  List<double[]> sample() {
    return Lists.transform(sample, one -> one.point);
  }

  /** Those of the sample that no verdict so far has settled. */
  List<Sampled> open() {
    if (sample.isEmpty()) {
      sample = view.sample(SAMPLE, 0).stream().map(Contender::new).toList();
    }
    home.finish(sample, this::isOpen);
    List<Contender> open = sample.stream().filter(this::isOpen).toList();
    centers.meet(open);
    published.meet(open);
    int k = view.k();
    return open.stream()
        .filter(this::isOpen)
        .map(one -> new Sampled(one.id, one.point, one.bound, one.neighbors(k), one.groupSize(k)))
        .toList();
  }

  private boolean isOpen(Contender one) {
    return !contenders.isSettled(one) && verdict(one.id).isEmpty();
  }
}
