package aloof.solve.consortium;

import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Advance;
import aloof.proto.Batch;
import aloof.proto.Begin;
import aloof.proto.BeginReply;
import aloof.proto.Claim;
import aloof.proto.Distances;
import aloof.proto.Inquiry;
import aloof.proto.Invariant;
import aloof.proto.Judgments;
import aloof.proto.Trail;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.RunScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves one bank's batches: it has the other banks search, and merges their answers. The bank
 * learns only a bound or a score. The hub has distances without values, and the banks values
 * without distances: whoever had both could locate records. For one thread at a time.
 */
final class Broker {
  /**
   * A probe waits this long for the last tenth of its banks, or half as long as the others took.
   */
  private static final Duration LEAST_GRACE = Duration.ofMillis(400);

  /** Fewer banks than this may all give k distances. */
  private static final int MANY_BANKS = 8;

  /**
   * No wave of a day waits for a batch that settles the surroundings of one candidate in so many.
   */
  private static final int RARE = 32;

  /** All that the hub knows of a candidate. */
  static final class Known {
    /** Bounds on its nearest squares at home and on the route so far, each record once. */
    double[] nearest = Squares.NONE;

    double probed;
    double homeBound = Double.POSITIVE_INFINITY;
    double bound = Double.POSITIVE_INFINITY;
    boolean exact;
    long handle;
    boolean claimed;

    /**
     * In place, since a night's lists are 100 MB that a new array for each rung would leave to full
     * collections.
     */
    private void keep(double[] list) {
      if (list.length == nearest.length) {
        System.arraycopy(list, 0, nearest, 0, list.length);
      } else {
        nearest = list;
      }
    }
  }

  final int bank;
  private final int k;
  private final List<BeginReply> banks;
  private final Route route;
  private final Relay relay;
  private final Claims claims;
  private final RunScheduler scheduler;

  /** By token. */
  private final SortedMap<Integer, Known> known = new TreeMap<>();

  // The answers that it hasn't waited for.
  private final List<CompletableFuture<Distances>> showing = new ArrayList<>();
  private final List<CompletableFuture<Distances>> proving = new ArrayList<>();

  private Demand demand = Demand.USUAL;
  private @Nullable Trail trail;
  private long batches;
  private long copies;

  Broker(
      int bank, int k, List<BeginReply> banks, Relay relay, Claims claims, RunScheduler scheduler) {
    this.bank = bank;
    this.k = k;
    this.banks = banks;
    this.relay = relay;
    this.claims = claims;
    this.scheduler = scheduler;
    route = new Route(bank, banks);
  }

  /** How many of the bank's records have come. */
  int candidates() {
    return known.size();
  }

  long scored() {
    return known.values().stream().filter(one -> one.exact).count();
  }

  long batches() {
    return batches;
  }

  /** The pairs of a candidate and a bank that it was sent to. */
  long copies() {
    return copies;
  }

