package aloof.solve.consortium;

import aloof.model.Entry;
import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Unavailable;
import aloof.proto.BankRequest;
import aloof.proto.BeginReply;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.EntryMessage;
import aloof.proto.Invariant;
import aloof.proto.OwnScores;
import aloof.proto.Phase;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.consortium.RunKeeper.Precedent;
import aloof.solve.proof.Reuse;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.RunScheduler;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * The coordinator's side of a run in waves: the distributed solving set (Angiulli, Basta, Lodi and
 * Sartori, IEEE TKDE 25(7), 2013), with the banks in charge. The hub relays their batches, merges
 * the answers and keeps the shared cut-off, but chooses no record and predicts nothing.
 *
 * <p>A wave begins when every bank has ended the one before, but for the {@link UsualWaves}. The
 * run ends only when every bank has certified the list. It stores nothing: a successor gets the
 * scores back from the banks.
 */
public final class Hub {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** When 2% of a list of 1,000 change, its cut-off moves by about six places. This allows 20. */
  private static final int ENTRIES_A_PLACE = 50;

  /** So many waves in a row without a candidate are more than any lot's bad luck. */
  private static final int MOST_IDLE_WAVES = 64;

  private final Question question;
  private final RunKeeper keeper;
  private final Earlier earlier;
  private final RunScheduler scheduler;
  private final Calls calls;
  private final Standings standings;
  private final Set<Standings.Scored> admitted = new HashSet<>();
  private final Sizer sizer;
  private final Optional<Precedent> precedent;
  private final Thrift thrift;
  private final Progress.Builder progress = Progress.newBuilder();
  private final Participants banks;

  /** That of the last count. */
  private Demand demand = Demand.USUAL;

  /** The number of the last {@link Wave}. */
  private int orders;

  /** Those that earlier hubs of the run have counted. */
  private final long earlierCopies;

  /** How many shared proofs held as the run began. */
  private long proofs;

  /** The lists of a run's group that come first at a bank's limits: their end, and their places. */
  public record Earlier(CompletableFuture<?> ended, int places) {}

  public Hub(
      Question question, Banks sites, RunKeeper keeper, Earlier earlier, Scheduler scheduler) {
    this.question = question;
    this.keeper = keeper;
    this.earlier = earlier;
    this.scheduler = new RunScheduler(scheduler);
    calls = new Calls(question, sites, keeper.clock(), this.scheduler);
    banks = new Participants(question, calls, keeper, this::report, this.scheduler);
    standings = new Standings(question.getTop(), calls.names, this::identify);

    earlierCopies = keeper.copies();
    precedent = isLadder() ? keeper.precedent() : Optional.empty();
    thrift = new Thrift(question, calls.names.size(), precedent);
    sizer = new Sizer(question, calls.names.size());
  }

  /**
   * Blocks until the run ends. Throws a refusal if there are too few records, and {@link
   * Unavailable} if it must begin again.
   */
  public Outcome solve() {
    progress.setRound(keeper.round()).setCopies(earlierCopies);
    try {
      open();
      Outcome outcome = climb();
      report(List.of());
      return outcome;
    } catch (Unavailable e) {
      if (calls.hopeless().isEmpty() && !keeper.stopped()) {
        throw e;
      }
      return calls
          .hopeless()
          .<Outcome>map(Outcome.OutOfReach::new)
          .orElseGet(() -> new Outcome.Stopped(calls.awaited()));
    } finally {
      scheduler.end();
    }
  }

  /** Nothing leaves before every bank has answered, since any may show that the run is hopeless. */
  private void open() {
    keeper.clock().enter(Phase.INDEXES);
    banks.open();
    int k = question.getNeighbors();
    progress.setRecords(banks.total(BeginReply::getRecords));
    Score.requireNeighbors(progress.getRecords(), k);
    Neighborhood.of(question).require(banks.total(BeginReply::getNeighborhood), k);

    if (precedent.isPresent() && !thrift.repeats() && !Reuse.servesAgain(question)) {
      long listable = banks.total(BeginReply::getListable);
      sizer.follow(keeper.asFull(listable).orElse(precedent.get()), listable);
    }
    sizer.spans(banks.total(BeginReply::getSections));

    keeper.save(progress.getRound());
    if (banks.isUnchecked()) {
      proofs = banks.checkProofs();
    }
  }

