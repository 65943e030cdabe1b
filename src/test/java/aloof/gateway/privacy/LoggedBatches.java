package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import java.util.ArrayList;
import java.util.List;

/** Shows a bank's disclosure log to the simulation. */
public final class LoggedBatches {
  private LoggedBatches() {}

  /** Oldest first. */
  public static List<DisclosureBatch> of(Privacy privacy) {
    List<DisclosureBatch> batches = new ArrayList<>();
    privacy.archive().read(0, privacy.archive().size(), batches::add);
    return batches;
  }

  /** Those of one run. */
  public static List<DisclosureBatch> of(Privacy privacy, long run) {
    return privacy.archive().batches(run);
  }
}
