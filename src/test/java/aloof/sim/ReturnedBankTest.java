package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertFalse;

import aloof.gateway.Gateway;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.AdmitBank;
import aloof.proto.ChangeSettings;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.sim.World.Site;
import aloof.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A bank that leaves releases its snapshots, so after its return it must know them as lost. */
class ReturnedBankTest {
  private final Line line = new Line(1, Question.Method.LADDER);
  private final Site bank = line.bank();

  @Test
  void aReleasedSnapshotIsNotWaitedFor() {
    long snapshot = snapshotOfAList();
    leaveAndReturn();
    assertFalse(isWaitedFor(snapshot));
  }

  @Test
  @KnownBug("operator7-restore-replays-old-removal")
  void norIsOneThatARestoredLedgerHadForgotten() {
    SimRaft.Saved backup = line.world.ledger.backUp();
    long snapshot = snapshotOfAList();
    new LostHub(line.trial, new Disasters(line.trial, bank)).loseAndRestore(backup);
    change(ChangeSettings.newBuilder().setResume(true));
    leaveAndReturn();
    assertFalse(isWaitedFor(snapshot));
  }

  private long snapshotOfAList() {
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    line.list(run);
    return run.getQuestion().getSnapshot();
  }

  private void leaveAndReturn() {
    change(ChangeSettings.newBuilder().setRemove(bank.name));
    change(ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName(bank.name)));
  }

  private void change(ChangeSettings.Builder word) {
    line.perform(() -> line.trial.analyst.membership.commit(word));
    line.sim.runFor(Duration.ofMinutes(1));
  }

  /** An export says "Try again" if its snapshot gives no records, and is not known to be lost. */
  private boolean isWaitedFor(long snapshot) {
    Function<Gateway, Boolean> waits =
        gateway -> !isKnownAsLost(gateway, snapshot) && !holds(gateway, snapshot);
    return line.obtain(() -> line.trial.analyst.atAGateway(bank, waits)).orElseThrow();
  }

  private static boolean holds(Gateway gateway, long snapshot) {
    var question = Question.newBuilder().setSnapshot(snapshot).setNeighbors(5).build();
    try {
      return !gateway.explain(question, List.of(RecordId.of(0))).isEmpty();
    } catch (Refusal _) {
      return false;
    }
  }

  private boolean isKnownAsLost(Gateway gateway, long snapshot) {
    return gateway.history().isGone(snapshot)
        || gateway.history().snapshot(snapshot).orElseThrow().getLackedByList().contains(bank.name);
  }
}
