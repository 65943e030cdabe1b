package aloof.gateway.privacy;

import static com.google.common.math.LongMath.saturatedAdd;

import aloof.gateway.privacy.Window.Share;
import aloof.ledger.History;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.BankTally;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureBatch.Source;
import aloof.proto.PolicyReport;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.solve.gateway.DisclosureLog;
import aloof.solve.gateway.DisclosureLog.Candidate;
import aloof.solve.gateway.DisclosureLog.Room;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds runs to the bank's cap, budget and allowance.
 *
 * <p>A record may leave if, with it, the distinct records of the span that ends now are within the
 * cap and the budget, or no more than before. A new one always adds to them. Any span holds no more
 * records than the one that ends at its last departure, so the limit holds for every span. A run's
 * own records are also held to both limits, so that a lowered limit binds a run that would repeat a
 * larger one for free.
 *
 * <p>A run that has a {@linkplain Turns turn} counts only the records of such runs against the cap,
 * so no other can spend the night's. The others count all, and their new records also against the
 * allowance.
 */
public final class RunLimits implements DisclosureLog {
  static final Duration DAY = Duration.ofHours(24);
  static final Duration MONTH = Duration.ofDays(30);
  private static final Duration EVER = Duration.ofDays(365_000);

  /** A limit on the records in a window, and on those that the log has lost from it. */
  private record Limit(Window counted, long lost, long most, String words) {
    long room() {
      return Math.max(0, most - lost - counted.size());
    }
  }

  /**
   * What is counted for a running run: {@code against} are the runs that use up its 24 hours, and
   * {@code onCap} is the part of them that had turns.
   */
  private record Counts(
      RunRecord run,
      Set<String> members,
      LongPredicate against,
      Window own,
      Window all,
      Window onCap) {}

  /** The lost entries that count against a run, at a revision of the history. */
  private record Lost(long revision, long all, long onCap, long inMonth, Used allowance) {}

  /** New records from the allowance. */
  private record Used(long inDay, long inMonth) {}

  /** How many more new records may leave. */
  private record Allowance(long room, String words) {}

  /** What binds a run now. The first limit is the one on its own records. */
  private record Terms(
      Source source, Turns.Answer turn, List<Limit> limits, Optional<Allowance> allowance) {}

  /** The first {@code length} candidates may leave once the batch is logged at this version. */
  private record Clearance(int length, DisclosureBatch.Builder batch, long version) {}

  private final Disclosures disclosures;
  private final DisclosureArchive archive;
  private final History history;
  private final LostEntries lost;
  private final Supplier<Policy> policy;
  private final PointAccounts points;
  private final Clocks clocks;
  private final Map<Long, Counts> counts = new ConcurrentHashMap<>();
  private final Map<Long, Lost> losses = new ConcurrentHashMap<>();

  /** What the coordinator is told of each run's room. */
  private final Map<Long, RunAccount> outlooks = new ConcurrentHashMap<>();

  private final Map<Long, Long> listable = new ConcurrentHashMap<>();
  private final Set<Long> outOfPoints = ConcurrentHashMap.newKeySet();

  /** One batch at a time, or concurrent runs would keep outdating each other's. */
  private final SerialQueue writing;

  /** Windows advance in this queue, and not under a lock, because they may read files. */
  private final SerialQueue counting;

  // Shared by all runs, and touched only in the counting queue.
  private @Nullable Window day;
  private @Nullable Window dayOnCap;
  private @Nullable Window month;

  /** Advanced only in the counting queue. */
  private volatile Spending spending;

  RunLimits(
      Disclosures disclosures,
      History history,
      LostEntries lost,
      Clocks clocks,
      Supplier<Policy> policy,
      Scheduler scheduler) {
    this.disclosures = disclosures;
    this.archive = disclosures.archive();
    this.spending = new Spending(archive.edition());
    this.history = history;
    this.lost = lost;
    this.policy = policy;
    this.clocks = clocks;
    points = new PointAccounts(disclosures, lost, clocks);
    writing = new SerialQueue(scheduler);
    counting = new SerialQueue(scheduler);
  }

  @Override
  public Room room(long run, long records) {
    return counting.take(
        () -> {
          Terms terms = terms(run, records);
          Limit tightest =
              terms.limits().stream().min(Comparator.comparingLong(Limit::room)).orElseThrow();
          long capped = terms.limits().getFirst().most();
          // A record that has left before takes nothing from the allowance.
          long most =
              terms
                  .allowance()
                  .map(
                      left ->
                          Math.min(capped, saturatedAdd(left.room(), spending.departures.size())))
                  .orElse(capped);
          outlooks.put(run, outlook(run, terms, most, listable.getOrDefault(run, records)));
          return terms
              .allowance()
              .filter(left -> left.room() < tightest.room())
              .map(left -> new Room(left.room(), tightest.room(), most, left.words()))
              .orElse(new Room(tightest.room(), most, tightest.words()));
        });
  }

