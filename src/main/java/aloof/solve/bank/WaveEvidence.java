package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.solve.protocol.Judged;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.OptionalDouble;

/** From the candidates that have been shown to all banks. For one thread at a time. */
final class WaveEvidence implements Evidence {
  private final BankView view;
  private final Contenders contenders;
  private final HomeLadder home;
  private final Centers centers;
  private final Published published;

  /** They are not among the contenders, whose shards answer for them. */
  private List<Contender> sample = List.of();

  WaveEvidence(
      BankView view, Contenders contenders, HomeLadder home, Centers centers, Published published) {
    this.view = view;
    this.contenders = contenders;
    this.home = home;
    this.centers = centers;
    this.published = published;
  }

  @Override
  public Judged verdicts() {
    published.catchUp();
    return published;
  }

  @Override
  public OptionalDouble verdict(RecordId id) {
    return contenders.find(id).filter(one -> one.judged).stream()
        .mapToDouble(one -> one.bound)
        .findFirst();
  }

  @Override
  public List<double[]> sample() {
    return Lists.transform(sample, one -> one.point);
  }

  @Override
  public List<Sampled> open() {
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
