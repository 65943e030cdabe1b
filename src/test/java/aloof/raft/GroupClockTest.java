package aloof.raft;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.task.ThreadScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupClockTest {
  @Test
  void aFarMemberHearsOfTheOthersClocksToo() {
    Instant theirs = Instant.parse("2001-01-01T00:00:00Z");
    MemoryLog log = new MemoryLog();
    log.peerClocks = () -> Map.of(1, theirs, 2, theirs);
    log.roundTrip = Duration.ofSeconds(1);
    GroupClock clock = new GroupClock(log, new ThreadScheduler());
    clock.compareIfNew();
    assertTrue(clock.now() < theirs.plus(Duration.ofHours(1)).toEpochMilli());
  }
}
