package aloof.solve.gateway;

import aloof.model.RecordId;
import aloof.model.Unavailable;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The names under which a bank's records travel in one run. A token is the record's place in the
 * run's part of the disclosure log. So it says nothing about the record, it is the same after any
 * failover, and no record has one before it is logged.
 */
final class RunTokens {
  /**
   * The bank's log lacks records that the coordinator has heard of, or has others in their places.
   */
  static final class Lost extends RuntimeException {}

  private final DisclosureLog log;
  private final Machines machines;
  private final long run;
  private List<RecordId> ids = List.of();
  private final Map<RecordId, Integer> places = new HashMap<>();

  RunTokens(DisclosureLog log, Machines machines, long run) {
    this.machines = machines;
    this.log = log;
    this.run = run;
  }

  /** All that the run has logged. */
  synchronized List<RecordId> logged() {
    if (log.count(run) > ids.size()) {
      ids = log.ids(run);
      for (int place = places.size(); place < ids.size(); place++) {
        places.put(ids.get(place), place);
      }
    }
    return ids;
  }

  synchronized boolean isLogged(RecordId id) {
    return places.containsKey(id);
  }

  synchronized ByteString of(RecordId id) {
    var _ = logged();
    Integer place = places.get(id);
    if (place == null) {
      throw new Unavailable("This member's copy of the disclosure log is behind.");
    }
    return ByteString.copyFrom(Ints.toByteArray(place));
  }

  RecordId id(ByteString token) {
    int place = Ints.fromByteArray(token.toByteArray());
    return atLeast(place + 1).get(place);
  }

  /**
   * The logged records, of which the coordinator has heard of this many. Each was committed before
   * that, so a member that has caught up lacks one only if the bank has lost it.
   */
  List<RecordId> atLeast(int count) {
    List<RecordId> known = logged();
    if (known.size() < count) {
      machines.catchUp();
      known = logged();
    }
    if (known.size() < count) {
      throw new Lost();
    }
    return known;
  }
}
