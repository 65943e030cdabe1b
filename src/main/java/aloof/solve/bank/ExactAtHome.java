package aloof.solve.bank;

import aloof.index.search.Search;
import aloof.model.RecordId;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Searches a bank exactly for its own records. For one thread at a time. */
final class ExactAtHome {
  private record Ahead(List<Contender> records, CompletableFuture<List<double[]>> lists) {}

  private final BankView view;
  private final Ring ring;
  private final Queue<Ahead> ahead = new ArrayDeque<>();

  /** What {@link #forScores} has yet to give. */
  private final Map<Contender, double[]> found = new HashMap<>();

  ExactAtHome(BankView view, Ring ring) {
    this.view = view;
    this.ring = ring;
  }

  /** Each record's nearest k squares in the bank. */
  Iterator<double[]> search(List<Contender> records) {
    return task(records, one -> one.square).get().iterator();
  }

  /**
   * Begins {@link #forScores} for candidates that are on their last probe. It would otherwise wait
   * behind the other banks' exact searches, and only then could the candidates' own begin.
   */
  void expect(List<Contender> records) {
    List<Contender> due = lacking(records);
    if (!due.isEmpty()) {
      ahead.add(
          new Ahead(
              due, view.scheduler().fork("search ahead", task(due, ExactAtHome::radius)::get)));
    }
  }

  /** Exactly those of some candidates' nearest squares at home that can count for their scores. */
  List<double[]> forScores(List<Contender> records) {
    for (Ahead next = ahead.poll(); next != null; next = ahead.poll()) {
      keep(next.records, view.scheduler().join(next.lists));
    }
    List<Contender> due = lacking(records);
    keep(due, task(due, ExactAtHome::radius).get());
    return records.stream()
        .map(one -> one.searched ? one.home : Objects.requireNonNull(found.remove(one)))
        .toList();
  }

  /** No record counts that lies outside a radius with k others in it, and radii only shrink. */
  private static double radius(Contender one) {
    return Math.min(one.square, one.pooledSquare);
  }

  private List<Contender> lacking(List<Contender> records) {
    return records.stream().filter(one -> !one.searched && !found.containsKey(one)).toList();
  }

  private void keep(List<Contender> records, List<double[]> lists) {
    Streams.forEachPair(records.stream(), lists.stream(), found::put);
  }

  /** Finds each record's nearest k within a squared radius, without itself, on any thread. */
  private Supplier<List<double[]>> task(
      List<Contender> records, ToDoubleFunction<Contender> square) {
    if (records.isEmpty()) {
      return List::of;
    }
    List<RecordId> ids = records.stream().map(one -> one.id).toList();
    List<Search.Query> queries =
        records.stream()
            .map(one -> new Search.Query(one.point, square.applyAsDouble(one)))
            .toList();
    return () -> {
      List<double[]> lists = new ArrayList<>();
      view.timed("an exact search", ids.size(), () -> lists.addAll(ring.exact(queries)));
      return view.withoutSelves(ids, lists);
    };
  }
}
