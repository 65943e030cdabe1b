package aloof.synthetic;

import aloof.model.Refusal;
import java.util.Arrays;
import java.util.Locale;

/** The kinds of synthetic data. docs/workloads.md describes the main ones. */
public enum Workload {
  CARDS,
  PLANTED,
  /** Independent normals, in which the index can skip nothing. */
  GAUSS,
  /** Scores without a tail. */
  UNIFORM,
  DUPLICATES,
  ONE_HOT,
  /** One raw column rules the distance. */
  TIMESTAMP,
  /** Cards, with at most 2,000 records in bank-01. */
  TINY_BANK,
  /** Each group belongs to one bank, and some of its records lie in others. */
  SEGMENTS,
  /** A tenth lie in tight groups of 70 to 450, which a bank may be unable to judge alone. */
  NICHES,
  COPIES,
  PLANS,
  PAYMENTS,
  /** Niches of every width. */
  GROUPS,
  /** Niches with one to three members in other banks. */
  VISITORS,
  CUBE,
  /**
   * Cards, but on night 3 four fifths of the arrivals of bank-01 differ only slightly, in three
   * features. With older neighbors they can't bound each other.
   */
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
