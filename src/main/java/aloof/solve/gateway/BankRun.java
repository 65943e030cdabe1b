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
import aloof.proto.Measure;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardFetch;
import aloof.proto.Survey;
import aloof.proto.SurveyReply;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Tallies;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One run at one gateway. All of it can be lost: the coordinator and the nodes then tell it again.
 */
final class BankRun {
  /** One coordinator's log as far as it has arrived, and what that coordinator was last offered. */
  private static final class Attempt {
    final List<Candidate> candidates = new ArrayList<>();
    int verdicts;
    long serial;
    int round;
    List<Nominator.Nominee> offered = List.of();
  }

  private final Question question;
  private final BankView view;
  private final DisclosureLog log;
  private final Nominator nominator;
  private final Forecast forecast;
  private final SerialQueue turns;
  private final Map<Long, Attempt> attempts = new HashMap<>();

  BankRun(Question question, BankView view, DisclosureLog log, Duration allowed) {
    this.question = question;
    this.view = view;
    this.log = log;
    forecast = new Forecast(view, this::room, allowed);
    nominator =
        switch (question.getMethod()) {
          case LADDER -> new LadderNominator(view, forecast, question.getTop());
          case CLASSIC -> new ClassicNominator(view);
          case AUDIT -> new AuditNominator(view, question.getAudit());
          case SCORE, UNRECOGNIZED -> throw new Refusal("This bank doesn't know the run's method.");
        };
    turns = new SerialQueue(view.scheduler());
  }

  BankReply handle(BankRequest request) {
    return turns.take(() -> forecast.timed(() -> answer(request)));
  }

  void close() {
    view.shards().close();
  }

  private BankReply answer(BankRequest request) {
    News news = request.getNews();
    Attempt attempt = attempts.computeIfAbsent(news.getAttempt(), _ -> new Attempt());
    if (request.getSerial() < attempt.serial) {
      throw new Unavailable("The request is out of date.");
    }
    attempt.serial = request.getSerial();
    var reply =
        BankReply.newBuilder()
            .setBank(view.bank())
            .setAttempt(news.getAttempt())
            .setSerial(request.getSerial());
    if (news.getFirstCandidate() <= attempt.candidates.size()
        && news.getFirstVerdict() <= attempt.verdicts) {
      read(news, attempt);
      switch (request.getStepCase()) {
        case SURVEY -> reply.setSurvey(survey(request.getSurvey(), attempt));
        case DISCLOSE -> reply.setDisclose(disclose(request.getDisclose(), attempt));
        case MEASURE -> reply.setMeasure(measure(request.getMeasure(), attempt));
        case CERTIFY -> reply.setCertify(certify(request.getCertify()));
        case STEP_NOT_SET -> {}
      }
    }
    return reply.setCandidates(attempt.candidates.size()).setVerdicts(attempt.verdicts).build();
  }

  private void read(News news, Attempt attempt) {
    Candidate.from(news.getCandidates()).stream()
        .skip(attempt.candidates.size() - news.getFirstCandidate())
        .forEach(attempt.candidates::add);
    for (;
        attempt.verdicts < news.getFirstVerdict() + news.getVerdictsCount();
        attempt.verdicts++) {
      view.judged()
          .add(
              attempt.candidates.get(attempt.verdicts),
              news.getVerdicts(attempt.verdicts - news.getFirstVerdict()));
    }
  }

  private DisclosureLog.Room room() {
    return log.room(question.getRun(), view.shards().records());
  }

  private SurveyReply survey(Survey survey, Attempt attempt) {
    view.cutoff().raise(survey.getCutoff());
    survey.getListedList().stream()
        .map(Entry::from)
        .forEach(entry -> view.judged().own.put(entry.id(), entry.score()));
    List<Nominator.Nominee> unjudged = unjudged(survey.getWanted());
    boolean again = !unjudged.isEmpty();
    Nominator.Nominees nominees = again ? new Nominator.Nominees(unjudged, true) : nominate(survey);
    attempt.round = survey.getRound();
    attempt.offered = nominees.best();

    var reply =
        SurveyReply.newBuilder()
            .setRecords(view.shards().records())
            .setMore(nominees.more())
            .setAgain(again)
            .addAllRungs(tallies());
    // The classic method settles most records late and all at once, so its early pace says nothing.
    if (!again && nominees.more() && nominator instanceof LadderNominator) {
      forecast.check().ifPresent(reply::setHopeless);
      attempt.offered = forecast.withSpotCheck(attempt.offered, survey.getWanted());
    }
    attempt.offered.forEach(nominee -> reply.addBounds(nominee.record().bound()));
    return reply.build();
  }