  private RunAccount outlook(long run, Terms terms, long most, long records) {
    RunAccount.Builder outlook = RunAccount.newBuilder().setRecords(records);
    long longest = most;
    if (terms.source() == Source.ALLOWANCE) {
      outlook.setFromAllowance(0).setKeptForSchedule(terms.turn().keptForSchedule());
      terms.turn().nextAt().ifPresent(outlook::setNextTurnAt);
      // Only an agreed question's list can be expected to be made of records that have left before.
      Policy now = policy.get();
      if (now.allowance() != null && !now.agreesToListOf(counted(run).run().getQuestion())) {
        longest = Math.min(most, now.allowance());
      }
    }
    return outlook
        .setMostDisclosed(Math.min(longest, records))
        .setHeldByAllowance(longest < terms.limits().getFirst().most())
        .build();
  }

  @Override
  public void narrow(long run, long count) {
    listable.put(run, count);
  }

  @Override
  public boolean isFree(long run, RecordId id) {
    Counts counted = counted(run);
    boolean offCap = outlooks.getOrDefault(run, RunAccount.getDefaultInstance()).hasFromAllowance();
    return (offCap ? counted.all() : counted.onCap()).contains(id.bytes())
        || counted.own().contains(id.bytes());
  }

  @Override
  public boolean isNew(long run, RecordId id, long fingerprint) {
    Set<String> members = counted(run).members();
    return spending.departures.isNew(run, members, id.bytes(), fingerprint);
  }

  private Counts counted(long run) {
    Counts known = counts.get(run);
    return known != null ? known : counting.take(() -> advance(run));
  }

  @Override
  public long count(long run) {
    return archive.count(run);
  }

  @Override
  public List<RecordId> ids(long run) {
    return archive.batches(run).stream()
        .flatMap(batch -> batch.getIdsList().stream())
        .map(RecordId::new)
        .toList();
  }

  @Override
  public int record(long run, List<Candidate> candidates, long records) {
    return writing.take(
        () -> {
          while (true) {
            Clearance cleared = counting.take(() -> clear(run, candidates, records));
            var batch = cleared.batch();
            if (batch.getIdsCount() == 0 || disclosures.append(batch.build(), cleared.version())) {
              var _ = counting.take(() -> advance(run));
              return cleared.length();
            }
          }
        });
  }

  /** Logs that these ids of the run's records are about to leave. One Raft write, or none. */
  public void identify(long run, List<ByteString> ids) {
    var _ =
        writing.take(
            () -> {
              while (true) {
                long version = disclosures.version();
                Set<ByteString> logged = archive.identified(run);
                var batch = DisclosureBatch.newBuilder().setRun(run).setAt(clocks.own());
                ids.stream().filter(id -> !logged.contains(id)).forEach(batch::addIdentified);
                if (batch.getIdentifiedCount() == 0 || disclosures.append(batch.build(), version)) {
                  return true;
                }
              }
            });
  }

  @Override
  public Optional<String> chargePoints(long run, long total) {
    Long limit = policy.get().points();
    if (limit == null) {
      points.note(run, total);
      return Optional.empty();
    }
    if (points.charge(run, total, limit, counted(run).against())) {
      return Optional.empty();
    }
    outOfPoints.add(run);
    return Optional.of(words("its limit of %,d foreign points in 24 hours", limit));
  }

  /** The run's figures that the coordinator is told. */
  public RunAccount.Builder account(long run) {
    RunAccount.Builder account =
        outlooks.getOrDefault(run, RunAccount.getDefaultInstance()).toBuilder()
            .setRun(run)
            .setDisclosedRecords(count(run))
            .setNewRecords(archive.countNew(run));
    Counts counted = counts.get(run);
    Lost unlogged = losses.get(run);
    if (counted != null && unlogged != null) {
      account.setRecordsInDay(counted.all().size() + unlogged.all());
    }
    if (spending.allowanceUsedBy(run) > 0) {
      account.setFromAllowance(spending.allowanceUsedBy(run));
    }
    if (outOfPoints.contains(run)) {
      account.setDeclined(RunAccount.Rule.POINTS_USED);
    }
    return account;
  }

