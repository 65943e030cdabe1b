package aloof.solve.bank;

import aloof.proto.Advance;
import aloof.proto.AdvanceReply;
import aloof.proto.Answers;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.BeginReply;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.Done;
import aloof.proto.EntryMessage;
import aloof.proto.Inquiries;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.protocol.Histogram;
import aloof.solve.protocol.Level;
import aloof.solve.protocol.Tallies;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ladder at a gateway, which drives the bank's own records up, wave by wave. A gateway that
 * takes over has the shards hand them over again. Safe for many threads.
 */
final class BankWaves extends BankPart {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** On an ordinary night, the shards hand over about one record in so many. */
  private static final int UNPROVEN = 32_768;

  private final Centers centers;
  private final Inflow inflow;
  private final HomeLadder home;

  private final Published published;
  private final Forecast forecast;
  private final Chooser chooser;
  private final BankProofs proofs;
  private final Keepsakes keepsakes;
  private final Answerer answerer;
  private final Shrinkage shrinkage = new Shrinkage();
  private @Nullable Cascade cascade;

  /** Work at home that takes its turn between the hub's steps. */
  private @Nullable CompletableFuture<Boolean> preparing;

  /** While any bank forecasts, which goes by all verdicts. */
  private volatile boolean showsAll;

  /** The wave that is under way, or 0. */
  private int wave;

  /** Whether the run has recalled an earlier one's candidates. */
  private boolean recalled;

  /** What the last count has found. */
  private WaveReport counted = WaveReport.getDefaultInstance();

  BankWaves(Question question, BankView view, long term, Shared shared, Duration allowed) {
    super(question, view, term, shared);
    centers = new Centers(view);
    inflow = new Inflow(ring, contenders, view.scheduler());
    published = new Published(view);
    keepsakes = new Keepsakes(view, question, ring, contenders, published);
    home =
        new HomeLadder(
            view, question, ring, inflow, contenders, centers, published, keepsakes::makeRoom);
    forecast =
        new Forecast(
            question,
            view,
            new Evidence(view, contenders, home, centers, published),
            gate::room,
            allowed);
    chooser = new Chooser(view, question, contenders, home, gate, forecast, shrinkage);
    proofs = new BankProofs(question, ring, view.scheduler());
    answerer = new Answerer(view, ring, this::publish);
  }

  @Override
  void openShards() {
    inflow.refresh();
  }

  @Override
  BankReply.Builder ownStep(BankRequest request, BankReply.Builder reply) {
    if (request.hasConfirm()) {
      proofs.confirm(request.getConfirm());
      if (request.getConfirm().getLast()) {
        var _ =
            turns.take(
                () -> {
                  inflow.checked();
                  return true;
                });
      }
      return reply.setDone(Done.getDefaultInstance());
    }
    return request.hasVouch()
        ? reply.setVouchers(proofs.vouch(request.getVouch()))
        : super.ownStep(request, reply);
  }

  @Override
  Optional<Answers> answer(Inquiries inquiries, long hub, RunKey key, LongPredicate charge) {
    return forecast.timed(() -> answerer.answer(inquiries, hub, key, charge));
  }

  @Override
  Optional<String> hopeless() {
    return forecast.reason();
  }

  /** A tight group's center helps only the records beside it, and there may be a million. */
  private void publish(Published.Shown shown, double reach) {
    if (reach > 0) {
      centers.add(shown.point(), shown.bound(), reach);
    }
    if (showsAll || 4 * shown.bound() >= view.k() * reach) {
      published.add(shown);
    }
  }

  @Override
  void follow(long hub, BeginReply.Builder reply) {
    published.follow(hub);
    cascade = null;
    wave = 0;
    keepsakes.restart();
    reply.setUnchecked(inflow.isUnchecked());
  }

  @Override
  void judge(Contender one, double bound, boolean exact) {
    if (one.pending >= 0) {
      shrinkage.observe(one.pending, one.bound, Math.min(one.bound, bound));
      one.pending = -1;
    }
    super.judge(one, bound, exact);
  }

  @Override
  AdvanceReply advance(BankRequest request, RunKey key) {
    return forecast.timed(() -> next(request, key));
  }

