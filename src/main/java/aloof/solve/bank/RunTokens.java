package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.solve.protocol.IdTable;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.List;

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
  private final IdTable ids = new IdTable();

  RunTokens(DisclosureLog log, Machines machines, long run) {
    this.machines = machines;
    this.log = log;
    this.run = run;
  }

  /** All that the run has logged. */
  synchronized List<RecordId> logged() {
    if (log.count(run) > ids.size()) {
      log.ids(run).stream().skip(ids.size()).forEach(id -> ids.add(id.bytes()));
    }
    return Lists.transform(ContiguousSet.closedOpen(0, ids.size()).asList(), this::at);
  }

  private synchronized RecordId at(int place) {
    return new RecordId(ids.get(place));
  }

  synchronized boolean isLogged(RecordId id) {
    return ids.find(id.bytes()) >= 0;
  }

  static ByteString token(int place) {
    return ByteString.copyFrom(Ints.toByteArray(place));
  }

  /**
   * Why a run ends after a {@link Lost}. To begin again would log other records in the lost ones'
   * places, and hide the loss from the limits, which count a run's lost entries by the ledger's
   * tally.
   */
  static String lost(String bank) {
    return bank
        + " has lost its log of some records that left in this run, as when it is"
        + " restored or its folders are put back. Start a new run.";
  }

  static int place(ByteString token) {
    return Ints.fromByteArray(token.toByteArray());
  }

  RecordId id(ByteString token) {
    int place = place(token);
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
