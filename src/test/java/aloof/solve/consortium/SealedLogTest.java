package aloof.solve.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.DiscloseReply;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.proto.Question.Method;
import aloof.proto.Sealed;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.CandidateLog.Candidate;
import aloof.solve.protocol.CandidateLog.Cursor;
import aloof.solve.protocol.Credit;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SealedLogTest {
  /** So many that a window is short whatever the heap. */
  private static final int FEATURES = 1 << 16;

  private static final Sealed PAIR =
      Sealed.newBuilder()
          .setCount(2)
          .setValues(ByteString.copyFromUtf8("values"))
          .setPrints(ByteString.copyFromUtf8("prints"))
          .build();

  private static void addPair(SealedLog log, int source) {
    var reply = DiscloseReply.newBuilder().setFeatures(FEATURES).addSealed(PAIR);
    for (String token : List.of("a", "b")) {
      reply.addTokens(ByteString.copyFromUtf8(token)).addGroups(false).addFresh(true);
    }
    var _ = log.add(source, reply.build(), c -> 7 + c);
  }

  /** Of the first batch, only one candidate is judged. */
  private static SealedLog overfull(Method method) {
    SealedLog log = new SealedLog(1, method);
    while (log.end().candidates() < CandidateLog.window(FEATURES) + 4) {
      addPair(log, log.end().candidates() / 2 % 2);
    }
    for (int place = 1; place < log.end().candidates(); place++) {
      log.judge(place, 5);
    }
    return log;
  }

  @Test
  void anOldBatchIsDroppedOnceAllOfItIsJudgedAndItsPrintsGoInstead() {
    SealedLog log = overfull(Method.LADDER);
    assertFalse(log.isDropped(1));
    assertTrue(log.isDropped(2));
    News news = log.since(Cursor.START, 1, 3);
    assertEquals(
        List.of(PAIR.toBuilder().clearPrints().build(), PAIR.toBuilder().clearValues().build()),
        news.getSealedList());
    assertEquals(List.of(7L, 8L, 0L, 0L), news.getHandlesList());
    assertEquals(List.of(2, 3), news.getOwnList());
    assertEquals(3, news.getVerdictsCount());
  }

  @Test
  void theClassicMethodDropsNothing() {
    assertFalse(overfull(Method.CLASSIC).isDropped(2));
  }

  /** Later verdicts on the same candidates make the verdicts' parts fall behind. */
  @Test
  void noPartOfALongLogLeavesABankLessCreditThanTheCoordinatorHad() {
    SealedLog log = new SealedLog(1, Method.CLASSIC);
    for (int place = 0; place < 400; place += 2) {
      addPair(log, 0);
      for (int verdict = 0; verdict < 8; verdict++) {
        log.judge(place + verdict % 2, 9 - verdict);
      }
    }
    Credit credit = new Credit(Question.newBuilder().setTop(2).setMethod(Method.LADDER).build(), 1);
    Candidate fresh = Candidate.sealed(0, 0, ByteString.EMPTY, false, true);
    Set<Integer> judged = new HashSet<>();
    for (Cursor has = Cursor.START; !has.covers(log.end()); ) {
      News part = log.since(has, 0, 20);
      part.getFreshList().forEach(_ -> credit.disclosed(fresh));
      CandidateLog.verdicts(part, has).stream()
          .filter(verdict -> judged.add(verdict.place()))
          .forEach(_ -> credit.judged(fresh));
      assertTrue(credit.left() >= 0, "after " + has);
      assertTrue(part.getFreshCount() + part.getVerdictsCount() > 0, "stuck at " + has);
      has =
          new Cursor(
              has.candidates() + part.getFreshCount(), has.verdicts() + part.getVerdictsCount());
    }
  }
}