  private AdvanceReply next(BankRequest request, RunKey key) {
    if (preparing != null && preparing.isDone()) {
      var _ = view.scheduler().join(preparing);
      preparing = null;
    }
    Advance order = request.getAdvance();
    EntryMessage shared = request.getCutoff();
    showsAll = order.getWave().getSenders() > 0;
    Cascade rungs =
        cascade != null ? cascade : new Cascade(view, question, contenders, ring, order.getWave());
    cascade = rungs;
    if (wave != order.getWave().getNumber()) {
      rungs.begin(start(order.getWave(), shared), Level.isFinal(order.getWave().getRound()));
      wave = order.getWave().getNumber();
    }
    for (int c = 0; c < order.getClaimsCount(); c++) {
      Contender one = contenders.left.get(order.getVerdicts().getTokens(c));
      keepsakes.take(one, order.getClaims(c));
      if (last.getAdvance().getBatch().getPurpose() != Batch.Purpose.PROVE) {
        publish(
            new Published.Shown(attempt, -order.getClaims(c).getHandle(), one.point, one.bound),
            order.getClaims(c).hasGroupBound() ? one.reach(view.k()) : 0);
      }
    }
    Optional<Cascade.Parcel> parcel =
        order.getWave().getCounting()
            ? Optional.empty()
            : rungs
                .next(
                    () ->
                        showsAll || isRecall(order.getWave())
                            ? 0
                            : chooser.exactLevel(order.getWave()))
                .or(() -> keepsakes.next(showsAll ? 1 : order.getWave().getShown()));
    parcel.ifPresent(this::note);
    parcel.ifPresent(sent -> prepare(sent, order.getWave()));
    return parcel.isPresent()
        ? AdvanceReply.newBuilder().setBatch(sealed(parcel.get(), key)).build()
        : AdvanceReply.newBuilder().setReport(end(order.getWave(), shared)).build();
  }

  /**
   * A first wave's scores wait for the slowest of all machines, while a large bank has rungs to
   * climb.
   */
  private void prepare(Cascade.Parcel sent, Wave order) {
    if (preparing == null
        && sent.batch().getPurpose() == Batch.Purpose.SCORE
        && order.getRound() == 0
        && chooser.level(order) > 0) {
      preparing =
          view.scheduler()
              .fork(
                  "prepare a wave",
                  () ->
                      turns.take(
                          () -> {
                            chooser.prepare(order);
                            return true;
                          }));
    }
  }

  private void note(Cascade.Parcel parcel) {
    LOG.log(
        System.Logger.Level.DEBUG,
        () ->
            "%s: run %d sends %d to %s up to %s"
                .formatted(
                    view.bank(),
                    question.getRun(),
                    parcel.records().size(),
                    parcel.batch().getPurpose(),
                    parcel.batch().getTo()));
  }

  /** A recall must raise the cut-off as far as it can, whatever the level. */
  private static boolean isRecall(Wave order) {
    return order.getCare() == Wave.Care.RECALLING;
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
    } else if (isRecall(order)) {
      recalled = true;
      if (order.getShown() == 0) {
        gate.recallAll(order);
      } else if (order.getShown() == 1) {
        keepsakes.restart();
      }
    } else if (order.getCounting()) {
      Predicate<Contender> among = waitsForName(order, shared).negate();
      counted = free ? chooser.count(order, among).build() : WaveReport.getDefaultInstance();
    } else if (free) {
      chooser.release(order);
    }
    order.getWantedList().forEach(token -> keepsakes.want(contenders.left.get(token)));
    home.finish(contenders.left, one -> !one.exact);
    if (order.hasRecall()) {
      home.prepare(
          order.getRecall(), (int) Math.max(contenders.left.size(), view.records() / UNPROVEN));
    } else if (free && !order.getCounting() && order.getRound() == 0 && level > 0) {
      home.prepare(level, gate.usual(order));
    }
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
    // A forecast takes every verdict over the cut-off for a score.
    return showsAll ? 0 : Math.max(isRecall(order) ? 0 : level, order.getLeast());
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
    if (recalled && order.getCounting()) {
      report.addAllWanted(
          published.near(contenders.open().filter(one -> gate.keepsBack(one, order)).toList()));
    }
    // A slower bank's centers may come after a wave's end, but not after the next count.
    report.setCrowding(centers.crowding(order.getCounting()));
    Histogram expected = new Histogram();
    expected.addAll(chooser.expected(order), shared.getScore());
    report.setExpected(expected.toMessage()).setUnchecked(inflow.isUnchecked());
    return finished(report, order, shared, contenders.open().toList());
  }

  @Override
  CertifyReply certify(Certify request) {
    inflow.catchUp();
    published.catchUp();
    keepsakes.cite();
    return super.certify(request);
  }

  @Override
  boolean isOpen() {
    return inflow.rest() >= view.cutoff().score() || contenders.open().findAny().isPresent();
  }

  @Override
  List<RungCount> tally(Tallies all) {
    return contenders.tally(all.addAll(view.shards().tallies().list()));
  }
}
