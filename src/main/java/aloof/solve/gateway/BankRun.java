package aloof.solve.gateway;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Certificate;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.Disclose;
import aloof.proto.DiscloseReply;
import aloof.proto.Distances;
import aloof.proto.EntryMessage;
import aloof.proto.Invariant;
import aloof.proto.Measure;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Survey;
import aloof.proto.SurveyReply;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.Tallies;
import aloof.task.SerialQueue;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One run at one gateway. All of it can be lost: the coordinator and the nodes then tell it again.
 * The nominator answers for the records that haven't left. This class answers for those in the
 * disclosure log: each is in the coordinator's list, has a verdict behind the cut-off, or is
 * offered again.
 */
final class BankRun {
  /** The Raft term in which this gateway leads. */
  final long term;

  private final Question question;
  private final BankView view;
  private final DisclosureLog log;
  private final RunTokens tokens;
  private final Nominator nominator;
  private final Forecast forecast;
  private final SerialQueue turns;
  private Attempt attempt;

  BankRun(
      Question question,
      BankView view,
      long term,
      DisclosureLog log,
      Duration allowed,
      Optional<RecordId> subject) {
    this.question = question;
    this.view = view;
    this.term = term;
    this.log = log;
    tokens = new RunTokens(log, question.getRun());
    forecast = new Forecast(view, this::room, allowed);
    nominator =
        switch (question.getMethod()) {
          case LADDER -> new LadderNominator(view, term, forecast);
          case CLASSIC -> new ClassicNominator(view);
          case AUDIT -> ChosenNominator.ofAudit(view, question.getAudit());
          case SCORE -> ChosenNominator.ofScore(view, subject);
          case UNRECOGNIZED -> throw new Refusal("This bank doesn't know the run's method.");
        };
    turns = new SerialQueue(view.scheduler());
    attempt = new Attempt(0, view.log());
  }

  BankReply handle(BankRequest request) {
    return turns.take(() -> forecast.timed(() -> answer(request)));
  }

  /** Stops this gateway's work. The nodes keep theirs for its successor. */
  void abandon() {
    view.scheduler().end();
  }

  void close() {
    abandon();
    view.shards().close();
  }

  private DisclosureLog.Room room() {
    log.narrow(question.getRun(), view.listable());
    return log.room(question.getRun(), view.records());
  }

  private BankReply answer(BankRequest request) {
    News news = request.getNews();
    if (news.getAttempt() != attempt.number()) {
      attempt = new Attempt(news.getAttempt(), view.log());
    }
    if (request.getSerial() < attempt.serial) {
      throw new Unavailable("The request is out of date.");
    }
    attempt.serial = request.getSerial();
    var reply =
        BankReply.newBuilder()
            .setBank(view.bank())
            .setAttempt(news.getAttempt())
            .setSerial(request.getSerial());
    if (attempt.read(news, tokens::id)) {
      view.verdicts().catchUp();
      switch (request.getStepCase()) {
        case SURVEY -> reply.setSurvey(survey(request.getSurvey(), reply::setHopeless));
        case DISCLOSE -> reply.setDisclose(disclose(request.getDisclose(), reply::setHopeless));
        case MEASURE ->
            log.chargePoints(question.getRun(), attempt.foreign())
                .ifPresentOrElse(
                    limit -> reply.setHopeless(reached(limit)),
                    () -> reply.setMeasure(measure(request.getMeasure())));
        case IDENTIFY ->
            reply
                .getIdentifyBuilder()
                .addAllIds(
                    Lists.transform(
                        request.getIdentify().getTokensList(), token -> tokens.id(token).bytes()));
        case CERTIFY -> reply.setCertify(certify(request.getCertify()));
        case STEP_NOT_SET -> {}
      }
    }
    return reply
        .setCandidates(attempt.end().candidates())
        .setVerdicts(attempt.end().verdicts())
        .build();
  }

  private String reached(String limit) {
    return view.bank() + " has reached " + limit + ".";
  }

  private SurveyReply survey(Survey survey, Consumer<String> hopeless) {
    view.cutoff().raise(survey.getCutoff());
    int wanted = survey.getWanted();
    List<Offer> logged =
        openInLog(
            survey.getListedList().stream().map(tokens::id).collect(Collectors.toSet()), wanted);
    // Only a failover leaves a logged record without a verdict.
    List<Offer> offers =
        logged.stream().filter(offer -> offer.priority() == Double.POSITIVE_INFINITY).toList();
    var reply = SurveyReply.newBuilder().setAgain(!offers.isEmpty()).setMore(true);
    if (offers.isEmpty()) {
      Nominator.Nominees nominees = nominator.nominate(survey);
      reply.setFloor(nominees.floor());
      offers =
          Ordering.from(Offer.BEST_FIRST)
              .leastOf(Iterables.concat(logged, nominees.best()), wanted);
      reply.setMore(nominees.more() || offers.size() < logged.size() + nominees.best().size());
      // The classic method settles most records late and all at once, so its early pace says
      // nothing.
      // Nor does the cut-off while tight groups fill the batches.
      if (nominees.more()
          && nominator instanceof LadderNominator
          && offers.stream().noneMatch(offer -> Offer.isUnordered(offer.priority()))) {
        forecast.check(survey.getSenders()).ifPresent(hopeless);
        offers = forecast.withSpotCheck(offers, wanted);
      }
    }
    attempt.round = survey.getRound();
    attempt.offered = offers;
    var _ = room();
    return reply
        .setRecords(view.records())
        .addAllBounds(Lists.transform(offers, offer -> Offer.blurred(offer.priority())))
        .setAccompanied((int) offers.stream().filter(Offer::accompanied).count())
        .addAllCosts(nominator.costs())
        .setJudged(view.verdicts().candidates())
        .addAllRungs(tallies())
        .build();
  }

