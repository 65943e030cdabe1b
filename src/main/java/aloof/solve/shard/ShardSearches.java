package aloof.solve.shard;

import aloof.index.search.Climber;
import aloof.index.search.Covers;
import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.proto.Claim;
import aloof.proto.SearchKind;
import aloof.solve.proof.Rings;
import aloof.solve.proof.ShardProofs;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The searches that wait for a shard. Many sections send their own few queries, and fetching a cell
 * costs as much as measuring ten queries against it. So all that are of one kind share a sweep, and
 * those that arrive during it share the next. Safe for many threads.
 */
final class ShardSearches {
  /** A query. With a claim, what is found becomes a proof, and the answer is empty. */
  record Ask(Search.Query query, @Nullable Claim claim) {}

  /** A query's nearest squares, and the seat that one of the bank's records could take there. */
  record Answer(double[] squares, Covers.@Nullable Seat seat) {}

  private static final class Waiting {
    final List<Ask> queries;
    @Nullable List<Answer> lists;

    Waiting(List<Ask> queries) {
      this.queries = queries;
    }
  }

  /** A shard's most witnesses of one proof, in multiples of k. */
  private static final int WITNESSES = 4;

  /** Its spare witnesses come from a probe of this many times a climb's first. */
  private static final int SPARE = 2;

  private record Kind(SearchKind search, boolean proving) {}

  private record Line(SerialQueue turns, Queue<Waiting> waiting) {}

  final Tallies times = new Tallies();

  private final Index index;
  private final ShardProofs proofs;
  private final WorkingMemory.Gate gate;
  private final Scheduler scheduler;
  private final Finds finds = new Finds();
  private final Map<Kind, Line> lines = new ConcurrentHashMap<>();

  ShardSearches(Index index, ShardProofs proofs, WorkingMemory.Gate gate, Scheduler scheduler) {
    this.gate = gate;
    this.proofs = proofs;
    this.index = index;
    this.scheduler = scheduler;
  }

  List<Answer> search(SearchKind search, List<Ask> queries) {
    Kind kind = new Kind(search, queries.stream().anyMatch(ask -> ask.claim != null));
    Line line =
        lines.computeIfAbsent(
            kind, _ -> new Line(new SerialQueue(scheduler), new ConcurrentLinkedQueue<>()));
    Waiting own = new Waiting(queries);
    line.waiting.add(own);
    return line.turns.take(
        () -> {
          if (own.lists == null) {
            List<Waiting> batch =
                Stream.generate(line.waiting::poll).takeWhile(Objects::nonNull).toList();
            sweep(kind, batch);
          }
          if (own.lists == null) {
            throw new Unavailable("The sweep that this search was part of has failed.");
          }
          return own.lists;
        });
  }

  private void sweep(Kind kind, List<Waiting> batch) {
    long start = scheduler.cpuNanos();
    List<Ask> all = batch.stream().flatMap(each -> each.queries.stream()).toList();
    long bytes =
        new Search(index, scheduler)
            .bytes(
                all.size(),
                (kind.proving ? WITNESSES : 1) * kind.search.getNeighbors(),
                kind.search.getCells());
    List<Answer> lists =
        gate.hold(
            bytes,
            () ->
                kind.proving
                    ? prove(kind.search, all)
                    : run(kind.search, Lists.transform(all, Ask::query)));
    int from = 0;
    for (Waiting each : batch) {
      each.lists = lists.subList(from, from + each.queries.size());
      from += each.queries.size();
    }
    times.add(
        kind.proving ? "new proofs" : kind.search.getCells() > 0 ? "probes" : "exact searches",
        0,
        0,
        scheduler.cpuNanos() - start);
  }

  private List<Answer> run(SearchKind kind, List<Search.Query> queries) {
    List<List<Search.Neighbor>> found =
        find(queries, kind.getNeighbors(), new Search.Probe(kind.getCells(), false));
    for (int q = 0; kind.getCells() == 0 && q < found.size(); q++) {
      finds.keep(queries.get(q).point(), found.get(q));
    }
    return Streams.zip(
            queries.stream(),
            found.stream(),
            (query, near) ->
                new Answer(
                    Search.Neighbor.squares(near),
                    kind.getOwn() ? proofs.covers().beside(query.point(), near) : null))
        .toList();
  }

  private List<List<Search.Neighbor>> find(
      List<Search.Query> queries, int most, Search.Probe probe) {
    Search search = new Search(index, scheduler);
    return probe.cells() == 0 ? search.exact(queries, most) : search.near(queries, most, probe);
  }

  private List<Answer> prove(SearchKind kind, List<Ask> asks) {
    List<ShardProofs.Finding> findings = new ArrayList<>();
    List<Ask> anew = new ArrayList<>();
    List<Ask> again = new ArrayList<>();
    List<int[]> known = new ArrayList<>();
    for (Ask ask : asks) {
      Claim claim = Objects.requireNonNull(ask.claim);
      double[] rings = Rings.of(claim);
      if (rings.length == 0) {
        findings.add(new ShardProofs.Finding(claim, List.of()));
        continue;
      }
      var query = new Search.Query(ask.query.point(), rings[rings.length - 1]);
      // A group's proof wants all its members, and a lone record's only some to spare.
      int[] refs = kind.getCells() > 0 || claim.hasGroupBound() ? null : finds.take(query.point());
      (refs == null ? anew : again).add(new Ask(query, claim));
      if (refs != null) {
        known.add(refs);
      }
    }
    int most = WITNESSES * kind.getNeighbors();
    note(anew, some -> find(some, most, new Search.Probe(kind.getCells(), true)), findings);
    int cells = SPARE * Climber.probeCells(0, kind.getNeighbors());
    note(again, some -> new Search(index, scheduler).beside(some, known, most, cells), findings);
    proofs.prove(findings);
    return Collections.nCopies(asks.size(), new Answer(Squares.NONE, null));
  }

  private static void note(
      List<Ask> asks,
      Function<List<Search.Query>, List<List<Search.Neighbor>>> search,
      List<ShardProofs.Finding> into) {
    if (!asks.isEmpty()) {
      Streams.forEachPair(
          asks.stream(),
          search.apply(Lists.transform(asks, Ask::query)).stream(),
          (ask, near) ->
              into.add(new ShardProofs.Finding(Objects.requireNonNull(ask.claim), near)));
    }
  }
}