  /** Adds how much of each limit is used. */
  PolicyReport.Builder usage(PolicyReport.Builder report) {
    return counting.take(
        () -> {
          Clocks.Now now = clocks.ownAlone();
          if (policy.get().budget() != null) {
            report.setRecordsInMonth(ofAll(MONTH).advance(archive, now).size() + lostInMonth(now));
          }
          spending = spending.advanced(archive);
          Used used = allowanceUsed(lostAllowance(now), now);
          return report
              .setNewInDay(used.inDay())
              .setNewInMonth(used.inMonth())
              .setRecordsInDay(
                  ofAll(DAY).advance(archive, now).size() + lost.inDay(now.earlier(), _ -> true))
              .setPointsInDay(points.inDay(now, _ -> true));
        });
  }

  /** Writes the charges that nothing waited for, and frees what no running run needs. */
  void tidy() {
    outlooks.keySet().removeIf(run -> !history.isRunning(run));
    listable.keySet().removeIf(run -> !history.isRunning(run));
    outOfPoints.removeIf(run -> !history.isRunning(run));
    var _ =
        counting.take(
            () -> {
              counts.keySet().removeIf(run -> !history.isRunning(run));
              losses.keySet().retainAll(counts.keySet());
              if (counts.isEmpty()) {
                day = null;
                dayOnCap = null;
                month = null;
                // So that no run waits for the whole log to be read.
                spending = spending.advanced(archive);
              }
              return true;
            });
    points.flush();
  }

  private Clearance clear(long run, List<Candidate> candidates, long records) {
    // Read first, so that the limits can only be newer than the version, which then fails.
    long version = disclosures.version();
    Terms terms = terms(run, records);
    List<Limit> limits = terms.limits();
    Counts counted = counted(run);
    long[] room = limits.stream().mapToLong(Limit::room).toArray();
    long newRoom = terms.allowance().map(Allowance::room).orElse(Long.MAX_VALUE);
    DisclosureBatch.Builder batch = heading(counted, terms);
    Set<ByteString> taken = new HashSet<>();
    for (int length = 0; length < candidates.size(); length++) {
      Candidate candidate = candidates.get(length);
      ByteString id = candidate.id().bytes();
      if (counted.own().contains(id) || !taken.add(id)) {
        continue;
      }
      boolean isNew =
          spending.departures.isNew(run, counted.members(), id, candidate.fingerprint());
      for (int l = 0; l < room.length; l++) {
        if ((isNew || !limits.get(l).counted().contains(id)) && --room[l] < 0) {
          return new Clearance(length, batch, version);
        }
      }
      if (isNew) {
        if (--newRoom < 0) {
          return new Clearance(length, batch, version);
        }
        batch.addNewPlaces(batch.getIdsCount()).addFingerprints(candidate.fingerprint());
      }
      batch.addIds(id);
    }
    return new Clearance(candidates.size(), batch, version);
  }

  private DisclosureBatch.Builder heading(Counts counted, Terms terms) {
    Question question = counted.run().getQuestion();
    var batch =
        DisclosureBatch.newBuilder()
            .setRun(question.getRun())
            .setSnapshot(question.getSnapshot())
            .setAt(clocks.own())
            .addAllRecipients(counted.members())
            .setSource(terms.source());
    terms.turn().grant().ifPresent(grant -> grant.mark(batch.setWindow(question.getWindow())));
    return batch;
  }

  private Terms terms(long run, long records) {
    Counts counted = advance(run);
    Clocks.Now time = clocks.now();
    Lost unlogged = unlogged(counted, time);
    Policy now = policy.get();
    Question question = counted.run().getQuestion();
    long cap = Objects.requireNonNullElse(now.cap(), Limits.defaultDisclosureCap(records));
    Optional<Allowance> allowance =
        Optional.ofNullable(now.allowance())
            .map(daily -> allowance(daily, allowanceUsed(unlogged.allowance(), time)));
    Turns.Answer turn =
        spending.turns.ask(
            counted.run(),
            now.agreed(),
            history.status().getScheduled(),
            nights(time),
            runs -> counted.all().size() + unlogged.all() <= cap && fit(runs, allowance));
    Source source =
        turn.grant().isPresent()
            ? Source.CAP
            : question.getMethod() == Question.Method.SCORE
                ? Source.SINGLE_SCORES
                : Source.ALLOWANCE;
    Window today = source == Source.CAP ? counted.onCap() : counted.all();
    List<Limit> limits = new ArrayList<>();
    limits.add(
        new Limit(
            today,
            source == Source.CAP ? unlogged.onCap() : unlogged.all(),
            cap,
            words("its disclosure cap of %,d records in 24 hours", cap)));
    Long budget = now.budget();
    if (budget != null) {
      limits.add(
          new Limit(
              month().advance(archive, time),
              unlogged.inMonth(),
              budget,
              words("its budget of %,d records in 30 days", budget)));
    }
    Limit least = limits.stream().min(Comparator.comparingLong(Limit::most)).orElseThrow();
    limits.addFirst(new Limit(counted.own(), 0, least.most(), least.words()));
    return new Terms(source, turn, limits, allowance.filter(_ -> source == Source.ALLOWANCE));
  }

