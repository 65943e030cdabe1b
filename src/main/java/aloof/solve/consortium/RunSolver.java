package aloof.solve.consortium;

import aloof.model.Entry;
import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.Disclose;
import aloof.proto.DiscloseReply;
import aloof.proto.Hint;
import aloof.proto.Identify;
import aloof.proto.Invariant;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.solve.consortium.Phases.Phase;
import aloof.solve.consortium.RunKeeper.Precedent;
import aloof.solve.plan.Planner;
import aloof.solve.proof.Reuse;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The coordinator's side of a run: the distributed solving set (Angiulli, Basta, Lodi and Sartori,
 * IEEE TKDE 25(7), 2013), without its rounds. Banks work down to a floor by themselves, while
 * candidates and verdicts flow under a credit. The run ends only when every bank has certified the
 * list. It stores nothing: a successor reads the same candidates from the banks' disclosure logs.
 */
public final class RunSolver {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** When 2% of a list of 1,000 change, its cut-off moves by about six places. This allows 20. */
  private static final int ENTRIES_A_PLACE = 50;

  /** A window's list is all new each night, which moves it by about 45 places. This allows 125. */
  private static final int WINDOW_ENTRIES_A_PLACE = 8;

  private final Question question;
  private final List<String> names;
  private final RunKeeper keeper;

  private final Exchange exchange;
  private final List<BankLine> banks;
  private final Standings standings;
  private final Descent common;

  /** By bank. */
  private final List<Descent> own;

  private final Dealer dealer;
  private final Impasse impasse;
  private final CandidateLadder ladder;
  private final ProofCheck check;
  private final Prover prover;
  private final Phases phases;
  private boolean hasPrecedent;
  private final Optional<Precedent> like;

  /** By bank: the deeper of its cut-offs in the precedent. */
  private final double[] lastCutoffs;

  private final Progress.Builder progress = Progress.newBuilder();

  public RunSolver(
      Question question, Banks sites, RunKeeper keeper, Planner planner, Scheduler scheduler) {
    this.question = question;
    this.keeper = keeper;

    names = sites.names();
    exchange = new Exchange(question, sites, keeper, scheduler, this::report);
    banks =
        IntStream.range(0, names.size())
            .mapToObj(b -> new BankLine(b, keeper.logged(names.get(b)), exchange))
            .toList();
    standings = new Standings(question.getTop(), names, this::identify);
    like = isLadder() ? keeper.precedent() : Optional.empty();
    impasse = new Impasse(question, like.map(Precedent::question), banks);
    List<Entry> precedent =
        like.filter(_ -> !question.getCold()).map(Precedent::list).orElse(List.of());
    hasPrecedent = !precedent.isEmpty();

    common = new Descent(standings, banks, isLadder());
    own =
        banks.stream()
            .map(
                bank ->
                    question.getPerBank() == 0
                        ? common
                        : new Descent(
                            new Standings(question.getPerBank(), names, null),
                            List.of(bank),
                            isLadder()))
            .toList();
    lastCutoffs = new double[banks.size()];
    // Without its floor, an audit's random sample would fill the first batch.
    common.beginAt(question.getAudit().getFloor());
    if (hasPrecedent) {
      follow(like.orElseThrow(), 0);
    }
    dealer = new Dealer(question, exchange, banks, common, own);
    ladder =
        new CandidateLadder(
            question,
            exchange,
            planner,
            this::cost,
            b -> banks.get(b).survey.getNeighborhood(),
            this::goal);
    check = new ProofCheck(exchange, question.getNeighbors());
    prover = new Prover(question, exchange, scheduler);
    phases = new Phases(keeper.clock(), scheduler);
  }

