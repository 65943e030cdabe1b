package aloof.solve.bank;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.Disclose;
import aloof.proto.Distances;
import aloof.proto.Done;
import aloof.proto.EntryMessage;
import aloof.proto.Guidance;
import aloof.proto.Invariant;
import aloof.proto.Measure;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Survey;
import aloof.proto.SurveyReply;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Credit;
import aloof.solve.protocol.Histogram;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.Tallies;
import aloof.task.SerialQueue;
import aloof.task.Signal;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run at one gateway. All of it can be lost: the coordinator and the nodes then tell it again.
 * The nominator answers for the records that haven't left. This class answers for those in the
 * disclosure log: each is in the coordinator's list or has a verdict behind the cut-off, or the
 * bank gives no certificate. Safe for many threads.
 */
final class BankRun {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** How long a step waits for the news that it needs, which travels beside it. */
  private static final Duration NEWS_WAIT = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofSeconds(1);

  /** The Raft term in which this gateway leads. */
  final long term;

  private final Question question;
  private final int banks;
  private final BankView view;
  private final DisclosureLog log;
  private final OwnLists ownLists;
  private final RunTokens tokens;
  private final Nominator nominator;
  private final Forecast forecast;
  private final Passes passes;
  private final Discloser discloser;

  private final SerialQueue disclosing;

  /** Fire when a survey may tell something new, and when news has come. */
  private final Signal changed;

  private final Signal heard;

  /** Offers of the last pass that must first meet a verdict. */
  private final Set<Offer> heldBack = Sets.newIdentityHashSet();

  private @Nullable CompletableFuture<Discloser.Recalled> recalled;
  private Attempt attempt;
  private long lastDisclose;

  // What the last survey told, and its number.
  private SurveyReply told = SurveyReply.getDefaultInstance();
  private long number;

  BankRun(
      Question question,
      BankView view,
      long term,
      DisclosureLog log,
      OwnLists ownLists,
      int banks,
      Duration allowed) {
    this.question = question;
    this.banks = banks;
    this.view = view;
    this.term = term;
    this.log = log;
    this.ownLists = ownLists;
    tokens = new RunTokens(log, view.machines(), question.getRun());
    forecast = new Forecast(question, view, new RegionEvidence(view), this::room, allowed);
    nominator =
        switch (question.getMethod()) {
          case LADDER -> new LadderNominator(view, term, forecast);
          case CLASSIC -> new ClassicNominator(view);
          case AUDIT ->
              ChosenNominator.ofAudit(view, question.getAudit(), () -> audited().orElse(List.of()));

          case SCORE, UNRECOGNIZED -> throw new Refusal("This bank doesn't know the run's method.");
        };
    changed = new Signal(view.scheduler());
    heard = new Signal(view.scheduler());
    passes =
        new Passes(
            view,
            this::open,
            guidance -> forecast.timed(() -> nominator.pass(guidance)),
            this::tallies,
            changed);
    discloser = new Discloser(view, question.getRun(), log, tokens);

    disclosing = new SerialQueue(view.scheduler());
    attempt = new Attempt(0, new Credit(question, banks), view.log());
    number = view.scheduler().randomLong() >>> 2;
  }

  /** Stops this gateway's work. The nodes keep theirs for its successor. */
  void abandon() {
    view.scheduler().end();
    changed.fire();
  }

  void close() {
    abandon();
    view.shards().close();
  }

  private void open() {
    nominator.open();
    var _ = room();
  }

  private DisclosureLog.Room room() {
    log.narrow(question.getRun(), view.listable());
    return log.room(question.getRun(), view.records());
  }

  /** See {@link Keyring#handle}. */
  BankReply handle(BankRequest request, @Nullable RunKey key) {
    try {
      return answer(request, key);
    } catch (RunTokens.Lost _) {
      return hopeless(request, RunTokens.lost(view.bank()));
    } catch (Refusal e) {
      if (!view.shards().losses.isLost()) {
        throw e;
      }
      return hopeless(request, LossWatch.reason(view.bank()));
    }
  }

