package aloof.solve.coordinator;

import aloof.model.Limits;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's calls to the banks. It keeps the log of candidates and verdicts, sends each
 * bank the part that it lacks, and repeats a call until it has exactly one reply to it from each
 * bank.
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

  private static final Duration POLL = Duration.ofMillis(200);

  final CandidateLog log;

  private final Question question;
  private final Banks banks;
  private final RunKeeper keeper;
  private final Scheduler scheduler;
  private final Consumer<List<String>> onWait;

  private final List<Line> lines;
  private long serial;
  private volatile CompletableFuture<Boolean> news = new CompletableFuture<>();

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
    log = new CandidateLog(scheduler.randomLong());
    lines = IntStream.range(0, banks.names().size()).mapToObj(Line::new).toList();
  }

  /**
   * The most candidates in one message. Until one has been seen, it allows for the most features.
   */
  int batchLimit() {
    return Codec.batchLimit(
        log.end().candidates() == 0 ? Limits.MAX_FEATURES : log.get(0).point().length,
        question.getNeighbors());
  }

  /**
   * Sends each bank its step, and returns their replies in order. A bank without a step gets an
   * empty one.
   */
  List<BankReply> ask(IntFunction<BankRequest.Builder> steps) {
    serial++;
    for (int b = 0; b < lines.size(); b++) {
      lines.get(b).begin(steps.apply(b));
    }
    while (true) {
      CompletableFuture<Boolean> wake = new CompletableFuture<>();
      news = wake;
      List<String> awaited =
          lines.stream().filter(line -> !line.poll()).map(line -> line.bank).toList();
      if (awaited.isEmpty()) {
        return lines.stream().map(line -> Objects.requireNonNull(line.answer)).toList();
      }
      onWait.accept(awaited);
      if (keeper.stopped()) {
        throw new Stop(new Outcome.Stopped(awaited));
      }
      scheduler.await(wake, POLL);
    }
  }

  private final class Line {
    final int number;
    final String bank;
    @Nullable BankReply answer;
    private BankRequest step = BankRequest.getDefaultInstance();
    private @Nullable CompletableFuture<BankReply> call;
    private long notBefore;
    private CandidateLog.Cursor has = CandidateLog.Cursor.START;

    Line(int number) {
      this.number = number;
      bank = banks.names().get(number);
    }

    void begin(BankRequest.Builder next) {
      step = next.build();
      answer =
          step.getStepCase() == BankRequest.StepCase.STEP_NOT_SET
              ? BankReply.getDefaultInstance()
              : null;
      notBefore = scheduler.nanos();
    }

    /** Whether the answer is in. */
    boolean poll() {
      CompletableFuture<BankReply> last = call;
      if (last != null && last.isDone()) {
        call = null;
        try {
          receive(scheduler.join(last));
        } catch (Unavailable e) {
          notBefore = scheduler.nanos() + POLL.toNanos();
        }
      }
      if (answer == null && call == null && scheduler.nanos() - notBefore >= 0) {
        send();
      }
      return answer != null;
    }

    private void receive(BankReply reply) {
      if (!reply.getBank().equals(bank)
          || reply.getAttempt() != log.attempt()
          || reply.getSerial() != serial) {
        throw new Unavailable("The reply is to another request.");
      }
      if (!reply.getHopeless().isEmpty()) {
        throw new Stop(new Outcome.OutOfReach(reply.getHopeless()));
      }
      has = new CandidateLog.Cursor(reply.getCandidates(), reply.getVerdicts());
      answer = reply.getStepCase() == BankReply.StepCase.STEP_NOT_SET ? null : reply;
    }

    /** A bank that has lost a long log gets it in parts before its step. */
    private void send() {
      News part = log.since(has, number, batchLimit());
      var request =
          CandidateLog.reaches(part, log.end()) ? step.toBuilder() : BankRequest.newBuilder();
      request.setQuestion(question).setSerial(serial).setNews(part);
      CompletableFuture<BankReply> reply = banks.call(bank, request.build());
      call = reply;
      var _ = reply.whenComplete((_, _) -> news.complete(true));
    }
  }
}
