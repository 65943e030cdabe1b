package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.SchemaKeeper;
import aloof.ledger.RunResult;
import aloof.model.Schema;
import aloof.proto.AdmitBank;
import aloof.proto.ChangeSettings;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SchemaRequest;
import aloof.sim.World.Site;
import aloof.storage.load.Load;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a bank's auditors change the schema under which it loads and answers. */
class AgreedSchemaTest {
  private static final Schema FIRST = Schema.numbered(40, false);
  private static final Schema SECOND = Schema.numbered(39, false);
  private static final Schema THIRD = Schema.numbered(38, false);

  private final Line line = new Line(1, Question.Method.LADDER);
  private final List<Site> all = line.world.sites;
  private final Site bank = line.bank();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreOfTheLedgerTakesNoVersionBackFromTheLoads(boolean repeated) {
    line.list();
    SimRaft.Saved backup = line.world.ledger.backUp();
    putInForce(2, SECOND, all);
    new LostHub(line.trial, new Disasters(line.trial, bank)).loseAndRestore(backup);
    change(ChangeSettings.newBuilder().setResume(true));
    assertEquals(SECOND, ofLoads());

    if (repeated) {
      putInForce(2, THIRD, all);
    } else {
      agree(bank, 1);
    }
    assertEquals(repeated ? THIRD : FIRST, ofLoads());
  }

  @Test
  void noPolicyAgreesToAnOlderVersionThatTheBackupHadAnnounced() {
    line.list();
    change(ChangeSettings.newBuilder().setSchema(SECOND.toMessage()));
    SimRaft.Saved backup = line.world.ledger.backUp();
    for (Schema next : List.of(SECOND, THIRD)) {
      line.perform(() -> new SchemaChanges(line.world, line.trial.analyst).putInForce(next));
      line.sim.runFor(Duration.ofMinutes(1));
    }
    new LostHub(line.trial, new Disasters(line.trial, bank)).loseAndRestore(backup);
    assertEquals(THIRD, ofLoads());
  }

  @Test
  void aBankThatIsAddedAgainAnswersUnderNoVersionThatItHasMissed() {
    putInForce(2, SECOND, all.subList(1, 3));
    change(ChangeSettings.newBuilder().setRemove(bank.name));
    admit();
    RunRecord declined = outcome(line.start(Analyst.LONG_DEADLINE)).run();
    assertTrue(declined.getReason().startsWith(bank.name + " has not agreed"), declined::toString);
    assertEquals(0, declined.getTally().getBanks(0).getDisclosedRecords());
    assertEquals(FIRST, ofLoads());

    putInForce(3, THIRD, all);
    assertEquals(Line.LEADERS, line.list());
    assertFalse(commitsAgain(declined));
  }

  @Test
  void itsAuditorsMayAgreeLate() {
    change(ChangeSettings.newBuilder().setRemove(bank.name));
    putInForce(2, SECOND, all.subList(1, 3));
    admit();
    agree(bank, 2);
    assertEquals(SECOND, ofLoads());
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    assertEquals(Line.LEADERS, line.list(run));

    putInForce(3, THIRD, all);
    assertTrue(commitsAgain(run));
  }

  @Test
  void whatItHadAgreedToBeforeItLeftStands() {
    putInForce(2, SECOND, all);
    change(ChangeSettings.newBuilder().setRemove(bank.name));
    admit();
    assertEquals(Line.LEADERS, line.list());
  }

  private boolean commitsAgain(RunRecord run) {
    Question again = run.getQuestion().toBuilder().clearRun().build();
    return outcome(line.obtain(() -> line.trial.analyst.start(again, Analyst.LONG_DEADLINE)))
        .committed();
  }

  private RunResult outcome(RunRecord run) {
    return line.obtain(() -> line.trial.analyst.client().await(run, _ -> {}));
  }

  private void admit() {
    change(ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName(bank.name)));
  }

  private void putInForce(int version, Schema schema, List<Site> agreeing) {
    change(ChangeSettings.newBuilder().setSchema(schema.toMessage()));
    agreeing.forEach(site -> agree(site, version));
    line.sim.runFor(Duration.ofSeconds(20));
  }

  private void agree(Site site, int version) {
    SimProcess auditor = line.sim.process("auditor");
    var request = SchemaRequest.newBuilder().setAgree(version).build();
    var answer = auditor.fork("agree", () -> site.askAsAuditor(auditor, SchemaKeeper.ASK, request));
    assertTrue(line.sim.runUntil(answer::isDone, Duration.ofMinutes(1)));
    var _ = answer.join();
  }

  private void change(ChangeSettings.Builder word) {
    line.perform(() -> line.trial.analyst.membership.commit(word));
    line.sim.runFor(Duration.ofSeconds(20));
  }

  private Schema ofLoads() {
    SimProcess loader = line.sim.process(bank.clientName());
    var schema =
        loader.fork(
            "begin a load",
            () -> {
              try (Load load = bank.client(loader).load("at " + line.sim.nanos())) {
                return load.schema();
              }
            });
    assertTrue(line.sim.runUntil(schema::isDone, Duration.ofMinutes(1)));
    return schema.join();
  }
}