  /**
   * Batches that rest on a guessed cut-off may disclose more than is needed, so they get only half
   * of the cap. The coordinator drops its guess once no bank offers anything.
   */
  private Nominator.Nominees nominate(Survey survey) {
    Nominator.Nominees all = nominator.nominate(survey.getWanted(), survey.getFloor());
    long room = Math.max(0, room().most() / 2 - log.count(question.getRun()));
    return survey.getFloor() <= view.cutoff().score() || all.best().size() <= room
        ? all
        : new Nominator.Nominees(all.best().subList(0, (int) room), true);
  }

  /**
   * Records that were cleared to leave in a round that a failover cut short. The log outlives this
   * gateway but holds no bounds, so they are offered without one.
   */
  private List<Nominator.Nominee> unjudged(int wanted) {
    List<ByteString> ids =
        log.ids(question.getRun()).stream()
            .filter(id -> !view.judged().own.containsKey(id))
            .limit(wanted)
            .map(RecordId::bytes)
            .toList();
    if (ids.isEmpty()) {
      return List.of();
    }
    return view.search().fetch(ShardFetch.newBuilder().addAllIds(ids)).stream()
        .map(record -> new Nominator.Nominee(record, Double.POSITIVE_INFINITY))
        .toList();
  }

  private List<RungCount> tallies() {
    Tallies tallies = view.shards().tallies();
    nominator.tally(tallies);
    return tallies.add("disclosed", view.judged().own.size(), 0, 0).list();
  }

  /** A gateway that has taken over since the survey has offered nothing, and sends nothing. */
  private DiscloseReply disclose(Disclose disclose, Attempt attempt) {
    var reply = DiscloseReply.newBuilder();
    if (disclose.getRound() != attempt.round) {
      return reply.build();
    }
    List<Nominator.Nominee> asked =
        attempt.offered.subList(0, Math.min(disclose.getCount(), attempt.offered.size()));
    List<RecordId> ids = asked.stream().map(nominee -> nominee.record().id()).toList();
    if (log.record(question.getRun(), ids, view.shards().records()) < asked.size()) {
      return reply.setHopeless(view.bank() + " has reached " + room().limit() + ".").build();
    }
    asked.forEach(
        nominee -> reply.addSquares(nominee.square()).addBounds(nominee.record().bound()));
    return reply
        .setCandidates(
            Candidate.toMessage(
                asked.stream()
                    .map(
                        nominee ->
                            new Candidate(
                                new Candidate.Key(view.bank(), nominee.record().id()),
                                nominee.record().point()))
                    .toList()))
        .build();
  }

  private Distances measure(Measure measure, Attempt attempt) {
    long foreign =
        attempt.candidates.stream()
            .filter(other -> !other.key().bank().equals(view.bank()))
            .count();
    log.chargePoints(question.getRun(), foreign)
        .ifPresent(
            limit -> {
              throw new Unavailable(view.bank() + " has reached " + limit + ".");
            });
    List<double[]> lists =
        nominator.measure(
            measure.getCandidatesList().stream().map(attempt.candidates::get).toList(), measure);
    return Codec.distances(
        IntStream.range(0, lists.size())
            .mapToObj(c -> Squares.within(lists.get(c), measure.getSquares(c), measure.getLimit()))
            .toList(),
        measure.getExhaustive());
  }

  /**
   * Certifies only what this gateway can show for itself: an empty queue at the coordinator is no
   * proof.
   */
  private CertifyReply certify(Certify certify) {
    List<Entry> list = certify.getListList().stream().map(Entry::from).toList();
    Set<Entry> own =
        list.stream().filter(entry -> entry.bank().equals(view.bank())).collect(Collectors.toSet());
    Cutoff last = new Cutoff();
    if (list.size() == question.getTop()) {
      last.raise(list.getLast());
      view.cutoff().raise(list.getLast());
    }
    list.stream()
        .filter(own::contains)
        .forEach(entry -> view.judged().own.putIfAbsent(entry.id(), entry.score()));
    Nominator.Nominees open = nominator.nominate(1, 0);
    if (!open.best().isEmpty() || open.more()) {
      return CertifyReply.getDefaultInstance();
    }
    boolean covered =
        last.toMessage().equals(view.cutoff().toMessage())
            && view.judged().own.entrySet().stream()
                .map(verdict -> new Entry(view.bank(), verdict.getKey(), verdict.getValue()))
                .allMatch(entry -> own.contains(entry) || last.settles(entry));
    if (!covered) {
      throw new IllegalStateException(
          "the list leaves out a record that was scored ahead of its last entry");
    }
    return CertifyReply.newBuilder()
        .setCertificate(
            Certificate.newBuilder()
                .setBank(view.bank())
                .setRun(question.getRun())
                .setSnapshot(question.getSnapshot())
                .setDigest(Entry.digest(list))
                .setRecords(view.shards().records()))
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
