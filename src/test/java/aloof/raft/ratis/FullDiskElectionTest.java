package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.raft.ratis.TestRaftGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FullDiskElectionTest {
  @Test
  void candidatesThatCouldNotWriteTheirTermsStandAgain(@TempDir Path root) throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      Node leader = group.leader();
      leader.add("before");
      List<String> survivors = group.followers();
      List<Path> obstacles = new ArrayList<>();
      for (String name : survivors) {
        // A folder in the place of the term's draft fails its write, as a full disk does.
        Path term = group.files(name, "raft-meta").getFirst();
        obstacles.add(Files.createDirectories(term.resolveSibling("raft-meta.tmp/full")));
      }
      group.kill(leader.name);
      group.eventually(
          "both are candidates",
          () -> survivors.stream().allMatch(name -> stands(group.node(name).log.replica())));

      for (Path obstacle : obstacles) {
        Files.move(obstacle.getParent(), root.resolve("freed-" + obstacles.indexOf(obstacle)));
      }
      group.node(survivors.getFirst()).add("after");
      assertEquals(List.of("before", "after"), group.node(survivors.getLast()).read());
    }
  }

  private static boolean stands(Replica replica) {
    try {
      replica.stand();
    } catch (IOException _) {
      // That is the fault.
    }
    return replica.isCandidate();
  }
}
