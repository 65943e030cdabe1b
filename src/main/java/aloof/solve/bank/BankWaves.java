package aloof.solve.bank;

import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Advance;
import aloof.proto.AdvanceReply;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.Begin;
import aloof.proto.BeginReply;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.Confirm;
import aloof.proto.Done;
import aloof.proto.EntryMessage;
import aloof.proto.IdentifyReply;
import aloof.proto.Inquiries;
import aloof.proto.Invariant;
import aloof.proto.Judgments;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardRequest;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Histogram;
import aloof.solve.protocol.Level;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.Rung;
import aloof.solve.protocol.Tallies;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One run at one gateway, which drives the bank's own records up the ladder, wave by wave. All of
 * it can be lost: the shards hand the records over again, the disclosure log has those that left,
 * and the hub their verdicts. Safe for many threads.
 */
final class BankWaves {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** The Raft term in which this gateway leads. */
  final long term;

  private final Question question;
  private final BankView view;
  private final DisclosureLog log;
  private final RunTokens tokens;
  private final Ring ring;
  private final Contenders contenders;
  private final Centers centers;
  private final Inflow inflow;
  private final HomeLadder home;

  private final Published published;
  private final Forecast forecast;
  private final Chooser chooser;
  private final Gate gate;
  private final Keepsakes keepsakes;
  private final Answerer answerer;
  private final Certifier certifier;
  private final Shrinkage shrinkage = new Shrinkage();

  /** Guards what follows, and all the parts that are for one thread. */
  private final SerialQueue turns;

  private volatile boolean opened;

  /**
   * Those that other gateways have answered. Nobody knows which they were, so some may count twice.
   */
  private volatile long earlierPoints;

  /** The hub's that it follows, or 0, and its last request with the reply. */
  private long attempt;

  private long serial;
  private BankReply last = BankReply.getDefaultInstance();
  private @Nullable Cascade cascade;

  /** The wave that is under way, or 0. */
  private int wave;

  /** What the last count has found. */
  private WaveReport counted = WaveReport.getDefaultInstance();

  BankWaves(
      Question question,
      BankView view,
      long term,
      DisclosureLog log,
      OwnLists ownLists,
      SerialQueue logging,
      Laggards laggards,
      Duration allowed) {
    this.question = question;
    this.view = view;
    this.term = term;
    this.log = log;
    tokens = new RunTokens(log, view.machines(), question.getRun());
    ring = new Ring(view, term, laggards);
    contenders = new Contenders(view);
    centers = new Centers(view);
    inflow = new Inflow(ring, contenders);
    published = new Published(view);
    home = new HomeLadder(view, ring, inflow, contenders, centers, published);
    gate = new Gate(view, question, log, tokens, contenders, logging);
    forecast =
        new Forecast(
            question,
            view,
            new WaveEvidence(view, contenders, home, centers, published),
            gate::room,
            allowed);
    chooser = new Chooser(view, question, contenders, home, gate, forecast, shrinkage);
    keepsakes = new Keepsakes(view, question, ring, contenders, published);
    answerer = new Answerer(view, ring, this::publish);
    certifier = new Certifier(view, question, contenders, ownLists);
    turns = new SerialQueue(view.scheduler());
  }

  /** Stops this gateway's work. The nodes keep theirs for its successor. */
  void abandon() {
    view.scheduler().end();
  }

  void close() {
    abandon();
    view.shards().close();
  }

  /** See {@link Keyring#handle}. */
  BankReply handle(BankRequest request, @Nullable RunKey key) {
    var reply =
        BankReply.newBuilder()
            .setBank(view.bank())
            .setAttempt(request.getNews().getAttempt())
            .setSerial(request.getSerial());
    try {
      open();
      return answer(request, key, reply).build();
    } catch (RunTokens.Lost _) {
      return reply.setHopeless(RunTokens.lost(view.bank())).build();
    } catch (Refusal e) {
      if (!view.shards().losses.isLost()) {
        throw e;
      }
      return reply.setHopeless(LossWatch.reason(view.bank())).build();
    }
  }

