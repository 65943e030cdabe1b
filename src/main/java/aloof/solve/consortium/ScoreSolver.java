package aloof.solve.consortium;

import aloof.model.Neighborhood;
import aloof.model.Refusal;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Disclose;
import aloof.proto.DiscloseReply;
import aloof.proto.KeyRequest;
import aloof.proto.Measure;
import aloof.proto.News;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.Survey;
import aloof.solve.protocol.Codec;
import aloof.task.Scheduler;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The coordinator's side of a run that scores some records of one bank. Nothing is ranked, so it
 * takes three steps: all banks count their records, the owner sends its own with their neighbors at
 * home, and the others measure them. Each step is safe to repeat, and nothing is stored.
 */
public final class ScoreSolver {
  private static final Duration POLL = Duration.ofMillis(200);

  private static final class Stop extends RuntimeException {
    final Outcome outcome;

    Stop(Outcome outcome) {
      super("stopped", null, false, false);
      this.outcome = outcome;
    }
  }

  private final Question question;
  private final String owner;
  private final Banks banks;
  private final RunKeeper keeper;
  private final Scheduler scheduler;
  private final long attempt;
  private final Progress.Builder progress = Progress.newBuilder();
  private long serial;

  public ScoreSolver(
      Question question, String owner, Banks banks, RunKeeper keeper, Scheduler scheduler) {
    this.question = question;
    this.owner = owner;
    this.banks = banks;
    this.keeper = keeper;
    this.scheduler = scheduler;
    attempt = scheduler.randomLong();
  }

  /**
   * Blocks until the run ends. Throws a refusal if there is nothing to score, or too little to
   * score by.
   */
  public Outcome solve() {
    try {
      while (true) {
        List<String> names = banks.names();
        KeyRelay keys = new KeyRelay(names.size(), names.indexOf(owner));
        count(keys);
        // A gateway that has taken over since the count lacks the key, and all begins again.
        Optional<List<Double>> scores = score(disclose(keys), keys);
        if (scores.isPresent()) {
          return new Outcome.Scored(scores.get());
        }
      }
    } catch (Stop stop) {
      return stop.outcome;
    }
  }

  /** Nothing leaves before every bank has answered. */
  private void count(KeyRelay keys) {
    var survey = BankRequest.newBuilder().setSurvey(Survey.getDefaultInstance());
    List<BankReply> replies = ask(banks.names(), survey, keys::request);
    for (int b = 0; b < replies.size(); b++) {
      keys.hear(b, keys.request(b), replies.get(b).getKeys());
    }
    long records = replies.stream().mapToLong(reply -> reply.getSurvey().getRecords()).sum();
    Score.requireNeighbors(records, question.getNeighbors());
    long older = replies.stream().mapToLong(reply -> reply.getSurvey().getNeighborhood()).sum();
    Neighborhood.of(question).require(older, question.getNeighbors());
    keeper.report(progress.setRecords(records).setRound(1).build());
  }

  /** The owner makes the key in the same step. */
  private DiscloseReply disclose(KeyRelay keys) {
    KeyRelay.Handover founding = keys.due().orElseThrow();
    var all =
        BankRequest.newBuilder().setDisclose(Disclose.newBuilder().setCount(question.getTop()));
    BankReply own = ask(List.of(owner), all, _ -> founding.request()).getFirst();
    keys.finish(founding, own.getKeys());
    if (own.getDisclose().getTokensCount() == 0) {
      throw new Refusal(Score.NO_RECORD);
    }
    return own.getDisclose();
  }

  private Optional<List<Double>> score(DiscloseReply own, KeyRelay keys) {
    int k = question.getNeighbors();
    double[][] lists =
        Codec.lists(own.getNeighbors(), own.getTokensCount(), true).toArray(double[][]::new);
    var measure = Measure.newBuilder();
    own.getSealedList().forEach(batch -> measure.addSealed(batch.toBuilder().clearPrints()));
    Arrays.stream(lists).forEach(list -> measure.addRadii(Codec.upper(Squares.radius(list, k))));
    List<String> others = banks.names().stream().filter(bank -> !bank.equals(owner)).toList();
    keeper.report(
        progress.setCopies(keeper.copies() + (long) lists.length * others.size()).build());
    for (BankReply reply :
        ask(others, BankRequest.newBuilder().setMeasure(measure), keys::request)) {
      if (reply.getKeys().hasLacking()) {
        return Optional.empty();
      }
      List<double[]> found = Codec.lists(reply.getMeasure(), lists.length, true);
      Arrays.setAll(lists, r -> Squares.merge(lists[r], found.get(r), k));
    }
    return Optional.of(Arrays.stream(lists).map(list -> Score.of(list, k)).toList());
  }

  /** {@code keys} goes by a bank's number among all. */
  private List<BankReply> ask(
      List<String> names, BankRequest.Builder step, IntFunction<KeyRequest> keys) {
    step.setQuestion(question).setSerial(++serial).setNews(News.newBuilder().setAttempt(attempt));
    List<String> all = banks.names();
    List<BankRequest> requests =
        names.stream().map(bank -> step.setKeys(keys.apply(all.indexOf(bank))).build()).toList();
    List<CompletableFuture<BankReply>> calls =
        Streams.zip(names.stream(), requests.stream(), banks::call).toList();
    return IntStream.range(0, names.size())
        .mapToObj(b -> insist(names.get(b), requests.get(b), calls.get(b)))
        .toList();
  }

  private BankReply insist(String bank, BankRequest request, CompletableFuture<BankReply> first) {
    CompletableFuture<BankReply> call = first;
    while (!keeper.stopped()) {
      try {
        if (scheduler.await(call, POLL)) {
          return checked(bank, scheduler.join(call));
        }
      } catch (Unavailable _) {
        scheduler.sleep(POLL);
        call = banks.call(bank, request);
      }
    }
    throw new Stop(new Outcome.Stopped(List.of(bank)));
  }

  private BankReply checked(String bank, BankReply reply) {
    if (!reply.getBank().equals(bank)
        || reply.getAttempt() != attempt
        || reply.getSerial() != serial) {
      throw new Unavailable("The reply is to another request.");
    }
    if (!reply.getHopeless().isEmpty()) {
      // After the first survey, records may have left, which a refusal would deny.
      throw serial == 1
          ? new Refusal(reply.getHopeless())
          : new Stop(new Outcome.OutOfReach(reply.getHopeless()));
    }
    return reply;
  }
}
