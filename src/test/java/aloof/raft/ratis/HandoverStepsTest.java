package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.raft.membership.Member;
import aloof.raft.ratis.TestRaftGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each machine in turn restarts after each step of a handover, with its disk or with an empty one.
 * An acknowledged entry and the handover are on a bare majority that includes the leaving member.
 * {@link SeatTransferTest} has the machines that stay down.
 */
@Tag("long")
final class HandoverStepsTest {
  private static final String HEIR = "heir";

  enum Step {
    COMMITTED,
    LEFT,
    SEATED
  }

  enum Victim {
    LEADER,
    LEAVING,
    LAGGING,
    HEIR
  }

  @TempDir Path root;
  @AutoClose private TestRaftGroup group;

  static Stream<Arguments> cases() {
    List<Arguments> cases = new ArrayList<>();
    for (String members : List.of("abc", "abcde")) {
      for (Step step : Step.values()) {
        for (Victim victim : Victim.values()) {
          cases.add(Arguments.of(members, step, victim, true));
          cases.add(Arguments.of(members, step, victim, false));
        }
      }
    }
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void nothingAcknowledgedIsLost(String members, Step after, Victim victim, boolean emptied)
      throws IOException {
    group = new TestRaftGroup(root, members.split("")).up();
    Node leader = group.leader();
    leader.log.found();
    group.names.forEach(name -> group.node(name).read());
    List<String> followers = group.followers();
    String leaving = followers.getLast();
    String failing =
        switch (victim) {
          case LEADER -> leader.name;
          case LEAVING -> leaving;
          case LAGGING -> followers.getFirst();
          case HEIR -> HEIR;
        };
    group.stalled.addAll(followers.subList(0, members.length() / 2));
    group.standBy(HEIR);
    leader.add("kept");
    leader.log.handOver(leaving, new Member(HEIR, HEIR));
    var next = leader.seats.current();
    group.names.forEach(name -> group.node(name).seats.learn(next));

    for (Step step : Step.values()) {
      if (step == Step.LEFT && group.node(leaving) != null) {
        group.unseat(leaving, next);
      } else if (step == Step.SEATED) {
        group.seat(HEIR, next);
      }
      if (step == after) {
        boolean seated = group.node(failing) != null;
        if (seated) {
          group.kill(failing);
        }
        if (emptied && Files.exists(group.folder(failing))) {
          group.wipe(failing);
        }
        group.standBy(failing);
        if (seated && victim != Victim.LEAVING) {
          group.seat(failing, next);
        }
      }
    }

    group.stalled.clear();
    group.node(HEIR).add("later");
    for (String name : group.node(HEIR).seats.addresses()) {
      assertEquals(List.of("kept", "later"), group.node(name).read(), name);
    }
  }
}
