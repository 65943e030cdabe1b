package aloof.solve.coordinator;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.Disclose;
import aloof.proto.DiscloseReply;
import aloof.proto.Identify;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Survey;
import aloof.proto.SurveyReply;
import aloof.solve.plan.Planner;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The coordinator's side of a run: the rounds of the distributed solving set (Angiulli, Basta, Lodi
 * and Sartori, IEEE TKDE 25(7), 2013). Unlike the paper, banks report bounds before they disclose,
 * a record is not its own neighbor, and the run ends only when every bank has certified the list.
 * It stores nothing: a successor gets the same candidates from the banks' disclosure logs.
 */
public final class RunSolver {
  private record Token(int bank, ByteString token) {}

  private final Question question;
  private final List<String> names;
  private final RunKeeper keeper;
  private final HintStore hintStore;
  private final Hints hints;
  private final Exchange exchange;
  private final Scorer scorer;
  private final Standings standings;
  private final Batches batches;
  private final Phases phases;
  private final CandidateLadder ladder;
  private final Progress.Builder progress = Progress.newBuilder();
  private final Map<Token, Integer> places = new HashMap<>();
  private final BitSet senders = new BitSet();
  private int surveys;

  /**
   * Includes what the banks heard from earlier leaders, so that batches don't start small again.
   */
  private int judged;

  /** Banks may leave bounds under this for later. */
  private double floor;

  /** For the next {@link Hints}. */
  private final Map<Long, Double> squares = new HashMap<>();

  public RunSolver(
      Question question,
      Banks banks,
      RunKeeper keeper,
      HintStore hintStore,
      Planner planner,
      Scheduler scheduler) {
    this.question = question;
    this.keeper = keeper;
    this.hintStore = hintStore;
    hints = hintStore.recall(question, keeper::precedent);
    floor = hints.floor();
    names = banks.names();
    exchange = new Exchange(question, banks, keeper, scheduler, this::report);
    scorer = new Scorer(exchange, names.size(), question.getNeighbors());
    standings = new Standings(question.getTop(), names, this::identify);
    batches = new Batches(question, names.size(), standings);
    phases = new Phases(scheduler);
    ladder = new CandidateLadder(scorer, standings, planner, phases);
  }

  /** Blocks until the run ends. Throws a refusal if there are too few records. */
  public Outcome solve() {
    progress.setRound(keeper.round());
    try {
      Optional<Outcome> outcome = Optional.empty();
      while (outcome.isEmpty()) {
        outcome = keeper.stopped() ? Optional.of(new Outcome.Stopped(names)) : round();
      }
      report(List.of());
      return outcome.get();
    } catch (Exchange.Stop stop) {
      return stop.outcome;
    }
  }

  private Optional<Outcome> round() {
    if (isSingle() && standings.full()) {
      // Nothing is ranked, so no bank has anything to certify, and none needs to hear the score.
      return Optional.of(new Outcome.Scored(standings.score()));
    }
    int size = batches.size(judged, exchange.batchLimit());
    List<SurveyReply> offers =
        phases.timed(
            surveys == 0 ? "index and first bounds" : "bounds at home", () -> survey(size));
    if (offers.stream().allMatch(offer -> offer.getBoundsCount() == 0)) {
      floor = 0;
      return offers.stream().anyMatch(SurveyReply::getMore)
          ? Optional.empty()
          : phases.timed("certificates", this::certify);
    }
    int[] counts = batches.deal(offers, size);
    if (Arrays.stream(counts).sum() == 0) {
      standings.breakTies();
    } else {
      score(phases.timed("disclosure", () -> disclose(counts, Batches.inTurn(offers))), offers);
    }
    return Optional.empty();
  }

  private boolean isSingle() {
    return question.getMethod() == Question.Method.SCORE;
  }

  private List<SurveyReply> survey(int size) {
    surveys++;
    List<SurveyReply> offers =
        Lists.transform(
            exchange.ask(
                b ->
                    BankRequest.newBuilder()
                        .setSurvey(
                            Survey.newBuilder()
                                .setRound(surveys)
                                .setCutoff(standings.cutoff())
                                .setWanted(batches.wanted(b, size))
                                .setFloor(floor)
                                .setSteady(batches.steady())
                                .setGroupsFirst(batches.groupsFirst())
                                .setGroupsFill(batches.groupsFill())
                                .setSenders(senders.cardinality())
                                .addAllListed(tokens(standings.best(), b)))),
            BankReply::getSurvey);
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
    judged = offers.stream().mapToInt(SurveyReply::getJudged).reduce(judged, Math::max);
    progress.setRecords(records);
    tally(Lists.transform(offers, SurveyReply::getRungsList));
    return offers;
  }

  private static List<ByteString> tokens(List<Standings.Scored> scored, int bank) {
    return scored.stream().filter(one -> one.bank() == bank).map(Standings.Scored::token).toList();
  }

