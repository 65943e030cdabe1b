package aloof.solve.bank;

import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.AdvanceReply;
import aloof.proto.Answers;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.Begin;
import aloof.proto.BeginReply;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.EntryMessage;
import aloof.proto.IdentifyReply;
import aloof.proto.Inquiries;
import aloof.proto.Invariant;
import aloof.proto.Judgments;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Rung;
import aloof.solve.protocol.Tallies;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One run at one gateway, as far as all methods agree: it takes each of the hub's steps once, keeps
 * the verdicts on what has left, and certifies. All of it can be lost: the disclosure log has the
 * records that left, and the hub their verdicts. Safe for many threads.
 */
abstract class BankPart {
  /** What all of a gateway's runs have in common. They take turns in {@code logging}. */
  record Shared(DisclosureLog log, OwnLists ownLists, SerialQueue logging, Laggards laggards) {}

  /** The Raft term in which this gateway leads. */
  final long term;

  final Question question;
  final BankView view;
  final Ring ring;
  final Contenders contenders;
  final Gate gate;
  final Certifier certifier;

  /** Guards what follows, and all the parts that are for one thread. */
  final SerialQueue turns;

  private final DisclosureLog log;
  private final RunTokens tokens;
  private volatile boolean opened;

  /**
   * Those that other gateways have answered. Nobody knows which they were, so some may count twice.
   */
  private volatile long earlierPoints;

  /** The hub's that it follows, or 0, and its last request with the reply. */
  long attempt;

  private long serial;
  BankReply last = BankReply.getDefaultInstance();

  BankPart(Question question, BankView view, long term, Shared shared) {
    this.question = question;
    this.view = view;
    this.term = term;
    log = shared.log;
    tokens = new RunTokens(log, view.machines(), question.getRun());
    ring = new Ring(view, term, shared.laggards);
    contenders = new Contenders(view);
    gate = new Gate(view, question, log, tokens, contenders, shared.logging);
    certifier = new Certifier(view, question, contenders, shared.ownLists);
    turns = new SerialQueue(view.scheduler());
  }

  /** Asks every section something, which has the nodes open their indexes. */
  abstract void openShards();

  /** Starts afresh with a hub, which lacks all distances so far. It may add to the reply. */
  abstract void follow(long hub, BeginReply.Builder reply);

  /** Goes on with a wave, whose verdicts so far have been taken in. */
  abstract AdvanceReply advance(BankRequest request, RunKey key);

  /** See {@link Answerer#answer}. It doesn't wait for its turn. */
  abstract Optional<Answers> answer(
      Inquiries inquiries, long hub, RunKey key, LongPredicate charge);

  /** Takes a step that not all methods have. */
  BankReply.Builder ownStep(BankRequest request, BankReply.Builder reply) {
    throw new Refusal("This run has no step " + request.getStepCase() + ".");
  }

  /** Why the bank gives up, if it does. */
  abstract Optional<String> hopeless();

  /** Whether any record is neither settled by the bank's cut-off nor scored. */
  abstract boolean isOpen();

