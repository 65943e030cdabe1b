package aloof.solve.coordinator;

import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.Disclose;
import aloof.proto.DiscloseReply;
import aloof.proto.PhaseTime;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Survey;
import aloof.proto.SurveyReply;
import aloof.solve.gateway.Depths;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The coordinator's side of a run: the rounds of the distributed solving set (Angiulli, Basta, Lodi
 * and Sartori, IEEE TKDE 25(7), 2013). Unlike the paper, banks report bounds before they disclose,
 * a record is not its own neighbor, and the run ends only when every bank has certified the list.
 */
public final class RunSolver {
  private final Question question;
  private final List<String> names;
  private final RunKeeper keeper;
  private final HintStore hintStore;
  private final Hints precedent;
  private final Scheduler scheduler;
  private final Exchange exchange;
  private final Scorer scorer;
  private final Batches batches;
  private final TreeSet<Entry> best = new TreeSet<>();

  /** Includes the saved entries, so that a new leader's batches don't start small again. */
  private final Set<Candidate.Key> judged = new HashSet<>();

  private final Cutoff cutoff = new Cutoff();
  private final Progress.Builder progress = Progress.newBuilder();
  private final Map<String, Long> phaseNanos = new LinkedHashMap<>();
  private int surveys;
  private long scoredExactly;

  /** For the next {@link Hints}. */
  private final Map<Long, Double> squares = new HashMap<>();

  public RunSolver(
      Question question, Banks banks, RunKeeper keeper, HintStore hintStore, Scheduler scheduler) {
    this.hintStore = hintStore;
    precedent = hintStore.recall(question);

    this.question = question;
    this.keeper = keeper;
    this.scheduler = scheduler;
    names = banks.names();
    exchange = new Exchange(question, banks, keeper, scheduler, this::report);
    scorer = new Scorer(exchange, names.size(), question.getNeighbors());
    batches = new Batches(question, names.size(), precedent);
  }

  /** Blocks until the run ends. Throws a refusal if there are too few records. */
  public Outcome solve() {
    progress.setRound(keeper.round());
    admit(keeper.saved());
    best.forEach(entry -> judged.add(new Candidate.Key(entry.bank(), entry.id())));
    try {
      Optional<Outcome> outcome = Optional.empty();
      while (outcome.isEmpty()) {
        outcome = keeper.stopped() ? Optional.of(new Outcome.Stopped(names)) : round();
      }
      if (outcome.get() instanceof Outcome.OutOfReach) {
        hintStore.forget(question);
      }
      report(List.of());
      return outcome.get();
    } catch (Exchange.Stop stop) {
      return new Outcome.Stopped(stop.awaited);
    }
  }

  private Optional<Outcome> round() {
    int size = batches.size(best, judged.size(), exchange.batchLimit());
    List<SurveyReply> offers =
        timed(surveys == 0 ? "index and first bounds" : "bounds at home", () -> survey(size));
    Optional<Outcome> hopeless = hopeless(offers.stream().map(SurveyReply::getHopeless));
    if (hopeless.isPresent()) {
      return hopeless;
    }
    if (offers.stream().allMatch(offer -> offer.getBoundsCount() == 0)) {
      batches.expectNothing();
      return offers.stream().anyMatch(SurveyReply::getMore)
          ? Optional.empty()
          : timed("certificates", this::certify);
    }
    int[] counts = batches.deal(offers, size, best);
    List<DiscloseReply> sent =
        timed(
            "disclosure",
            () ->
                Lists.transform(
                    exchange.ask(
                        b ->
                            counts[b] == 0
                                ? BankRequest.newBuilder()
                                : BankRequest.newBuilder()
                                    .setDisclose(
                                        Disclose.newBuilder()
                                            .setRound(surveys)
                                            .setCount(counts[b]))),
                    BankReply::getDisclose));
    hopeless = hopeless(sent.stream().map(DiscloseReply::getHopeless));
    if (hopeless.isEmpty()) {
      score(log(sent));
    }
    return hopeless;
  }

  private static Optional<Outcome> hopeless(Stream<String> reasons) {
    return reasons.filter(reason -> !reason.isEmpty()).findFirst().map(Outcome.OutOfReach::new);
  }

  private List<SurveyReply> survey(int size) {
    surveys++;
    List<SurveyReply> offers =
        exchange
            .ask(
                b ->
                    BankRequest.newBuilder()
                        .setSurvey(
                            Survey.newBuilder()
                                .setRound(surveys)
                                .setCutoff(cutoff.toMessage())
                                .setWanted(batches.wanted(b, size))
                                .setFloor(batches.floor())
                                .addAllListed(
                                    best.stream()
                                        .filter(entry -> entry.bank().equals(names.get(b)))
                                        .map(Entry::toMessage)
                                        .toList())))
            .stream()
            .map(reply -> batches.atFloor(reply.getSurvey()))
            .toList();
    long records = offers.stream().mapToLong(SurveyReply::getRecords).sum();
    if (records <= question.getNeighbors()) {
      throw new Refusal(
          "The snapshot holds "
              + records
              + " records, but "
              + question.getNeighbors()
              + " neighbors need at least "
              + (question.getNeighbors() + 1)
              + ".");
    }
    progress.setRecords(records);
    tally(Lists.transform(offers, SurveyReply::getRungsList));
    return offers;
  }

