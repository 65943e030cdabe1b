package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.raft.ratis.TestRaftGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every member writes and reads while disks, links and processes fail at random. */
@Tag("long")
final class RandomFaultsTest {
  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean done = new AtomicBoolean();

  @Test
  void everyReadHoldsAllThatWasAcknowledged(@TempDir Path root) throws IOException {
    Random random = new Random(Long.getLong("seed", 1));
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Map<String, Path> oldDisks = new HashMap<>();
      for (String name : group.names) {
        oldDisks.put(name, group.backUp(name));
      }
      var clients =
          group.names.stream().map(n -> group.scheduler.fork(n, () -> client(group, n))).toList();
      for (int fault = 0; fault < Integer.getInteger("faults", 20); fault++) {
        String victim = group.names.get(random.nextInt(3));
        if (random.nextBoolean()) {
          group.cut(group.names.get(random.nextInt(3)), group.names.get(random.nextInt(3)));
        } else {
          group.isolate(group.names.get(random.nextInt(3)));
        }
        group.scheduler.sleep(Duration.ofMillis(random.nextInt(2500)));
        group.kill(victim);
        switch (random.nextInt(5)) {
          case 0 -> group.wipe(victim);
          case 1 -> group.restore(victim, oldDisks.get(victim));
          case 2 -> {
            List<Path> files = group.files(victim, "");
            TestRaftGroup.flip(files.get(random.nextInt(files.size())), random.nextDouble());
          }
          case 3 -> oldDisks.put(victim, group.backUp(victim));
          default -> {
            for (String name : group.names) {
              if (!name.equals(victim)) {
                group.kill(name);
              }
            }
            group.restore(victim, oldDisks.get(victim));
          }
        }
        group.start(victim);
        group.heal(() -> group.isolate(group.names.get(random.nextInt(3))));
        group.scheduler.sleep(Duration.ofMillis(random.nextInt(2500)));
        group.heal();
        group.up();
      }
      done.set(true);
      clients.forEach(client -> assertTrue(group.scheduler.join(client) > 0));
      group.node("x").add("end");
      List<String> all = group.node("x").read();
      assertTrue(new HashSet<>(all).containsAll(acknowledged));
      for (String name : group.names) {
        assertEquals(all, group.node(name).read().subList(0, all.size()));
      }
    }
  }

  /** Returns how many reads it checked. */
  private int client(TestRaftGroup group, String name) {
    int reads = 0;
    for (int i = 0; !done.get(); i++) {
      Node node = group.node(name);
      try {
        if (node != null) {
          node.add(name + i + " " + "x".repeat(2000), Duration.ofSeconds(1));
          // A killed member's threads live on for a moment, which a killed process's don't.
          if (node.equals(group.node(name))) {
            acknowledged.add(name + i);
          }
        }
        if (node != null && i % 10 == 0) {
          Set<String> before = Set.copyOf(acknowledged);
          node.log.catchUp(Duration.ofSeconds(1));
          assertTrue(new HashSet<>(node.words.all()).containsAll(before), "a stale read");
          reads++;
        }
      } catch (Unavailable _) {
        // The outcome is unknown, so nothing is promised.
      }
      group.scheduler.sleep(Duration.ofMillis(1));
    }
    return reads;
  }
}
