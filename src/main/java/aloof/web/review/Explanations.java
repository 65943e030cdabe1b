package aloof.web.review;

import aloof.ledger.StandingQuestions;
import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Explanation;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.task.Scheduler;
import aloof.web.http.Problem;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.helidon.http.Status;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Own records as their own-bank neighbors see them. This makes all the bank's nodes search, so a
 * list's records are searched for together, once, when somebody first looks, and in the background.
 */
public final class Explanations {
  /** A list's own records past this many are explained one by one, when they are opened. */
  static final int PER_LIST = 2000;

  private static final int LOOKUPS_AT_ONCE = 4;

  public interface Explainer {
    List<Explanation> explain(Question question, List<RecordId> ids);
  }

  @JsonTypeName("ExplanationState")
  enum State {
    PENDING,
    READY,
    UNAVAILABLE
  }

  /**
   * @param reason why they are unavailable
   */
  record Found(State state, @Nullable String reason, Map<RecordId, Explanation> byId) {
    static final Found PENDING = new Found(State.PENDING, null, Map.of());

    boolean ready() {
      return state == State.READY;
    }

    /** About its size on the heap. */
    long bytes() {
      return byId.values().stream().mapToLong(each -> 256L + each.getSerializedSize()).sum();
    }

    static Found unavailable(String reason) {
      return new Found(State.UNAVAILABLE, reason, Map.of());
    }
  }

  /** What a list's own ids depend on beside the list. Both change when the bank loses its data. */
  record OwnIds(Pseudonyms pseudonyms, boolean ownListLost) {}

  /** A snapshot's records never change, so runs with the same list share one search. */
  private record Key(long snapshot, StandingQuestion question, String digest, OwnIds own) {}

  private final Explainer explainer;
  private final Semaphore lookups = new Semaphore(LOOKUPS_AT_ONCE);
  private final SharedWork<Key, Found> searches;

  public Explanations(Explainer explainer, Scheduler scheduler) {
    this.explainer = explainer;
    searches = new SharedWork<>("explain", scheduler, found -> !found.ready(), Found::bytes);
  }

  /** Starts the search if need be, and waits for it no longer than {@code patience}. */
  Found ofList(RunRecord run, OwnIds own, Supplier<List<RecordId>> ownIds, Duration patience) {
    Question question = run.getQuestion();
    Key key =
        new Key(question.getSnapshot(), StandingQuestions.whole(question), run.getDigest(), own);
    return searches
        .get(key, () -> search(question, ownIds.get().stream().limit(PER_LIST).toList()), patience)
        .orElse(Found.PENDING);
  }

  /** Drops the values of retired snapshots, whose deleted records must be gone everywhere. */
  void forget(LongPredicate retired) {
    searches.forget(key -> retired.test(key.snapshot));
  }

  /** Searches for one record now. */
  Found lookUp(Question question, RecordId id) {
    if (!lookups.tryAcquire()) {
      throw new Problem(Status.TOO_MANY_REQUESTS_429, "Four lookups are under way already.");
    }
    try {
      return search(question, List.of(id));
    } finally {
      lookups.release();
    }
  }

  private Found search(Question question, List<RecordId> ids) {
    try {
      Map<RecordId, Explanation> byId = new HashMap<>();
      if (!ids.isEmpty()) {
        explainer
            .explain(question, ids)
            .forEach(each -> byId.put(new RecordId(each.getId()), each));
      }
      return new Found(State.READY, null, byId);
    } catch (Refusal | Unavailable e) {
      return Found.unavailable(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // The list is still worth reading without them.
      System.getLogger("aloof.web").log(Level.WARNING, "Records could not be explained.", e);
      return Found.unavailable("The search failed. This member's log says why.");
    }
  }
}