  private List<Scorer.Pending> log(List<DiscloseReply> sent) {
    List<Scorer.Pending> batch = new ArrayList<>();
    for (DiscloseReply reply : sent) {
      List<Candidate> candidates = Candidate.from(reply.getCandidates());
      for (int c = 0; c < candidates.size(); c++) {
        batch.add(
            new Scorer.Pending(
                exchange.candidates.size(),
                candidates.get(c).key(),
                question.getMethod() == Question.Method.LADDER
                    ? hintStore.salts.of(candidates.get(c).point())
                    : 0,
                reply.getSquares(c),
                reply.getBounds(c)));
        exchange.candidates.add(candidates.get(c));
      }
    }
    return batch;
  }

  private void score(List<Scorer.Pending> batch) {
    if (question.getMethod() == Question.Method.CLASSIC) {
      timed("exact scores", () -> scorer.scoreLazily(batch));
    } else if (question.getMethod() == Question.Method.LADDER) {
      climb(batch);
    } else {
      timed("exact scores", () -> scorer.scoreExactly(open(batch)));
    }
    List<Entry> entered =
        batch.stream()
            .filter(pending -> pending.exact)
            .map(Scorer.Pending::entry)
            .filter(entry -> !cutoff.settles(entry) && !best.contains(entry))
            .toList();
    progress.setRound(progress.getRound() + 1);
    // Banks never offer a judged record again, so its score must be in the ledger before they hear
    // of it.
    timed("ledger", () -> keeper.save(progress.getRound(), entered));
    admit(entered);
    List<Double> verdicts = batch.stream().map(pending -> pending.bound).toList();
    exchange.verdicts.addAll(verdicts);
    batch.forEach(pending -> judged.add(pending.key));
    batches.scored(verdicts);
  }

  /** A candidate with a likely radius needs no probe to find one, unless that guess fails. */
  private void climb(List<Scorer.Pending> batch) {
    batch.forEach(
        pending ->
            pending.guess =
                precedent.squares().getOrDefault(pending.salt, Double.POSITIVE_INFINITY));
    for (List<Scorer.Pending> left = batch; !left.isEmpty(); left = open(left)) {
      List<Scorer.Pending> all = left;
      timed("probes", () -> probe(all));
      timed("exact scores", () -> scorer.scoreExactly(open(all)));
    }
    for (Scorer.Pending pending : batch) {
      scoredExactly += pending.exact ? 1 : 0;
      if (pending.exact && pending.guessed()) {
        squares.put(pending.salt, pending.guess);
      }
    }
  }

  /** Once exact scores mostly miss the list, deeper probes settle the near misses for less. */
  private void probe(List<Scorer.Pending> batch) {
    for (int depth = 0; depth <= Depths.DEEPEST; depth++) {
      List<Scorer.Pending> open = open(batch);
      List<Scorer.Pending> unguessed = open.stream().filter(pending -> !pending.guessed()).toList();
      // Searching for so few costs less than waiting for all banks once more.
      if (unguessed.size() <= question.getTop() / 20
          || (depth == 1
              && (cutoff.score() == 0 || scoredExactly + open.size() <= 2L * question.getTop()))) {
        return;
      }
      scorer.probe(unguessed, depth);
    }
  }

  private List<Scorer.Pending> open(List<Scorer.Pending> batch) {
    return batch.stream()
        .filter(pending -> !pending.exact && !cutoff.settles(pending.entry()))
        .toList();
  }

  private void admit(List<Entry> scored) {
    best.addAll(scored);
    while (best.size() > question.getTop()) {
      best.pollLast();
    }
    if (best.size() == question.getTop()) {
      cutoff.raise(best.last());
      progress.addCutoffs(cutoff.score());
    }
  }

  private Optional<Outcome> certify() {
    Certify certify =
        Certify.newBuilder().addAllList(best.stream().map(Entry::toMessage).toList()).build();
    List<CertifyReply> replies =
        Lists.transform(
            exchange.ask(_ -> BankRequest.newBuilder().setCertify(certify)), BankReply::getCertify);
    if (!replies.stream().allMatch(CertifyReply::hasCertificate)) {
      return Optional.empty();
    }
    tally(Lists.transform(replies, CertifyReply::getRungsList));
    if (question.getMethod() == Question.Method.LADDER) {
      hintStore.keep(question, Hints.of(List.copyOf(best), squares));
    }
    return Optional.of(
        new Outcome.Proposal(
            List.copyOf(best), replies.stream().map(CertifyReply::getCertificate).toList()));
  }

  private void tally(List<List<RungCount>> byBank) {
    Tallies all = new Tallies();
    byBank.forEach(all::addAll);
    progress.clearRungs().addAllRungs(all.list());
  }

  private void timed(String phase, Runnable work) {
    timed(
        phase,
        () -> {
          work.run();
          return true;
        });
  }

  private <T> T timed(String phase, Supplier<T> work) {
    long start = scheduler.nanos();
    T result = work.get();
    phaseNanos.merge(phase, scheduler.nanos() - start, Long::sum);
    return result;
  }

  private void report(List<String> awaited) {
    progress.clearAwaited().addAllAwaited(awaited).clearPhases();
    phaseNanos.forEach(
        (name, nanos) ->
            progress.addPhases(PhaseTime.newBuilder().setName(name).setSeconds(nanos / 1e9)));
    keeper.report(progress.build());
  }
}