  private BankReply hopeless(BankRequest request, String reason) {
    return BankReply.newBuilder()
        .setBank(view.bank())
        .setAttempt(request.getNews().getAttempt())
        .setSerial(request.getSerial())
        .setHopeless(reason)
        .build();
  }

  private BankReply answer(BankRequest request, @Nullable RunKey key) {
    long start = view.scheduler().nanos();
    Attempt current = hear(request.getNews());
    var reply =
        BankReply.newBuilder()
            .setBank(view.bank())
            .setAttempt(current.number())
            .setSerial(request.getSerial());
    CandidateLog.Cursor needed = CandidateLog.Cursor.before(request.getNews());
    boolean stepped = request.getStepCase() != BankRequest.StepCase.STEP_NOT_SET;
    if (heard.until(() -> current.end().covers(needed), stepped ? NEWS_WAIT : Duration.ZERO)) {
      if (request.hasGuidance()) {
        view.cutoff().raise(cutoff(request.getGuidance()));
        guide(current, request.getGuidance());
      }
      switch (request.getStepCase()) {
        case SURVEY -> survey(request.getSurvey(), current, reply);
        case DISCLOSE ->
            disclosing.take(() -> disclose(request, current, Objects.requireNonNull(key), reply));
        case MEASURE ->
            log.chargePoints(question.getRun(), view.log().foreign())
                .ifPresentOrElse(
                    limit -> reply.setHopeless(reached(limit)),
                    () -> measure(opened(current.translate(request.getMeasure()), key), reply));
        case IDENTIFY ->
            reply
                .getIdentifyBuilder()
                .addAllIds(
                    Lists.transform(
                        request.getIdentify().getTokensList(), token -> tokens.id(token).bytes()));
        case VOUCH -> reply.setVouchers(nominator.proofs().orElseThrow().vouch(request.getVouch()));
        case CONFIRM -> {
          nominator.proofs().orElseThrow().confirm(request.getConfirm());
          reply.setDone(Done.getDefaultInstance());
        }

        case CERTIFY -> reply.setCertify(certify(request.getCertify()));
        case BEGIN, ADVANCE, INQUIRE -> throw new Refusal("Only a run in waves has that step.");
        case STEP_NOT_SET -> {}
      }
    }
    if (stepped && !request.hasSurvey()) {
      LOG.log(
          System.Logger.Level.DEBUG,
          () ->
              String.format(
                  Locale.ROOT,
                  "%s: %s of %,d bytes took %,d ms",
                  view.bank(),
                  request.getStepCase(),
                  request.getSerializedSize() + reply.build().getSerializedSize(),
                  (view.scheduler().nanos() - start) / 1_000_000));
    }
    CandidateLog.Cursor end = current.end();
    return reply.setCandidates(end.candidates()).setVerdicts(end.verdicts()).build();
  }

  private Attempt hear(News news) {
    Map<ByteString, RecordId> ids = Maps.toMap(news.getNamesList(), tokens::id);
    discloser.check(news, ids);
    Attempt current;
    synchronized (this) {
      if (news.getAttempt() != attempt.number()) {
        attempt = new Attempt(news.getAttempt(), new Credit(question, banks), view.log());
        lastDisclose = 0;
      }
      current = attempt;
      current.read(news, ids);
    }
    heard.fire();
    return current;
  }

  private synchronized void guide(Attempt from, Guidance guidance) {

    if (from.equals(attempt)) {
      passes.guide(new Passes.Order(from.number(), guidance));
    }
    if (guidance.getOpening() && recalled == null) {
      // Read while the nodes open their indexes, so that they are at hand when they are asked for.
      recalled =
          view.scheduler()
              .fork(
                  "recall hints",
                  () ->
                      discloser.recall(
                          room().most(), question.getTop() + question.getPerBank(), guidance));
    }
  }