  /**
   * In turn, each bank hears of the earlier ones' candidates first. The first to go changes each
   * round.
   */
  private List<Pending> disclose(int[] counts, boolean inTurn) {
    List<Pending> batch = new ArrayList<>();
    for (int turn = 0; turn < (inTurn ? counts.length : 1); turn++) {
      int only = (turn + surveys) % counts.length;
      List<BankReply> replies =
          exchange.ask(
              b ->
                  counts[b] == 0 || (inTurn && b != only)
                      ? BankRequest.newBuilder()
                      : BankRequest.newBuilder()
                          .setDisclose(
                              Disclose.newBuilder().setRound(surveys).setCount(counts[b])));
      for (int b = 0; b < counts.length; b++) {
        log(b, replies.get(b).getDisclose(), batch);
      }
    }
    return batch;
  }

  private void log(int bank, DiscloseReply reply, List<Pending> batch) {
    List<double[]> points = Codec.points(reply.getPoints(), reply.getTokensCount());
    List<double[]> neighbors = Codec.lists(reply.getNeighbors(), points.size(), false);
    for (int c = 0; c < points.size(); c++) {
      double[] point = points.get(c);
      long salt = question.getMethod() == Question.Method.LADDER ? hintStore.salts.of(point) : 0;
      var candidate = new CandidateLog.Candidate(point, salt, bank, reply.getTokens(c));
      int place =
          places.computeIfAbsent(
              new Token(bank, candidate.name()), _ -> exchange.log.add(candidate));
      Pending pending =
          new Pending(
              place,
              candidate,
              reply.getGroups(c),
              names.size(),
              reply.getSquares(c),
              reply.getBounds(c));
      pending.lists[bank] = neighbors.get(c);
      pending.probed.set(bank, neighbors.get(c).length > 0);
      pending.guess = hints.squares().getOrDefault(salt, Double.POSITIVE_INFINITY);
      batch.add(pending);
      senders.set(bank);
    }
  }

  private void score(List<Pending> batch, List<SurveyReply> offers) {
    switch (question.getMethod()) {
      case CLASSIC -> phases.timed("exact scores", () -> scorer.scoreLazily(batch));
      case LADDER -> ladder.climb(batch, offers, batches.worthScoring(offers));
      default ->
          phases.timed(
              "exact scores",
              () ->
                  scorer.scoreExactly(
                      batch.stream().filter(pending -> standings.isOpen(pending.bound)).toList()));
    }
    List<Pending> exact = batch.stream().filter(pending -> pending.exact).toList();
    standings.admit(Lists.transform(exact, Pending::scored));
    if (standings.full()) {
      progress.addCutoffs(standings.score());
    }
    exact.stream()
        .filter(Pending::guessed)
        .forEach(pending -> squares.put(pending.candidate.salt(), pending.guess));
    batch.forEach(pending -> exchange.log.judge(pending.place, pending.bound));
    judged = Math.max(judged, places.size());
    batches.scored(batch);
    progress.setRound(progress.getRound() + 1);
    report(List.of());
    keeper.save(progress.getRound());
  }

  private List<RecordId> identify(List<Standings.Scored> scored) {
    List<Iterator<ByteString>> ids =
        exchange
            .ask(
                b ->
                    tokens(scored, b).isEmpty()
                        ? BankRequest.newBuilder()
                        : BankRequest.newBuilder()
                            .setIdentify(Identify.newBuilder().addAllTokens(tokens(scored, b))))
            .stream()
            .map(reply -> reply.getIdentify().getIdsList().iterator())
            .toList();
    return scored.stream().map(one -> new RecordId(ids.get(one.bank()).next())).toList();
  }

  private Optional<Outcome> certify() {
    if (isSingle()) {
      throw new Refusal("The snapshot doesn't hold the record that was to be scored.");
    }
    List<Entry> list = standings.list();
    Certify certify =
        Certify.newBuilder().addAllList(Lists.transform(list, Entry::toMessage)).build();
    List<CertifyReply> replies =
        Lists.transform(
            exchange.ask(_ -> BankRequest.newBuilder().setCertify(certify)), BankReply::getCertify);
    if (!replies.stream().allMatch(CertifyReply::hasCertificate)) {
      return Optional.empty();
    }
    tally(Lists.transform(replies, CertifyReply::getRungsList));
    if (question.getMethod() == Question.Method.LADDER) {
      hintStore.keep(question, Hints.of(question, list, squares));
    }
    return Optional.of(
        new Outcome.Proposal(list, replies.stream().map(CertifyReply::getCertificate).toList()));
  }

  private void tally(List<List<RungCount>> byBank) {
    Tallies all = new Tallies();
    byBank.forEach(all::addAll);
    progress.clearRungs().addAllRungs(all.list());
  }

  private void report(List<String> awaited) {
    keeper.report(
        progress
            .clearAwaited()
            .addAllAwaited(awaited)
            .clearPhases()
            .addAllPhases(phases.list())
            .build());
  }
}
