package aloof.gateway.privacy;

import static aloof.gateway.privacy.TestBank.RECORDS;
import static aloof.gateway.privacy.TestBank.ids;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.privacy.ReportRow.ReportPage;
import aloof.ledger.Stored;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CapChange;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureCommand;
import aloof.proto.DisclosureReport;
import aloof.proto.DisclosureState;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisclosuresTest {
  private TestBank bank;

  @BeforeEach
  void start(@TempDir Path dir) {
    bank = new TestBank(dir.resolve("index"));
  }

  /** Each time that an id left, as run and asker. */
  private List<String> departures(long id) {
    return bank.reports().ofId("" + id).getLinesList().stream()
        .map(line -> line.getRun() + " " + line.getAskedBy())
        .toList();
  }

  /** Night n discloses id -1 and 99,999 ids from 60,000 n on, so it overlaps its neighbors. */
  private void nights(int count, long firstId) {
    for (int night = 0; night < count; night++) {
      bank.pass(Duration.ofDays(1));
      long run = bank.run("schedule");
      bank.record(run, -1);
      for (int part = 0; part < 3; part++) {
        long from = firstId + 60_000L * night + 33_333L * part;
        assertEquals(33_333, bank.record(run, LongStream.range(from, from + 33_333).toArray()));
      }
    }
  }

  private void assertFiveNights() {
    assertEquals(340_000, bank.reports().totals().getDistinctRecords());
    assertEquals(5, departures(-1).size());
    assertEquals(List.of("1 schedule", "2 schedule"), departures(60_000));
    assertEquals(List.of("5 schedule"), departures(339_998));
    assertEquals(List.of(), departures(339_999));
    DisclosureReport second = bank.reports().ofRun(2);
    assertEquals(100_000, second.getLinesCount());
    assertEquals("60000", second.getLines(1).getId());
  }

  @Test
  void aLargeLogLivesOnDiskAndStillAnswers() {
    nights(5, 0);
    assertTrue(bank.machine.save().size() < 1_100_000);
    assertFiveNights();
    bank.restart();
    assertFiveNights();
    assertEquals(0, bank.record(bank.run("operator"), 1), "the last day is read back");
  }

  private ReportPage page(@Nullable String since, @Nullable String until, String after) {
    return ReportPage.of(bank.reports().dated(ReportRow.period(since, until, after)));
  }

  @Test
  void aCursorCopiesEachEntryOnceAndWaitsForARunningRun() {
    nights(3, 0);
    bank.privacy.limits().identify(3, List.of(RecordId.of(-1).bytes()));
    List<ReportRow> copied = new ArrayList<>();
    ReportPage page = page(null, null, "");
    for (copied.addAll(page.disclosures()); page.more(); copied.addAll(page.disclosures())) {
      page = page(null, null, page.cursor());
    }
    assertEquals(
        200_000, copied.stream().map(row -> row.run() + " " + row.id()).distinct().count());
    assertEquals(200_000, copied.size());
    assertEquals("3", page.running());

    // The run ends without a list, and its id has left all the same.
    bank.run("operator");
    bank.restart();
    List<ReportRow> rest = page(null, null, page.cursor()).disclosures();
    assertEquals(
        List.of("-1"), rest.stream().filter(ReportRow::idLeft).map(ReportRow::id).toList());
    assertEquals(List.of(false, true), List.of(rest.getFirst().isNew(), rest.getLast().isNew()));
    assertEquals(
        Set.of("2"),
        Set.copyOf(
            Lists.transform(page("2030-01-03", "2030-01-04", "").disclosures(), ReportRow::run)));
  }

  @Test
  void aReportGoesPastARunWhoseTimeIsOverThoughNobodyHasSaidSo() {
    bank.record(bank.run("operator"), 1);
    bank.pass(TestBank.DEADLINE);
    assertEquals("1", page(null, null, "").running());
    bank.pass(Duration.ofMinutes(6));
    assertEquals(1, page(null, null, "").disclosures().size());
  }

  /** All ids that tie the cut-off are asked for at once. */
  @Test
  void manyLongIdsLeaveInEntriesThatRaftTakes() {
    long run = bank.run("operator");
    bank.record(run, 1);
    List<ByteString> ids =
        LongStream.range(0, 200_000)
            .mapToObj(id -> ByteString.copyFromUtf8("%064d".formatted(id)))
            .toList();
    int before = bank.commands.size();
    bank.privacy.limits().identify(run, ids);
    List<ByteString> entries = bank.commands.subList(before, bank.commands.size());
    assertTrue(entries.stream().allMatch(entry -> entry.size() < 12 << 20));
    assertEquals(
        ids,
        entries.stream()
            .map(entry -> Stored.parse(DisclosureCommand.parser(), entry))
            .flatMap(command -> command.getBatch().getIdentifiedList().stream())
            .toList());
  }

  @Test
  void aCursorIntoALostLogIsRefused() {
    ByteString backup = bank.machine.save();
    bank.record(bank.run("operator"), 1);
    long next = bank.run("operator");
    String cursor = page(null, null, "").cursor();
    bank.machine.restore(backup);
    assertThrows(Refusal.class, () -> page(null, null, cursor));
    bank.pass(Duration.ofHours(1));
    bank.record(next, 2);
    assertThrows(Refusal.class, () -> page(null, null, cursor));
  }

  @Test
  void aDamagedIndexIsMadeAgain() throws IOException {
    flipABitOfTheIndex(bank::restart);
  }

  private void flipABitOfTheIndex(Runnable then) throws IOException {
    nights(5, 0);
    assertFiveNights();
    Path largest =
        MoreFiles.listFiles(bank.folder).stream()
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);
    then.run();
    assertFiveNights();
    assertFalse(Files.exists(largest) && Arrays.equals(bytes, Files.readAllBytes(largest)));
  }

  @Test
  void theIndexOfAnotherLogIsNotBelieved() {
    nights(5, 1_000_000);
    assertEquals(List.of(), departures(60_000));
    bank = new TestBank(bank.folder);
    nights(5, 0);
    assertFiveNights();
  }

  private static DisclosureBatch.Builder batch(long run, long at, long... ids) {
    return DisclosureBatch.newBuilder()
        .setRun(run)
        .setSnapshot(run)
        .setAt(at)
        .addAllIds(ids(ids).stream().map(RecordId::bytes).toList());
  }

  private void applyFirstFormat(DisclosureCommand.Builder command) {
    bank.machine.apply(1, command.setFormat(1).build().toByteString());
  }

  @Test
  void theFirstFormatsStateAndCommandsOpenWholeAndMoveToDisk() {
    var state =
        DisclosureState.newBuilder()
            .setFormat(1)
            .addCapChanges(CapChange.newBuilder().setKey(1).setCap(4));
    for (long night = 0; night < 3; night++) {
      state.addBatches(
          batch(
              bank.run("schedule"),
              bank.now().toEpochMilli(),
              LongStream.range(0, 110_000 + night).toArray()));
      bank.pass(Duration.ofDays(1));
    }
    bank.pass(Duration.ofDays(6));
    long now = bank.now().toEpochMilli();
    bank.machine.restore(state.build().toByteString());
    long run = bank.run("b");
    applyFirstFormat(
        DisclosureCommand.newBuilder().setCappedBatch(batch(run, now, -1, -2, -1)).setCap(9));
    applyFirstFormat(
        DisclosureCommand.newBuilder().setCappedBatch(batch(run, now, -2, -3, -4)).setCap(3));
    applyFirstFormat(
        DisclosureCommand.newBuilder().setCappedBatch(batch(run, now, -5, -6)).setCap(9));
    applyFirstFormat(
        DisclosureCommand.newBuilder().setCapChange(CapChange.newBuilder().setKey(2).setCap(5)));
    applyFirstFormat(
        DisclosureCommand.newBuilder().setCapChange(CapChange.newBuilder().setKey(1).setCap(4)));
    assertEquals(ids(-1, -2, -3, -5), bank.privacy.limits().ids(run));

    assertEquals(
        1, bank.record(bank.run("operator"), -7, -8), "what left before the upgrade counts");
    assertTrue(bank.machine.save().size() < 1000);
    bank.restart();
    assertEquals(110_002 + 5, bank.reports().totals().getDistinctRecords());
    assertEquals(List.of("2 schedule", "3 schedule"), departures(110_000));
    assertEquals(List.of("4 b"), departures(-5));
    Policy.Change last = Policy.Change.allOf(bank.privacy.report()).getFirst();
    assertEquals(List.of(4L, 5L), List.of(last.before().cap(), last.after().cap()));
    assertNull(last.by());
  }

  @Test
  void aPastedTextIdIsFoundAndAnUnknownOneIsToldApart() {
    var left = TestBank.candidates(List.of(RecordId.of("007"), RecordId.of("a,b")));
    bank.privacy.limits().record(bank.run("operator"), left, RECORDS);
    Set<RecordId> stored = Set.of(RecordId.of("008"), RecordId.of("'a,b"));
    var reports =
        new DisclosureReports(
            bank.privacy,
            bank.history,
            () -> Schema.numbered(1, true),
            stored::contains,
            OptionalLong::empty);
    for (String pasted :
        List.of("007", " 007", "007\r\n", "'007", "\uFEFF'007\u00A0", "\"'007\"", "' 007")) {
      assertEquals("007", reports.ofId(pasted).getLines(0).getId(), pasted);
    }
    assertEquals(1, reports.ofId("\"a,b\"").getLinesCount());
    assertEquals(
        DisclosureReport.newBuilder().setId("'a,b").setStored(true).build(), reports.ofId("'a,b"));
    assertEquals(
        DisclosureReport.newBuilder().setId("008").setStored(true).build(), reports.ofId("'008 "));
    assertEquals(
        DisclosureReport.newBuilder().setId("009").setStored(false).build(), reports.ofId("'009"));
    assertEquals("9007199254740993", bank.reports().ofId(" '9007199254740993").getId());
    assertThrows(Refusal.class, () -> bank.reports().ofId("9.0072E+15"));

    var withoutNodes =
        new DisclosureReports(
            bank.privacy,
            bank.history,
            () -> Schema.numbered(1, true),
            _ -> {
              throw new Unavailable("away");
            },
            OptionalLong::empty);
    assertEquals(1, withoutNodes.ofId("'007").getLinesCount());
    assertFalse(withoutNodes.ofId("008").hasStored());
  }

  @Test
  void aDamagedIndexIsMadeAgainAlsoWhileItsMemberRuns() throws IOException {
    flipABitOfTheIndex(() -> {});
  }
}
