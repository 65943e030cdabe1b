package aloof.chore;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/**
 * A node's background work. Each chore has a thread, since one that waits for a disk or for another
 * machine must not make the others miss their deadlines.
 */
public final class Chores {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final System.Logger LOG = System.getLogger("aloof.storage");

  private record Chore(String name, Duration pause, Runnable turn) {}

  private final Night night;
  private final Scheduler scheduler;
  private final List<Chore> chores = new ArrayList<>();

  public Chores(Night night, Scheduler scheduler) {
    this.night = night;
    this.scheduler = scheduler;
  }

  /** Adds work that has its turns also at night, each followed by the pause. */
  public void always(String name, Duration pause, Runnable turn) {
    chores.add(new Chore(name, pause, turn));
  }

  /**
   * Adds work whose turns wait for a night's end, but no longer than the delay. A long turn must
   * {@linkplain Deadline#check check} its deadline every fraction of a second.
   */
  public void betweenNights(String name, Duration pause, Duration delay, Consumer<Deadline> turn) {
    Deadline deadline = night.deadline(delay);
    always(
        name,
        pause,
        () -> {
          while (!deadline.admits() || !finishes(() -> turn.accept(deadline))) {
            scheduler.sleep(POLL);
          }
          deadline.caughtUp();
        });
  }

  private static boolean finishes(Runnable work) {
    try {
      work.run();
      return true;
    } catch (GaveWay _) {
      return false;
    }
  }

  /** Starts the work, which ends when the scheduler stops. Never blocks. */
  public void start() {
    chores.forEach(chore -> scheduler.start(chore.name(), () -> repeat(chore)));
  }

  private void repeat(Chore chore) {
    String lastProblem = "";
    while (true) {
      try {
        var _ = finishes(chore.turn());
        lastProblem = "";
      } catch (CancellationException e) {
        throw e;
      } catch (Unavailable | Refusal e) {
        String problem = "The " + chore.name() + " will be tried again. " + e.getMessage();
        if (!problem.equals(lastProblem)) {
          LOG.log(System.Logger.Level.INFO, problem);
        }
        lastProblem = problem;
      } catch (RuntimeException e) {
        LOG.log(System.Logger.Level.ERROR, "The " + chore.name() + " failed.", e);
      }
      scheduler.sleep(chore.pause());
    }
  }
}