  /**
   * A window with three times the precedent's records ends about a third of the way down its list.
   */
  private void follow(Precedent precedent, long recordsInWindow) {
    List<Entry> whole = precedent.list();
    double growth =
        Math.max(1, (double) recordsInWindow / Math.max(1, precedent.recordsInWindow()));
    List<Entry> list = whole.subList(0, (int) Math.ceil(whole.size() / growth));
    double last = list.getLast().score();
    double guess = nextFloor(list);
    common.beginAt(guess);
    Arrays.fill(lastCutoffs, last);
    for (int bank = 0;
        question.getPerBank() > 0 && whole.getLast().score() > 0 && bank < banks.size();
        bank++) {
      double ownLast =
          precedent.ownCutoffs().getOrDefault(names.get(bank), 0.0)
              * (last / whole.getLast().score());
      // A shorter list's cut-off moves farther.
      own.get(bank).beginAt(ownLast * (guess / last) * (guess / last));
      lastCutoffs[bank] = Math.min(last, ownLast);
    }
  }

  private boolean isLadder() {
    return question.getMethod() == Question.Method.LADDER;
  }

  /** A little under a list's last score, and likely under the next like run's. */
  private double nextFloor(List<Entry> list) {
    int places = list.size() / (question.hasWindow() ? WINDOW_ENTRIES_A_PLACE : ENTRIES_A_PLACE);
    return Math.max(0, 2 * list.getLast().score() - list.get(list.size() - 1 - places).score());
  }

  private double goal(Pending pending) {
    return impasse.wantsScores() ? 0 : dealer.goal(pending);
  }

  private double cost(int depth) {
    return banks.stream()
        .filter(bank -> bank.survey.getCostsCount() > depth)
        .mapToDouble(bank -> bank.survey.getCosts(depth))
        .sum();
  }

  /** Blocks until the run ends. Throws a refusal if there are too few records. */
  public Outcome solve() {
    progress.setRound(keeper.round());
    try {
      while (true) {
        receive();
        Optional<Outcome> outcome =
            switch (phases.now()) {
              case COUNTING -> count();
              case RECALLING -> recall();
              case SETTLING -> settle();
              case CERTIFYING -> certify();
            };
        if (outcome.isPresent()) {
          report(List.of());
          return outcome.get();
        }
      }
    } catch (Exchange.Stop stop) {
      return stop.outcome;
    }
  }

  private void receive() {

    for (BankLine bank : banks) {
      if (bank.takeSurvey()) {
        dealer.surveyed(bank);
      }
      bank.takeDisclosure().ifPresent(reply -> receive(bank.number, reply));
    }
    check.poll(banks);
  }

  private void receive(int bank, DiscloseReply reply) {
    List<double[]> neighbors = Codec.lists(reply.getNeighbors(), reply.getTokensCount(), false);
    dealer.orphaned(reply.getOrphanedGroups());
    Map<ByteString, Hint> hints = Maps.uniqueIndex(reply.getHintsList(), Hint::getName);
    int first = exchange.log.end().candidates();
    List<CandidateLog.Candidate> candidates =
        exchange.log.add(
            bank,
            reply,
            c ->
                isLadder() && !hints.containsKey(reply.getTokens(c))
                    ? prover.handle(first + c)
                    : 0);
    for (int c = 0; c < candidates.size(); c++) {
      CandidateLog.Candidate candidate = candidates.get(c);
      Hint hint = hints.get(candidate.name());
      Pending pending =
          new Pending(
              first + c,
              candidate,
              exchange.log.sealed(first + c),
              banks.size(),
              reply.getSquares(c),
              reply.getBounds(c));

      pending.round = progress.getRound() + 1;
      pending.lists[bank] = neighbors.get(c);
      pending.probed.set(bank, neighbors.get(c).length > 0);
      if (hint != null) {
        pending.follow(hint);
      }

      pending.founding = isLadder() && hint == null && !candidate.group() && !common.trustsGuess();
      dealer.disclosed(pending);
      ladder.add(pending);
    }
  }

