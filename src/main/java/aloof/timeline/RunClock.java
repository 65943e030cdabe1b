package aloof.timeline;

import aloof.proto.Phase;
import java.util.Collection;

/**
 * Takes the word of a run's solver at the coordinator. The host adds the time before and after the
 * solver's. Calls never block, may repeat what holds already, and are safe from any thread.
 */
public interface RunClock {
  RunClock NONE =
      new RunClock() {
        @Override
        public void enter(Phase phase) {}

        @Override
        public void awaits(Collection<String> banks) {}
      };

  /** The run is in one phase at a time, and may come back to an earlier one. */
  void enter(Phase phase);

  /**
   * From now on the run waits for just these banks: those with work left, whatever calls are open.
   * A bank that is no longer among them has, for now, finished the run's present phase.
   */
  void awaits(Collection<String> banks);
}
