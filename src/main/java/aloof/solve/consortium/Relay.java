package aloof.solve.consortium;

import aloof.proto.Answers;
import aloof.proto.BankRequest;
import aloof.proto.Distances;
import aloof.proto.Inquiries;
import aloof.proto.Inquiry;
import aloof.proto.Invariant;
import aloof.solve.protocol.BrokenInvariant;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Takes sealed batches to the banks. All that wait for one bank go in one message, so its searches
 * grow by themselves when it is the limit. Safe for many threads.
 */
final class Relay {
  /**
   * With so many candidates waiting, a second message crosses the link while the bank works on the
   * first. Fewer wait for company, since each message costs a call to every node of the bank.
   */
  private static final int WORTH_A_SECOND = 2048;

  /**
   * How long an inquiry waits for each other bank that may be about to send one. Without this, the
   * cost of tiny messages took two thirds of the hub's time in 50 banks.
   */
  private static final Duration LINGER = Duration.ofMillis(3);

  /** So few banks' messages are never many. */
  private static final int FEW = 4;

  private record Waiting(Inquiry inquiry, long since, CompletableFuture<Distances> answer) {}

  private final Calls calls;
  private final int batchLimit;
  private final Scheduler scheduler;
  private final AtomicInteger driving = new AtomicInteger();

  /** Two for each bank, so that no probe waits for an exact search. */
  private final List<Line> lines;

  Relay(Calls calls, int batchLimit, Scheduler scheduler) {
    this.calls = calls;
    this.batchLimit = batchLimit;
    this.scheduler = scheduler;
    lines = IntStream.range(0, 2 * calls.names.size()).mapToObj(at -> new Line(at / 2)).toList();
  }

  /** Counts a bank among those that may send inquiries, for as long as this takes. */
  <T> T during(Supplier<T> wave) {
    driving.incrementAndGet();
    try {
      return wave.get();
    } finally {
      driving.decrementAndGet();
    }
  }

  /** An inquiry that is cancelled in time is never sent. */
  CompletableFuture<Distances> ask(int bank, Inquiry inquiry) {
    var waiting = new Waiting(inquiry, scheduler.nanos(), new CompletableFuture<>());
    lines.get(2 * bank + (inquiry.getExhaustive() ? 1 : 0)).add(waiting);
    return waiting.answer;
  }

  private final class Line {
    private final int bank;
    private final Queue<Waiting> queue = new ArrayDeque<>();
    private int senders;
    private CompletableFuture<Boolean> enough = new CompletableFuture<>();

    Line(int bank) {
      this.bank = bank;
    }

    synchronized void add(Waiting waiting) {
      queue.add(waiting);
      if (isLong() || queue.size() >= driving.get() - 1) {
        enough.complete(true);
      }
      if (senders == 0 || (senders == 1 && isLong())) {
        senders++;
        scheduler.start("relay", this::send);
      }
    }

    private boolean isLong() {
      return queue.stream().mapToInt(waiting -> waiting.inquiry.getRadiiCount()).sum()
          >= WORTH_A_SECOND;
    }

    private List<Waiting> gather() {
      long left;
      CompletableFuture<Boolean> sooner;
      synchronized (this) {
        left =
            queue.isEmpty()
                ? 0
                : queue.element().since
                    + LINGER.toNanos() * (driving.get() - FEW)
                    - scheduler.nanos();
        sooner = enough;
      }
      if (left > 0) {
        scheduler.await(sooner, Duration.ofNanos(left));
      }
      return take();
    }

    /** An empty list ends the sender. */
    private synchronized List<Waiting> take() {
      queue.removeIf(waiting -> waiting.answer.isDone());
      List<Waiting> taken = new ArrayList<>();
      for (int room = batchLimit;
          !queue.isEmpty() && (senders == 1 || !taken.isEmpty() || isLong()); ) {
        room -= queue.element().inquiry.getRadiiCount();
        if (room < 0 && !taken.isEmpty()) {
          break;
        }
        taken.add(queue.remove());
      }
      senders -= taken.isEmpty() ? 1 : 0;
      enough = queue.isEmpty() && enough.isDone() ? new CompletableFuture<>() : enough;
      return taken;
    }

    private void send() {
      for (List<Waiting> taken = gather(); !taken.isEmpty(); taken = gather()) {
        try {
          var all =
              Inquiries.newBuilder().addAllInquiries(Lists.transform(taken, Waiting::inquiry));
          Answers answers = calls.ask(bank, BankRequest.newBuilder().setInquire(all)).getAnswers();
          BrokenInvariant.check(
              answers.getAnswersCount() == taken.size(), Invariant.ANSWER_MISMATCHED);
          Streams.forEachPair(
              taken.stream(),
              answers.getAnswersList().stream(),
              (waiting, answer) -> waiting.answer.complete(answer));
        } catch (RuntimeException e) {
          taken.forEach(waiting -> waiting.answer.completeExceptionally(e));
        }
      }
    }
  }
}
