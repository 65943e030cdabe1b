package aloof.synthetic;

import aloof.model.Refusal;
import java.util.List;
import java.util.stream.IntStream;

/** The banks' sizes, in proportion to each other. */
public record BankShares(List<Integer> weights) {
  /** The weights' sum, times the most records that there can be, must fit in a long. */
  private static final int MAX_TOTAL = 1_000_000;

  public BankShares {
    weights = List.copyOf(weights);
    checkBanks(weights.size());
    if (weights.stream().anyMatch(weight -> weight < 1)
        || weights.stream().mapToLong(weight -> weight).sum() > MAX_TOTAL) {
      throw new Refusal(
          "The banks' weights must be at least 1 each, and at most 1,000,000 in all.");
    }
  }

  /** With {@code uneven}, bank b's size is proportional to 1 / (b + 3). */
  public static BankShares of(int banks, boolean uneven) {
    checkBanks(banks);
    return new BankShares(
        IntStream.range(0, banks).mapToObj(bank -> uneven ? 100_000 / (bank + 3) : 1).toList());
  }

  private static void checkBanks(int banks) {
    if (banks < 1 || banks > CustomerGroups.COUNT) {
      throw new Refusal("The number of banks must be between 1 and 300, not " + banks + ".");
    }
  }
}
