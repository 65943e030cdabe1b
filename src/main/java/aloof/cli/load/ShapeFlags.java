package aloof.cli.load;

import aloof.model.Refusal;
import aloof.synthetic.BankShares;
import aloof.synthetic.Timeline;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that spread synthetic records over banks and days. */
public class ShapeFlags {
  private static final int DEFAULT_BANKS = 14;

  @Option(names = "--banks", paramLabel = "B", description = "Default: 14.")
  @Nullable Integer banks;

  @Option(names = "--uneven", description = "Make each bank smaller than the one before.")
  boolean uneven;

  @Option(
      names = "--weights",
      split = ",",
      paramLabel = "W",
      description = "Each bank's size, in proportion to the others, such as 60,24,12.")
  @Nullable List<Integer> weights;

  @Option(
      names = "--days",
      paramLabel = "D",
      description = "The days that the records span. Each night replaces one. Default: 100.")
  @Nullable Integer days;

  public boolean anyGiven() {
    return banks != null || uneven || weights != null || days != null;
  }

  public BankShares shares() {
    return shares(BankShares.of(DEFAULT_BANKS, false));
  }

  /** {@code usual} stands in for what the options leave open. */
  public BankShares shares(BankShares usual) {
    if (weights == null) {
      int count = Objects.requireNonNullElse(banks, usual.weights().size());
      return uneven || count != usual.weights().size() ? BankShares.of(count, uneven) : usual;
    }
    if (uneven) {
      throw new Refusal("Give --uneven or --weights, not both.");
    }
    if (banks != null && banks != weights.size()) {
      throw new Refusal("--weights has %d numbers, for %d banks.".formatted(weights.size(), banks));
    }
    return new BankShares(weights);
  }

  public Timeline timeline() {
    return new Timeline(Objects.requireNonNullElse(days, Timeline.DEFAULT_DAYS));
  }
}
