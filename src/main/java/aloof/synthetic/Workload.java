package aloof.synthetic;

import aloof.model.Refusal;
import java.util.Arrays;
import java.util.Locale;

/** The kinds of synthetic data. docs/workloads.md describes them. */
public enum Workload {
  CARDS,
  PLANTED,
  GAUSS,
  UNIFORM,
  DUPLICATES,
  ONE_HOT,
  TIMESTAMP,
  TINY_BANK,
  SEGMENTS,
  NICHES,
  COPIES,
  PLANS,
  PAYMENTS,
  GROUPS,
  VISITORS,
  CUBE,
  BURST,
  VECTORS_128,
  VECTORS_256;

  public int features() {
    return switch (this) {
      case VECTORS_128 -> 128;
      case VECTORS_256 -> 256;
      default -> Generator.FEATURES;
    };
  }

  /** The workload with this name on the command line, such as {@code one-hot}. */
  public static Workload named(String name) {
    for (Workload workload : values()) {
      if (workload.toString().equalsIgnoreCase(name)) {
        return workload;
      }
    }
    throw new Refusal(
        "There is no workload '" + name + "'; choose from " + Arrays.toString(values()) + ".");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
