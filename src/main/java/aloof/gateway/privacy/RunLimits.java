package aloof.gateway.privacy;

import static com.google.common.math.LongMath.saturatedAdd;

import aloof.gateway.privacy.AccountRules.Draw;
import aloof.gateway.privacy.RecordCount.Share;
import aloof.gateway.privacy.Spending.Used;
import aloof.ledger.History;
import aloof.ledger.StandingQuestions;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankSpending;
import aloof.proto.BankTally;
import aloof.proto.BankTime;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureBatch.Source;
import aloof.proto.DisclosureCommand;
import aloof.proto.DisclosureState;
import aloof.proto.NightAccount;
import aloof.proto.NightAccounts;
import aloof.proto.PointCharge;
import aloof.proto.PolicyReport;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.proto.RunSpending;
import aloof.solve.bank.DisclosureLog;
import aloof.solve.bank.DisclosureLog.Room;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Holds runs to the bank's limits. A run that draws on a night's {@linkplain AccountRules account}
 * counts that account and its {@link SharedDay} against the cap, so no run outside them spends it.
 * The others count all runs of the last 24 hours, and their new records also against the allowance.
 * The budget covers both. A {@link Night} has one cap in all, unless a grant gives it another.
 *
 * <p>A record that a limit counts already takes no more of it, unless it is new. So a run's own
 * records are held to the cap and the budget too, or a lowered limit would not bind its repeat.
 */
public final class RunLimits implements DisclosureLog {
  private record Limit(Used used, long most, String words) {
    long room() {
      return Math.max(0, most - used.size());
    }
  }

  /** How many more new records may leave. */
  private record Allowance(long room, String words) {}

  /**
   * What doesn't change while a run is running.
   *
   * @param members in name order
   * @param listed whether an earlier run had committed its list
   * @param ofGroup what has left in all runs of its group, if it has one
   */
  private record Run(
      RunRecord record,
      Set<String> members,
      boolean listed,
      long began,
      Night night,
      RecordCount own,
      RecordCount ofGroup) {
    /** One scheduled night doesn't count against the next, even if its question is not agreed. */
    long nightsSince() {
      return record.getScheduledNight() ? began - AccountRules.APART_MILLIS : SharedDay.ALWAYS;
    }

    /** Without a schedule, a run on the allowance is one of the others, whatever its snapshot. */
    boolean sharesItsNightsCap(Optional<Draw> draw) {
      return draw.map(Draw::account)
          .map(on -> night.number() != 0 && !(on.getGranted() && on.getNight() == night.number()))
          .orElse(record.getScheduledNight());
    }
  }

  /** What binds a run at one time. The first limit is the one on its own records. */
  private record Terms(
      Run run,
      BankTime time,
      AccountRules accounts,
      Optional<Draw> draw,
      List<Limit> caps,
      List<Limit> limits,
      Optional<Allowance> allowance) {}

  /** At 66 bytes each they fit a Raft entry of 12 MiB, and a whole list needs only one. */
  private static final int IDS_PER_ENTRY = Limits.MAX_TOP;

  /** The first {@code length} candidates may leave once the batch is logged. */
  private record Clearance(int length, DisclosureCommand.Builder command) {}

  private final Disclosures disclosures;
  private final DisclosureArchive archive;
  private final BankClock clock;
  private final History history;
  private final Supplier<Policy> policy;
  private final PointAccounts points;
  private final Map<Long, Terms> lastTerms = new ConcurrentHashMap<>();

  /** What the coordinator is told of each run's room. */
  private final Map<Long, RunAccount> outlooks = new ConcurrentHashMap<>();

  /** What the ledger is known to have of each run. */
  private final Map<Long, RunSpending> atLedger = new ConcurrentHashMap<>();

  private final Map<Long, Long> listable = new ConcurrentHashMap<>();
  private final Set<Long> outOfPoints = ConcurrentHashMap.newKeySet();

  /** One batch at a time, or concurrent runs would keep outdating each other's. */
  private final SerialQueue writing;

  /** Counts advance in this queue, and not under a lock, because they may read files. */
  private final SerialQueue counting;

  /** Advanced only in the counting queue. */
  private volatile Spending spending;