  private EntryMessage cutoff(Guidance guidance) {
    return OwnList.of(
            question.getPerBank() - guidance.getOwnAhead(),
            view.bank(),
            guidance.getOwnTies(),
            List.of(),
            tokens)
        .cutoff(guidance.getCutoff());
  }

  private String reached(String limit) {
    return view.bank() + " has reached " + limit + ".";
  }

  /** Waits for a result that passes a test. */
  private Passes.Result await(Predicate<Passes.Result> test) {
    while (true) {
      CompletableFuture<Void> change = changed.next();
      view.scheduler().check();
      Optional<Passes.Result> result = passes.result().filter(test);
      if (result.isPresent()) {
        return result.get();
      }
      view.scheduler().await(change, POLL);
    }
  }

  private void survey(Survey survey, Attempt asking, BankReply.Builder reply) {
    var _ = tokens.atLeast(survey.getLogged());
    discloser.review();
    var _ =
        await(
            result -> {
              reply.setSurvey(numbered(describe(result, asking)));
              return reply.getSurvey().getNumber() != survey.getAfter() || passes.isResting();
            });
    forecast.reason().ifPresent(reply::setHopeless);
    if (question.hasAudit() && question.getPerBank() > 0 && audited().isEmpty()) {
      reply.setHopeless(
          view.bank()
              + " has lost its own list of that run. Ask the question again, and audit the new run.");
    }
  }

  /** The bank's own list in the run that is being audited. */
  private Optional<List<Entry>> audited() {
    return ownLists.of(question.getAudit().getRun());
  }

  private synchronized SurveyReply numbered(SurveyReply survey) {
    if (!survey.equals(told)) {
      told = survey;
      number++;
    }
    return survey.toBuilder().setNumber(number).build();
  }

  private SurveyReply describe(Passes.Result result, Attempt asking) {
    Nominator.Standing standing = result.standing();
    int logged = tokens.logged().size();
    // The coordinator counts those that have left by itself.
    Histogram lone = new Histogram().addAll(standing.lone());
    Histogram grouped = new Histogram().addAll(standing.grouped());
    standing.offers().stream()
        .filter(offer -> tokens.isLogged(offer.id()))
        .forEach(offer -> (offer.group() ? grouped : lone).add(offer.bound(), -1));
    List<Offer> offers = offers(result);
    var survey = SurveyReply.newBuilder();
    standing.offers().stream()
        .filter(offer -> !tokens.isLogged(offer.id()) && isWithheld(offer, result))
        .mapToDouble(offer -> Offer.blurred(offer.bound()))
        .max()
        .ifPresent(survey::setWithheld);
    return survey
        .setScarce(discloser.isScarce())
        .setLimit(discloser.limit().map(this::reached).orElse(""))
        .setRecords(view.records())
        .setNeighborhood(view.shards().neighborhood())
        .setRecordsInWindow(question.hasWindow() ? view.listable() : 0)
        .addAllBounds(Lists.transform(offers, offer -> Offer.blurred(offer.bound())))
        .addAllGroups(Lists.transform(offers, Offer::group))
        .addAllCosts(nominator.costs())
        .addAllRungs(result.rungs())
        .setResting(standing.resting())
        .setVersion(
            result.order().attempt() == asking.number()
                ? result.order().guidance().getVersion()
                : 0)
        .setFrontier(Offer.blurred(standing.frontier()))
        .setHighest(Offer.blurred(standing.highest()))
        .setLone(lone.toMessage())
        .setGrouped(grouped.toMessage())
        .setLogged(logged)
        .setAwaitsCheck(
            nominator.isUnchecked() && result.order().attempt() == asking.number()
                ? result.order().guidance().getChecks() + 1
                : 0)
        .build();
  }

