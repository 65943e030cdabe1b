package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.raft.FeatureLevel;
import aloof.raft.StateMachine;
import aloof.raft.ratis.TestRaftGroup.Node;
import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** Races that hang or trip Ratis 3.3.0, each held at its worst moment. */
final class RatisFaultsTest {
  private static final String WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";

  @TempDir Path root;

  /** RATIS-2719. */
  @Test
  void aLogClosesWhileItsCacheIsDueForEviction() throws IOException, InterruptedException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a").up()) {
      for (int word = 0; word < 20; word++) {
        group.node("a").add(word + " " + "x".repeat(1 << 20));
      }
      RaftLogBase log = (RaftLogBase) group.node("a").log.replica().raftLog();
      Thread closing;
      try (var _ = log.readLock()) {
        closing = stopUntil(group, "SegmentedRaftLog", "close");
        // These fill the cache, and the evicting thread then asks for the lock after the closing.
        for (int index = 0; index < 20; index++) {
          log.get(index);
        }
      }
      assertTrue(closing.join(TestRaftGroup.PATIENCE));
    }
  }

  /** RATIS-2731. In a process, the failure would be that of an entry which can't be read. */
  @Test
  void aLogClosesAlthoughAnEntryFailsMeanwhile() throws InterruptedException {
    CompletableFuture<Void> applying = new CompletableFuture<>();
    CompletableFuture<Void> failure = new CompletableFuture<>();
    StateMachine failing =
        new StateMachine() {
          @Override
          public String name() {
            return "failing";
          }

          @Override
          public ByteString apply(long index, ByteString command) {
            applying.complete(null);
            failure.join();
            throw StateMachine.unknownCommand();
          }

          @Override
          public ByteString save() {
            return ByteString.EMPTY;
          }

          @Override
          public void restore(ByteString saved) {}
        };
    try (TestRaftGroup group = new TestRaftGroup(root, "a")) {
      group.equip = log -> log.register(failing);
      RatisLog log = group.up().node("a").log;
      var _ =
          group.scheduler.fork(
              "submit",
              () ->
                  log.submit(
                      failing, FeatureLevel.SIXTH, ByteString.EMPTY, TestRaftGroup.PATIENCE));
      applying.join();
      Thread closing = stopUntil(group, "StateMachineUpdater", "stopAndJoin");
      failure.complete(null);
      assertTrue(closing.join(TestRaftGroup.PATIENCE));
    }
  }

  /** RATIS-2902. */
  @Test
  void aSnapshotDropsNoWriteThatWaitsForTheDisk() throws IOException {
    CompletableFuture<Void> disk = new CompletableFuture<>();
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      Node leader = group.leader();
      String slow = group.followers().getFirst();
      group.kill(slow);
      CodeInjectionForTesting.put(WRITER_STARTS, (_, _, _) -> disk.join() == null);
      try {
        group.start(slow);
        leader.add("first");
        group.eventually(
            "a write that waits",
            () -> group.node(slow).log.replica().last().reaches(leader.log.replica().last()));
        group.fill(leader);
        group.eventually("a snapshot's offer", () -> group.snapshotParts.get() > 0);
      } finally {
        CodeInjectionForTesting.remove(WRITER_STARTS);
        disk.complete(null);
      }
      List<String> words = leader.read();
      assertEquals(words, group.node(slow).read());
      group.isolate(slow);
      group.eventually("an answer to each append", () -> group.openAppends.get() == 0);
    }
  }

  @Test
  void aPurgeWhileAFollowersEntriesAreReadDoesNotEndItsAppender() throws Exception {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      Node leader = group.leader();
      String slow = group.followers().getFirst();
      group.kill(slow);
      leader.add("first " + "x".repeat(1 << 20));
      RaftLog log = leader.log.replica().raftLog();
      long missing = log.getNextIndex() - 1;
      leader.add("second");
      Object segment = invoke(invoke(log, "getRaftLogCache"), "getSegment", missing);
      File file = (File) invoke(segment, "getFile");
      group.eventually("a closed file", file::exists);
      Thread appender;
      // A read takes this lock after it has left the log's own, and before it opens the file.
      synchronized (segment) {
        group.eventually(
            "a read of the file",
            () -> {
              invoke(segment, "evictCache");
              return waitingIn("loadCache").isPresent();
            });
        appender = waitingIn("loadCache").orElseThrow();
        group.fill(leader);
        group.eventually("the purge", () -> !file.exists());
      }
      group.start(slow);
      assertEquals(leader.read(), group.node(slow).read());
      assertTrue(appender.isAlive());
    }
  }

  private static Object invoke(Object target, String name, Object... arguments) {
    Class<?>[] types = arguments.length == 0 ? new Class<?>[0] : new Class<?>[] {long.class};
    return ReflectionSupport.invokeMethod(
        ReflectionSupport.findMethod(target.getClass(), name, types).orElseThrow(),
        target,
        arguments);
  }

  private static Optional<Thread> waitingIn(String method) {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(
            each -> each.getValue().length > 0 && each.getValue()[0].getMethodName().equals(method))
        .map(Map.Entry::getKey)
        .findAny();
  }

  /** Stops the only member in another thread, and returns that once it waits in this method. */
  private static Thread stopUntil(TestRaftGroup group, String type, String method) {
    Thread thread = Thread.ofPlatform().daemon().start(() -> group.stop("a"));
    group.eventually(
        type + "." + method,
        () ->
            Arrays.stream(thread.getStackTrace())
                    .anyMatch(
                        frame ->
                            frame.getClassName().endsWith(type)
                                && frame.getMethodName().equals(method))
                && thread.getState() == Thread.State.WAITING);
    return thread;
  }
}
