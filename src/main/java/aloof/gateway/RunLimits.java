package aloof.gateway;

import aloof.ledger.History;
import aloof.model.RecordId;
import aloof.solve.gateway.DisclosureLog;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Holds the solver's runs to the bank's limits. */
record RunLimits(Disclosures disclosures, History history) implements DisclosureLog {
  @Override
  public Room room(long run, long records) {
    long cap = disclosures.cap(records);
    return new Room(
        Math.max(0, cap - count(run)),
        cap,
        String.format(Locale.ROOT, "its disclosure cap of %,d records", cap));
  }

  @Override
  public boolean isFree(long run, RecordId id) {
    return disclosures.isLogged(run, id.bytes());
  }

  @Override
  public long count(long run) {
    return disclosures.count(run);
  }

  @Override
  public List<RecordId> ids(long run) {
    return disclosures.ids(run);
  }

  @Override
  public int record(long run, List<RecordId> ids, long records) {
    long snapshot = history.run(run).orElseThrow().getQuestion().getSnapshot();
    return disclosures.record(run, snapshot, ids, disclosures.cap(records));
  }

  @Override
  public Optional<String> chargePoints(long run, long total) {
    return Optional.empty();
  }
}
