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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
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

  private record Waiting(Inquiry inquiry, CompletableFuture<Distances> answer) {}

  private final Calls calls;
  private final int batchLimit;
  private final Scheduler scheduler;

  /** Two for each bank, so that no probe waits for an exact search. */
  private final List<Line> lines;

  Relay(Calls calls, int batchLimit, Scheduler scheduler) {
    this.calls = calls;
    this.batchLimit = batchLimit;
    this.scheduler = scheduler;
    lines = IntStream.range(0, 2 * calls.names.size()).mapToObj(at -> new Line(at / 2)).toList();
  }

  /** An inquiry that is cancelled in time is never sent. */
  CompletableFuture<Distances> ask(int bank, Inquiry inquiry) {
    var waiting = new Waiting(inquiry, new CompletableFuture<>());
    lines.get(2 * bank + (inquiry.getExhaustive() ? 1 : 0)).add(waiting);
    return waiting.answer;
  }

  private final class Line {
    private final int bank;
    private final Queue<Waiting> queue = new ArrayDeque<>();
    private int senders;

    Line(int bank) {
      this.bank = bank;
    }

    synchronized void add(Waiting waiting) {
      queue.add(waiting);
      if (senders == 0 || (senders == 1 && isLong())) {
        senders++;
        scheduler.start("relay", this::send);
      }
    }

    private boolean isLong() {
      return queue.stream().mapToInt(waiting -> waiting.inquiry.getRadiiCount()).sum()
          >= WORTH_A_SECOND;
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
      return taken;
    }

    private void send() {
      for (List<Waiting> taken = take(); !taken.isEmpty(); taken = take()) {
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