  private Outcome climb() {
    OptionalDouble recall = precedent.map(this::recallFloor).orElse(OptionalDouble.empty());
    // What has left before a failover gets its verdicts first, so that it lets out nothing more.
    if (recall.isPresent() || banks.total(BeginReply::getLogged) > 0) {
      keeper.clock().enter(Phase.LAST_CANDIDATES);
      Wave.Builder first = order().setReleased(true);
      recall.ifPresent(first::setRecall);
      var _ =
          take(
              send(first, _ -> 0),
              recall.isPresent() ? 0 : (int) banks.total(BeginReply::getLogged));
    }
    for (int idle = 0; ; ) {
      EntryMessage before = standings.cutoff();
      long served = banks.count(Broker::batches);
      long candidates = banks.count(Broker::candidates);
      Wave.Builder wave = order();
      List<WaveReport> reports = isLadder() ? wave(wave) : round(wave);
      boolean moved =
          take(reports, (int) (banks.count(Broker::candidates) - candidates))
              || banks.count(Broker::batches) > served;
      // The records that the last scores have pushed off the list are yet to get their proofs.
      boolean over =
          reports.stream().noneMatch(WaveReport::getOpen)
              && (before.equals(standings.cutoff()) || !Reuse.servesAgain(question));
      Optional<Outcome> outcome = over ? certify() : atLimit(wave, reports, !moved);
      if (outcome.isPresent()) {
        var _ = banks.withAll(bank -> banks.broker(bank).awaitProofs());
        return outcome.get();
      }
      idle = moved ? 0 : idle + 1;
      BrokenInvariant.check(idle < MOST_IDLE_WAVES, Invariant.STALLED);
    }
  }

  private Wave.Builder order() {
    var wave =
        Wave.newBuilder()
            .setSenders(senders())
            .setRecords(progress.getRecords())
            .setYields(!earlier.ended.isDone())
            .setEarlierPlaces(earlier.places);
    return sizer.guide(thrift.guide(wave), standings);
  }

  /** The banks first count the records that they have ready, and then send the highest of all. */
  private List<WaveReport> wave(Wave.Builder wave) {
    if (sizer.isUsual()) {
      keeper.clock().enter(Phase.BOUNDS_AND_SCORES);
      var both = new UsualWaves(wave, question.getPerBank() > 0, banks.places(), this::task);
      List<WaveReport> reports = banks.withAll(bank -> both.drive(banks.broker(bank)));
      if (both.areOver()) {
        sizer.passUsual();
        progress.setRound(progress.getRound() + both.waves() - 1);
      }
      return reports;
    }
    keeper.clock().enter(Phase.BOUNDS);
    List<WaveReport> counts = send(wave.clone().setCounting(true), _ -> 0);
    if (counts.stream().noneMatch(WaveReport::getOpen) && !Reuse.servesAgain(question)) {
      return counts;
    }
    int[] shares = sizer.divide(wave, counts);
    demand = Demand.of(wave, counts);

    wave.setSenders(senders());
    keeper.clock().enter(Phase.BOUNDS_AND_SCORES);
    return send(wave, bank -> shares[bank]);
  }

  private boolean isLadder() {
    return question.getMethod() == Question.Method.LADDER;
  }

  /** A wave of an audit or of the classic method. */
  private List<WaveReport> round(Wave.Builder wave) {
    keeper.clock().enter(Phase.BOUNDS_AND_SCORES);
    wave.setWidth(Rounds.size(question, wave.getMissing(), calls.names.size()));
    int[] shares = Rounds.divide(question, wave, send(wave.clone().setCounting(true), _ -> 0));
    return send(wave, bank -> shares[bank]);
  }

  private int senders() {
    return sizer.isDoubted() ? (int) banks.count(broker -> Math.min(1, broker.candidates())) : 0;
  }

  /** Ends the run if a bank's limit keeps it from going on, and nothing else is left to try. */
  private Optional<Outcome> atLimit(Wave.Builder wave, List<WaveReport> reports, boolean stuck) {
    if (stuck && wave.getYields() && reports.stream().anyMatch(WaveReport::getCramped)) {
      keeper.clock().enter(Phase.TURN);
      banks.await(earlier.ended);
      return Optional.empty();
    }
    return thrift
        .review(reports, stuck, goesOn(), banks.count(Broker::candidates))
        .map(limit -> new Outcome.OutOfReach(limit + howFar(reports)));
  }

