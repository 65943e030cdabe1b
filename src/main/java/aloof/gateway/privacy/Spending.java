package aloof.gateway.privacy;

import aloof.gateway.privacy.RecordCount.Share;
import aloof.proto.AgreedQuestion;
import aloof.proto.BankSpending;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureBatch.Source;
import aloof.proto.DisclosureState;
import aloof.proto.NightAccount;
import aloof.proto.NightAccounts;
import aloof.proto.RunSpending;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log has used up of each limit, with what the ledger has given back after a loss. It is
 * all read from the bank's Raft state, so a successor or a restart finds the same. For one task at
 * a time, but any may ask for {@link #departures} and for what one run has spent.
 */
final class Spending {
  /** The records that count against a limit, and how many more the log has lost. */
  record Used(RecordCount logged, long lost) {
    long size() {
      return logged.size() + lost;
    }
  }

  private record Taken(long at, long records) {}

  private record AllRuns(Night own, long nightsSince) {}

  final Departures departures = new Departures();
  private final Disclosures disclosures;
  private final DisclosureArchive archive;
  private final int edition;
  private final Map<Long, RunSpending> byRun = new ConcurrentHashMap<>();
  private final List<Taken> fromAllowance = new ArrayList<>();

  /** The last list of each agreed question that an earlier release logged. */
  private final Map<AgreedQuestion, NightAccount.Use> earlierUses = new LinkedHashMap<>();

  private final Map<Long, RecordCount> byAccount = new HashMap<>();
  private final Map<SharedDay, RecordCount> byDay = new HashMap<>();
  private final Map<AllRuns, RecordCount> ofAllRuns = new HashMap<>();
  private final Map<Night, RecordCount> byNight = new HashMap<>();
  private @Nullable RecordCount month;
  private long nextBatch;

  Spending(Disclosures disclosures) {
    this.disclosures = disclosures;
    archive = disclosures.archive();
    edition = archive.edition();
  }

  /** Takes in the batches that it hasn't seen, or starts again if the log was replaced. */
  Spending advanced() {
    if (edition != archive.edition()) {
      return new Spending(disclosures).advanced();
    }
    long size = archive.size();
    if (nextBatch < size) {
      archive.read(nextBatch, size, this::add);
    }
    return this;
  }

  /** Frees the ids that it holds. They are read again when they are needed. */
  void dropCounts() {
    month = null;
    byAccount.clear();
    byDay.clear();
    ofAllRuns.clear();
    byNight.clear();
  }

  /** All in which records have left. */
  List<Long> runs() {
    return Stream.concat(byRun.values().stream(), disclosures.lost().stream())
        .map(RunSpending::getRun)
        .toList();
  }

  /** Without its points. */
  RunSpending of(long run) {
    return plus(disclosures.lost(run), logged(run));
  }

  private RunSpending logged(long run) {
    return byRun.getOrDefault(run, RunSpending.newBuilder().setRun(run).build());
  }

  static RunSpending plus(RunSpending earlier, RunSpending later) {
    return earlier.toBuilder()
        // An earlier count of the month doesn't cover the later records.
        .clearInMonth()
        .mergeFrom(later)
        .setRecords(earlier.getRecords() + later.getRecords())
        .setNewRecords(earlier.getNewRecords() + later.getNewRecords())
        .setFromAllowance(earlier.getFromAllowance() + later.getFromAllowance())
        .build();
  }

  /** The part of the ledger's counts that this log doesn't have. Points are a run's total. */
  BankSpending lacking(BankSpending kept, PointAccounts points) {
    BankSpending.Builder lacking = BankSpending.newBuilder();
    if (kept.getAccounts().getVersion() > disclosures.accounts().getVersion()) {
      lacking.setAccounts(kept.getAccounts());
    }
    Span day =
        new Span(
            Span.DAY,
            kept.getRunsList().stream().mapToLong(RunSpending::getAt).reduce(0, Math::max));
    for (RunSpending run : kept.getRunsList()) {
      RunSpending own = of(run.getRun());
      if (run.getRecords() > own.getRecords() || (day.holds(run.getAt()) && points.lacks(run))) {
        lacking.addRuns(
            run.toBuilder()
                .setRecords(Math.max(0, run.getRecords() - own.getRecords()))
                .setNewRecords(Math.max(0, run.getNewRecords() - own.getNewRecords()))
                .setFromAllowance(Math.max(0, run.getFromAllowance() - own.getFromAllowance())));
      }
    }
    return lacking.build();
  }

  /** Until the first is saved, what an earlier release let out under the cap is in account 0. */
  NightAccounts accounts() {
    NightAccounts saved = disclosures.accounts();
    if (saved.getOpenCount() > 0) {
      return saved;
    }
    long now = disclosures.clock().now().getMillis();
    return NightAccounts.newBuilder()
        .addOpen(NightAccount.newBuilder().addAllUses(earlierUses.values()))
        .setNextAt(
            Stream.concat(byRun.values().stream(), disclosures.lost().stream())
                .filter(run -> run.hasAccount() && new Span(Span.DAY, now).holds(run.getAt()))
                .mapToLong(run -> run.getAt() + AccountRules.APART_MILLIS)
                .reduce(0, Math::max))
        .build();
  }

  /** By all runs. */
  Used inMonth(long now) {
    Predicate<RunSpending> within = run -> new Span(Span.MONTH, now).holds(run.getAt());
    if (month == null) {
      month = new RecordCount(Span.MONTH, firstBatch(within), _ -> Share.ALL);
    }
    return new Used(
        month.advance(archive, now),
        lostDistinct(within.and(RunSpending::hasInMonth), RunSpending::getInMonth)
            + lost(within.and(run -> !run.hasInMonth()), RunSpending::getRecords).sum());
  }

  /** By all runs, but by the schedule's other nights only since a time. */
  Used inDay(long now, Night own, long nightsSince) {
    Span day = new Span(Span.DAY, now);
    RecordCount logged =
        ofAllRuns.computeIfAbsent(
            new AllRuns(own, nightsSince),
            _ ->
                new RecordCount(
                    Span.DAY,
                    firstBatch(run -> day.holds(run.getAt())),
                    batch ->
                        batch.getScheduledNight()
                                && batch.getBankTime() <= nightsSince
                                && !own.has(batch.getRun())
                            ? Share.NONE
                            : Share.ALL));
    return new Used(
        logged.advance(archive, now),
        lostDistinct(run -> day.holds(run.getAt()), RunSpending::getInDay));
  }

  Used in(NightAccount account, long now) {
    long number = account.getNumber();
    Span span = new Span(number == 0 ? Span.DAY : Span.EVER, now);
    Predicate<RunSpending> its =
        run -> run.hasAccount() && run.getAccount() == number && span.holds(run.getAt());
    RecordCount logged =
        byAccount.computeIfAbsent(
            number,
            _ ->
                new RecordCount(
                    span.length(),
                    firstBatch(its),
                    batch ->
                        batch.getSource() == Source.CAP && batch.getAccount() == number
                            ? Share.ALL
                            : Share.NONE));
    return new Used(logged.advance(archive, now), lostDistinct(its, RunSpending::getInAccount));
  }

  Used in(SharedDay day, long now) {
    Function<RunSpending, Share> ofRun = shares(day, now);
    RecordCount logged =
        byDay.computeIfAbsent(
            day,
            _ ->
                new RecordCount(
                    Span.DAY,
                    firstBatch(run -> ofRun.apply(run) != Share.NONE),
                    batch ->
                        batch.getSource() == Source.CAP
                            ? day.share(batch.getRun(), batch.getAccount(), Span.timeOf(batch))
                            : Share.NONE));
    return new Used(
        logged.advance(archive, now),
        lostOnAccounts(run -> ofRun.apply(run) == Share.ALL)
            + lost(run -> ofRun.apply(run) == Share.NEW, RunSpending::getNewRecords).sum());
  }

  Used in(Night night, long now) {
    Predicate<RunSpending> its = run -> night.has(run.getRun());
    RecordCount logged =
        byNight.computeIfAbsent(
            night,
            _ ->
                new RecordCount(
                    Span.EVER,
                    firstBatch(its),
                    batch -> night.has(batch.getRun()) ? Share.ALL : Share.NONE));
    return new Used(
        logged.advance(archive, now),
        lostOnAccounts(its.and(RunSpending::hasAccount))
            + lost(its.and(run -> !run.hasAccount()), RunSpending::getRecords).sum());
  }

  private long lostOnAccounts(Predicate<RunSpending> runs) {
    return lost(runs, RunSpending::getAccount)
        .distinct()
        .map(
            account ->
                lostDistinct(
                    runs.and(run -> run.getAccount() == account), RunSpending::getInAccount))
        .sum();
  }

  /** When the other accounts' records will have left a day's count, or 0 if none is in it. */
  long aloneAt(SharedDay day, long now) {
    return Stream.concat(byRun.values().stream(), disclosures.lost().stream())
        .filter(run -> run.getAccount() != day.account() && run.getRecords() > 0)
        .filter(run -> shares(day, now).apply(run) == Share.ALL)
        .mapToLong(run -> run.getAt() + Span.DAY.toMillis())
        .reduce(0, Math::max);
  }

  private static Function<RunSpending, Share> shares(SharedDay day, long now) {
    return run ->
        run.hasAccount() && new Span(Span.DAY, now).holds(run.getAt())
            ? day.share(run.getRun(), run.getAccount(), run.getAt())
            : Share.NONE;
  }

  /** The new records that were taken from the allowance. */
  long fromAllowance(Span span) {
    return fromAllowance.stream()
            .filter(taken -> span.holds(taken.at()))
            .mapToLong(Taken::records)
            .sum()
        + lost(run -> span.holds(run.getAt()), RunSpending::getFromAllowance).sum();
  }

  /** Runs mostly repeat each other's records, and each says how many distinct ones all had. */
  private long lostDistinct(Predicate<RunSpending> runs, ToLongFunction<RunSpending> ofAll) {
    return Math.min(
        lost(runs, RunSpending::getRecords).sum(), lost(runs, ofAll).reduce(0, Math::max));
  }

  private LongStream lost(Predicate<RunSpending> runs, ToLongFunction<RunSpending> count) {
    return disclosures.lost().stream().filter(runs).mapToLong(count);
  }

  private long firstBatch(Predicate<RunSpending> runs) {
    return byRun.values().stream()
        .filter(runs)
        .flatMap(run -> archive.run(run.getRun()).stream())
        .mapToLong(DisclosureState.Run::getFirstBatch)
        .reduce(nextBatch, Math::min);
  }

  private void add(DisclosureBatch batch) {
    nextBatch++; // One by one, so that none counts twice if a volume can't be read.
    if (batch.getIdsCount() == 0) {
      return;
    }
    departures.add(batch);
    RunSpending.Builder spent =
        RunSpending.newBuilder()
            .setRun(batch.getRun())
            .setAt(Span.timeOf(batch))
            .setRecords(batch.getIdsCount())
            .setNewRecords(batch.getNewPlacesCount());
    if (batch.getSource() == Source.CAP) {
      spent.setAccount(batch.getAccount());
    } else if (batch.getSource() == Source.ALLOWANCE && spent.getNewRecords() > 0) {
      fromAllowance.add(new Taken(spent.getAt(), spent.getNewRecords()));
      spent.setFromAllowance(spent.getNewRecords());
    }
    byRun.merge(batch.getRun(), spent.build(), Spending::plus);
    if (batch.hasAgreed() && !batch.hasBankTime()) {
      earlierUses.put(
          batch.getAgreed(),
          NightAccount.Use.newBuilder()
              .setAgreed(batch.getAgreed())
              .setSnapshot(batch.getSnapshot())
              .setWindow(batch.getWindow())
              .build());
    }
  }
}
