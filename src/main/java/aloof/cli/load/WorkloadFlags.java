package aloof.cli.load;

import aloof.model.Refusal;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Timeline;
import aloof.synthetic.Workload;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that fix a synthetic data set, and a part of it. */
public class WorkloadFlags extends ShapeFlags {
  public static final String NAMES =
      "payments, cards, planted, gauss, uniform, duplicates, one-hot, timestamp, tiny-bank, segments,"
          + " niches, groups, visitors, copies, plans, cube, burst, vectors-128 or vectors-256.";
  private static final Pattern SLICE = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  @Option(
      names = "--records",
      required = true,
      paramLabel = "N",
      description = "Records over all banks.")
  long records;

  @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
  long seed = 1;

  @Option(
      names = "--slice",
      paramLabel = "I/M",
      description = "Only part I, from 1 to M, of M equal parts of a bank.")
  String slice = "1/1";

  @Option(
      names = "--night",
      paramLabel = "N",
      description =
          "Each night after the first adds a day's records, which drift, and drops the oldest day's. Default: 1.")
  @Nullable Integer night;

  @Option(names = "--next-night", description = "Short for --night 2.")
  boolean nextNight;

  int night() {
    if (night == null) {
      return nextNight ? 2 : 1;
    }
    if (nextNight) {
      throw new Refusal("Give --night or --next-night, not both.");
    }
    return Timeline.checkNight(night);
  }

  Generator generator(String workload) {
    return new Generator(Workload.named(workload), seed, records, shares(), timeline());
  }

  Slice slice(Generator data, String bank) {
    Matcher parts = SLICE.matcher(slice);
    if (!parts.matches()) {
      throw new Refusal("A slice is I/M, with I from 1 to M.");
    }
    for (int at = 0; at < data.banks(); at++) {
      if (Generator.bankName(at).equals(bank)) {
        return new Slice(
            data, at, Integer.parseInt(parts.group(1)) - 1, Integer.parseInt(parts.group(2)));
      }
    }
    throw new Refusal(
        "The generated banks are bank-01 to %s, not '%s'."
            .formatted(Generator.bankName(data.banks() - 1), bank));
  }
}
