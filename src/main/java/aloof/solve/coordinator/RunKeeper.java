package aloof.solve.coordinator;

import aloof.model.Entry;
import aloof.proto.Progress;
import java.util.List;

/** What a {@link RunSolver} needs from the coordinator that hosts it. */
public interface RunKeeper {
  /** The best {@code top} of all entries saved for this run, in list order. */
  List<Entry> saved();

  /** Durably adds one round's exact scores. Blocks, and throws if this coordinator was deposed. */
  void save(int round, List<Entry> scored);

  /** The last round saved, or 0. */
  int round();

  /** For display only. Never blocks. */
  void report(Progress progress);

  /** True once the deadline has passed, the run was cancelled or this coordinator was deposed. */
  boolean stopped();
}
