package aloof.raft.ratis;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Keeps Ratis 3.3.0 from hanging while it closes. Neither fix is released, and no setting or method
 * reaches the threads in question, so this reads private fields.
 */
final class RatisRepairs {
  private RatisRepairs() {}

  /**
   * A closing log waits for this thread while it holds the lock that the thread may be waiting for
   * (RATIS-2719).
   */
  static void stopEviction(RaftLog log) {
    ((AwaitToRun) field(log, "cacheEviction")).close();
  }

  /**
   * A closing server waits until all that is committed is applied, and so for ever if an entry then
   * fails (RATIS-2731). This has it stop at once. The rest is applied later, as after a kill.
   */
  @SuppressWarnings("unchecked")
  static void stopApplying(RaftServer.Division division) {
    Object updater = ((Supplier<?>) field(field(division, "state"), "stateMachineUpdater")).get();
    ((AtomicReference<Long>) field(updater, "stopIndex")).set(RaftLog.INVALID_LOG_INDEX);
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This is not the Ratis that was repaired.", e);
    }
  }
}