  /** A little under a like list's last score. Its candidates bring the cut-off near its end. */
  private OptionalDouble recallFloor(Precedent like) {
    List<Entry> list = like.list();
    if (list.isEmpty() || question.getCold() || !Reuse.servesAgain(question)) {
      return OptionalDouble.empty();
    }
    double last = list.getLast().score();
    double floor = 2 * last - list.get(list.size() - 1 - list.size() / ENTRIES_A_PLACE).score();
    return OptionalDouble.of(Math.max(0, floor));
  }

  /** Returns once every bank has done what the order says. */
  private List<WaveReport> send(Wave.Builder order, IntUnaryOperator most) {
    return banks.withAll(task(order, most));
  }

  private IntFunction<WaveReport> task(Wave.Builder order, IntUnaryOperator most) {
    Wave wave = order.setNumber(++orders).build();
    EntryMessage cutoff = standings.cutoff();
    return bank ->
        banks.drive(
            bank,
            wave.toBuilder()
                .setMost(most.applyAsInt(bank))
                .addAllWanted(banks.broker(bank).heed(demand))
                .setLeast(thrift.least(calls.names.get(bank)))
                .setUsualOwnCutoff(sizer.usualOwnCutoff(calls.names.get(bank))),
            cutoff);
  }

  /**
   * Takes in the end of a wave in which so many records left, and says whether it told anything.
   */
  private boolean take(List<WaveReport> reports, int left) {
    sizer.review(reports, left);
    EntryMessage before = standings.cutoff();
    List<Standings.Scored> fresh = new ArrayList<>();
    for (int bank = 0; bank < reports.size(); bank++) {
      OwnScores scores = reports.get(bank).getScores();
      for (int s = 0; s < scores.getTokensCount(); s++) {
        var scored = new Standings.Scored(bank, scores.getTokens(s), scores.getScores(s));
        if (admitted.add(scored)) {
          fresh.add(scored);
        }
      }
    }
    standings.admit(fresh);
    if (standings.score() > before.getScore()) {
      progress.addCutoffs(standings.score());
    } else if (standings.full()
        && !standings.breaksTies()
        && reports.stream().anyMatch(WaveReport::getTied)) {
      standings.breakTies();
    }
    tally(Lists.transform(reports, WaveReport::getRungsList));
    progress.setCopies(earlierCopies + banks.count(Broker::copies));
    if (left > 0 || !fresh.isEmpty()) {
      progress.setRound(progress.getRound() + 1);
      report(List.of());
      keeper.save(progress.getRound());
    }
    LOG.log(
        System.Logger.Level.DEBUG,
        () ->
            String.format(
                Locale.ROOT,
                "coordinator: round %d, %d candidates, %d scored, %d copies, cut-off %.5g",
                progress.getRound(),
                banks.count(Broker::candidates),
                banks.count(Broker::scored),
                banks.count(Broker::copies),
                standings.score()));
    boolean unchecked = reports.stream().anyMatch(WaveReport::getUnchecked);
    if (unchecked) {
      var _ = banks.checkProofs();
    }
    return unchecked || !fresh.isEmpty() || !before.equals(standings.cutoff());
  }

  /** Limits that don't even let a list's worth out will stop the next run as early. */
  private boolean goesOn() {
    return Reuse.goesOn(question)
        && !thrift.repeats()
        && banks.count(Broker::candidates) > question.getTop();
  }

  /** For a run that ends at a limit. */
  private String howFar(List<WaveReport> reports) {
    return goesOn()
        ? String.format(
            Locale.ROOT,
            " The next run goes on from here: this one has judged %,d records, and had %,d proofs from earlier ones. At least %,d records are still open.",
            banks.count(Broker::candidates),
            proofs,
            reports.stream().mapToLong(WaveReport::getWaiting).sum())
        : "";
  }

  private List<RecordId> identify(List<Standings.Scored> scored) {
    return banks.identify(scored, standings.score());
  }

  /** Empty if a bank has open records after all, as after a failover. */
  private Optional<Outcome> certify() {
    keeper.clock().enter(Phase.CERTIFICATES);
    List<Entry> list = standings.list();
    Certify certify =
        Certify.newBuilder().addAllList(Lists.transform(list, Entry::toMessage)).build();
    List<CertifyReply> replies =
        banks.withAll(
            bank -> calls.ask(bank, BankRequest.newBuilder().setCertify(certify)).getCertify());
    if (!replies.stream().allMatch(CertifyReply::hasCertificate)) {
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
    keeper.report(progress.clearAwaited().addAllAwaited(awaited).build());
  }
}
