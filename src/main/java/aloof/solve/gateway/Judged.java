package aloof.solve.gateway;

import aloof.kernel.FilteredPoints;
import aloof.model.RecordId;
import aloof.solve.protocol.Candidate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The candidates of a run that have a verdict, each once however often it arrives. */
final class Judged {
  final FilteredPoints points = new FilteredPoints();
  final List<Candidate> candidates = new ArrayList<>();

  /** The bank's own records that need no more work, with their scores or bounds. */
  final Map<RecordId, Double> own = new LinkedHashMap<>();

  private final String bank;
  private final Set<Candidate.Key> keys = new HashSet<>();
  private final List<Double> verdicts = new ArrayList<>();

  Judged(String bank) {
    this.bank = bank;
  }

  void add(Candidate candidate, double verdict) {
    if (candidate.key().bank().equals(bank)) {
      own.merge(candidate.key().id(), verdict, Math::min);
    }
    if (keys.add(candidate.key())) {
      points.add(candidate.point());
      candidates.add(candidate);
      verdicts.add(verdict);
    }
  }

  double verdict(int place) {
    return verdicts.get(place);
  }

  boolean foreign(int place) {
    return !candidates.get(place).key().bank().equals(bank);
  }
}