  /** Nothing leaves before every bank has answered, since any may show that the run is hopeless. */
  private Optional<Outcome> count() {
    if (!banks.stream().allMatch(BankLine::isSurveyed)) {
      return await();
    }
    long records = banks.stream().mapToLong(bank -> bank.survey.getRecords()).sum();
    Score.requireNeighbors(records, question.getNeighbors());
    long older = banks.stream().mapToLong(bank -> bank.survey.getNeighborhood()).sum();
    Neighborhood.of(question).require(older, question.getNeighbors());
    progress.setRecords(records);
    // The list of far fewer records may end among ordinary ones, and the banks would take all on at
    // once.
    if (hasPrecedent && records > 2 * like.orElseThrow().records()) {
      hasPrecedent = false;
      common.beginAt(0);
      own.forEach(list -> list.beginAt(0));
    }

    if (hasPrecedent) {
      long inWindow = banks.stream().mapToLong(bank -> bank.survey.getRecordsInWindow()).sum();
      follow(keeper.asFull(inWindow).or(() -> like).orElseThrow(), inWindow);
      dealer.follow(question.getTop());
      // None of them is new, so they need no credit.
      banks.forEach(
          bank ->
              bank.disclose(
                  Disclose.newBuilder()
                      .setSource(Disclose.Source.HINTS)
                      .setCount(Integer.MAX_VALUE)));
    }
    phases.enter(hasPrecedent ? Phase.RECALLING : Phase.SETTLING);
    return Optional.empty();
  }

  private Optional<Outcome> recall() {
    if (banks.stream().anyMatch(BankLine::isDisclosing)) {
      return await();
    }
    phases.enter(Phase.SETTLING);
    return Optional.empty();
  }

  private Optional<Outcome> settle() {
    List<Pending> judged = ladder.collect();
    judge(judged);

    dealer.plan(ladder::highestParked);
    for (Pending pending : judged) {
      if (isLadder()) {
        int bank = pending.candidate.source();
        prover.judged(pending, dealer.expected(bank), dealer.cutoff(bank));
      }
      pending.forgetLists();
    }
    prover.poll(standings.score(), !ladder.isEmpty());
    ladder.forgetSettled(dealer::cutoff);
    ladder.reopen();
    guide();
    boolean quiet =
        ladder.isEmpty()
            && check.isIdle()
            && prover.isIdle()
            && banks.stream().allMatch(BankLine::isResting);
    if (quiet && dealer.isDown() && banks.stream().allMatch(bank -> bank.survey.getHighest() < 0)) {
      phases.enter(Phase.CERTIFYING);
      return Optional.empty();
    }
    dealer.deal(quiet, goesOn());
    if (quiet && banks.stream().noneMatch(BankLine::isDisclosing)) {
      Optional<BankLine> withholding =
          Impasse.withholding(banks)
              .filter(bank -> dealer.isOpen(bank.number, bank.survey.getWithheld()));
      if (withholding.isPresent()) {
        return impasse.resolve(withholding.get(), this::howFar);
      }
      if (standings.full() && !standings.breaksTies()) {
        // Only records that tie the cut-off should be left.
        standings.breakTies();
      } else {
        BrokenInvariant.check(check.wake(banks), Invariant.STALLED);
      }
    }
    // The other methods score each round's candidates together.
    if (isLadder() || banks.stream().noneMatch(BankLine::isDisclosing)) {
      ladder.start(dealer.coming());
    }
    return ladder.hasAnswers() ? Optional.empty() : await();
  }

  /** Limits that don't even let a list's worth out will stop the next run as early. */
  private boolean goesOn() {
    return Reuse.goesOn(question)
        && !impasse.repeats()
        && exchange.log.end().candidates() > question.getTop();
  }

