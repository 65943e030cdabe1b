package aloof.cli.run;

import static org.junit.jupiter.api.Assertions.assertLinesMatch;

import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunPrinterTest {
  @Test
  void recordsThatWereNeverCountedAreNotShownAsNone() {
    var run = RunRecord.newBuilder().setStatus(Status.INCOMPLETE);
    run.getTallyBuilder().addBanksBuilder().setBank("north");
    assertLinesMatch(
        Stream.of(".* incomplete: snapshot 0, ladder, .*", ">>>>", "north +- +0 +0 +0"),
        RunPrinter.traffic(run.build()).lines());

    run.setStatus(Status.COMMITTED)
        .getTallyBuilder()
        .addBanksBuilder()
        .setBank("south")
        .setRecords(1200);
    assertLinesMatch(
        Stream.of(
            ".* snapshot 0, 1,200 records, ladder, .*",
            ">>>>",
            "north +0 +0 +0 +0",
            "south +1,200 .*"),
        RunPrinter.traffic(run.build()).lines());
  }

  @Test
  void hoursWithoutAListAreNamed() {
    var run = RunRecord.newBuilder().setStatus(Status.COMMITTED);
    run.getQuestionBuilder().getWindowBuilder().setSince(86_400_000);
    run.getTallyBuilder().setUnlistedSince(0);
    assertLinesMatch(
        Stream.of(">>>>", "Warning: .* no list from 1970-01-01.* to 1970-01-02.*", ">>>>"),
        RunPrinter.traffic(run.build()).lines());
  }
}
