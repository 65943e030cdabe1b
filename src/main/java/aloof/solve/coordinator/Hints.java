package aloof.solve.coordinator;

import aloof.model.Entry;
import aloof.proto.Question;
import java.util.List;
import java.util.Map;

/**
 * What the last run of a question suggests for the next. These are guesses, and only order the
 * work: a wrong one costs time.
 *
 * @param floor a little under the list's last score, and likely under the next cut-off
 * @param squares by a candidate's salt, a squared radius that likely holds its k neighbors
 */
record Hints(double floor, Map<Long, Double> squares) {
  static final Hints NONE = new Hints(0, Map.of());

  /** When 2% of a list of 1,000 change, its cut-off moves by about six places. This allows 20. */
  private static final int ENTRIES_A_PLACE = 50;

  /** A window's list is all new each night, which moves it by about 45 places. This allows 125. */
  private static final int WINDOW_ENTRIES_A_PLACE = 8;

  /**
   * An audit expects the list that it checks. Without this floor, its random sample would fill the
   * first batch before there is a cut-off.
   */
  static Hints ofAudit(Question question) {
    return new Hints(question.getAudit().getFloor(), Map.of());
  }

  static Hints of(Question question, List<Entry> list, Map<Long, Double> squares) {
    if (list.isEmpty()) {
      return NONE;
    }
    int places = list.size() / (question.hasWindow() ? WINDOW_ENTRIES_A_PLACE : ENTRIES_A_PLACE);

    double cutoff = list.getLast().score();
    double higher = list.get(list.size() - 1 - places).score();
    return new Hints(Math.max(0, cutoff - (higher - cutoff)), squares);
  }
}
