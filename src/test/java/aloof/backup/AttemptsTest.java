package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Unavailable;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AttemptsTest {
  private final SimProcess process = new Simulation(1).process("backup");
  private int attempts;

  private int succeedAt(int attempt, Duration each) throws IOException {
    return Attempts.whileProgressing(
        process,
        () -> 0,
        () -> {
          process.sleep(each);
          if (++attempts < attempt) {
            throw new Unavailable("A compaction has erased a piece.");
          }
          return attempts;
        });
  }

  @Test
  void aFirstAttemptThatOnlyReadItsFolderBackIsRepeated() throws IOException {
    assertEquals(2, succeedAt(2, Duration.ofMinutes(5)));
  }

  @Test
  void attemptsThatCopyNothingEnd() {
    assertThrows(Unavailable.class, () -> succeedAt(100, Duration.ofSeconds(1)));
  }
}
