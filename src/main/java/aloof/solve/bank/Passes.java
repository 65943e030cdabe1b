package aloof.solve.bank;

import aloof.proto.Guidance;
import aloof.proto.RungCount;
import aloof.solve.protocol.BrokenInvariant;
import aloof.task.Signal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a bank's nodes work on by themselves, pass after pass, until they have done what the latest
 * guidance asks. Surveys only read how far they have got. Safe for many threads.
 */
final class Passes {
  /** Some guidance, and the coordinator's attempt that it is from. */
  record Order(long attempt, Guidance guidance) {}

  /**
   * What the last pass found. Its offers may have left since.
   *
   * @param order what that pass was for
   */
  record Result(Order order, Nominator.Standing standing, List<RungCount> rungs) {}

  private final BankView view;
  private final Function<Guidance, Nominator.Standing> pass;
  private final Supplier<List<RungCount>> tallies;
  private final Runnable open;
  private final Signal changed;

  // What the last pass was for, and how many verdicts it knew. Only passes touch these.
  private Guidance passed = Guidance.getDefaultInstance();
  private int heard;

  /** No work begins without one, since a pass must want some offers. */
  private @Nullable Order order;

  private @Nullable Result result;
  private boolean running;
  private @Nullable RuntimeException failure;

  /** {@code changed} is fired after each pass. */
  Passes(
      BankView view,
      Runnable open,
      Function<Guidance, Nominator.Standing> pass,
      Supplier<List<RungCount>> tallies,
      Signal changed) {
    this.view = view;
    this.open = open;
    this.pass = pass;
    this.tallies = tallies;
    this.changed = changed;
  }

  /** Takes the guidance unless it is out of date, and has the work go on. */
  synchronized void guide(Order next) {
    if (order == null
        || next.attempt != order.attempt
        || next.guidance.getVersion() > order.guidance.getVersion()) {
      order = next;
    }
    resume();
  }

  private void resume() {
    if (order != null && !running && failure == null && !isResting()) {
      running = true;
      view.scheduler().start("passes", this::work);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  synchronized boolean isResting() {
    return result != null && result.order == order && result.standing.resting();
  }

  /**
   * Empty until the nodes have opened the run. It throws what has stopped the work, which then
   * starts again.
   */
  synchronized Optional<Result> result() {
    RuntimeException stopped = failure;
    if (stopped != null) {
      failure = BrokenInvariant.isBug(stopped) ? stopped : null;
      throw stopped;
    }
    resume();
    return Optional.ofNullable(result);
  }

  private void work() {
    try {
      for (Order next; (next = next()) != null; ) {
        Result found = take(next);
        synchronized (this) {
          result = found;
        }
        changed.fire();
      }
    } catch (RuntimeException e) {
      synchronized (this) {
        failure = e;
        running = false;
      }
      changed.fire();
    }
  }

  private synchronized @Nullable Order next() {
    running = !isResting();
    return running ? order : null;
  }

  private Result take(Order next) {
    view.scheduler().check();
    Result last;
    synchronized (this) {
      last = result;
    }
    if (last == null) {
      open.run();
      return new Result(next, Nominator.Standing.UNKNOWN, List.of());
    }
    int verdicts = view.log().end().verdicts();
    view.verdicts().catchUp();
    if (isIdle(last.standing, next.guidance)) {
      return new Result(next, last.standing, last.rungs);
    }
    passed = next.guidance;
    heard = verdicts;
    return new Result(next, pass.apply(next.guidance), tallies.get());
  }

  /** Whether a pass would find what the last one did. */
  private boolean isIdle(Nominator.Standing last, Guidance next) {
    // Nothing opens again, and records between the cut-off and the floor only wait.
    // A pass during which the cut-off rose may leave nothing open and not rest: the next one does.
    return (last.resting() && last.highest() < 0)
        || (last.resting()
            && last.highest() >= view.cutoff().score()
            && last.highest() < next.getFloor())
        || (last.resting()
            && heard == view.log().end().verdicts()
            && passed.getFloor() > 0
            && next.getFloor() >= passed.getFloor()
            && next.getWanted() < 2 * passed.getWanted()
            && next.getCutoff().equals(passed.getCutoff())
            && next.getOwnTies().equals(passed.getOwnTies())
            && next.getGroupsFirst() == passed.getGroupsFirst()
            && next.getThorough() == passed.getThorough()
            && next.getChecks() == passed.getChecks()
            && next.getOpening() == passed.getOpening());
  }
}
