package aloof.solve.consortium;

import aloof.proto.DiscloseReply;
import aloof.proto.Invariant;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.proto.Sealed;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.CandidateLog.Candidate;
import aloof.solve.protocol.CandidateLog.Cursor;
import aloof.solve.protocol.IdTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;

/**
 * The coordinator's counterpart of a {@link CandidateLog}. It keeps the values as their banks
 * sealed them, so it sends and drops whole batches. For one thread.
 */
final class SealedLog {
  /** Some candidates that follow each other in the log. */
  private static final class Batch {
    final int first;
    final int source;
    final Sealed prints;

    /** How many verdicts the log had when it came. */
    final int verdictsBefore;

    int unjudged;

    /** Once it is dropped, this is {@link #prints}, and there are no handles. */
    Sealed forwarded;

    long[] handles;

    Batch(int first, int source, Sealed sealed, int verdictsBefore) {
      this.verdictsBefore = verdictsBefore;
      this.first = first;
      this.source = source;
      prints = sealed.toBuilder().clearValues().build();
      forwarded = sealed.toBuilder().clearPrints().build();
      unjudged = sealed.getCount();
      handles = new long[unjudged];
    }

    int end() {
      return first + prints.getCount();
    }

    boolean isDropped() {
      return handles.length == 0;
    }

    void drop() {
      forwarded = prints;
      handles = new long[0];
    }
  }

  /** The newest judged batches of one kind. */
  private final class Window {
    final Queue<Batch> kept = new ArrayDeque<>();
    int candidates;

    void add(Batch batch) {
      kept.add(batch);
      candidates += batch.prints.getCount();
      while (method == Question.Method.LADDER && candidates > CandidateLog.window(features)) {
        Batch oldest = kept.remove();
        candidates -= oldest.prints.getCount();
        oldest.drop();
      }
    }
  }

  private final long attempt;
  private final Question.Method method;

  // By place.
  private final List<Batch> batches = new ArrayList<>();
  private final IntArrayList tokens = new IntArrayList();
  private final BitSet groups = new BitSet();
  private final BitSet fresh = new BitSet();
  private final BitSet judged = new BitSet();
  private double[] bounds = {};

  private final IdTable names = new IdTable();

  /** Each verdict's place. */
  private final IntArrayList verdicts = new IntArrayList();

  private final Window loneWindow = new Window();
  private final Window groupWindow = new Window();
  private int features;

  SealedLog(long attempt, Question.Method method) {
    this.attempt = attempt;
    this.method = method;
  }

  long attempt() {
    return attempt;
  }

  Cursor end() {
    return new Cursor(batches.size(), verdicts.size());
  }

  /** 0 until it has a candidate. */
  int features() {
    return features;
  }

  /**
   * Adds a bank's candidates, and returns them without values.
   *
   * @param handles by their numbers in the reply
   */
  List<Candidate> add(int source, DiscloseReply reply, IntToLongFunction handles) {
    BrokenInvariant.check(
        reply.getSealedList().stream().mapToLong(Sealed::getCount).sum() == reply.getTokensCount(),
        Invariant.ANSWER_MISMATCHED);
    features = Math.max(features, reply.getFeatures());
    List<Candidate> added = new ArrayList<>();
    for (Sealed sealed : reply.getSealedList()) {
      Batch batch = new Batch(batches.size(), source, sealed, verdicts.size());
      bounds = ArrayUtil.grow(bounds, batch.end());
      for (int place = batch.first; place < batch.end(); place++) {
        int c = added.size();
        var candidate =
            Candidate.sealed(
                handles.applyAsLong(c),
                source,
                reply.getTokens(c),
                reply.getGroups(c),
                reply.getFresh(c));
        added.add(candidate);
        batches.add(batch);
        batch.handles[place - batch.first] = candidate.handle();
        tokens.add(names.add(candidate.name()));
        groups.set(place, candidate.group());
        fresh.set(place, candidate.fresh());
        bounds[place] = Double.POSITIVE_INFINITY;
      }
    }
    return added;
  }

  /** The batch with a candidate's values, unless it is dropped. */
  Sealed sealed(int place) {
    return batches.get(place).forwarded;
  }

  boolean isDropped(int place) {
    return batches.get(place).isDropped();
  }

  void judge(int place, double bound) {
    Batch batch = batches.get(place);
    verdicts.add(place);
    bounds[place] = Math.min(bounds[place], bound);
    if (!judged.get(place) && --batch.unjudged == 0) {
      boolean onlyGroups =
          groups.get(batch.first, batch.end()).cardinality() == batch.prints.getCount();
      (onlyGroups ? groupWindow : loneWindow).add(batch);
    }
    judged.set(place);
  }

  /**
   * About {@code most} of what follows a cursor, with the tokens of one bank's candidates. A bank
   * takes all of some news or none, so its cursor lies between two batches. No batch goes ahead of
   * the verdicts that it followed, or the bank would count less credit than the coordinator had.
   */
  News since(Cursor cursor, int source, int most) {
    var news =
        News.newBuilder()
            .setAttempt(attempt)
            .setFirstCandidate(cursor.candidates())
            .setFirstVerdict(cursor.verdicts());
    int place = cursor.candidates();
    while (place < Math.min(batches.size(), cursor.candidates() + most)
        && batches.get(place).verdictsBefore <= cursor.verdicts() + most) {
      Batch batch = batches.get(place);
      news.addSealed(batch.forwarded);
      for (; place < batch.end(); place++) {
        news.addHandles(batch.isDropped() ? 0 : batch.handles[place - batch.first])
            .addGroups(groups.get(place))
            .addFresh(fresh.get(place));
        if (batch.source == source) {
          news.addOwn(place).addNames(names.get(tokens.get(place)));
        }
      }
    }
    return CandidateLog.withVerdicts(news, verdicts, bounds, most);
  }
}