  private void open() {
    if (!opened) {
      opened =
          turns.take(
              () -> {
                if (!opened) {
                  inflow.refresh();
                  var _ = gate.room();
                  earlierPoints = log.points(question.getRun());
                  opened = true;
                }
                return true;
              });
    }
  }

  private BankReply.Builder answer(
      BankRequest request, @Nullable RunKey key, BankReply.Builder reply) {
    return switch (request.getStepCase()) {
      case BEGIN, ADVANCE -> reply.mergeFrom(turns.take(() -> once(request, key)));
      case INQUIRE -> inquire(request.getInquire(), Objects.requireNonNull(key), reply);
      case VOUCH -> reply.setVouchers(vouch(request.getVouch()));
      case CONFIRM -> {
        confirm(request.getConfirm());
        yield reply.setDone(Done.getDefaultInstance());
      }
      case IDENTIFY ->
          reply.setIdentify(
              IdentifyReply.newBuilder()
                  .addAllIds(
                      Lists.transform(
                          request.getIdentify().getTokensList(),
                          token -> tokens.id(token).bytes())));
      case CERTIFY -> reply.setCertify(turns.take(() -> certify(request.getCertify())));
      case STEP_NOT_SET -> reply;
      case SURVEY, DISCLOSE, MEASURE ->
          throw new Refusal("A run in waves has no step " + request.getStepCase() + ".");
    };
  }

  private BankReply.Builder inquire(Inquiries inquiries, RunKey key, BankReply.Builder reply) {
    LongPredicate charge =
        points -> {
          log.chargePoints(question.getRun(), earlierPoints + points)
              .ifPresent(limit -> reply.setHopeless(reached(limit)));
          return reply.getHopeless().isEmpty();
        };
    forecast
        .timed(() -> answerer.answer(inquiries, reply.getAttempt(), key, charge))
        .ifPresent(reply::setAnswers);
    return reply;
  }

  /** A tight group's center helps only the records beside it, and there may be a million. */
  private void publish(Published.Shown shown, double reach) {
    if (reach > 0) {
      centers.add(shown.point(), shown.bound(), reach);
    }
    if (4 * shown.bound() >= view.k() * reach) {
      published.add(shown);
    }
  }

  private String reached(String limit) {
    return view.bank() + " has reached " + limit + ".";
  }

  private Vouchers vouch(Vouch request) {
    return BankProofs.vouch(request, view.k(), this::count, this::confirm, view.scheduler());
  }

  private Vouchers count(long after) {
    return ring.everywhere(ShardRequest.newBuilder().setVouch(Vouch.newBuilder().setAfter(after)))
        .getVouchers();
  }

  private void confirm(Confirm page) {
    var _ = ring.everywhere(ShardRequest.newBuilder().setConfirm(page));
    if (page.getLast()) {
      var _ =
          turns.take(
              () -> {
                inflow.checked();
                return true;
              });
    }
  }

  /** A repeated request gets the same reply, and one that has been overtaken gets none. */
  private BankReply once(BankRequest request, @Nullable RunKey key) {
    boolean known = request.getNews().getAttempt() == attempt;
    if (!known && !request.hasBegin()) {
      return BankReply.newBuilder().setAdvance(AdvanceReply.getDefaultInstance()).build();
    }
    if (known && request.getSerial() <= serial) {
      if (request.getSerial() < serial) {
        throw new Unavailable("The request is out of date.");
      }
      return last;
    }
    var reply = BankReply.newBuilder();
    if (request.hasBegin()) {
      published.follow(request.getNews().getAttempt());
      reply.setBegin(begin(request.getBegin(), key));
    } else {
      reply.setAdvance(forecast.timed(() -> advance(request, Objects.requireNonNull(key))));
      forecast.reason().ifPresent(reply::setHopeless);
    }
    attempt = request.getNews().getAttempt();
    serial = request.getSerial();
    last = reply.build();
    return last;
  }

