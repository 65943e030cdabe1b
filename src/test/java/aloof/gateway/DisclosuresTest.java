package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.raft.BulkFiles;
import aloof.raft.MemoryFiles;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.task.ThreadScheduler;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DisclosuresTest {
  private final ThreadScheduler scheduler = new ThreadScheduler();
  private final List<StateMachine> machines = new ArrayList<>();
  private final List<ByteString> commands = new ArrayList<>();

  /** Keeps what it is given, so that a test can restart a machine or repeat a command. */
  private final ReplicatedLog log =
      new ReplicatedLog() {
        @Override
        public void register(StateMachine machine) {
          machines.add(machine);
        }

        @Override
        public BulkFiles files(String machine) {
          return new MemoryFiles();
        }

        @Override
        public ByteString submit(
            StateMachine machine, int level, ByteString command, Duration timeout) {
          commands.add(command);
          return machine.apply(commands.size(), command);
        }

        @Override
        public void catchUp(Duration timeout) {}

        @Override
        public long leaderTerm() {
          return 1;
        }

        @Override
        public Optional<String> leader() {
          return Optional.empty();
        }
      };

  private Disclosures disclosures = new Disclosures(log, OptionalLong.empty(), scheduler);

  private void restart(OptionalLong configuredCap) {
    ByteString saved = machines.getLast().save();
    disclosures = new Disclosures(log, configuredCap, scheduler);
    machines.getLast().restore(saved);
  }

  private static List<RecordId> ids(long... ids) {
    return LongStream.of(ids).mapToObj(RecordId::of).toList();
  }

  @Test
  void countsARecordOnceInARunAndStopsAtTheCap() {
    assertEquals(3, disclosures.record(1, 1, ids(1, 2, 1), 3));
    restart(OptionalLong.empty());
    assertEquals(3, disclosures.record(1, 1, ids(2, 3, 1, 4, 2), 3));
    assertEquals(0, disclosures.record(1, 1, ids(4), 3));
    assertEquals(3, disclosures.count(1));
    assertEquals(List.of(), disclosures.of(RecordId.of(4)));
  }

  @Test
  void remembersEachRunInWhichARecordLeft() {
    disclosures.record(1, 5, ids(1, 2), 10);
    disclosures.record(2, 6, ids(2, 3), 10);
    restart(OptionalLong.empty());
    assertEquals(
        List.of("1@5", "2@6"),
        disclosures.of(RecordId.of(2)).stream().map(d -> d.run() + "@" + d.snapshot()).toList());
    assertEquals(ids(2, 3), disclosures.inRun(2).stream().map(d -> d.id()).toList());
    assertEquals(List.of(2L, 1L), disclosures.runs().stream().map(t -> t.run()).toList());
    assertEquals(3, disclosures.distinctTotal());
  }

  @Test
  void theBanksOwnCapHoldsAcrossRestartsAndInARunningRun() {
    assertEquals(30_000, disclosures.cap(300_000));
    disclosures.setCap(OptionalLong.of(2));
    restart(OptionalLong.of(70));
    assertEquals(2, disclosures.cap(300_000));
    assertEquals(2, disclosures.record(1, 1, ids(1, 2, 3), 30_000));
    disclosures.setCap(OptionalLong.empty());
    assertEquals(70, disclosures.cap(300_000));
    assertThrows(Refusal.class, () -> disclosures.setCap(OptionalLong.of(-1)));
  }

  @Test
  void aRepeatedCommandNeverRaisesTheCapAgain() {
    disclosures.setCap(OptionalLong.of(100));
    disclosures.setCap(OptionalLong.of(1));
    machines.getLast().apply(3, commands.getFirst());
    assertEquals(1, disclosures.cap(0));
  }
}
