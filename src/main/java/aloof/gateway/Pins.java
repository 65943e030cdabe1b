package aloof.gateway;

import java.util.List;

/** The snapshots that a bank's catalog keeps readable. */
public interface Pins {
  /** Pins the present position, or returns the one that is pinned already. May block. */
  long pin(long snapshot);

  /** Releases a pin for good. May block. */
  void retire(long snapshot);

  List<Long> pinned();
}