  /** For a run that ends at a limit. */
  private String howFar() {
    long open =
        banks.stream()
            .mapToLong(
                bank ->
                    Math.max(
                        bank.survey.getBoundsCount() + (bank.survey.hasWithheld() ? 1L : 0),
                        bank.lone.applyAsLong(common.floor())
                            + bank.grouped.applyAsLong(common.floor())))
            .sum();
    int judged = exchange.log.end().candidates();
    return goesOn()
        ? String.format(
            Locale.ROOT,
            " The next run goes on from here: this one has judged %,d records, and had %,d proofs from earlier ones. At least %,d records are still open.",
            judged,
            check.holding(),
            open)
        : "";
  }

  private void guide() {
    boolean opening =
        hasPrecedent && (phases.now().compareTo(Phase.SETTLING) < 0 || dealer.awaitsGroups());

    exchange.guide(
        b -> {
          var guidance = impasse.guide(dealer.guidance(banks.get(b)));
          if (hasPrecedent && common.trustsGuess()) {
            guidance.setLastCutoff(lastCutoffs[b]);
          }
          return guidance.setOpening(opening).setChecks(check.finished());
        });
  }

  private Optional<Outcome> await() {
    guide();
    banks.forEach(BankLine::watch);
    exchange.await();
    return Optional.empty();
  }

  private void judge(List<Pending> batch) {
    if (batch.isEmpty()) {
      return;
    }
    int round = batch.stream().mapToInt(pending -> pending.round).max().orElseThrow();
    if (round > progress.getRound()) {
      progress.setRound(round);
      report(List.of());
      keeper.save(round);
    }

    for (Pending pending : batch) {
      exchange.log.judge(pending.place, pending.bound);

      if (!pending.exact) {
        ladder.park(pending);
      }
    }
    double before = standings.score();
    dealer.judged(batch);
    if (standings.score() > before) {
      progress.addCutoffs(standings.score());
    }
    LOG.log(
        System.Logger.Level.DEBUG,
        () ->
            String.format(
                Locale.ROOT,
                "coordinator: judged %d, round %d, %d candidates, floor %.5g, cut-off %.5g",
                batch.size(),
                round,
                exchange.log.end().candidates(),
                common.floor(),
                standings.score()));
  }

  private static List<ByteString> tokens(List<Standings.Scored> scored, int bank) {
    return scored.stream().filter(one -> one.bank() == bank).map(Standings.Scored::token).toList();
  }

  private List<RecordId> identify(List<Standings.Scored> scored) {
    // A bank hears of the cut-off before it gives the ids that tie it.
    guide();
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

    List<Entry> list = standings.list();
    Certify certify =
        Certify.newBuilder().addAllList(Lists.transform(list, Entry::toMessage)).build();
    List<CertifyReply> replies =
        Lists.transform(
            exchange.ask(
                b ->
                    BankRequest.newBuilder()
                        .setCertify(
                            question.getPerBank() == 0
                                ? certify
                                : certify.toBuilder()
                                    .setOwn(own.get(b).standings.ownScores(0))
                                    .build())),
            BankReply::getCertify);
    if (!replies.stream().allMatch(CertifyReply::hasCertificate)) {
      banks.forEach(BankLine::doubt);
      phases.enter(Phase.SETTLING);
      return Optional.empty();
    }
    tally(Lists.transform(replies, CertifyReply::getRungsList));
    return Optional.of(
        new Outcome.Proposal(list, replies.stream().map(CertifyReply::getCertificate).toList()));
  }

  private void tally(List<List<RungCount>> byBank) {
    Tallies all = new Tallies();
    byBank.forEach(all::addAll);
    progress.clearRungs().addAllRungs(all.list());
  }

  private void report(List<String> awaited) {
    if (phases.now() != Phase.CERTIFYING) {
      tally(Lists.transform(banks, bank -> bank.survey.getRungsList()));
    }
    keeper.report(
        progress
            .clearAwaited()
            .addAllAwaited(awaited)
            .clearPhases()
            .addAllPhases(phases.list())
            .build());
  }
}