  /** Whether the allowance has room for what these runs took from the cap. */
  private boolean fit(List<Long> runs, Optional<Allowance> allowance) {
    return allowance.isEmpty()
        || (runs.stream().noneMatch(lost::lacks)
            && spending.capUsedBy(runs) <= allowance.orElseThrow().room());
  }

  private static Allowance allowance(long daily, Used used) {
    long monthly = Policy.inMonth(daily);
    long inDay = Math.max(0, daily - used.inDay());
    long inMonth = Math.max(0, monthly - used.inMonth());
    // If both are spent, the month is the one to wait for.
    return inDay < inMonth || daily == 0
        ? new Allowance(inDay, words("its allowance of %,d new records in 24 hours", daily))
        : new Allowance(inMonth, words("its allowance of %,d new records in 30 days", monthly));
  }

  private Used allowanceUsed(Used unlogged, Clocks.Now now) {
    return new Used(
        spending.allowanceUsed(DAY, now) + unlogged.inDay(),
        spending.allowanceUsed(MONTH, now) + unlogged.inMonth());
  }

  private Used lostAllowance(Clocks.Now now) {
    return new Used(
        lost.fromAllowance(now.earlier() - DAY.toMillis(), spending),
        lost.fromAllowance(now.earlier() - MONTH.toMillis(), spending));
  }

  private long lostInMonth(Clocks.Now now) {
    return lost.since(now.earlier() - MONTH.toMillis(), _ -> true);
  }

  /** A loss shows when its run ends, which may be after this one has begun. */
  private Lost unlogged(Counts counted, Clocks.Now now) {
    long run = counted.run().getQuestion().getRun();
    long revision = history.revision();
    Lost known = losses.get(run);
    if (known == null || known.revision() != revision) {
      List<Agreed> agreed = policy.get().agreed();
      lost.onCap(now.earlier() - DAY.toMillis())
          .forEach(other -> spending.turns.addLost(other, agreed, nights(now)));
      known =
          new Lost(
              revision,
              lost.inDay(now.earlier(), counted.against()),
              lost.inDay(now.earlier(), counted.against().and(other -> !lost.usedAllowance(other))),
              lostInMonth(now),
              lostAllowance(now));
      losses.put(run, known);
    }
    return known;
  }

  private Counts advance(long run) {
    spending = spending.advanced(archive);
    Counts counted = counts.get(run);
    if (counted == null) {
      counted = begin(known(run));
    }
    Clocks.Now now = clocks.now();
    counted.own().advance(archive, now);
    counted.all().advance(archive, now);
    counted.onCap().advance(archive, now);
    counts.put(run, counted);
    return counted;
  }

  private Counts begin(RunRecord record) {
    long run = record.getQuestion().getRun();
    clocks.compareIfNew();
    Nights nights = nights(clocks.now());
    LongFunction<Share> shares = nights.countedAgainst(record);
    boolean nightly = nights.of(record).isPresent();
    return new Counts(
        record,
        members(record),
        other -> shares.apply(other) != Share.NONE,
        new Window(EVER, other -> other == run ? Share.ALL : Share.NONE, _ -> true),
        nightly ? new Window(DAY, shares, _ -> true) : day(),
        nightly ? new Window(DAY, shares, RunLimits::isOnCap) : dayOnCap());
  }

  private Nights nights(Clocks.Now now) {
    return new Nights(disclosures, history, now);
  }

  private static Window ofAll(Duration span) {
    return new Window(span, _ -> Share.ALL, _ -> true);
  }

  private static boolean isOnCap(DisclosureBatch batch) {
    return batch.getSource() == Source.CAP;
  }

  /** In name order. */
  private static Set<String> members(RunRecord run) {
    return ImmutableSet.copyOf(Lists.transform(run.getTally().getBanksList(), BankTally::getBank));
  }

  private Window day() {
    if (day == null) {
      day = ofAll(DAY);
    }
    return day;
  }

  private Window dayOnCap() {
    if (dayOnCap == null) {
      dayOnCap = new Window(DAY, _ -> Share.ALL, RunLimits::isOnCap);
    }
    return dayOnCap;
  }

  private Window month() {
    if (month == null) {
      month = ofAll(MONTH);
    }
    return month;
  }

  private RunRecord known(long run) {
    return history.run(run).orElseThrow(() -> new Unavailable("Run " + run + " is unknown here."));
  }

  private static String words(String format, long limit) {
    return String.format(Locale.ROOT, format, limit);
  }
}
