package aloof.gateway.privacy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.testing.KnownBug;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bank with a cap of 100 has lost runs, the first of which ended with 30 records under way. */
class LostEntriesTest {
  private TestBank bank;

  @BeforeEach
  void start(@TempDir Path dir) {
    bank = new TestBank(dir.resolve("index"));
    bank.set(Policy.Edit.ofCap(100L));
  }

  private void end(long run, long disclosed, long inDay) {
    RunRecord.Builder ended =
        bank.history.run(run).orElseThrow().toBuilder()
            .setStatus(RunRecord.Status.INCOMPLETE)
            .setEndedAt(bank.now().toEpochMilli());
    ended
        .getTallyBuilder()
        .getBanksBuilder(0)
        .setDisclosedRecords(disclosed)
        .setRecordsInDay(inDay);
    bank.history.change(ended);
    bank.pass(Duration.ofHours(1));
  }

  private void lostRun(long disclosed, long inDay) {
    end(bank.run("operator"), disclosed, inDay);
  }

  private void loggedRun(long disclosed, long inDay) {
    long run = bank.run("operator");
    assertEquals(disclosed, bank.record(run, LongStream.range(0, disclosed).toArray()));
    end(run, disclosed, inDay);
  }

  private long room() {
    long run = bank.run("operator");
    return bank.privacy.limits().room(run, TestBank.RECORDS).fresh();
  }

  @Test
  void aBatchThatNoTallyHasIsCountedByTheNextRun() {
    lostRun(40, 40);
    lostRun(5, 75);
    assertEquals(25, room());
    bank.pass(Duration.ofDays(1));
    assertEquals(100, room());
  }

  @Test
  void alsoIfThatRunDisclosedNothing() {
    lostRun(40, 40);
    lostRun(0, 70);
    assertEquals(30, room());
  }

  @Test
  @KnownBug("limits-K10-last-batch-counts-nowhere")
  void alsoIfTheLossCameBeforeAnyOtherRun() {
    ByteString backup = bank.machine.save();
    long run = bank.run("operator");
    assertEquals(70, bank.draw(run, 70));
    end(run, 40, 40);
    bank.restart();
    bank.machine.restore(backup);
    assertEquals(30, room());
  }

  @Test
  void runsAfterTheLossAreNotCountedTwice() {
    lostRun(40, 40);
    lostRun(0, 70);
    loggedRun(10, 80);
    loggedRun(0, 80);
    assertEquals(20, room());
  }

  @Test
  void alsoAfterABackupOfTheSameDay() {
    loggedRun(10, 10);
    lostRun(40, 50);
    lostRun(5, 85);
    assertEquals(15, room());
  }

  @Test
  void loggedRecordsThatHaveAgedOutDontComeBackAsLost() {
    loggedRun(50, 50);
    loggedRun(1, 50);
    lostRun(5, 55);
    bank.pass(Duration.ofHours(21).plusMinutes(30));
    assertEquals(94, room());
  }

  @Test
  void aRunThatEndsWithLostEntriesCountsAgainstOneThatHasBegun() {
    long lost = bank.run("operator");
    long next = bank.alongside("operator", Question.newBuilder()).getQuestion().getRun();
    assertEquals(1, bank.record(next, -1));
    bank.end(lost, 70, 0);
    assertEquals(29, bank.record(next, LongStream.range(0, 100).toArray()));
  }

  @Test
  void thePointsOfALostRunCountHoweverItEnded() {
    bank.set("{'points': 1000}");
    bank.end(bank.run("operator"), 0, 600);
    long refused = bank.run("operator");
    assertTrue(bank.privacy.limits().chargePoints(refused, 401).isPresent());
    bank.end(refused, 0, 401);
    bank.restart();
    assertEquals(Optional.empty(), bank.privacy.limits().chargePoints(bank.run("operator"), 400));
  }
}
