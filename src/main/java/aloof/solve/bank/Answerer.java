package aloof.solve.bank;

import aloof.index.search.Climber;
import aloof.index.search.Search;
import aloof.model.Squares;
import aloof.proto.Answers;
import aloof.proto.Claim;
import aloof.proto.Distances;
import aloof.proto.Inquiries;
import aloof.proto.Inquiry;
import aloof.proto.Invariant;
import aloof.proto.SearchKind;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Codec;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongHashSet;

/** Searches a bank for the other banks' candidates. Safe for many threads. */
final class Answerer {
  // Cells that a probe looks at in the whole bank, and on each node.
  private static final int CELLS = 64;
  private static final int LEAST_CELLS = 2;
  private static final int MOST_CELLS = 6;

  /** Takes a candidate that all banks get. */
  interface Publisher {
    void publish(Published.Shown shown, double reach);
  }

  /** The inquiries that one search can serve together. */
  private record Kind(boolean exhaustive, boolean claims, int first, int sections) {}

  record Opened(int number, Inquiry inquiry, List<double[]> points) {
    Stream<Search.Query> queries() {
      return IntStream.range(0, points.size())
          .mapToObj(
              c -> {
                // A claim's search goes by its rings.
                double radius = inquiry.getClaimsCount() > 0 ? 0 : inquiry.getRadii(c);
                return new Search.Query(points.get(c), radius * radius);
              });
    }
  }

  private final BankView view;
  private final Ring ring;
  private final Publisher publisher;

  /** Of the points that it has been asked about. Guarded by this. */
  private final LongHashSet prints = new LongHashSet();

  Answerer(BankView view, Ring ring, Publisher publisher) {
    this.view = view;
    this.ring = ring;
    this.publisher = publisher;
  }

  /**
   * Empty if {@code charge} refuses.
   *
   * @param charge takes the number of different points in the run so far
   */
  Optional<Answers> answer(Inquiries request, long attempt, RunKey key, LongPredicate charge) {
    return open(request.getInquiriesList(), key, charge).map(all -> answer(all, attempt));
  }

  /** The same without any search. */
  Optional<List<Opened>> open(List<Inquiry> inquiries, RunKey key, LongPredicate charge) {
    List<Opened> all = new ArrayList<>();
    for (Inquiry inquiry : inquiries) {
      List<double[]> points = key.values(inquiry.getSealed());
      BrokenInvariant.check(
          points.size() == inquiry.getRadiiCount()
              && points.stream().allMatch(point -> point.length == view.schema().size()),
          Invariant.SEAL_BROKEN);
      all.add(new Opened(all.size(), inquiry, points));
    }
    return charge.test(count(all)) ? Optional.of(all) : Optional.empty();
  }

  private Answers answer(List<Opened> all, long attempt) {
    for (Opened one : all) {
      Inquiry inquiry = one.inquiry;
      for (int c = 0; c < inquiry.getScoresCount(); c++) {
        publisher.publish(
            new Published.Shown(
                attempt, inquiry.getClaims(c).getHandle(), one.points.get(c), inquiry.getScores(c)),
            inquiry.getRadii(c));
      }
    }
    Distances[] answers = new Distances[all.size()];
    long layout = ring.layout();
    all.stream()
        .collect(
            Collectors.groupingBy(
                one -> kind(one.inquiry, layout), LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(
            alike ->
                view.scheduler()
                    .fork("answer", () -> search(alike.getKey(), alike.getValue(), answers)))
        .toList()
        .forEach(view.scheduler()::join);
    return Answers.newBuilder().addAllAnswers(Arrays.asList(answers)).build();
  }

  private long count(List<Opened> all) {
    long[] seen =
        all.stream().flatMap(one -> one.points.stream()).mapToLong(Candidates::print).toArray();
    synchronized (this) {
      prints.addAll(seen);
      return prints.size();
    }
  }

  /** Under another layout, a stretch of sections could overlap one that the hub has merged. */
  private Kind kind(Inquiry inquiry, long layout) {
    boolean all = inquiry.getExhaustive() || inquiry.getSections() == 0;
    return new Kind(
        inquiry.getExhaustive(),
        inquiry.getClaimsCount() > 0,
        all ? 0 : Math.floorMod(inquiry.getFirst(), ring.size()),
        all ? ring.size() : inquiry.getLayout() == layout ? inquiry.getSections() : 0);
  }

  private boolean search(Kind kind, List<Opened> alike, Distances[] answers) {
    List<Search.Query> queries = alike.stream().flatMap(Opened::queries).toList();
    SearchKind.Builder search = view.search().probing(kind.exhaustive ? 0 : cells());
    if (kind.claims) {
      claim(alike, queries, search, kind);
      alike.forEach(one -> answers[one.number] = Distances.getDefaultInstance());
      return true;
    }
    Iterator<double[]> lists =
        (kind.exhaustive
                ? ring.exact(queries)
                : ring.probe(queries, search, kind::first, kind.sections).lists())
            .iterator();
    for (Opened one : alike) {
      int limit =
          kind.exhaustive || one.inquiry.getLimit() == 0 ? view.k() : one.inquiry.getLimit();
      answers[one.number] =
          Codec.distances(
              one.points.stream()
                  .map(
                      _ ->
                          Squares.within(
                              lists.next(), Double.POSITIVE_INFINITY, Math.min(limit, view.k())))
                  .toList(),
              kind.exhaustive);
    }
    return true;
  }

  private int cells() {
    return Math.clamp(CELLS / ring.size(), LEAST_CELLS, MOST_CELLS) * Climber.breadth(view.k());
  }

  private void claim(
      List<Opened> alike, List<Search.Query> queries, SearchKind.Builder search, Kind kind) {
    List<Claim> claims =
        alike.stream().flatMap(one -> one.inquiry.getClaimsList().stream()).toList();
    List<Integer> ringed =
        IntStream.range(0, claims.size())
            .filter(c -> claims.get(c).getRingStepsCount() > 0)
            .boxed()
            .toList();
    // Only this gateway may tie a proof to one of the bank's records.
    ring.claim(
        Lists.transform(ringed, queries::get),
        Lists.transform(ringed, c -> claims.get(c).toBuilder().clearId().build()),
        search,
        kind.first,
        kind.sections);
  }
}
