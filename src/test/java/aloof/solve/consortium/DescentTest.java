package aloof.solve.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Sealed;
import aloof.proto.SurveyReply;
import aloof.solve.protocol.CandidateLog;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class DescentTest {
  private static final int TOP = 1000;
  private static final double GUESS = 980;

  private final BankLine bank = new BankLine(0, 0, null);
  private final Descent descent =
      new Descent(new Standings(TOP, List.of("bank"), null), List.of(bank), true);
  private final GroupTurns turns = new GroupTurns();

  private static Pending candidate(double bound, boolean group) {
    var candidate = new CandidateLog.Candidate(new double[1], 0, 0, ByteString.EMPTY, group, true);
    return new Pending(0, candidate, Sealed.getDefaultInstance(), 1, 1, bound);
  }

  private Pending disclose(double bound) {
    Pending pending = candidate(bound, false);
    descent.disclosed(pending);
    return pending;
  }

  private void judge(Pending pending) {
    pending.judged = true;
    descent.judged(pending, true);
    pending.counted = pending.bound;
  }

  @Test
  void theFloorStaysAtItsGuessUntilAllOverItIsJudged() {
    descent.beginAt(GUESS);
    for (int rank = 0; rank < 985; rank++) {
      judge(disclose(2000 - rank));
    }
    Pending last = disclose(1500);
    bank.survey =
        SurveyReply.newBuilder().setResting(true).setFrontier(-1).setHighest(GUESS - 1).build();
    descent.plan(-1, turns, false);
    assertEquals(GUESS, descent.floor());

    judge(last);
    descent.plan(-1, turns, false);
    assertTrue(descent.floor() < GUESS);
  }

  @Test
  void theGuessIsTheLevelUntilThereIsAPrediction() {
    descent.beginAt(GUESS);
    descent.plan(-1, turns, false);
    assertEquals(GUESS, descent.level());
  }

  @Test
  void loneRecordsWaitOnlyForMoreThanAHandfulOfGroups() {
    int handful = descent.handful();
    turns.next(List.of(bank), _ -> handful, TOP, 1, handful);
    assertTrue(turns.goOn());
    turns.next(List.of(bank), _ -> handful - 1, TOP, 1, handful);
    assertFalse(turns.goOn());
  }

  @Test
  void aFewGroupsDoNotGoFirstAfterTheLastListHasExpired() {
    turns.follow(TOP);
    for (int groups = 1; groups <= TOP; groups++) {
      turns.disclosed();
      turns.observe(candidate(100, true), 1);
      turns.review();
      assertEquals(groups > 125, turns.goFirst());
    }
  }
}
