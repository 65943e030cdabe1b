package aloof.solve.shard;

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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The searches that wait for a shard. Every region sends its own few queries, and fetching a cell
 * costs as much as measuring ten queries against it. So all that are of one kind share a sweep, and
 * those that arrive during it share the next. Safe for many threads.
 */
final class ShardSearches {
  /** A query. With a claim, what is found becomes a proof, and the answer is empty. */
  record Ask(Search.Query query, @Nullable Claim claim) {}

  /**
   * A query's nearest squares, and the seat that one of the bank's records could take there, and
   * its share of the work.
   */
  record Answer(double[] squares, Covers.@Nullable Seat seat, double micros) {}

  private static final class Waiting {
    final List<Ask> queries;
    @Nullable List<Answer> lists;

    Waiting(List<Ask> queries) {
      this.queries = queries;
    }
  }

  /** A shard's most witnesses of one proof, in multiples of k. */
  private static final int WITNESSES = 4;

  private static final double WORK_A_MICROSECOND = 2000;

  private record Kind(SearchKind search, boolean proving) {}

  private record Line(SerialQueue turns, Queue<Waiting> waiting) {}

  final Tallies times = new Tallies();

  private final RecentFinds recent = new RecentFinds();
  private final Index index;
  private final ShardProofs proofs;
  private final WorkingMemory.Gate gate;
  private final Scheduler scheduler;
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
        kind.proving
            ? "new proofs"
            : kind.search.getMembers()
                ? "searches for members"
                : kind.search.getCells() > 0 ? "probes" : "exact searches",
        0,
        0,
        scheduler.cpuNanos() - start);
  }

  private List<Answer> run(SearchKind kind, List<Search.Query> queries) {
    int k = kind.getNeighbors();
    Search search = new Search(index, scheduler);
    List<List<Search.Neighbor>> found =
        find(search, kind, queries, kind.getMembers() && !kind.getOwn() ? WITNESSES * k : k);
    // Few of the records that get a first probe at home ever need a proof.
    boolean kept =
        !kind.getFresh()
            && (!kind.getOwn() || kind.getCells() == 0 || kind.getMeasured())
            && (kind.getMembers() || proofs.servesAgain());
    List<Answer> answers = new ArrayList<>();
    for (int q = 0; q < queries.size(); q++) {
      List<Search.Neighbor> near = found.get(q);
      if (kept) {
        recent.add(queries.get(q).point(), near);
      }
      answers.add(
          new Answer(
              Search.Neighbor.squares(near.subList(0, Math.min(k, near.size()))),
              seat(kind, queries.get(q), near),
              search.work() / WORK_A_MICROSECOND / queries.size()));
    }
    return answers;
  }

  private Covers.@Nullable Seat seat(
      SearchKind kind, Search.Query query, List<Search.Neighbor> near) {
    if (!kind.getOwn()) {
      return null;
    }
    return kind.getFresh()
        ? proofs.covers().beside(query.point(), near)
        : kind.getMembers() ? proofs.covers().beside(near) : null;
  }

  private static List<List<Search.Neighbor>> find(
      Search search, SearchKind kind, List<Search.Query> queries, int most) {
    return kind.getCells() == 0
        ? search.exact(queries, most)
        : search.near(
            queries,
            most,
            new Search.Probe(kind.getCells(), kind.getMeasured()),
            kind.getMembers());
  }

  private List<Answer> prove(SearchKind kind, List<Ask> asks) {
    List<Search.Query> queries = new ArrayList<>();
    List<Claim> unknown = new ArrayList<>();
    List<ShardProofs.Finding> findings = new ArrayList<>();
    for (Ask ask : asks) {
      Claim claim = Objects.requireNonNull(ask.claim);
      double[] rings = Rings.of(claim);
      double square = rings.length == 0 ? -1 : rings[rings.length - 1];
      List<Search.Neighbor> known =
          square < 0
              ? List.of()
              : kind.getFresh() ? null : recent.around(ask.query.point(), square);
      if (known != null) {
        findings.add(new ShardProofs.Finding(claim, known));
      } else {
        // A probe passes over the records that the index's margins put outside its radius, which in
        // a tight group can be all.
        queries.add(
            new Search.Query(
                ask.query.point(), Math.max(square, kind.getCells() > 0 ? ask.query.square() : 0)));
        unknown.add(claim);
      }
    }
    List<List<Search.Neighbor>> found =
        queries.isEmpty()
            ? List.of()
            : find(
                new Search(index, scheduler),
                kind.toBuilder().setMeasured(true).build(),
                queries,
                WITNESSES * kind.getNeighbors());
    Streams.zip(unknown.stream(), found.stream(), ShardProofs.Finding::new).forEach(findings::add);
    proofs.prove(findings);
    return Collections.nCopies(asks.size(), new Answer(Squares.NONE, null, 0));
  }
}