  private BeginReply begin(Begin request, @Nullable RunKey key) {
    gate.catchUp(request.getLogged());
    if (request.hasTrail()) {
      gate.check(request.getTrail(), Objects.requireNonNull(key));
      judge(request.getVerdicts());
    }
    contenders.left.forEach(Cascade::restart);
    cascade = null;
    wave = 0;
    keepsakes.restart();
    return BeginReply.newBuilder()
        .setRecords(view.records())
        .setNeighborhood(view.shards().neighborhood())
        .setListable(view.listable())
        .setSections(ring.size())
        .setLayout(ring.layout())
        .setUnchecked(inflow.isUnchecked())
        .setFeatures(view.schema().size())
        .setLogged(contenders.left.size())
        .build();
  }

  private void judge(Judgments verdicts) {
    for (int v = 0; v < verdicts.getTokensCount(); v++) {
      Contender one = contenders.left.get(verdicts.getTokens(v));
      double bound = verdicts.getBounds(v);
      boolean exact = verdicts.getExact(v);
      BrokenInvariant.check(
          (!exact || bound <= one.bound) && (!one.exact || bound >= one.bound),
          Invariant.SCORE_OVER_BOUND);
      one.boundAtLeaving = one.judged ? one.boundAtLeaving : one.bound;
      if (one.pending >= 0) {
        shrinkage.observe(one.pending, one.bound, Math.min(one.bound, bound));
        one.pending = -1;
      }
      one.lower(bound, Rung.DISCLOSED);
      one.judged = true;
      one.exact |= exact;
    }
  }

  private AdvanceReply advance(BankRequest request, RunKey key) {
    Advance order = request.getAdvance();
    EntryMessage shared = request.getGuidance().getCutoff();
    judge(order.getVerdicts());
    view.cutoff().raise(certifier.ownList().cutoff(shared));
    Cascade rungs =
        cascade != null ? cascade : new Cascade(view, question, contenders, order.getWave());
    cascade = rungs;
    if (wave != order.getWave().getNumber()) {
      rungs.begin(
          start(order.getWave(), shared),
          isThorough(order.getWave()),
          Level.isFinal(order.getWave().getRound()));
      wave = order.getWave().getNumber();
    }
    for (int c = 0; c < order.getClaimsCount(); c++) {
      Contender one = contenders.left.get(order.getVerdicts().getTokens(c));
      keepsakes.take(one, order.getClaims(c));
      if (last.getAdvance().getBatch().getPurpose() != Batch.Purpose.PROVE) {
        publish(
            new Published.Shown(attempt, 0, one.point, one.bound),
            order.getClaims(c).hasGroupBound() ? one.reach(view.k()) : 0);
      }
    }
    Optional<Cascade.Parcel> parcel =
        order.getWave().getCounting()
            ? Optional.empty()
            : rungs
                .next(() -> chooser.exactLevel(order.getWave()))
                .or(
                    () ->
                        keepsakes.next(
                            order.getWave().getSenders() > 0 || isThorough(order.getWave())));
    return parcel.isPresent()
        ? AdvanceReply.newBuilder().setBatch(sealed(parcel.get(), key)).build()
        : AdvanceReply.newBuilder().setReport(end(order.getWave(), shared)).build();
  }

  private static boolean isThorough(Wave order) {
    return order.getCare() == Wave.Care.RECALLING;
  }

  private Batch.Builder sealed(Cascade.Parcel parcel, RunKey key) {
    return parcel
        .batch()
        .addAllTokens(Lists.transform(parcel.records(), one -> one.token))
        .setSealed(key.closeWhole(Lists.transform(parcel.records(), one -> one.point)))
        .setTrail(gate.trail(key));
  }