  /** Those that can leave now. After a failure, two regions may offer the same record. */
  private List<Offer> offers(Passes.Result result) {
    Set<RecordId> seen = new HashSet<>();
    return result.standing().offers().stream()
        .filter(offer -> seen.add(offer.id()) && !tokens.isLogged(offer.id()) && !isHeld(offer))
        .filter(offer -> !isWithheld(offer, result))
        .toList();
  }

  private boolean isWithheld(Offer offer, Passes.Result result) {
    return discloser.withholds(offer, result.order().guidance());
  }

  private synchronized boolean isHeld(Offer offer) {
    return heldBack.contains(offer);
  }

  /** The bound on a logged record's score. */
  private double verdict(RecordId id) {
    int place = view.log().place(id);
    return place < 0 ? Double.POSITIVE_INFINITY : view.log().bound(place);
  }

  private List<RungCount> tallies() {
    Tallies all = new Tallies();
    if (question.hasWindow()) {
      all.add("outside the window", view.records() - view.listable(), 0, 0);
    }
    return all.addAll(nominator.tallies().list()).list();
  }

  private BankReply.Builder disclose(
      BankRequest request, Attempt asking, RunKey key, BankReply.Builder reply) {
    Disclose disclose = request.getDisclose();
    CompletableFuture<Discloser.Recalled> hinted;
    synchronized (this) {
      if (!asking.equals(attempt) || request.getSerial() < lastDisclose) {
        throw new Unavailable("The request is out of date.");
      }
      lastDisclose = request.getSerial();
      hinted = recalled;
    }
    try {
      if (tokens.atLeast(disclose.getFrom()).size() == disclose.getFrom()) {
        switch (disclose.getSource()) {
          case HINTS -> {
            if (hinted != null && disclose.getFrom() == 0) {
              discloser.add(recalled(hinted));
            }
          }
          case OFFERS, GROUP_OFFERS -> {
            BrokenInvariant.check(
                disclose.getCredit() <= asking.credit(), Invariant.CREDIT_OVERDRAWN);
            passes
                .result()
                .ifPresent(result -> discloser.add(choose(result, disclose, asking), disclose));
          }
          case EARLIER ->
              passes
                  .result()
                  .ifPresent(
                      result ->
                          discloser.addEarlier(
                              disclose.getEarlierRun(), result.order().guidance()));
          case NOTHING, UNRECOGNIZED -> {}
        }
      }
      return reply.setDisclose(discloser.read(disclose, key));
    } finally {
      changed.fire();
    }
  }

  private Discloser.Recalled recalled(CompletableFuture<Discloser.Recalled> hinted) {
    try {
      return view.scheduler().join(hinted);
    } catch (Unavailable _) {
      return new Discloser.Recalled(List.of(), Map.of(), 0);
    }
  }

  /** A held-back offer's place goes to another only where the order means nothing. */
  private List<Offer> choose(Passes.Result result, Disclose disclose, Attempt asking) {
    Nominator.Standing standing = result.standing();
    boolean groups = disclose.getSource() == Disclose.Source.GROUP_OFFERS;
    List<Offer> eligible =
        offers(result).stream()
            .filter(
                offer ->
                    Offer.blurred(offer.bound()) >= disclose.getLeast()
                        && (!groups || offer.group()))
            .sorted(Offer.order(groups))
            .limit(groups ? Long.MAX_VALUE : disclose.getCount())
            .toList();
    NearCandidates near = new NearCandidates(view.log(), asking.inFlight(), standing.met());
    // Otherwise no verdict spares a record, and a tight group would leave one member a round.
    boolean spares = view.neighborhood().passesVerdictsOn();
    List<Offer> chosen = new ArrayList<>();
    List<Offer> held = new ArrayList<>();
    for (Offer offer : eligible) {
      if (chosen.size() < disclose.getCount()) {
        (!spares || near.admits(offer) ? chosen : held).add(offer);
      }
    }
    synchronized (this) {
      Set<Offer> present = Sets.newIdentityHashSet();
      present.addAll(standing.offers());
      heldBack.retainAll(present);
      heldBack.addAll(held);
    }
    return chosen;
  }

