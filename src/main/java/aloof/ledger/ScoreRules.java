package aloof.ledger;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import java.util.List;

/** What the ledger demands of a run that scores chosen records. */
public final class ScoreRules {
  /** A gateway runs four at most. The others are for those that its predecessors have left. */
  static final int MAX_RUNNING_A_BANK = 16;

  public static final String NO_ROOM =
      "At most " + MAX_RUNNING_A_BANK + " batches of one bank's scores can be running at once.";

  private ScoreRules() {}

  public static boolean isScore(Question question) {
    return question.getMethod() == Question.Method.SCORE;
  }

  /** Whether it is for scores among the newest records, which need no snapshot of their own. */
  public static boolean takesNewest(Question question) {
    return isScore(question) && question.getSnapshot() == 0;
  }

  static void checkRoom(String bank, History history) {
    if (history.running().stream()
            .filter(run -> isScore(run.getQuestion()) && run.getRequestedBy().equals(bank))
            .count()
        >= MAX_RUNNING_A_BANK) {
      throw new Refusal(NO_ROOM);
    }
  }

  static void checkStart(Question question, String requestedBy, History history) {
    Limits.checkQuestion(question.getTop(), question.getNeighbors());
    Limits.checkScores(question.getTop());
    if (question.hasWindow() || question.getPerBank() != 0 || question.getCold()) {

      throw new Refusal(
          "A single score takes only a snapshot, a number of neighbors and their time.");
    }
    boolean covered =
        history
            .snapshot(question.getSnapshot())
            .map(snapshot -> snapshot.getBanksList().contains(requestedBy))
            .orElse(true);
    if (requestedBy.equals(Ledger.OPERATOR) || !covered) {
      throw new Refusal(
          "Only a record's own bank can ask for its score, on a snapshot that holds it.");
    }
  }

  static void checkEnd(
      RunRecord run, SnapshotRecord snapshot, Members members, List<Double> scores) {
    if (run.getQuestion().getMethod() != Question.Method.SCORE
        || scores.size() > run.getQuestion().getTop()
        || !scores.stream().allMatch(score -> Double.isFinite(score) && score >= 0)) {
      throw new Refusal(
          "The ledger refused the score because its run asks for none, or it is not a distance sum.");
    }
    if (snapshot.getState() != SnapshotRecord.State.READY
        || !snapshot.getReason().isEmpty()
        || !members.names().containsAll(snapshot.getBanksList())) {
      throw new Refusal("The ledger refused the score because its snapshot can't be run.");
    }
  }
}
