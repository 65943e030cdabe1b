package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.proto.DisclosureBatch;
import aloof.proto.Question;
import aloof.proto.TimeWindow;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Which runs may draw on the cap. Each agreed question has a turn for one snapshot and window, and
 * the next one 12 hours after that turn's first record left. Not thread-safe.
 */
final class Turns {
  private static final Duration APART = Duration.ofHours(12);

  private record Turn(long snapshot, TimeWindow window, long at) {
    boolean isFor(long otherSnapshot, TimeWindow otherWindow) {
      return snapshot == otherSnapshot && window.equals(otherWindow);
    }
  }

  /** Either the agreed question as which a run draws on the cap, or else when it next could. */
  record Answer(Optional<Agreed> agreed, OptionalLong nextAt) {}

  private final Map<Agreed, Turn> latest = new HashMap<>();

  /** A run keeps its turn, however long it takes. */
  private final Map<Long, Agreed> byRun = new HashMap<>();

  void add(DisclosureBatch batch) {
    if (!batch.hasAgreed()) {
      return;
    }
    Agreed agreed = Agreed.of(batch.getAgreed());
    boolean begins = !agreed.equals(byRun.put(batch.getRun(), agreed));
    // A retry begins no turn, or one in the afternoon would take the coming night's.
    if (begins && !isRetry(agreed, batch.getSnapshot(), batch.getWindow())) {
      latest.put(agreed, new Turn(batch.getSnapshot(), batch.getWindow(), batch.getAt()));
    }
  }

  Answer ask(Question question, boolean scheduled, List<Agreed> all, long nowMillis) {
    Optional<Agreed> asked = Agreed.toFit(question).filter(_ -> History.makesList(question));
    List<Agreed> fitting =
        all.stream()
            .filter(agreed -> asked.filter(agreed::covers).isPresent())
            .sorted(Agreed.NARROWEST_FIRST)
            .toList();
    // Only the schedule goes on to a wider question, which was likely agreed for its sake.
    List<Agreed> open = fitting.stream().limit(scheduled ? fitting.size() : 1).toList();
    Optional<Agreed> found =
        fitting.stream()
            .filter(
                agreed ->
                    agreed.equals(byRun.get(question.getRun()))
                        || isRetry(agreed, question.getSnapshot(), question.getWindow()))
            .findFirst()
            .or(() -> open.stream().filter(agreed -> nextAt(agreed) <= nowMillis).findFirst());
    return new Answer(
        found,
        found.isPresent() ? OptionalLong.empty() : open.stream().mapToLong(this::nextAt).min());
  }

  private boolean isRetry(Agreed agreed, long snapshot, TimeWindow window) {
    Turn turn = latest.get(agreed);
    return turn != null && turn.isFor(snapshot, window);
  }

  private long nextAt(Agreed agreed) {
    Turn turn = latest.get(agreed);
    return turn == null ? 0 : turn.at() + APART.toMillis();
  }
}
