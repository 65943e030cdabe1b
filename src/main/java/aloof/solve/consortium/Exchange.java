package aloof.solve.consortium;

import aloof.model.Limits;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Guidance;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.task.Scheduler;
import aloof.task.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's calls to the banks. It keeps the log of candidates and verdicts, and pushes
 * that and the guidance to each bank as they change. Any number of steps may be open beside, and
 * each is repeated until it has exactly one reply. The run's key travels with them. Nothing here
 * blocks but {@link #await}. For one thread.
 */
final class Exchange {
  /** The keeper said to stop, or a bank can't go on. */
  static final class Stop extends RuntimeException {
    final Outcome outcome;

    Stop(Outcome outcome) {
      super("stopped", null, false, false);
      this.outcome = outcome;
    }
  }

  private record Handing(KeyRelay.Handover handover, Call call) {}

  private static final Duration POLL = Duration.ofMillis(200);

  /** For each bank: answers gather so long, and are then read together. */
  private static final Duration GATHERING = Duration.ofNanos(500_000);

  final SealedLog log;

  private final Question question;
  private final Banks banks;
  private final RunKeeper keeper;
  private final Scheduler scheduler;
  private final Consumer<List<String>> onWait;
  private final List<Line> lines;
  private final Signal answered;
  private final KeyRelay keys;
  private @Nullable Handing handing;
  private int verdictsGuided;
  private long serial;

  /** Whether other steps may have been answered during an {@link #ask}. */
  private boolean unread;

  Exchange(
      Question question,
      Banks banks,
      RunKeeper keeper,
      Scheduler scheduler,
      Consumer<List<String>> onWait) {
    this.question = question;
    this.banks = banks;
    this.keeper = keeper;
    this.scheduler = scheduler;
    this.onWait = onWait;
    log = new SealedLog(scheduler.randomLong(), question.getMethod());
    answered = new Signal(scheduler);
    lines = IntStream.range(0, banks.names().size()).mapToObj(Line::new).toList();
    keys = new KeyRelay(banks(), Math.floorMod(log.attempt(), banks()));
  }

  int banks() {
    return lines.size();
  }

  /**
   * The most candidates in one message. Until one has been seen, it allows for the most features.
   */
  int batchLimit() {
    return Codec.batchLimit(
        log.features() == 0 ? Limits.MAX_FEATURES : log.features(), question.getNeighbors());
  }

  /**
   * The most candidates in one search. Each dropped one may bring a whole sealed batch along, and a
   * message has room for three times the values that {@link #batchLimit} allows.
   */
  int searchLimit() {
    return question.getMethod() == Question.Method.LADDER
        ? batchLimit() * 3 / Codec.SEALED_TOGETHER
        : batchLimit();
  }

  /** Sets what each bank is to work on. */
  void guide(IntFunction<Guidance.Builder> guidance) {
    boolean judged = verdictsGuided < log.end().verdicts();
    verdictsGuided = log.end().verdicts();
    for (Line line : lines) {
      var next = guidance.apply(line.number).setVersion(line.guidance.getVersion());
      if (judged || !next.build().equals(line.guidance)) {
        line.guidance = next.setVersion(next.getVersion() + 1).build();
      }
    }
  }

  /** That of a bank's present guidance. */
  int version(int bank) {
    return lines.get(bank).guidance.getVersion();
  }

  /** The bank takes the step once it has all of the log so far. */
  Call send(int bank, BankRequest.Builder step) {
    Line line = lines.get(bank);
    Call call = new Call(line, step.setNews(log.since(log.end(), bank, 0)));
    line.steps.add(call);
    return call;
  }

  /** Sends each bank its step, if it has one. */
  Calls sendAll(IntFunction<BankRequest.Builder> steps) {
    Map<Integer, Call> calls = new TreeMap<>();
    for (int b = 0; b < banks(); b++) {
      BankRequest.Builder step = steps.apply(b);
      if (step.getStepCase() != BankRequest.StepCase.STEP_NOT_SET) {
        calls.put(b, send(b, step));
      }
    }
    return new Calls(calls);
  }

  /** The same for searches. A bank that has dropped some of its candidates gets their values. */
  Calls measure(IntFunction<BankRequest.Builder> steps, IntFunction<List<Pending>> candidates) {
    Calls calls = sendAll(steps);
    calls.byBank.forEach((bank, call) -> call.measured = candidates.apply(bank));
    return calls;
  }

  /** Sends each bank its step, and waits for all the replies. */
  List<BankReply> ask(IntFunction<BankRequest.Builder> steps) {
    Calls calls = sendAll(steps);
    while (!calls.isDone()) {
      await();
    }
    unread = true;
    return IntStream.range(0, banks()).mapToObj(calls::reply).toList();
  }

  /** Sends what is due, and returns once a step has been answered. */
  void await() {
    while (true) {
      CompletableFuture<Void> wake = answered.next();
      List<String> awaited = new ArrayList<>();
      boolean any = unread;
      unread = false;
      for (Line line : lines) {
        any |= line.poll();
        if (!line.steps.isEmpty()) {
          awaited.add(line.bank);
        }
      }
      handOver();
      keeper.clock().awaits(awaited);
      onWait.accept(awaited);
      if (keeper.stopped()) {
        throw new Stop(new Outcome.Stopped(awaited));
      }
      if (any || awaited.isEmpty()) {
        return;
      }
      long began = scheduler.nanos();
      scheduler.await(wake, POLL);
      Pacing.rest(scheduler, GATHERING, banks(), began);
    }
  }

  /** One handover of the key is open at a time. */
  private void handOver() {
    Handing last = handing;
    if (last != null) {
      if (!last.call.poll()) {
        return;
      }
      handing = null;
      keys.finish(last.handover, last.call.reply().getKeys());
      // The calls that waited for it can go.
      answered.fire();
    }
    keys.due()
        .ifPresent(
            due -> {
              News none = log.since(CandidateLog.Cursor.START, due.giver(), 0);
              var request = BankRequest.newBuilder().setNews(none).setKeys(due.request());
              Call call = new Call(lines.get(due.giver()), request);
              handing = new Handing(due, call);
              var _ = call.poll();
            });
  }

  /** One step for each of some banks. */
  record Calls(Map<Integer, Call> byBank) {
    boolean isDone() {
      return byBank.values().stream().allMatch(Call::isDone);
    }

    boolean isFor(int bank) {
      return byBank.containsKey(bank);
    }

    /** Empty for a bank without a step. */
    BankReply reply(int bank) {
      Call call = byBank.get(bank);
      return call == null ? BankReply.getDefaultInstance() : call.reply();
    }
  }

  /** One request, with all its repetitions. */
  final class Call {
    private final Line line;
    private final BankRequest.Builder request;
    private final boolean handsOver;
    private @Nullable CompletableFuture<BankReply> open;
    private @Nullable BankReply reply;
    private List<Pending> measured = List.of();
    private long notBefore = scheduler.nanos();

    private Call(Line line, BankRequest.Builder request) {
      this.line = line;
      this.request = request.setQuestion(question).setSerial(++serial);
      handsOver = request.hasKeys();
    }

    boolean isDone() {
      return reply != null;
    }

    BankReply reply() {
      return Objects.requireNonNull(reply);
    }

    private boolean poll() {
      CompletableFuture<BankReply> last = open;
      if (last != null && last.isDone()) {
        open = null;
        try {
          receive(scheduler.join(last));
        } catch (Unavailable e) {
          notBefore = scheduler.nanos() + POLL.toNanos();
          line.doubted = true;
        }
      }
      if (reply == null && open == null && scheduler.nanos() - notBefore >= 0 && !awaitsKey()) {
        if (!handsOver) {
          request.setKeys(keys.request(line.number));
        }
        CompletableFuture<BankReply> next = banks.call(line.bank, request.build());
        open = next;
        var _ = next.whenComplete((_, _) -> answered.fire());
      }
      return isDone();
    }

    private boolean awaitsKey() {
      return keys.isWaiting(line.number) && Codec.needsKey(request);
    }

    private void receive(BankReply answer) {
      if (!answer.getBank().equals(line.bank)
          || answer.getAttempt() != log.attempt()
          || answer.getSerial() != request.getSerial()) {
        throw new Unavailable("The reply is to another request.");
      }
      if (!answer.getHopeless().isEmpty()) {
        throw new Stop(new Outcome.OutOfReach(answer.getHopeless()));
      }
      keys.hear(line.number, request.getKeys(), answer.getKeys());
      if (answer.getKeys().hasLacking() && Codec.needsKey(request)) {
        line.doubted = true;
      } else if (answer.getLacksPoints()) {
        request
            .getMeasureBuilder()
            .clearSealed()
            .addAllSealed(measured.stream().map(one -> one.sealed).distinct().toList());
      } else if (answer.getStepCase().getNumber() == 0 && request.getStepCase().getNumber() != 0) {
        line.doubted = true;
      } else {
        reply = answer;
      }
    }
  }

  private final class Line {
    final int number;
    final String bank;
    final List<Call> steps = new ArrayList<>();
    Guidance guidance = Guidance.getDefaultInstance();

    /** Whether the bank may have lost what it had, as a gateway that takes over has. */
    boolean doubted;

    private @Nullable Call telling;
    private CandidateLog.Cursor has = CandidateLog.Cursor.START;
    private int told;

    Line(int number) {
      this.number = number;
      bank = banks.names().get(number);
    }

    /** Whether a step has been answered. */
    boolean poll() {
      tell();
      for (Call call : steps) {
        // The guidance belongs with the verdicts, so a step carries it only if it needs them all.
        if (call.open == null && call.request.getNews().getFirstVerdict() == verdictsGuided) {
          call.request.setGuidance(guidance);
        }
      }
      boolean any = steps.removeIf(Call::poll);
      tell();
      return any;
    }

    /** One message of news is open at a time. A bank that has lost a long log gets it in parts. */
    private void tell() {
      Call last = telling;
      if (last != null) {
        if (!last.poll()) {
          return;
        }
        telling = null;
        has = new CandidateLog.Cursor(last.reply().getCandidates(), last.reply().getVerdicts());
        told = last.request.getGuidance().getVersion();
      }
      if (doubted || !has.covers(log.end()) || told != guidance.getVersion()) {
        doubted = false;
        News part = log.since(has, number, batchLimit());
        var request = BankRequest.newBuilder().setNews(part);
        telling =
            new Call(
                this,
                CandidateLog.reaches(part, log.end()) ? request.setGuidance(guidance) : request);
        var _ = telling.poll();
      }
    }
  }
}
