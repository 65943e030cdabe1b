package aloof.gateway.privacy;

import static aloof.gateway.privacy.TestBank.RECORDS;
import static aloof.gateway.privacy.TestBank.ids;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.solve.bank.DisclosureLog.Candidate;
import aloof.solve.bank.DisclosureLog.Room;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunLimitsTest {
  private TestBank bank;

  @BeforeEach
  void start(@TempDir Path dir) {
    bank = new TestBank(dir.resolve("index"));
  }

  private void cap(long records) {
    bank.set(Policy.Edit.ofCap(records));
  }

  private Room room(long run) {
    return bank.privacy.limits().room(run, RECORDS);
  }

  @Test
  void theCapHoldsOverAllRunsOfADayAndACountedRecordIsFree() {
    cap(3);
    long first = bank.run("operator");
    assertEquals(3, bank.record(first, 1, 2, 1));
    bank.restart();
    bank.pass(Duration.ofHours(23));
    long second = bank.run("b");
    assertEquals(new Room(1, 3, "its disclosure cap of 3 records in 24 hours"), room(second));
    assertTrue(bank.privacy.limits().isFree(second, RecordId.of(2)));
    assertFalse(bank.privacy.limits().isFree(second, RecordId.of(3)));
    assertEquals(2, bank.record(second, 3, 2, 4, 1));
    assertEquals(ids(3, 2), bank.privacy.limits().ids(second));

    // Record 1 has aged out. Record 2 left again, and so still counts.
    bank.pass(Duration.ofHours(2));
    assertEquals(1, bank.record(bank.run("b"), 5, 6));
  }

  @Test
  void noSpanOfADayEverHoldsMoreThanTheCapAndNothingIsHeldBackNeedlessly() {
    cap(20);
    Random random = new Random(1);
    List<Map.Entry<Instant, Long>> left = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      bank.pass(Duration.ofMinutes(random.nextInt(400)));
      if (random.nextInt(20) == 0) {
        bank.restart();
      }
      Set<Long> inDay = new HashSet<>();
      left.stream()
          .filter(e -> e.getKey().isAfter(bank.now().minus(Duration.ofDays(1))))
          .forEach(e -> inDay.add(e.getValue()));
      long[] asked = random.longs(random.nextInt(12), 0, 40).toArray();
      int allowed = 0;
      while (allowed < asked.length && (inDay.contains(asked[allowed]) || inDay.size() < 20)) {
        inDay.add(asked[allowed]);
        left.add(Map.entry(bank.now(), asked[allowed++]));
      }
      assertEquals(allowed, bank.record(bank.run("operator"), asked), "step " + step);
    }
  }

  /** Lets record 7 leave with these values in a run of these members. Was it new? */
  private boolean leavesAsNew(List<String> members, double... values) {
    bank.members = members;
    long run = bank.run("operator");
    RunLimits limits = bank.privacy.limits();
    Candidate candidate = Candidate.of(RecordId.of(7), values);
    boolean isNew = limits.isNew(run, candidate.id(), candidate.fingerprint());
    assertEquals(1, limits.record(run, List.of(candidate), RECORDS));
    assertEquals(isNew, limits.isNew(run, candidate.id(), candidate.fingerprint()));
    assertEquals(isNew ? 1 : 0, limits.account(run).getNewRecords());
    assertTrue(limits.isNew(run, RecordId.of(8), candidate.fingerprint()));
    return isNew;
  }

  @Test
  void theSignOfAZeroMakesNoRecordNew() {
    assertTrue(leavesAsNew(List.of("a"), 1, 0.0));
    assertFalse(leavesAsNew(List.of("a"), 1, -0.0));
  }

  @Test
  void aRecordIsNewUnlessItHasLeftWithTheseValuesToAllOfTheseMembers() {
    assertTrue(leavesAsNew(List.of("a", "b"), 1, 2));
    bank.pass(Duration.ofDays(400));
    bank.restart();
    assertFalse(leavesAsNew(List.of("a", "b"), 1, 2));
    assertTrue(leavesAsNew(List.of("a", "b"), 1, 3), "other values");
    assertTrue(leavesAsNew(List.of("a", "b"), 1, 2, 0), "another feature");
    assertFalse(leavesAsNew(List.of("a"), 1, 2), "its first values again, to fewer members");
    assertTrue(leavesAsNew(List.of("a", "c"), 1, 2), "another member");
    assertFalse(leavesAsNew(List.of("a", "b", "c"), 1, 2), "each has had it");
  }

  @Test
  void oneScheduledNightDoesNotCountAgainstTheNext() {
    cap(2);
    long night = bank.run("schedule");
    bank.pass(Duration.ofHours(3));
    assertEquals(2, bank.record(night, 1, 2));
    assertEquals(0, bank.record(bank.run("schedule"), 3), "another question of the same night");
    bank.pass(Duration.ofHours(20));
    assertEquals(0, bank.record(bank.run("operator"), 3));
    assertEquals(2, bank.record(bank.run("schedule"), 3, 4, 1));

    bank.pass(Duration.ofHours(20));
    assertEquals(1, bank.record(bank.run("operator"), 3));
    bank.pass(Duration.ofHours(4));
    assertEquals(1, bank.record(bank.run("schedule"), 5, 6), "the operator's run counts");
  }

  @Test
  void theBudgetHoldsOverThirtyDaysAndCountsWhatLeftBeforeItWasSet() {
    assertEquals(2, bank.record(bank.run("schedule"), 1, 2));
    bank.pass(Duration.ofDays(29));
    bank.set("{'budget': 3}");
    long run = bank.run("schedule");
    assertEquals(2, bank.record(run, 1, 3, 4));
    assertEquals(new Room(0, 3, "its budget of 3 records in 30 days"), room(run));
    assertEquals(3, Policy.Status.of(bank.privacy.report()).recordsIn30Days());
    bank.pass(Duration.ofDays(2));
    assertEquals(1, bank.record(bank.run("schedule"), 4, 5));
  }

  @Test
  void aLoweredCapBindsARepeatedRunAndABatchOnItsWay() {
    assertEquals(3, bank.record(bank.run("operator"), 1, 2, 3));
    bank.meanwhile = () -> cap(1);
    long run = bank.run("operator");
    assertEquals(1, bank.record(run, 1, 2, 3));
    assertEquals(1, bank.privacy.limits().count(run));
  }

  @Test
  void aBatchTakesOneWriteAndARepeatedOneNone() {
    long run = bank.run("operator");
    long[] batch = LongStream.range(0, 50_000).toArray();
    assertEquals(50_000, bank.record(run, batch));
    assertEquals(50_000, bank.record(run, batch));
    assertEquals(Optional.empty(), bank.privacy.limits().chargePoints(run, 1_400_000));
    assertEquals(1, bank.commands.size());
    bank.machine.apply(2, bank.commands.getFirst());
    assertEquals(50_000, bank.privacy.limits().count(run));
    assertEquals(50_000, room(run).fresh());
  }

  @Test
  void theLimitOnForeignPointsHoldsOverRunsAndRestarts() {
    long first = bank.run("operator");
    assertEquals(Optional.empty(), bank.privacy.limits().chargePoints(first, 60));
    bank.privacy.tidy();
    bank.set("{'points': 100}");
    long second = bank.run("operator");
    for (long total : List.of(30L, 40L, 40L, 10L)) {
      bank.restart();
      assertEquals(Optional.empty(), bank.privacy.limits().chargePoints(second, total));
    }
    assertEquals(
        Optional.of("its limit of 100 foreign points in 24 hours"),
        bank.privacy.limits().chargePoints(second, 41));
    assertEquals(100, bank.privacy.report().getPointsInDay());
    bank.pass(Duration.ofHours(24));
    assertEquals(Optional.empty(), bank.privacy.limits().chargePoints(bank.run("operator"), 100));
  }

  @Test
  void askingWhetherPointsFitChargesNone() {
    bank.set("{'points': 30}");
    long run = bank.run("operator");
    assertEquals(
        Optional.of("its limit of 30 foreign points in 24 hours"),
        bank.privacy.limits().limitOnPoints(run, 31));
    assertEquals(Optional.empty(), bank.privacy.limits().limitOnPoints(run, 30));
    assertEquals(0, bank.privacy.report().getPointsInDay());
  }

  /** How many of the records 1 to 3 may leave with this value. */
  private int leaveWith(double value) {
    List<Candidate> candidates =
        ids(1, 2, 3).stream().map(id -> Candidate.of(id, new double[] {value})).toList();
    return bank.privacy.limits().record(bank.run("operator"), candidates, RECORDS);
  }

  @Test
  void aCountedRecordWithNewValuesCountsAgainAgainstTheCapAndTheBudget() {
    bank.set("{'cap': 4, 'budget': 6}");
    assertEquals(3, leaveWith(1));
    assertEquals(3, leaveWith(1));
    assertEquals(1, leaveWith(2));
    bank.restart();
    assertEquals(4, bank.privacy.report().getRecordsInDay());
    bank.pass(Duration.ofDays(1));
    assertEquals(2, leaveWith(3));
  }
}
