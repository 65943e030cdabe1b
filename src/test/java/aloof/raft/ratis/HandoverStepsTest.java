package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.raft.membership.Member;
import aloof.raft.ratis.TestRaftGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
    /** The heir has the list of the files, and asks for the first. */
    LISTED,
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
          // An heir drops an unfinished copy, so for it that is the step before.
          if (step != Step.LISTED || victim != Victim.HEIR) {
            cases.add(Arguments.of(members, step, victim, true));
            cases.add(Arguments.of(members, step, victim, false));
          }
        }
      }
    }
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void nothingAcknowledgedIsLost(String members, Step after, Victim victim, boolean emptied) {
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

    AtomicBoolean struck = new AtomicBoolean();
    Consumer<Step> reached =
        step -> {
          if (step == after && !struck.getAndSet(true)) {
            boolean returns = group.node(failing) != null && victim != Victim.LEAVING;
            assertDoesNotThrow(() -> restart(failing, emptied));
            if (returns) {
              group.seat(failing, next);
            }
          }
        };
    group.onCall =
        method -> {
          if (method.equals("raft.bequeathed")) {
            reached.accept(Step.LISTED);
          }
        };

    reached.accept(Step.COMMITTED);
    if (group.node(leaving) != null) {
      group.unseat(leaving, next);
    }
    reached.accept(Step.LEFT);
    group.seat(HEIR, next);
    reached.accept(Step.SEATED);
    assertTrue(struck.get());

    group.stalled.clear();
    group.node(HEIR).add("later");
    for (String name : group.node(HEIR).seats.addresses()) {
      assertEquals(List.of("kept", "later"), group.node(name).read(), name);
    }
  }

  /** The process comes back without a seat. */
  private void restart(String name, boolean emptied) throws IOException {
    if (group.node(name) != null) {
      group.kill(name);
    }
    if (emptied && Files.exists(group.folder(name))) {
      group.wipe(name);
    }
    group.standBy(name);
  }
}
