package aloof.sim;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.raft.StateMachine;
import aloof.rpc.Caller;
import aloof.rpc.Method;
import aloof.rpc.Role;
import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The simulated parts behave as they claim to. */
class KitTest {
  private static final Method<StringValue, StringValue> ECHO =
      new Method<>(
          "echo",
          StringValue.getDefaultInstance(),
          StringValue.getDefaultInstance(),
          Set.of(Role.NODE));

  private final Simulation sim = new Simulation(1);
  private final SimNetwork network = new SimNetwork(sim);
  private final List<String> seen = new ArrayList<>();
  private final Map<String, Member> members = new HashMap<>();

  private static final class Tape implements StateMachine {
    ByteString all = ByteString.EMPTY;

    @Override
    public String name() {
      return "tape";
    }

    @Override
    public ByteString apply(long index, ByteString command) {
      all = all.concat(command);
      return all;
    }

    @Override
    public ByteString save() {
      return all;
    }

    @Override
    public void restore(ByteString saved) {
      all = saved;
    }
  }

  private record Member(SimProcess process, SimRaft.Log log, Tape tape) {
    static Member start(Simulation sim, SimRaft group, String name) {
      SimProcess process = sim.process(name);
      Member member = new Member(process, group.join(process), new Tape());
      member.log.register(member.tape);
      member.log.start();
      return member;
    }

    void write(String text) {
      log.submit(tape, ByteString.copyFromUtf8(text), ofSeconds(10));
    }
  }

  @Test
  void aPausedProcessRunsLateAndACrashedOneNever() {
    SimProcess process = sim.process("a");
    process.start(
        "sleeper",
        () -> {
          try {
            process.sleep(ofSeconds(1));
            seen.add("woke");
            process.sleep(ofSeconds(10));
          } finally {
            seen.add("finally");
          }
        });
    sim.after(sim.millis(100, 200), process::pause);
    sim.runFor(ofSeconds(5));
    assertEquals(List.of(), seen);
    process.resume();
    sim.runFor(ofSeconds(1));
    process.crash();
    sim.runFor(ofSeconds(60));
    assertEquals(List.of("woke"), seen);
  }

  @Test
  void blockingUnderALockFails() {
    SimProcess process = sim.process("a");
    process.start(
        "locker",
        () -> {
          synchronized (seen) {
            process.sleep(ofSeconds(1));
          }
        });
    var failure = assertThrows(Simulation.Failure.class, () -> sim.runFor(ofSeconds(2)));
    assertTrue(failure.getMessage().contains("holding a lock"), failure.getMessage());
  }

  @Test
  void aOneWayCutDeliversTheRequestAndLosesTheReply() {
    SimProcess client = sim.process("a");
    var port = network.attach(client, "a:1", new Caller(Role.NODE, "bank", "a"));
    var stranger = network.attach(client, "c:1", new Caller(Role.NODE, "other", "c"));
    network
        .attach(sim.process("b"), "b:1", new Caller(Role.NODE, "bank", "b"))
        .serve(
            ECHO,
            (caller, request) -> {
              seen.add(caller.name());
              return request;
            });
    var hello = StringValue.of("hello");
    assertEquals(hello, client.join(port.call("b:1", ECHO, hello, ofSeconds(1))));
    assertThrows(Refusal.class, () -> client.join(stranger.call("b:1", ECHO, hello, ofSeconds(1))));
    network.cut("b", "a");
    assertThrows(Unavailable.class, () -> client.join(port.call("b:1", ECHO, hello, ofSeconds(1))));
    assertEquals(List.of("a", "a"), seen);
  }

  private SimRaft startGroup() {
    List<String> names = List.of("a", "b", "c");
    SimRaft group = new SimRaft(sim, network, names);
    names.forEach(name -> members.put(name, Member.start(sim, group, name)));
    members.get("a").write("1");
    return group;
  }

  /** A gateway's confirmation of its lead rests on this. */
  @Test
  void aLateMessageTeachesADeposedLeaderNothingOfALaterTerm() {
    SimRaft group = startGroup();
    Member first = members.get(group.leader().orElseThrow());
    first.process.start("write", () -> first.write("1"));
    sim.runFor(Duration.ofMillis(1));
    // All that it sends about that command is late.
    network.weather(new Weather(0, 0, 1, ofSeconds(60)));
    sim.runFor(ofSeconds(2));
    network.weather(Weather.CALM);
    first.log.resign("for the test");
    sim.runFor(ofSeconds(4));
    Member deposed = members.get(group.leader().orElseThrow());
    deposed.process.pause();
    sim.runFor(ofSeconds(60));
    for (int i = 0; i < 100; i++) {
      first.write("2");
    }
    deposed.process.resume();
    sim.runFor(Duration.ofMillis(1));
    assertFalse(deposed.log.leaderTerm() != 0 && deposed.tape.all.toStringUtf8().contains("2"));
  }

  @Test
  void aCutOffLeaderCommitsNothingAndLaterCatchesUp() {
    SimRaft group = startGroup();
    String first = group.leader().orElseThrow();
    network.isolate(first);
    assertThrows(Unavailable.class, () -> members.get(first).write("x"));
    String second = group.leader().orElseThrow();
    assertNotEquals(first, second);
    members.get(second).write("2");
    assertFalse(members.get(first).tape.all.toStringUtf8().contains("2"));

    members.get(first).process.crash();
    group.wipe(first);
    network.heal();
    Member back = Member.start(sim, group, first);
    back.log.catchUp(ofSeconds(10));
    assertEquals(members.get(second).tape.all, back.tape.all);
  }
}