  /** The best records in the disclosure log that are neither listed nor behind the cut-off. */
  private List<Offer> openInLog(Set<RecordId> listed, int most) {
    Map<RecordId, Double> verdicts = view.verdicts().own();
    ToDoubleFunction<RecordId> bound = id -> verdicts.getOrDefault(id, Double.POSITIVE_INFINITY);
    List<RecordId> open =
        tokens.logged().stream()
            .filter(id -> !listed.contains(id))
            .map(id -> new Entry(view.bank(), id, bound.applyAsDouble(id)))
            .filter(entry -> !view.cutoff().settles(entry))
            .collect(Comparators.least(most, Comparator.<Entry>naturalOrder()))
            .stream()
            .map(Entry::id)
            .toList();
    Map<RecordId, double[]> points = new HashMap<>();
    open.forEach(id -> attempt.point(id).ifPresent(point -> points.put(id, point)));
    view.fetch(open.stream().filter(id -> !points.containsKey(id)).map(RecordId::bytes).toList())
        .forEach(record -> points.put(record.id(), record.point()));
    return open.stream()
        .map(
            id ->
                Offer.of(
                    new Bounded(
                        id, Objects.requireNonNull(points.get(id)), bound.applyAsDouble(id)),
                    Squares.NONE,
                    view.k()))
        .toList();
  }

  private List<RungCount> tallies() {
    Tallies all = new Tallies();
    if (question.hasWindow()) {
      all.add("outside the window", view.records() - view.listable(), 0, 0);
    }
    return all.addAll(nominator.tallies().list())
        .add("disclosed", view.verdicts().own().size(), 0, 0)
        .list();
  }

  /** A gateway that has taken over since the survey has offered nothing, and sends nothing. */
  private DiscloseReply disclose(Disclose disclose, Consumer<String> hopeless) {
    var reply = DiscloseReply.newBuilder();
    if (disclose.getRound() != attempt.round) {
      return reply.build();
    }
    List<Offer> chosen = Shadows.choose(attempt.offered, disclose.getCount(), attempt.unjudged());
    List<DisclosureLog.Candidate> batch =
        chosen.stream().map(o -> DisclosureLog.Candidate.of(o.id(), o.record().point())).toList();
    if (log.record(question.getRun(), batch, view.records()) < chosen.size()) {
      hopeless.accept(reached(room().limit()));
      return reply.build();
    }
    nominator.disclosed(disclose.getCount());
    chosen.forEach(
        offer ->
            reply
                .addTokens(tokens.of(offer.id()))
                .addBounds(Offer.blurred(offer.record().bound()))
                .addSquares(offer.square())
                .addGroups(offer.group()));
    return reply
        .setPoints(Codec.points(Lists.transform(chosen, offer -> offer.record().point())))
        .setNeighbors(
            Codec.distances(
                Lists.transform(
                    chosen, offer -> Squares.within(offer.neighbors(), offer.square(), view.k())),
                false))
        .build();
  }

  private Distances measure(Measure request) {
    Measure measure = attempt.translate(request);
    int[] places = Codec.places(measure.getCandidatesList());
    List<double[]> lists = nominator.measure(measure);
    return Codec.distances(
        IntStream.range(0, places.length)
            .mapToObj(
                c ->
                    Squares.within(
                        view.log().get(places[c]).own()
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
    EntryMessage last =
        list.size() == question.getTop()
            ? list.getLast().toMessage()
            : EntryMessage.getDefaultInstance();
    view.cutoff().raise(last);
    List<Entry> own = list.stream().filter(entry -> entry.bank().equals(view.bank())).toList();
    Nominator.Nominees open = nominator.nominate(Survey.newBuilder().setWanted(1).build());
    if (!open.best().isEmpty()
        || open.more()
        || !openInLog(own.stream().map(Entry::id).collect(Collectors.toSet()), 1).isEmpty()) {
      return CertifyReply.getDefaultInstance();
    }
    BrokenInvariant.check(last.equals(view.cutoff().toMessage()), Invariant.CUTOFF_FELL);
    BrokenInvariant.check(
        own.stream()
            .allMatch(
                entry -> Objects.equals(view.verdicts().own().get(entry.id()), entry.score())),
        Invariant.SCORE_NOT_VERDICT);
    var certificate =
        Certificate.newBuilder()
            .setBank(view.bank())
            .setRun(question.getRun())
            .setSnapshot(question.getSnapshot())
            .setDigest(Entry.digest(list))
            .setRecords(view.records());
    if (question.hasWindow()) {
      certificate.setWindow(question.getWindow()).setRecordsInWindow(view.listable());
    }
    return CertifyReply.newBuilder()
        .setCertificate(certificate)
        .addAllRungs(
            Lists.transform(
                tallies(),
                rung ->
                    rung.toBuilder()
                        .setSettled(rung.getSettled() + rung.getOpen())
                        .clearOpen()
                        .build()))
        .build();
  }
}
