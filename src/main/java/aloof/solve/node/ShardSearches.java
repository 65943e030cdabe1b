package aloof.solve.node;

import aloof.index.search.Index;
import aloof.index.search.Revisits;
import aloof.index.search.Search;
import aloof.proto.SearchKind;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The searches that wait for a shard. Every region sends its own few queries, and fetching a cell
 * costs as much as measuring ten queries against it, so all that are of one kind run together.
 */
final class ShardSearches {
  private static final class Waiting {
    final SearchKind kind;
    final List<Search.Query> queries;
    @Nullable List<double[]> lists;

    Waiting(SearchKind kind, List<Search.Query> queries) {
      this.kind = kind;
      this.queries = queries;
    }
  }

  final Tallies times = new Tallies();
  private final Index index;
  private final Scheduler scheduler;
  private final List<Waiting> waiting = new ArrayList<>();

  ShardSearches(Index index, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;
  }

  /**
   * Returns the search, to be run in the shard's turn. An earlier turn may have done it already.
   */
  synchronized Supplier<List<double[]>> submit(SearchKind kind, List<Search.Query> queries) {
    Waiting own = new Waiting(kind, queries);
    waiting.add(own);
    return () -> {
      if (own.lists == null) {
        run(kind, take(kind));
      }
      return Objects.requireNonNull(own.lists);
    };
  }

  private synchronized List<Waiting> take(SearchKind kind) {
    List<Waiting> alike = waiting.stream().filter(other -> other.kind.equals(kind)).toList();
    waiting.removeAll(alike);
    return alike;
  }

  private void run(SearchKind kind, List<Waiting> batch) {
    long start = scheduler.nanos();
    List<double[]> lists =
        search(kind, batch.stream().flatMap(each -> each.queries.stream()).toList());
    int from = 0;
    for (Waiting each : batch) {
      each.lists = lists.subList(from, from + each.queries.size());
      from += each.queries.size();
    }
    times.add(kind.getCells() > 0 ? "probes" : "exact searches", 0, 0, scheduler.nanos() - start);
  }

  private List<double[]> search(SearchKind kind, List<Search.Query> queries) {
    Search search = new Search(index, scheduler);
    int k = kind.getNeighbors();
    boolean candidates = queries.stream().allMatch(query -> query.salt() != 0);
    if (kind.getCells() > 0 && !candidates) {
      return Arrays.asList(
          search.probe(
              queries, k, new Search.Probe(kind.getCells(), kind.getMeasured(), kind.getOwn())));
    }
    List<List<Search.Neighbor>> found;
    if (kind.getOwn() || candidates) {
      Revisits revisits = new Revisits(index, queries, k, scheduler);
      found = kind.getCells() > 0 ? revisits.probe(kind.getCells()) : revisits.exact();
    } else {
      found = search.exact(queries, k);
    }
    if (kind.getOwn()) {
      search.remember(queries, k, found);
    }
    return found.stream().map(Search.Neighbor::squares).toList();
  }
}
