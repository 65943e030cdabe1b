package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The promises hold while the commands for after a disaster are given in random order. */
@Tag("long")
class RunbookSimulationTest {
  private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Test
  void noListIsLostNoLossPassesAndNoTokenComesBack() {
    Sweeps.passUntilAllHappened(
        Trial.Kind.RUNBOOKS,
        0,
        40,
        THREADS,
        List.of(
            "hub rebuilt",
            "hub rebuilt in a storm",
            "list rebuilt",
            "load given up",
            "revoked token tried",
            "tokens resumed",
            "tokens resumed with a revocation"));
  }

  static Stream<Arguments> bugs() {
    return Stream.of(
        bug(
            "a rebuild reads only the first bank",
            "backup/FromBanks.java",
            ".map(BankRecord::getName)",
            ".map(BankRecord::getName).limit(1)",
            "had received"),
        bug(
            "a take-over gives up more than it was told to",
            "ledger/Members.java",
            "last > word.getGiveUp()",
            "last > 0 && word.getGiveUp() == 0",
            "Giving up too little"),
        bug(
            "a load that is given up stops no run",
            "ledger/Members.java",
            "progress.addAllLost(lacking);",
            "",
            "while it was behind"),
        bug(
            "a resumption revokes nothing",
            "gateway/TokenGate.java",
            "revoked.recover(ids);",
            "",
            "honors a revoked token"),
        bug(
            "tokens wait for no word",
            "gateway/TokenGate.java",
            "BoolValue.of(openUnder.contains(restore.getValue()))",
            "BoolValue.of(true)",
            "before its link"));
  }

  private static Arguments bug(String name, String file, String from, String to, String failure) {
    return Arguments.argumentSet(
        name, new Variant(name, new Variant.Edit(file, from, to)), failure);
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void aPlantedBugIsCaught(Variant bug, String failure) throws IOException {
    assertTrue(
        PlantedBugs.firstFailure(
                bug, Trial.Kind.RUNBOOKS, "300", Integer.toString(THREADS), failure)
            .isPresent());
  }

  @Test
  void aRestoreFromABackupLosesNoLoadAndTakesNoSchemaBack() {
    Sweeps.passUntilAllHappened(
        Trial.Kind.RESTORES,
        0,
        6,
        THREADS,
        List.of("hub restored", "hub restored to an older schema"));
  }
}