  RunLimits(
      Disclosures disclosures, History history, Supplier<Policy> policy, Scheduler scheduler) {
    this.disclosures = disclosures;
    this.archive = disclosures.archive();
    this.clock = disclosures.clock();
    this.spending = new Spending(disclosures);
    this.history = history;
    this.policy = policy;
    points = new PointAccounts(disclosures);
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
          outlooks.put(run, outlook(terms, most, listable.getOrDefault(run, records)));
          return terms
              .allowance()
              .filter(left -> left.room() < tightest.room())
              .map(left -> new Room(left.room(), tightest.room(), most, left.words()))
              .orElse(new Room(tightest.room(), most, tightest.words()));
        });
  }

  private RunAccount outlook(Terms terms, long most, long records) {
    RunAccount.Builder outlook = RunAccount.newBuilder().setRecords(records);
    RunRecord run = terms.run().record();
    long longest = most;
    if (source(run, terms.draw()) == Source.ALLOWANCE) {
      AccountRules accounts = terms.accounts();
      outlook.setFromAllowance(0).setAgreed(!accounts.covering(run).isEmpty());
      // Only an agreed question's list can be expected to be made of records that have left before.
      Long allowance = accounts.policy().allowance();
      if (allowance != null && !accounts.policy().agreesToListOf(run.getQuestion())) {
        longest = Math.min(most, allowance);
      }
    }
    long aloneAt =
        terms
            .draw()
            .map(draw -> spending.aloneAt(day(terms.run(), draw), terms.time().getMillis()))
            .orElse(0L);
    if (aloneAt != 0) {
      outlook.setAgreed(true);
    }
    // A make-up on a new snapshot is still the same night, so no wait would give it an account.
    boolean hadAccount =
        run.getScheduledNight()
            && terms.draw().isEmpty()
            && run.getNight() <= terms.accounts().newest().getNight();
    if (run.getNight() != 0
        && !hadAccount
        && (aloneAt != 0
            || terms
                .draw()
                .filter(draw -> draw.account().getNight() == run.getNight())
                .isEmpty())) {
      long wholeAt = wholeAt(terms.accounts().state(), run.getScheduledNight(), terms.time());
      outlook.setNextNightAt(onWall(Math.max(terms.accounts().nextAt(run), wholeAt), terms.time()));
    }
    return outlook
        .setMostDisclosed(Math.min(longest, records))
        .setHeldByAllowance(longest < terms.limits().getFirst().most())
        .build();
  }

  private SharedDay day(Run run, Draw draw) {
    boolean spare = run.record().getScheduledNight() && policy.get().spareNight();
    return new SharedDay(
        history,
        draw.account().getNumber(),
        run.night(),
        draw.after().getGrantedList(),
        spare ? SharedDay.NEVER : run.nightsSince());
  }

  /** From when the next account will have the whole cap. */
  private long wholeAt(NightAccounts accounts, boolean scheduled, BankTime now) {
    long next = accounts.getOpenList().getLast().getNumber() + 1;
    long nightsSince = scheduled ? SharedDay.NEVER : SharedDay.ALWAYS;
    return spending.aloneAt(
        new SharedDay(history, next, Night.none(history), accounts.getGrantedList(), nightsSince),
        now.getMillis());
  }

  /** What the bank's wall clock will show at a time of the bank, or shows now if that is past. */
  private static long onWall(long at, BankTime now) {
    return now.getOwnClock() + Math.max(0, at - now.getMillis());
  }

  @Override
  public void narrow(long run, long count) {
    listable.put(run, count);
  }

  @Override
  public boolean isFree(long run, RecordId id) {
    Terms terms = known(run);
    return terms.caps().stream().anyMatch(cap -> cap.used().logged().contains(id.bytes()))
        || terms.run().own().contains(id.bytes());
  }

  @Override
  public boolean isNew(long run, RecordId id, long fingerprint) {
    Set<String> members = known(run).run().members();
    return spending.departures.isNew(run, members, id.bytes(), fingerprint);
  }

  /** For all but the limits' sizes. */
  private Terms known(long run) {
    Terms last = lastTerms.get(run);
    return last != null ? last : counting.take(() -> terms(run, 0));
  }

  @Override
  public long count(long run) {
    return archive.count(run);
  }

  boolean hasLogged(long run) {
    return count(run) > 0 || points.of(run).getPoints() > 0;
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
            // Read first, so that the limits can only be newer than the version, which then fails.
            long version = disclosures.version();
            Clearance cleared = counting.take(() -> clear(terms(run, records), candidates));
            if (cleared.command().getBatch().getIdsCount() == 0
                || disclosures.append(cleared.command(), version)) {
              var _ = counting.take(() -> terms(run, records));
              return cleared.length();
            }
          }
        });
  }

  /**
   * Logs that these ids of the run's records are about to leave. Any number may tie the cut-off.
   */
  public void identify(long run, List<ByteString> ids) {
    Lists.partition(ids, IDS_PER_ENTRY).forEach(part -> identifyAtOnce(run, part));
  }

  private void identifyAtOnce(long run, List<ByteString> ids) {
    var _ =
        writing.take(
            () -> {
              while (true) {
                long version = disclosures.version();
                Set<ByteString> logged = archive.identified(run);
                var command = DisclosureCommand.newBuilder();
                var batch = command.getBatchBuilder().setRun(run).setAt(clock.now().getOwnClock());
                ids.stream().filter(id -> !logged.contains(id)).forEach(batch::addIdentified);
                if (batch.getIdentifiedCount() == 0 || disclosures.append(command, version)) {
                  return true;
                }
              }
            });
  }

  @Override
  public Optional<String> chargePoints(long run, long total) {
    Long limit = policy.get().points();
    if (limit == null) {
      points.note(charge(known(run), total));
      return Optional.empty();
    }
    if (writing.take(() -> chargeWithin(limit, run, total))) {
      return Optional.empty();
    }
    outOfPoints.add(run);
    return Optional.of(pointLimit(limit));
  }

  @Override
  public long points(long run) {
    return points.of(run).getPoints();
  }

  @Override
  public Optional<String> limitOnPoints(long run, long total) {
    return Optional.ofNullable(policy.get().points())
        .filter(limit -> total > points.of(run).getPoints())
        .filter(limit -> !fits(limit, run, total, counting.take(() -> terms(run, 0))))
        .map(RunLimits::pointLimit);
  }

  private static String pointLimit(long limit) {
    return words("its limit of %,d foreign points in 24 hours", limit);
  }

  private boolean chargeWithin(long limit, long run, long total) {
    points.flush();
    while (total > points.of(run).getPoints()) {
      long version = disclosures.version();
      Terms terms = counting.take(() -> terms(run, 0));
      if (!fits(limit, run, total, terms)) {
        return false;
      }
      var _ = disclosures.append(command(terms).setCheckedCharge(charge(terms, total)), version);
    }
    return true;
  }

  private boolean fits(long limit, long run, long total, Terms terms) {
    Predicate<PointCharge> counted =
        other ->
            other.getRun() != run
                && terms
                    .draw()
                    .map(draw -> PointAccounts.countsAgainst(day(terms.run(), draw), other))
                    .orElse(
                        !other.getScheduledNight()
                            || other.getAt() > terms.run().nightsSince()
                            || terms.run().night().has(other.getRun()));
    return total + points.inDay(terms.time().getMillis(), counted) <= limit;
  }

  private PointCharge charge(Terms terms, long total) {
    PointCharge.Builder charge =
        PointCharge.newBuilder()
            .setRun(terms.run().record().getQuestion().getRun())
            .setPoints(total)
            .setScheduledNight(terms.run().record().getScheduledNight())
            .setAt(clock.now().getMillis());
    terms.draw().ifPresent(draw -> charge.setAccount(draw.account().getNumber()));
    return charge.build();
  }

  /**
   * Call it before a reply leaves. If that spends more of a limit than the ledger knows of, {@code
   * ledger} gets the run's counts, and must not return before they are committed there.
   */
  public void beforeSending(long run, BankReply reply, Consumer<BankSpending> ledger) {
    RunSpending told = atLedger.getOrDefault(run, RunSpending.getDefaultInstance());
    if ((reply.getAdvance().hasBatch()
            && count(run) + disclosures.lost(run).getRecords() > told.getRecords())
        || (lacksPoints(run, told) && !pointsCanWait(run, reply, told))) {
      BankSpending spent = counting.take(() -> spent(run));
      ledger.accept(spent);
      atLedger.put(run, spent.getRuns(0));
    }
  }

  /**
   * Without a limit on points they are only a statistic, and a write for each answer would double
   * its trips. So they wait until they have doubled, or for the run's certificate.
   */
  private boolean pointsCanWait(long run, BankReply reply, RunSpending told) {
    return policy.get().points() == null
        && (reply.hasAnswers() || reply.hasAdvance())
        && points.of(run).getPoints() < 2 * told.getPoints();
  }

  private BankSpending spent(long run) {
    spending = spending.advanced();
    BankTime time = clock.now();
    RunSpending.Builder spent = spending.of(run).toBuilder();
    PointCharge charge = points.of(run);
    spent
        .setPoints(charge.getPoints())
        .setAt(Math.max(spent.getAt(), charge.getAt()))
        .setInDay(inDay(time.getMillis()));
    if (policy.get().budget() != null) {
      spent.setInMonth(spending.inMonth(time.getMillis()).size());
    }
    if (spent.getRecords() == 0 && charge.hasAccount()) {
      spent.setAccount(charge.getAccount());
    }
    NightAccounts accounts = spending.accounts();
    if (spent.hasAccount()) {
      // A closed account's distinct records are not counted, so they bound nothing.
      spent.setInAccount(Long.MAX_VALUE);
    }
    accounts.getOpenList().stream()
        .filter(account -> spent.hasAccount() && account.getNumber() == spent.getAccount())
        .forEach(account -> spent.setInAccount(spending.in(account, time.getMillis()).size()));
    return BankSpending.newBuilder().setTime(time).setAccounts(accounts).addRuns(spent).build();
  }

  private long inDay(long now) {
    return spending.inDay(now, Night.none(history), SharedDay.ALWAYS).size();
  }

  /**
   * What is spent and the ledger lacks, as it does after its own restore. Counts without a time are
   * from the runs' tallies, which know no accounts and no records that runs had in common.
   */
  public Optional<BankSpending> unreported(BankSpending kept) {
    Map<Long, RunSpending> known =
        kept.hasTime() ? Maps.uniqueIndex(kept.getRunsList(), RunSpending::getRun) : Map.of();
    return counting.take(
        () -> {
          spending = spending.advanced();
          BankTime time = clock.saved();
          Span month = new Span(Span.MONTH, time.getMillis());
          Set<Long> runs = new TreeSet<>(spending.runs());
          disclosures.charges().forEach(charge -> runs.add(charge.getRun()));
          BankSpending.Builder news = BankSpending.newBuilder();
          for (long run : runs) {
            RunSpending told = known.getOrDefault(run, RunSpending.getDefaultInstance());
            RunSpending own = spending.of(run);
            if (month.holds(Math.max(own.getAt(), points.of(run).getAt()))
                && (own.getRecords() > told.getRecords() || lacksPoints(run, told))) {
              news.addAllRuns(spent(run).getRunsList());
            }
          }
          return news.getRunsCount() == 0
              ? Optional.empty()
              : Optional.of(news.setTime(time).setAccounts(spending.accounts()).build());
        });
  }

  private boolean lacksPoints(long run, RunSpending told) {
    return points.of(run).getPoints() > told.getPoints();
  }

  /** Takes back what the ledger knows to be spent, as far as the log lacks it. */
  void recover(BankSpending kept) {
    var _ =
        writing.take(
            () -> {
              while (true) {
                long version = disclosures.version();
                BankSpending lacking =
                    counting.take(
                        () -> {
                          spending = spending.advanced();
                          return spending.lacking(kept, points);
                        });
                var command = DisclosureCommand.newBuilder().setRecovered(lacking);
                if (lacking.equals(BankSpending.getDefaultInstance())
                    || disclosures.append(command.setTime(kept.getTime()), version)) {
                  return true;
                }
              }
            });
  }

  /** The run's figures that the coordinator is told. */
  public RunAccount.Builder account(long run) {
    RunAccount.Builder account =
        outlooks.getOrDefault(run, RunAccount.getDefaultInstance()).toBuilder()
            .setRun(run)
            .setDisclosedRecords(count(run))
            .setSharedRecords(archive.countShared(run))
            .setNewRecords(archive.countNew(run));
    if (spending.of(run).getFromAllowance() > 0) {
      account.setFromAllowance(spending.of(run).getFromAllowance());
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
          spending = spending.advanced();
          BankTime time = clock.now();
          long now = time.getMillis();
          Span day = new Span(Span.DAY, now);
          Span month = new Span(Span.MONTH, now);
          if (policy.get().budget() != null) {
            report.setRecordsInMonth(spending.inMonth(now).size());
          }
          NightAccounts accounts = spending.accounts();
          NightAccount newest = accounts.getOpenList().getLast();
          long nextAt =
              Math.max(
                  accounts.getNextAt(), wholeAt(accounts, history.status().getScheduled(), time));
          if (nextAt > now) {
            report.setNextNightAt(onWall(nextAt, time));
          }
          return report
              .setNight(newest.getNight())
              .setRecordsInNight(spending.in(newest, now).size())
              .setGranted(disclosures.isGranted())
              .setNewInDay(spending.fromAllowance(day))
              .setNewInMonth(spending.fromAllowance(month))
              .setRecordsInDay(inDay(now))
              .setPointsInDay(points.inDay(now, _ -> true));
        });
  }

  /** Writes the charges that nothing waited for, and frees what no running run needs. */
  void tidy() {
    outlooks.keySet().removeIf(run -> !history.isRunning(run));
    atLedger.keySet().removeIf(run -> !history.isRunning(run));
    listable.keySet().removeIf(run -> !history.isRunning(run));
    outOfPoints.removeIf(run -> !history.isRunning(run));
    var _ =
        counting.take(
            () -> {
              lastTerms.keySet().removeIf(run -> !history.isRunning(run));
              if (lastTerms.isEmpty()) {
                // So that no run waits for the whole log to be read.
                spending = spending.advanced();
                spending.dropCounts();
              }
              return true;
            });
    points.flush();
  }

  private Clearance clear(Terms terms, List<Candidate> candidates) {
    Run run = terms.run();
    List<Limit> limits = terms.limits();
    long[] room = limits.stream().mapToLong(Limit::room).toArray();
    long newRoom = terms.allowance().map(Allowance::room).orElse(Long.MAX_VALUE);
    DisclosureCommand.Builder command = command(terms);
    DisclosureBatch.Builder batch =
        command
            .getBatchBuilder()
            .setRun(run.record().getQuestion().getRun())
            .setSnapshot(run.record().getQuestion().getSnapshot())
            .setGroup(run.record().getQuestion().getGroup())
            .setAt(terms.time().getOwnClock())
            .setBankTime(terms.time().getMillis())
            .setScheduledNight(run.record().getScheduledNight())
            .addAllRecipients(run.members())
            .setSource(source(run.record(), terms.draw()));
    terms
        .draw()
        .ifPresent(
            draw ->
                batch.setAccount(draw.account().getNumber()).setAgreed(draw.agreed().toMessage()));
    RecordCount ofGroup = run.ofGroup().advance(archive, terms.time().getMillis());
    Set<ByteString> taken = new HashSet<>();
    for (int length = 0; length < candidates.size(); length++) {
      Candidate candidate = candidates.get(length);
      ByteString id = candidate.id().bytes();
      if (run.own().contains(id) || !taken.add(id)) {
        continue;
      }
      boolean isNew =
          spending.departures.isNew(batch.getRun(), run.members(), id, candidate.fingerprint());
      for (int l = 0; l < room.length; l++) {
        if ((isNew || !limits.get(l).used().logged().contains(id)) && --room[l] < 0) {
          return new Clearance(length, command);
        }
      }
      if (isNew) {
        if (--newRoom < 0) {
          return new Clearance(length, command);
        }
        batch.addNewPlaces(batch.getIdsCount()).addFingerprints(candidate.fingerprint());
      }
      batch.addIds(id).setShared(batch.getShared() + (ofGroup.contains(id) ? 1 : 0));
    }
    return new Clearance(candidates.size(), command);
  }

  /** An account opens in the same entry as the first thing that it pays for. */
  private static DisclosureCommand.Builder command(Terms terms) {
    var command = DisclosureCommand.newBuilder().setTime(terms.time());
    terms
        .draw()
        .map(Draw::after)
        .filter(after -> !after.equals(terms.accounts().state()))
        .ifPresent(command::setAccounts);
    return command;
  }

  private static Source source(RunRecord run, Optional<Draw> draw) {
    if (draw.isPresent()) {
      return Source.CAP;
    }
    return run.getQuestion().getMethod() == Question.Method.SCORE
        ? Source.SINGLE_SCORES
        : Source.ALLOWANCE;
  }

  private Terms terms(long id, long records) {
    spending = spending.advanced();
    Terms last = lastTerms.get(id);
    Run run = last == null ? begin(id) : last.run();
    BankTime time = clock.now();
    long now = time.getMillis();
    Policy rules = policy.get();
    AccountRules accounts =
        new AccountRules(spending.accounts(), rules, disclosures.isGranted(), now);
    Optional<Draw> draw = accounts.draw(run.record(), spending.of(id), run.listed());
    long cap = Objects.requireNonNullElse(rules.cap(), Limits.defaultDisclosureCap(records));
    String named = words("its disclosure cap of %,d records", cap);
    List<Limit> caps = new ArrayList<>();
    draw.ifPresent(
        on -> caps.add(new Limit(spending.in(on.account(), now), cap, named + " a night")));
    Used inDay =
        draw.map(on -> spending.in(day(run, on), now))
            .orElseGet(() -> spending.inDay(now, run.night(), run.nightsSince()));
    caps.add(new Limit(inDay, cap, named + " in 24 hours"));
    if (run.sharesItsNightsCap(draw)) {
      caps.add(new Limit(spending.in(run.night(), now), cap, named + " a night"));
    }
    List<Limit> limits = new ArrayList<>(caps);
    Long budget = rules.budget();
    if (budget != null) {
      Used month = spending.inMonth(now);
      limits.add(new Limit(month, budget, words("its budget of %,d records in 30 days", budget)));
    }
    Limit least = limits.stream().min(Comparator.comparingLong(Limit::most)).orElseThrow();
    limits.addFirst(
        new Limit(new Used(run.own().advance(archive, now), 0), least.most(), least.words()));
    Optional<Allowance> allowance =
        Optional.ofNullable(rules.allowance())
            .filter(_ -> source(run.record(), draw) == Source.ALLOWANCE)
            .map(daily -> allowance(daily, now));
    Terms terms = new Terms(run, time, accounts, draw, caps, limits, allowance);
    lastTerms.put(id, terms);
    return terms;
  }

  private Allowance allowance(long daily, long now) {
    long monthly = Policy.inMonth(daily);
    long inDay = Math.max(0, daily - spending.fromAllowance(new Span(Span.DAY, now)));
    long inMonth = Math.max(0, monthly - spending.fromAllowance(new Span(Span.MONTH, now)));
    // If both are spent, the month is the one to wait for.
    return inDay < inMonth || daily == 0
        ? new Allowance(inDay, words("its allowance of %,d new records in 24 hours", daily))
        : new Allowance(inMonth, words("its allowance of %,d new records in 30 days", monthly));
  }

  private Run begin(long id) {
    RunRecord run =
        history.run(id).orElseThrow(() -> new Unavailable("Run " + id + " is unknown here."));
    clock.compareIfNew();
    Question asked = run.getQuestion();
    long size = archive.size();
    long group = asked.getGroup();
    return new Run(
        run,
        ImmutableSet.copyOf(Lists.transform(run.getTally().getBanksList(), BankTally::getBank)),
        history
            .committed(StandingQuestions.of(asked), asked.getSnapshot())
            .map(RunRecord::getQuestion)
            .filter(first -> first.getSnapshot() == asked.getSnapshot())
            .filter(first -> first.getMethod() == asked.getMethod())
            .isPresent(),
        clock.now().getMillis(),
        Night.of(run, history),
        new RecordCount(
            Span.EVER,
            archive.run(id).map(DisclosureState.Run::getFirstBatch).orElse(size),
            batch -> batch.getRun() == id ? Share.ALL : Share.NONE),
        new RecordCount(
            Span.EVER,
            group == 0 ? size : archive.firstBatchFrom(group),
            batch -> group != 0 && batch.getGroup() == group ? Share.ALL : Share.NONE));
  }

  private static String words(String format, long limit) {
    return String.format(Locale.ROOT, format, limit);
  }
}
