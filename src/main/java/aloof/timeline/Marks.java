package aloof.timeline;

import aloof.proto.Phase;
import java.util.function.Supplier;

/**
 * Takes one machine's or one bank's word on its phases. Only a phase's first beginning and last end
 * count, so phases may overlap and recur. A call costs a map lookup, never blocks, and is safe from
 * any thread.
 *
 * <p>Work that a group's lists share is marked under the group's number. It then shows in each list
 * that has no mark of its own for that phase.
 */
public interface Marks {
  Marks NONE =
      new Marks() {
        @Override
        public void began(long run, Phase phase) {}

        @Override
        public void finished(long run, Phase phase) {}
      };

  /** Without this call, a phase begins where the last one finished. */
  void began(long run, Phase phase);

  void finished(long run, Phase phase);

  default <T> T during(long run, Phase phase, Supplier<T> work) {
    began(run, phase);
    try {
      return work.get();
    } finally {
      finished(run, phase);
    }
  }
}
