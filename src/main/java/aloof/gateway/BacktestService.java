package aloof.gateway;

import aloof.ledger.StandingQuestions;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.BacktestReply;
import aloof.proto.BacktestRequest;
import aloof.proto.KnownRecords;
import aloof.proto.Misfits;
import aloof.rpc.Endpoint;
import aloof.solve.protocol.BrokenInvariant;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.load.BankClient;
import aloof.storage.load.StoredRecords;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs a bank's backtests on its leading member, one at a time. It is given neither the link nor
 * the disclosure log.
 */
public final class BacktestService {
  private static final Duration LONGEST_CALL = Duration.ofSeconds(3);

  /** A client that is silent for this long has been stopped. */
  private static final Duration ABANDONED_AFTER = Duration.ofSeconds(15);

  private final String name;
  private final Bank bank;
  private final BankClient storage;
  private final Supplier<List<KnownRecords>> verdicts;
  private final Scheduler scheduler;
  private final SerialQueue turns;
  private final Map<Long, Job> jobs = new HashMap<>();

  private final class Job {
    volatile long askedAt = scheduler.nanos();
    private final long term = bank.term();
    final CompletableFuture<BacktestReply> reply;

    Job(BacktestRequest request) {
      reply = scheduler.fork("backtest", () -> turns.take(() -> run(request, this::isOver)));
    }

    boolean isOver() {
      return bank.term() != term || scheduler.nanos() - askedAt > ABANDONED_AFTER.toNanos();
    }
  }

  public BacktestService(
      String name,
      Bank bank,
      BankClient storage,
      Supplier<List<KnownRecords>> verdicts,
      Scheduler scheduler) {
    this.name = name;
    this.bank = bank;
    this.storage = storage;
    this.verdicts = verdicts;
    this.scheduler = scheduler;
    turns = new SerialQueue(scheduler);
  }

  public void serve(Endpoint endpoint) {
    endpoint.serve(BacktestClient.BACKTEST, (_, request) -> answer(request));
  }

  private BacktestReply answer(BacktestRequest request) {
    if (bank.term() == 0) {
      throw new Unavailable("This member doesn't lead the bank.");
    }
    Job job = job(request);
    if (!scheduler.await(job.reply, LONGEST_CALL)) {
      return BacktestReply.getDefaultInstance();
    }
    synchronized (this) {
      jobs.remove(request.getKey(), job);
    }
    try {
      return scheduler.join(job.reply);
    } catch (RuntimeException e) {
      if (!BrokenInvariant.isBug(e)) {
        throw e;
      }
      // Over the network, it would look like an outage and be retried.
      System.getLogger("aloof.gateway").log(System.Logger.Level.ERROR, "A backtest failed", e);
      throw new Refusal("The backtest has met a bug. The gateway's log has the details.");
    }
  }

  private synchronized Job job(BacktestRequest request) {
    jobs.values().removeIf(Job::isOver);
    Job job = jobs.computeIfAbsent(request.getKey(), _ -> new Job(request));
    job.askedAt = scheduler.nanos();
    return job;
  }

  private BacktestReply run(BacktestRequest request, BooleanSupplier stopped) {
    if (stopped.getAsBoolean()) {
      throw Backtest.interrupted();
    }
    Limits.checkQuestion(request.getTop(), request.getNeighbors());
    Schema inForce = BankSchemas.inForce(bank.found());
    Schema schema = request.hasSchema() ? Schema.from(request.getSchema()) : inForce;
    if (schema.textIds() != inForce.textIds()) {
      throw new Refusal("A schema can't change the kind of id.");
    }
    StandingQuestions.check(request.getQuestionsList());
    StoredRecords records =
        storage.records(
            request.hasSnapshot() ? OptionalLong.of(request.getSnapshot()) : OptionalLong.empty());
    StoredRecords.Checked checked = records.misfits(schema);
    refuse(checked.misfits(), inForce.lacks(schema));
    var backtest = new Backtest(name, bank, checked.position(), schema, stopped, scheduler);
    List<KnownRecords> known =
        Stream.concat(request.getKnownList().stream(), verdicts.get().stream()).toList();
    if (request.getQuestionsCount() == 0) {
      return backtest.run(request.getTop(), request.getNeighbors(), known);
    }
    var nights =
        new Replay(
            request.getNights(), request.hasUntil() ? request.getUntil() : endOfLastDay(records));
    nights.requireNeighbors(request.getQuestionsList(), records::countBefore);
    return backtest.replay(nights, request.getQuestionsList(), known);
  }

  private long endOfLastDay(StoredRecords records) {
    List<StoredRecords.Day> days = records.countByDay(ZoneOffset.UTC).days();
    if (days.isEmpty()) {
      throw new Refusal(
          "Nights can only be replayed on records that were loaded with --time-column.");
    }
    LocalDate last = days.getLast().day();
    // Local times that were loaded as UTC can be a day ahead.
    if (last.isAfter(LocalDate.ofInstant(scheduler.now(), ZoneOffset.UTC).plusDays(1))) {
      throw new Refusal(
          "The newest record is dated %s, which is yet to come. Say with --until when the last replayed day ends."
              .formatted(last));
    }
    return last.plusDays(1).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }

  private static void refuse(Misfits misfits, List<String> added) {
    if (misfits.getLacking() > 0) {
      throw misfit(
          misfits.getLacking(),
          added.isEmpty()
              ? "lack one of the schema's features"
              : "were loaded without '" + String.join("' or '", added) + "'");
    }
    if (misfits.getEmpty() > 0) {
      throw misfit(
          misfits.getEmpty(), "have an empty value for which the schema has no 'missing' value");
    }
    if (misfits.getTooLarge() > 0) {
      throw misfit(misfits.getTooLarge(), "have a value that the schema would put past 1e30");
    }
  }

  private static Refusal misfit(long records, String flaw) {
    return new Refusal(String.format(Locale.ROOT, "%,d of the bank's records %s.", records, flaw));
  }
}
