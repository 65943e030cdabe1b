package aloof.solve.bank;

import aloof.model.Entry;
import aloof.solve.bank.Evidence.Sampled;
import aloof.solve.protocol.Bounded;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The last test before a bank gives up: it has a few of its open sampled records scored. The
 * forecast supposes that the records to come score no better than the last ones did. That is false
 * where the first candidates were isolated only at home, and the true outliers are still waiting.
 */
final class SpotCheck {
  private static final int SIZE = 40;

  /** What to report if the check bears the forecast out. */
  final String reason;

  private final BankView view;
  private final Evidence evidence;
  private final double cutoff;
  private final List<Sampled> chosen;

  /**
   * Chooses evenly among the {@code due} best of the open records, those that the budget would
   * reach. {@code cutoff} is the highest that the forecast allowed for.
   */
  SpotCheck(
      BankView view,
      Evidence evidence,
      List<Sampled> open,
      double due,
      double cutoff,
      String reason) {
    this.view = view;
    this.evidence = evidence;
    this.cutoff = cutoff;
    this.reason = reason;
    List<Sampled> best =
        open.stream()
            .sorted(Comparator.comparingDouble(Sampled::bound).reversed())
            .limit((long) Math.max(SIZE, due))
            .toList();
    int size = Math.min(SIZE, best.size());
    chosen = IntStream.range(0, size).mapToObj(i -> best.get(i * best.size() / size)).toList();
  }

  private Stream<Sampled> waiting() {
    return chosen.stream()
        .filter(
            record ->
                evidence.verdict(record.id()).isEmpty()
                    && !view.cutoff().settles(new Entry(view.bank(), record.id(), record.bound())));
  }

  List<Bounded> nominees() {
    return waiting()
        .map(record -> new Bounded(record.id(), record.point(), Double.POSITIVE_INFINITY))
        .toList();
  }

  boolean finished() {
    return waiting().findAny().isEmpty();
  }

  /** Whether the forecast stands. One high score may be chance. */
  boolean confirms() {
    return view.cutoff().score() <= cutoff
        && chosen.stream()
                .filter(record -> evidence.verdict(record.id()).orElse(0) > cutoff)
                .count()
            <= 1;
  }
}
