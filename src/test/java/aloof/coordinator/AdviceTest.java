package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ledger.History;
import aloof.ledger.StandingQuestions;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.raft.MemoryFiles;
import org.junit.jupiter.api.Test;

/** A member is told nothing that it has done already, or that the banks would decline. */
class AdviceTest {
  private final History history = new History(new MemoryFiles());
  private final RunRecord run =
      RunRecord.newBuilder()
          .setRequestedBy("b")
          .setOwnSnapshot(true)
          .setQuestion(
              StandingQuestions.ask(history.standing().getFirst(), Question.getDefaultInstance()))
          .build();

  @Test
  void onlyTheOperatorCanAskAnotherQuestion() {
    String advice = Advice.allowance("a", RunAccount.getDefaultInstance(), run);
    assertTrue(advice.contains("Ask the operator for one of those"), advice);
  }

  @Test
  void onlyTheOperatorCanUseAGrantBesideASchedule() {
    String advice = Advice.allowance("a", RunAccount.newBuilder().setAgreed(true).build(), run);
    assertTrue(advice.contains("only the consortium's operator"), advice);
  }

  @Test
  void aBatchOfScoresMayBeTooLargeThoughNoneIsUsed() {
    RunRecord batch =
        run.toBuilder()
            .setQuestion(Question.newBuilder().setMethod(Question.Method.SCORE).setTop(200))
            .build();
    String advice = Advice.declined("a", RunAccount.Rule.SCORES_USED, batch, history);
    assertTrue(advice.contains("200 more") && advice.contains("Ask for fewer"), advice);
  }

  @Test
  void aRunThatNamedNoSnapshotCanLeaveNoneOut() {
    String advice = Advice.declined("a", RunAccount.Rule.STANDING_ONLY, run, history);
    assertTrue(advice.contains("wait until its window has ended"), advice);
  }
}