  /** The batches that a request brings also hold other candidates. Its own are found by print. */
  private Measure opened(Measure measure, @Nullable RunKey key) {
    if (measure.getSealedCount() == 0) {
      return measure;
    }
    Map<Long, double[]> brought = new HashMap<>();
    Objects.requireNonNull(key)
        .open(measure.getSealedList())
        .forEach(point -> brought.put(CandidateLog.print(point), point));
    List<double[]> points =
        Arrays.stream(Codec.places(measure.getCandidatesList()))
            .mapToObj(place -> brought.get(view.log().get(place).print()))
            .toList();
    BrokenInvariant.check(!points.contains(null), Invariant.ANSWER_MISMATCHED);
    return measure.toBuilder().clearSealed().setPoints(Codec.points(points)).build();
  }

  /** The request takes its points along, since the log may drop them before a node asks. */
  private void measure(Measure measure, BankReply.Builder reply) {
    view.log()
        .points(measure)
        .map(points -> measure.toBuilder().setPoints(Codec.points(points)).build())
        .ifPresentOrElse(
            whole -> reply.setMeasure(forecast.timed(() -> measure(whole))),
            () -> reply.setLacksPoints(true));
  }

  private Distances measure(Measure measure) {
    List<CandidateLog.Candidate> candidates =
        Arrays.stream(Codec.places(measure.getCandidatesList())).mapToObj(view.log()::get).toList();
    Predicate<RecordId> findsItself =
        view.neighborsAmong(
            candidates.stream()
                .filter(CandidateLog.Candidate::own)
                .map(own -> new RecordId(own.name()))
                .toList());
    List<double[]> lists = nominator.measure(measure);
    return Codec.distances(
        IntStream.range(0, candidates.size())
            .mapToObj(
                c ->
                    Squares.within(
                        candidates.get(c).own()
                                && findsItself.test(new RecordId(candidates.get(c).name()))
                            ? Squares.withoutSelf(lists.get(c))
                            : lists.get(c),
                        Codec.square(measure, c),
                        measure.getLimit()))
            .toList(),
        measure.getExhaustive());
  }

  /**
   * Certifies only what this gateway can show for itself: an empty queue at the coordinator is no
   * proof.
   */
  private CertifyReply certify(Certify certify) {
    List<Entry> list = certify.getListList().stream().map(Entry::from).toList();
    OwnList own = OwnList.of(question.getPerBank(), view.bank(), certify.getOwn(), list, tokens);
    EntryMessage last =
        own.cutoff(
            list.size() == question.getTop()
                ? list.getLast().toMessage()
                : EntryMessage.getDefaultInstance());
    view.cutoff().raise(last);
    Passes.Result result = await(_ -> passes.isResting());
    Map<RecordId, Double> listed = new HashMap<>();
    Stream.concat(list.stream(), own.entries().stream())
        .filter(entry -> entry.bank().equals(view.bank()))
        .forEach(entry -> listed.put(entry.id(), entry.score()));
    if (result.standing().highest() >= 0
        || !tokens.logged().stream()
            .allMatch(
                id ->
                    listed.containsKey(id)
                        || view.cutoff().settles(new Entry(view.bank(), id, verdict(id))))) {
      return CertifyReply.getDefaultInstance();
    }
    BrokenInvariant.check(last.equals(view.cutoff().toMessage()), Invariant.CUTOFF_FELL);
    BrokenInvariant.check(
        listed.entrySet().stream().allMatch(entry -> verdict(entry.getKey()) == entry.getValue()),
        Invariant.SCORE_NOT_VERDICT);
    return CertifyReply.newBuilder()
        .setCertificate(Certifier.certificate(view, question, list, own, ownLists))
        .addAllRungs(Certifier.settled(result.rungs()))
        .build();
  }
}
