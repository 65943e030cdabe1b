package aloof.cli;

import aloof.model.Refusal;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Workload;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The options that fix a synthetic data set, and a part of it. */
class WorkloadFlags {
  static final String NAMES =
      "cards, planted, gauss, uniform, duplicates, one-hot, timestamp, tiny-bank, segments,"
          + " niches or copies.";
  private static final Pattern SLICE = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  @Option(
      names = "--records",
      required = true,
      paramLabel = "N",
      description = "Records over all banks.")
  long records;

  @Option(names = "--banks", paramLabel = "B", description = "Default: 14.")
  int banks = 14;

  @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
  long seed = 1;

  @Option(names = "--uneven", description = "Make each bank smaller than the one before.")
  boolean uneven;

  @Option(
      names = "--slice",
      paramLabel = "I/M",
      description = "Only part I, from 1 to M, of M equal parts of a bank.")
  String slice = "1/1";

  @Option(
      names = "--next-night",
      description = "The second night: 2%% of the records are deleted and 2%% are new.")
  boolean nextNight;

  Generator generator(String workload) {
    return new Generator(Workload.named(workload), seed, records, banks, uneven);
  }

  Slice slice(Generator data, String bank) {
    Matcher parts = SLICE.matcher(slice);
    if (!parts.matches()) {
      throw new Refusal("A slice is I/M, with I from 1 to M.");
    }
    for (int at = 0; at < banks; at++) {
      if (Generator.bankName(at).equals(bank)) {
        return new Slice(
            data, at, Integer.parseInt(parts.group(1)) - 1, Integer.parseInt(parts.group(2)));
      }
    }
    throw new Refusal(
        "The generated banks are bank-01 to %s, not '%s'."
            .formatted(Generator.bankName(banks - 1), bank));
  }
}