  /** Does a wave's work at home and logs what leaves. Returns the bound under which all wait. */
  private double start(Wave order, EntryMessage shared) {
    long began = view.scheduler().nanos();
    gate.catchUp(0);
    int before = contenders.left.size();
    // Records without verdicts don't count towards it, so it must be known before any leave.
    double level = chooser.level(order);
    // What has left before goes first, so a failover lets out nothing more.
    boolean free = !order.getReleased() && !gate.isOwed();
    if (order.hasRecall()) {
      if (before == 0) {
        gate.recall(order.getRecall(), order);
      }
    } else if (order.getCare() == Wave.Care.RECALLING) {
      gate.recallAll(order);
      keepsakes.restart();
    } else if (order.getCounting()) {
      Predicate<Contender> among =
          waitsForName(order, shared).negate().and(one -> gate.allows(one, order));
      counted = free ? chooser.count(order, among).build() : WaveReport.getDefaultInstance();
    } else if (free) {
      chooser.release(order);
    }
    home.finish(contenders.left, one -> !one.exact);
    LOG.log(
        System.Logger.Level.DEBUG,
        () ->
            String.format(
                Locale.ROOT,
                "%s: wave %d at home took %,d ms: cut-off %.5g, level %.5g, rest %.5g, lot %.3f over %.5g, %d left, %d at hand",
                view.bank(),
                order.getNumber(),
                (view.scheduler().nanos() - began) / 1_000_000,
                view.cutoff().score(),
                level,
                home.rest(),
                order.getLot(),
                order.getGroupFloor(),
                contenders.left.size() - before,
                contenders.open().count()));
    return level;
  }

  /** Until the cut-off has an id, nobody knows whether a record that ties it is needed. */
  private Predicate<Contender> waitsForName(Wave order, EntryMessage shared) {
    OwnList own = certifier.ownList();
    return one ->
        order.getMissing() == 0
            && shared.getBank().isEmpty()
            && one.bound == shared.getScore()
            && own.excludes(new Entry(view.bank(), one.id, one.bound));
  }

  private WaveReport end(Wave order, EntryMessage shared) {
    for (Contender one : contenders.left) {
      if (one.nominee && one.judged) {
        one.nominee = false;
        centers.add(one.point, one.bound, 0);
      }
    }
    centers.meet(contenders.open().toList());
    published.meet(contenders.open().filter(Contender::isReady).toList());
    keepsakes.settledAtHome(contenders.sweep());
    if (!order.getCounting()) {
      keepsakes.flush();
    }
    var report = order.getCounting() ? counted.toBuilder() : WaveReport.newBuilder();
    // A slower bank's centers may come after a wave's end, but not after the next count.
    report.setCrowding(centers.crowding(order.getCounting()));
    contenders.left.stream()
        .filter(one -> one.exact && one.bound >= shared.getScore())
        .forEach(
            one ->
                report
                    .getScoresBuilder()
                    .addTokens(RunTokens.token(one.token))
                    .addScores(one.bound));
    Histogram expected = new Histogram();
    expected.addAll(chooser.expected(order), shared.getScore());
    List<Contender> open = contenders.open().toList();
    double withheld =
        open.stream()
            .filter(one -> one.isReady() && !gate.allows(one, order))
            .mapToDouble(one -> one.bound)
            .reduce(gate.withheld(), Math::max);
    if (withheld >= view.cutoff().score() && !open.isEmpty()) {
      report
          .setWithheld(Offer.blurred(withheld))
          .setLimit(gate.limit().isEmpty() ? "" : reached(gate.limit()));
    }
    return report
        .setExpected(expected.toMessage())
        .setOpen(isOpen())
        .setTied(open.stream().anyMatch(waitsForName(order, shared)))
        .setWaiting(open.size())
        .setUnchecked(inflow.isUnchecked())
        .addAllRungs(tallies())
        .build();
  }

  private boolean isOpen() {
    return inflow.rest() >= view.cutoff().score() || contenders.open().findAny().isPresent();
  }

  private List<RungCount> tallies() {
    Tallies all = new Tallies();
    if (question.hasWindow()) {
      all.add("outside the window", view.records() - view.listable(), 0, 0);
    }
    return contenders.tally(all.addAll(view.shards().tallies().list()));
  }

  private CertifyReply certify(Certify request) {
    gate.catchUp(0);
    return certifier.certify(request, this::isOpen, this::tallies);
  }
}
