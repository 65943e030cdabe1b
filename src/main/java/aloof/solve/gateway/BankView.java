package aloof.solve.gateway;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Squares;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Cutoff;
import aloof.task.Scheduler;

/** What all of a gateway's parts know about one run. */
record BankView(
    String bank,
    Schema schema,
    int k,
    Shards shards,
    BankSearch search,
    Cutoff cutoff,
    Judged judged,
    Scheduler scheduler) {
  boolean owns(Candidate candidate) {
    return candidate.key().bank().equals(bank);
  }

  /** Whether a record needs no more work. */
  boolean settled(RecordId id, double bound) {
    return cutoff.settles(new Entry(bank, id, bound)) || judged.own.containsKey(id);
  }

  /** From a search for k + 1 neighbors, the k that count for this candidate. */
  double[] others(Candidate candidate, double[] list) {
    return Squares.within(
        owns(candidate) ? Squares.withoutSelf(list) : list, Double.POSITIVE_INFINITY, k);
  }
}
