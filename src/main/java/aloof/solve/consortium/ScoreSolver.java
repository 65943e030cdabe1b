package aloof.solve.consortium;

import aloof.model.Neighborhood;
import aloof.model.Refusal;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.proto.Advance;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.Begin;
import aloof.proto.BeginReply;
import aloof.proto.Distances;
import aloof.proto.Inquiries;
import aloof.proto.Inquiry;
import aloof.proto.Invariant;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.RunScheduler;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The coordinator's side of a run that scores some records of one bank. Nothing is ranked, so it is
 * one wave of one batch: all banks count their records, the owner sends its own with their
 * neighbors at home, and the others search for them. Each step is safe to repeat, and nothing is
 * stored.
 */
public final class ScoreSolver {
  private static final Duration POLL = Duration.ofMillis(200);

  private final Question question;
  private final int k;
  private final int owner;
  private final RunKeeper keeper;
  private final RunScheduler scheduler;
  private final Banks banks;
  private final Progress.Builder progress = Progress.newBuilder();

  public ScoreSolver(
      Question question, String owner, Banks banks, RunKeeper keeper, Scheduler scheduler) {
    this.question = question;
    this.owner = banks.names().indexOf(owner);
    this.banks = banks;
    this.keeper = keeper;
    this.scheduler = new RunScheduler(scheduler);
    k = question.getNeighbors();
  }

  /**
   * Blocks until the run ends. Throws a refusal if there is nothing to score, or too little to
   * score by.
   */
  public Outcome solve() {
    try {
      while (true) {
        Calls calls = new Calls(question, banks, keeper.clock(), scheduler);
        try {
          count(calls);
          return new Outcome.Scored(score(calls, batch(calls)));
        } catch (Unavailable _) {
          Optional<String> hopeless = calls.hopeless();
          // After the count, records may have left, which a refusal would deny.
          if (hopeless.isPresent() && progress.getRound() == 0) {
            throw new Refusal(hopeless.get());
          }
          if (hopeless.isPresent() || keeper.stopped()) {
            return hopeless
                .<Outcome>map(Outcome.OutOfReach::new)
                .orElseGet(() -> new Outcome.Stopped(calls.awaited()));
          }
          // No gateway that had the run's key is left, so all begins again.
        }
      }
    } finally {
      scheduler.end();
    }
  }

  /** Nothing leaves before every bank has answered. */
  private void count(Calls calls) {
    List<BeginReply> counts =
        Lists.transform(
            ask(calls, _ -> true, BankRequest.newBuilder().setBegin(Begin.newBuilder())),
            BankReply::getBegin);
    long records = counts.stream().mapToLong(BeginReply::getRecords).sum();
    Score.requireNeighbors(records, k);
    Neighborhood.of(question)
        .require(counts.stream().mapToLong(BeginReply::getNeighborhood).sum(), k);
    keeper.report(progress.setRecords(records).setRound(1).build());
  }

  private Batch batch(Calls calls) {
    var all = Advance.newBuilder().setWave(Wave.newBuilder().setMost(question.getTop()));
    Batch batch =
        ask(calls, bank -> bank == owner, BankRequest.newBuilder().setAdvance(all))
            .getFirst()
            .getAdvance()
            .getBatch();
    if (batch.getTokensCount() == 0) {
      throw new Refusal(Score.NO_RECORD);
    }
    return batch;
  }

  private List<Double> score(Calls calls, Batch batch) {
    double[][] lists =
        Codec.lists(batch.getHome(), batch.getTokensCount(), true).toArray(double[][]::new);
    var inquiry = Inquiry.newBuilder().setSealed(batch.getSealed()).setExhaustive(true);
    Arrays.stream(lists).forEach(list -> inquiry.addRadii(Codec.upper(Squares.radius(list, k))));
    keeper.report(
        progress.setCopies(keeper.copies() + lists.length * (calls.names.size() - 1L)).build());
    var step = BankRequest.newBuilder().setInquire(Inquiries.newBuilder().addInquiries(inquiry));
    for (BankReply reply : ask(calls, bank -> bank != owner, step)) {
      List<Distances> found = reply.getAnswers().getAnswersList();
      BrokenInvariant.check(found.size() == 1, Invariant.ANSWER_MISMATCHED);
      Codec.mergeInto(lists, found, k, true);
    }
    return Arrays.stream(lists).map(list -> Score.of(list, k)).toList();
  }

  /** They are asked at once and heard in order, so the same bank's refusal always ends the run. */
  private List<BankReply> ask(Calls calls, IntPredicate chosen, BankRequest.Builder step) {
    BankRequest request = step.build();
    return IntStream.range(0, calls.names.size())
        .filter(chosen)
        .mapToObj(bank -> scheduler.fork("ask a bank", () -> calls.ask(bank, request.toBuilder())))
        .toList()
        .stream()
        .map(this::await)
        .toList();
  }

  private BankReply await(CompletableFuture<BankReply> reply) {
    do {
      if (keeper.stopped()) {
        throw new Unavailable("The run has stopped.");
      }
    } while (!scheduler.await(reply, POLL));
    return scheduler.join(reply);
  }
}