  /** Adds what each rung has settled so far. */
  abstract List<RungCount> tally(Tallies all);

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
            .setAttempt(request.getAttempt())
            .setSerial(request.getSerial());
    try {
      open();
      return step(request, key, reply).build();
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
                  openShards();
                  var _ = gate.room();
                  earlierPoints = log.points(question.getRun());
                  opened = true;
                }
                return true;
              });
    }
  }

  private BankReply.Builder step(
      BankRequest request, @Nullable RunKey key, BankReply.Builder reply) {
    return switch (request.getStepCase()) {
      case BEGIN, ADVANCE -> reply.mergeFrom(turns.take(() -> once(request, key)));
      case INQUIRE -> inquire(request.getInquire(), Objects.requireNonNull(key), reply);
      case IDENTIFY ->
          reply.setIdentify(
              IdentifyReply.newBuilder()
                  .addAllIds(
                      Lists.transform(
                          request.getIdentify().getTokensList(),
                          token -> tokens.id(token).bytes())));
      case CERTIFY -> reply.setCertify(turns.take(() -> certify(request.getCertify())));
      case STEP_NOT_SET -> reply;
      default -> ownStep(request, reply);
    };
  }

  private BankReply.Builder inquire(Inquiries inquiries, RunKey key, BankReply.Builder reply) {
    LongPredicate charge =
        points -> {
          log.chargePoints(question.getRun(), earlierPoints + points)
              .ifPresent(limit -> reply.setHopeless(reached(limit)));
          return reply.getHopeless().isEmpty();
        };
    answer(inquiries, reply.getAttempt(), key, charge).ifPresent(reply::setAnswers);
    return reply;
  }

  private String reached(String limit) {
    return view.bank() + " has reached " + limit + ".";
  }

  /** A repeated request gets the same reply, and one that has been overtaken gets none. */
  private BankReply once(BankRequest request, @Nullable RunKey key) {
    boolean known = request.getAttempt() == attempt;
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
      reply.setBegin(begin(request.getBegin(), request.getAttempt(), key));
    } else {
      judge(request.getAdvance().getVerdicts());
      view.cutoff().raise(certifier.ownList().cutoff(request.getCutoff()));
      reply.setAdvance(advance(request, Objects.requireNonNull(key)));
    }
    hopeless().ifPresent(reply::setHopeless);
    attempt = request.getAttempt();
    serial = request.getSerial();
    last = reply.build();
    return last;
  }

  private BeginReply begin(Begin request, long hub, @Nullable RunKey key) {
    gate.catchUp(request.getLogged());
    if (request.hasTrail()) {
      gate.check(request.getTrail(), Objects.requireNonNull(key));
      judge(request.getVerdicts());
    }
    contenders.left.forEach(Cascade::restart);
    var reply = BeginReply.newBuilder();
    follow(hub, reply);
    return reply
        .setRecords(view.records())
        .setNeighborhood(view.shards().neighborhood())
        .setListable(view.listable())
        .setSections(ring.size())
        .setLayout(ring.layout())
        .setFeatures(view.schema().size())
        .setLogged(contenders.left.size())
        .build();
  }

  private void judge(Judgments verdicts) {
    for (int v = 0; v < verdicts.getTokensCount(); v++) {
      Contender one = contenders.left.get(verdicts.getTokens(v));
      one.pooledSquare =
          Math.min(one.pooledSquare, (double) verdicts.getRadii(v) * verdicts.getRadii(v));
      judge(one, verdicts.getBounds(v), verdicts.getExact(v));
    }
  }

  void judge(Contender one, double bound, boolean exact) {
    BrokenInvariant.check(
        (!exact || bound <= one.bound) && (!one.exact || bound >= one.bound),
        Invariant.SCORE_OVER_BOUND);
    one.boundAtLeaving = one.judged ? one.boundAtLeaving : one.bound;
    one.lower(bound, Rung.DISCLOSED);
    one.judged = true;
    one.exact |= exact;
  }

  Batch.Builder sealed(Cascade.Parcel parcel, RunKey key) {
    return parcel
        .batch()
        .addAllTokens(Lists.transform(parcel.records(), one -> one.token))
        .setSealed(key.close(Lists.transform(parcel.records(), one -> one.point)))
        .setTrail(gate.trail(key));
  }

  /** Until the cut-off has an id, nobody knows whether a record that ties it is needed. */
  Predicate<Contender> waitsForName(Wave order, EntryMessage shared) {
    OwnList own = certifier.ownList();
    return one ->
        order.getMissing() == 0
            && shared.getBank().isEmpty()
            && one.bound == shared.getScore()
            && own.excludes(new Entry(view.bank(), one.id, one.bound));
  }

  /** Adds what every method reports at the end of a wave, given the open records at hand. */
  WaveReport finished(
      WaveReport.Builder report, Wave order, EntryMessage shared, List<Contender> open) {
    contenders.left.stream()
        .filter(one -> one.exact && one.bound >= shared.getScore())
        .forEach(
            one ->
                report
                    .getScoresBuilder()
                    .addTokens(RunTokens.token(one.token))
                    .addScores(one.bound));
    double withheld =
        open.stream()
            .filter(one -> one.isReady() && !gate.allows(one, order))
            .mapToDouble(one -> one.bound)
            .reduce(gate.withheld(), Math::max);
    if (withheld >= view.cutoff().score() && !open.isEmpty()) {
      report
          .setWithheld(Candidates.blurred(withheld))
          .setCramped(gate.isCramped(order))
          .setLimit(gate.limit().isEmpty() ? "" : reached(gate.limit()));
    }
    return report
        .setOpen(isOpen())
        .setTied(open.stream().anyMatch(waitsForName(order, shared)))
        .setWaiting(open.size())
        .addAllRungs(tallies())
        .build();
  }

  private List<RungCount> tallies() {
    Tallies all = new Tallies();
    if (question.hasWindow()) {
      all.add("outside the window", view.records() - view.listable(), 0, 0);
    }
    return tally(all);
  }

  CertifyReply certify(Certify request) {
    gate.catchUp(0);
    return certifier.certify(request, this::isOpen, this::tallies);
  }
}
