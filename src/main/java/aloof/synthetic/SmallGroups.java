package aloof.synthetic;

import java.util.Locale;

/** Groups of a fixed size that take the place of some ordinary records. */
interface SmallGroups {
  /** Draws the record in this seat if it belongs to a group, and says whether it does. */
  boolean draw(int bank, long seat, SplitMix dice, float[] into);

  long count();

  /** One sentence with the counts against which a run's disclosure is judged. */
  String summary();

  /** The summary of groups of equal records, with single ones around them that tie. */
  static String ofTies(int groups, int tied, int leaders) {
    return String.format(
        Locale.ROOT,
        "%,d groups of equal records; %,d records tie, behind %,d others",
        groups,
        tied,
        leaders);
  }
}
