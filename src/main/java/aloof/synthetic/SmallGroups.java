package aloof.synthetic;

/** Groups of a fixed size that take the place of some ordinary records. */
interface SmallGroups {
  /** Draws the row's record if it belongs to a group, and says whether it does. */
  boolean draw(int bank, long row, SplitMix dice, float[] into);

  long count();

  /** One sentence with the counts against which a run's disclosure is judged. */
  String summary();
}
