package aloof.server;

import aloof.model.Rows;
import aloof.model.Schema;
import aloof.node.BankNode;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Has the JVM compile the solver before a process's first run, by rehearsing once on a sample of
 * the node's own records. Other data would train the compiler on the wrong branches.
 */
final class WarmUp {
  private static final System.Logger LOG = System.getLogger("aloof.server");

  /** A node with fewer records than this does not rehearse. */
  private static final int RECORDS = Integer.getInteger("aloof.rehearsal", 400_000);

  /** Long records are sampled by their values. */
  private static final int FEATURES = 40;

  private static final Duration LOOK = Duration.ofMillis(500);
  private static final Duration WATCH = Duration.ofMillis(50);
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private WarmUp() {}

  /** Blocks until the node has rehearsed, or a real run has come first. */
  static void once(BankNode node, Schema schema, Scheduler scheduler) {
    long records = (long) RECORDS * FEATURES / Math.max(FEATURES, schema.size());
    while (records > 0 && !node.inRun()) {
      scheduler.sleep(LOOK);
      List<? extends Rows> sample = node.sample(records);
      if (!sample.isEmpty()) {
        rehearse(node, schema, sample, scheduler);
        return;
      }
    }
  }

  private static void rehearse(
      BankNode node, Schema schema, List<? extends Rows> sample, Scheduler scheduler) {
    long start = scheduler.nanos();
    // Closing it ends the rehearsal at its next step.
    try (ThreadScheduler own = new ThreadScheduler(1)) {
      Rehearsal rehearsal = new Rehearsal(schema, sample, own);
      CompletableFuture<?> done =
          own.fork(
              "rehearse",
              () -> {
                rehearsal.run(1, true);
                rehearsal.run(2, false);
                return rehearsal.run(2, true);
              });
      while (!scheduler.await(done, WATCH)) {
        if (node.inRun() || scheduler.nanos() - start > LIMIT.toNanos()) {
          return;
        }
      }
      scheduler.join(done);
      LOG.log(Level.INFO, "Rehearsed a run in " + (scheduler.nanos() - start) / 1_000_000 + " ms.");
    } catch (RuntimeException e) {
      // An open load may repeat an id, for example. Only the first run's speed is at stake.
      LOG.log(Level.INFO, "The rehearsal ended early: " + e);
    }
  }
}