  /** Follows a demand from now on, and returns the tokens of the bank's records that it wants. */
  List<Integer> heed(Demand latest) {
    demand = latest;
    return known.entrySet().stream()
        .filter(one -> latest.wanted().contains(one.getValue().handle))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** For a gateway that has taken over. */
  Begin.Builder recap() {
    var begin = Begin.newBuilder();
    return trail == null ? begin : begin.setTrail(trail).setVerdicts(verdicts(known.keySet()));
  }

  private Judgments verdicts(Collection<Integer> tokens) {
    var verdicts = Judgments.newBuilder().addAllTokens(tokens);
    for (int token : tokens) {
      Known one = Objects.requireNonNull(known.get(token));
      verdicts
          .addBounds(one.bound)
          .addExact(one.exact)
          .addRadii(
              one.exact ? Float.POSITIVE_INFINITY : Codec.upper(Squares.radius(one.nearest, k)));
    }
    return verdicts.build();
  }

  /** While a wave lasts, the other banks' inquiries wait a little for this one's. */
  <T> T during(Supplier<T> wave) {
    T report = relay.during(wave);
    // The next wave would send the records that they settle.
    showing.forEach(scheduler::join);
    showing.clear();
    proving.removeIf(made -> made.state() == Future.State.SUCCESS);
    return report;
  }

  /** Only later runs need its candidates' proofs, so no wave waits for them, but the end does. */
  boolean awaitProofs() {
    proving.forEach(scheduler::join);
    return true;
  }

  /** Blocks until the batch has its verdicts. */
  Advance.Builder serve(Batch batch) {
    BrokenInvariant.check(
        batch.getSealed().getCount() == batch.getTokensCount(), Invariant.ANSWER_MISMATCHED);
    batches++;
    trail = batch.getTrail();
    List<Known> all =
        batch.getTokensList().stream()
            .map(token -> known.computeIfAbsent(token, _ -> new Known()))
            .toList();
    var reply = Advance.newBuilder();
    switch (batch.getPurpose()) {
      case PROBE -> probe(batch, all);
      case SCORE, ABSORB -> score(batch, all);
      case PROVE, COVER, SHOW -> reply.addAllClaims(claim(batch, all));
      case UNRECOGNIZED -> throw new BrokenInvariant(Invariant.ANSWER_MISMATCHED);
    }
    return reply.setVerdicts(verdicts(batch.getTokensList()));
  }

  private void probe(Batch batch, List<Known> all) {
    double[][] lists = new double[all.size()][];
    if (batch.getFrom() == 0) {
      Codec.lists(batch.getHome(), all.size(), false).toArray(lists);
    }
    for (int c = 0; c < lists.length; c++) {
      Known one = all.get(c);
      if (batch.getFrom() == 0) {
        one.homeBound = Score.of(lists[c], k);
        one.keep(lists[c]);
      } else {
        // A stretch that came twice would count its records twice.
        BrokenInvariant.check(one.probed == batch.getFrom(), Invariant.ANSWER_MISMATCHED);
        lists[c] = one.nearest;
      }
    }
    Inquiry.Builder inquiry = inquiry(batch, lists);
    List<Route.Leg> legs = route.stretch(batch.getFrom(), batch.getTo());
    List<CompletableFuture<Distances>> answers =
        batch.getFrom() == 0 && batch.getTo() == 1 && legs.size() >= MANY_BANKS
            ? legs.stream()
                .flatMap(leg -> ask(inquiry.setLimit(share(leg.bank())), List.of(leg)).stream())
                .toList()
            : ask(inquiry, legs);
    awaitMost(answers);
    merge(answers.stream().filter(answer -> !answer.cancel(false)).toList(), lists, false);
    for (int c = 0; c < lists.length; c++) {
      Known one = all.get(c);
      one.keep(lists[c]);
      one.probed = batch.getTo();
      one.bound = Math.min(one.bound, Score.of(lists[c], k));
    }
  }

  /**
   * How many distances a bank gives when all are probed at once. A radius from home holds about k
   * records of each, and few of those matter. It is well over the bank's expected part of the k.
   */
  private int share(int asked) {
    double all = (double) banks.stream().mapToLong(BeginReply::getNeighborhood).sum();
    double expected = k * (double) banks.get(asked).getNeighborhood() / all;
    return (int) Math.min(k, Math.ceil(2 * (expected + Math.sqrt(expected) + 1)));
  }

  /** Any radius that holds k records holds the k nearest. */
  private void score(Batch batch, List<Known> all) {
    double[][] lists = Codec.lists(batch.getHome(), all.size(), true).toArray(double[][]::new);
    double[][] radii = new double[lists.length][];
    Arrays.setAll(radii, c -> all.get(c).nearest.length < k ? lists[c] : all.get(c).nearest);
    Inquiry.Builder inquiry = inquiry(batch, radii).setExhaustive(true);
    if (batch.getPurpose() == Batch.Purpose.ABSORB) {
      all.forEach(one -> inquiry.addHandles(claims.handle(one)));
      copies += (long) all.size() * (banks.size() - 1);
      new LazyExchange(bank, banks.size(), k, relay, scheduler).mergeInto(lists, inquiry);
    } else {
      merge(ask(inquiry, route.stretch(0, 1)), lists, true);
    }
    for (int c = 0; c < lists.length; c++) {
      Known one = all.get(c);
      double score = Score.of(lists[c], k);
      BrokenInvariant.check(
          score <= one.bound && score < Double.POSITIVE_INFINITY, Invariant.SCORE_OVER_BOUND);
      one.nearest = lists[c];
      one.bound = score;
      one.exact = true;
    }
  }

  private List<Claim> claim(Batch batch, List<Known> all) {
    boolean covers = batch.getPurpose() == Batch.Purpose.COVER;
    boolean toAll = batch.getPurpose() != Batch.Purpose.PROVE;
    List<Claim> drawn =
        all.stream().map(one -> claims.of(one, batch.getPurpose(), batch.getGoal())).toList();
    var inquiry = Inquiry.newBuilder().setSealed(batch.getSealed()).addAllClaims(drawn);
    for (Known one : all) {
      inquiry.addRadii(covers ? (float) (one.homeBound / (2 * k)) : 0);
      if (toAll) {
        inquiry.addScores(one.bound);
      }
    }
    Known first = all.getFirst();
    List<CompletableFuture<Distances>> made =
        ask(
            inquiry.setExhaustive(first.exact),
            route.stretch(0, toAll || first.exact ? 1 : first.probed).stream()
                .filter(
                    leg ->
                        batch.getPurpose() != Batch.Purpose.SHOW
                            || demand.audience().test(leg.bank()))
                .toList());
    if (!claims.serveAgain() && RARE * all.size() < known.size()) {
      proving.addAll(made);
    } else if (covers) {
      // A wave's report counts the centers.
      made.forEach(scheduler::join);
    } else {
      (toAll ? showing : proving).addAll(made);
    }
    return drawn;
  }

  private Inquiry.Builder inquiry(Batch batch, double[][] nearest) {
    var inquiry = Inquiry.newBuilder().setSealed(batch.getSealed());
    for (double[] list : nearest) {
      inquiry.addRadii(Codec.upper(Squares.radius(list, k)));
    }
    return inquiry;
  }

  private List<CompletableFuture<Distances>> ask(Inquiry.Builder inquiry, List<Route.Leg> legs) {
    Inquiry whole = inquiry.build();
    copies += (long) legs.size() * whole.getRadiiCount();
    return legs.stream()
        .map(
            leg -> {
              BeginReply target = banks.get(leg.bank());
              return relay.ask(
                  leg.bank(),
                  leg.sections() == target.getSections()
                      ? whole
                      : whole.toBuilder()
                          .setFirst(leg.first())
                          .setSections(leg.sections())
                          .setLayout(target.getLayout())
                          .build());
            })
        .toList();
  }

  /** Any k records bound a score, so a probe goes on without a slow bank. */
  private void awaitMost(List<CompletableFuture<Distances>> answers) {
    long start = scheduler.nanos();
    AtomicInteger needed = new AtomicInteger(answers.size() - answers.size() / 10);
    CompletableFuture<Boolean> most = new CompletableFuture<>();
    for (CompletableFuture<Distances> answer : answers) {
      var _ =
          answer.whenComplete(
              (_, _) -> {
                if (needed.decrementAndGet() == 0) {
                  most.complete(true);
                }
              });
    }
    if (!answers.isEmpty()) {
      scheduler.join(most);
      scheduler.await(
          CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)),
          Duration.ofNanos(Math.max(LEAST_GRACE.toNanos(), (scheduler.nanos() - start) / 2)));
    }
  }

  private void merge(
      List<CompletableFuture<Distances>> answers, double[][] lists, boolean exhaustive) {
    Codec.mergeInto(lists, answers.stream().map(scheduler::join).toList(), k, exhaustive);
  }
}
