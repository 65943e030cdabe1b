package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.BankTally;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureState;
import aloof.proto.PolicyReport;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.solve.gateway.DisclosureLog;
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
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds runs to the bank's cap and budget.
 *
 * <p>A record may leave if, with it, the distinct records of the span that ends now are within the
 * limit, or no more than before. Any span holds no more records than the one that ends at its last
 * departure, so the limit holds for every span. A run's own records are also held to both limits,
 * so that a lowered limit binds a run that would repeat a larger one for free.
 */
public final class RunLimits implements DisclosureLog {
  static final Duration DAY = Duration.ofHours(24);
  private static final Duration MONTH = Duration.ofDays(30);
  private static final Duration EVER = Duration.ofDays(365_000);

  /** Scheduled runs this far apart are of different nights, also if one of them began late. */
  private static final Duration NIGHTS_APART = Duration.ofHours(12);

  /** A limit on the records in a window, and on those that the log has lost from it. */
  private record Limit(Window counted, long lost, long most, String words) {
    long room() {
      return Math.max(0, most - lost - counted.size());
    }
  }

  /** A running run's members and windows, and the lost entries that counted when it began. */
  private record Windows(
      Set<String> members, Window own, Window day, long lostInDay, long lostInMonth) {}

  private record Size(long records, long most) {}

  /** The first {@code length} candidates may leave once the batch is logged at this version. */
  private record Clearance(int length, DisclosureBatch.Builder batch, long version) {}

  private final Disclosures disclosures;
  private final DisclosureArchive archive;
  private final Departures departures;
  private final History history;
  private final LostEntries lost;
  private final Supplier<Policy> policy;
  private final PointAccounts points;
  private final Scheduler scheduler;
  private final Map<Long, Windows> windows = new ConcurrentHashMap<>();
  private final Map<Long, Size> sizes = new ConcurrentHashMap<>();

  private final Map<Long, Long> listable = new ConcurrentHashMap<>();
  private final Set<Long> outOfPoints = ConcurrentHashMap.newKeySet();

  /** One batch at a time, or concurrent runs would keep outdating each other's. */
  private final SerialQueue writing;

  /** Windows advance in this queue, and not under a lock, because they may read files. */
  private final SerialQueue counting;

  // Shared by all runs, and touched only in the counting queue.
  private @Nullable Window day;
  private @Nullable Window month;

  RunLimits(
      Disclosures disclosures,
      History history,
      LostEntries lost,
      Supplier<Policy> policy,
      Scheduler scheduler) {
    this.disclosures = disclosures;
    this.archive = disclosures.archive();
    this.departures = new Departures(archive);
    this.history = history;
    this.lost = lost;
    this.policy = policy;
    this.scheduler = scheduler;
    points = new PointAccounts(disclosures, scheduler);
    writing = new SerialQueue(scheduler);
    counting = new SerialQueue(scheduler);
  }

  @Override
  public Room room(long run, long records) {
    Room room =
        counting.take(
            () -> {
              List<Limit> limits = limits(run, records);
              Limit tightest =
                  limits.stream().min(Comparator.comparingLong(Limit::room)).orElseThrow();
              return new Room(tightest.room(), limits.getFirst().most(), tightest.words());
            });
    sizes.put(run, new Size(listable.getOrDefault(run, records), room.most()));
    return room;
  }

  @Override
  public void narrow(long run, long count) {
    listable.put(run, count);
  }

  @Override
  public boolean isFree(long run, RecordId id) {
    Windows counted = counted(run);
    return counted.day().contains(id.bytes()) || counted.own().contains(id.bytes());
  }

  @Override
  public boolean isNew(long run, RecordId id, long fingerprint) {
    return departures.isNew(run, counted(run).members(), id.bytes(), fingerprint);
  }

  private Windows counted(long run) {
    Windows known = windows.get(run);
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
    long snapshot = known(run).getQuestion().getSnapshot();
    return writing.take(
        () -> {
          while (true) {
            Clearance cleared = counting.take(() -> clear(run, candidates, records));
            var batch = cleared.batch().setRun(run).setSnapshot(snapshot).setAt(now());
            if (batch.getIdsCount() == 0 || disclosures.append(batch.build(), cleared.version())) {
              var _ = counting.take(() -> advance(run));
              return cleared.length();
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
    if (points.charge(run, total, limit, countedAgainst(known(run)))) {
      return Optional.empty();
    }
    outOfPoints.add(run);
    return Optional.of(words("its limit of %,d foreign points in 24 hours", limit));
  }

  /** The run's figures that the coordinator is told. */
  public RunAccount.Builder account(long run) {
    RunAccount.Builder account =
        RunAccount.newBuilder()
            .setRun(run)
            .setDisclosedRecords(count(run))
            .setNewRecords(archive.countNew(run));
    Windows counted = windows.get(run);
    if (counted != null) {
      account.setRecordsInDay(counted.day().size() + counted.lostInDay());
    }
    if (outOfPoints.contains(run)) {
      account.setDeclined(RunAccount.Rule.POINTS_USED);
    }
    Size size = sizes.get(run);
    return size == null
        ? account
        : account
            .setRecords(size.records())
            .setMostDisclosed(Math.min(size.most(), size.records()));
  }

  /** Adds how much of each limit is used. */
  PolicyReport.Builder usage(PolicyReport.Builder report) {
    return counting.take(
        () -> {
          if (policy.get().budget() != null) {
            report.setRecordsInMonth(
                advanced(month()).size() + lost.since(now() - MONTH.toMillis(), _ -> true));
          }
          return report
              .setRecordsInDay(advanced(day()).size() + lost.inDay(now(), _ -> true))
              .setPointsInDay(points.inDay(_ -> true));
        });
  }

  /** Writes the charges that nothing waited for, and frees what no running run needs. */
  void tidy() {
    sizes.keySet().removeIf(run -> !history.isRunning(run));
    listable.keySet().removeIf(run -> !history.isRunning(run));
    outOfPoints.removeIf(run -> !history.isRunning(run));
    var _ =
        counting.take(
            () -> {
              windows.keySet().removeIf(run -> !history.isRunning(run));
              if (windows.isEmpty()) {
                day = null;
                month = null;
                departures.advance(); // So that no run waits for the whole log to be read.
              }
              return true;
            });
    points.flush();
  }

  private Clearance clear(long run, List<Candidate> candidates, long records) {
    // Read first, so that the limits can only be newer than the version, which then fails.
    long version = disclosures.version();
    List<Limit> limits = limits(run, records);
    Window own = limits.getFirst().counted();
    long[] room = limits.stream().mapToLong(Limit::room).toArray();
    Set<String> members = counted(run).members();
    var batch = DisclosureBatch.newBuilder().addAllRecipients(members);
    Set<ByteString> taken = new HashSet<>();
    for (int length = 0; length < candidates.size(); length++) {
      Candidate candidate = candidates.get(length);
      ByteString id = candidate.id().bytes();
      if (own.contains(id) || !taken.add(id)) {
        continue;
      }
      for (int l = 0; l < room.length; l++) {
        if (!limits.get(l).counted().contains(id) && --room[l] < 0) {
          return new Clearance(length, batch, version);
        }
      }
      if (departures.isNew(run, members, id, candidate.fingerprint())) {
        batch.addNewPlaces(batch.getIdsCount()).addFingerprints(candidate.fingerprint());
      }
      batch.addIds(id);
    }
    return new Clearance(candidates.size(), batch, version);
  }

  /** The limits as they stand now. The first is the one on the run's own records. */
  private List<Limit> limits(long run, long records) {
    Windows counted = advance(run);
    Policy now = policy.get();
    long cap = Objects.requireNonNullElse(now.cap(), Limits.defaultDisclosureCap(records));
    List<Limit> limits = new ArrayList<>();
    limits.add(
        new Limit(
            counted.day(),
            counted.lostInDay(),
            cap,
            words("its disclosure cap of %,d records in 24 hours", cap)));
    Long budget = now.budget();
    if (budget != null) {
      limits.add(
          new Limit(
              advanced(month()),
              counted.lostInMonth(),
              budget,
              words("its budget of %,d records in 30 days", budget)));
    }
    Limit least = limits.stream().min(Comparator.comparingLong(Limit::most)).orElseThrow();
    limits.addFirst(new Limit(counted.own(), 0, least.most(), least.words()));
    return limits;
  }

  private Windows advance(long run) {
    Windows counted = windows.get(run);
    if (counted == null) {
      RunRecord record = known(run);
      // Read first, so that a batch logged in between isn't passed over.
      long next = archive.size();
      long first = archive.run(run).map(DisclosureState.Run::getFirstBatch).orElse(next);
      counted =
          new Windows(
              members(record),
              new Window(first, EVER, other -> other == run),
              isScheduled(record) ? new Window(0, DAY, countedAgainst(record)) : day(),
              lost.inDay(now(), countedAgainst(record)),
              lost.since(now() - MONTH.toMillis(), _ -> true));
    }
    departures.advance();
    counted.own().advance(archive, now());
    counted.day().advance(archive, now());
    windows.put(run, counted);
    return counted;
  }

  /** In name order. */
  private static Set<String> members(RunRecord run) {
    return ImmutableSet.copyOf(Lists.transform(run.getTally().getBanksList(), BankTally::getBank));
  }

  /** The runs that use up a run's 24 hours: all but, for a scheduled one, earlier nights. */
  private LongPredicate countedAgainst(RunRecord run) {
    long lastNight = run.getRequestedAt() - NIGHTS_APART.toMillis();
    return other ->
        !isScheduled(run)
            || history
                .run(other)
                .filter(earlier -> isScheduled(earlier) && earlier.getRequestedAt() <= lastNight)
                .isEmpty();
  }

  private static boolean isScheduled(RunRecord run) {
    return run.getRequestedBy().equals(Ledger.SCHEDULE);
  }

  private Window day() {
    if (day == null) {
      day = new Window(0, DAY, _ -> true);
    }
    return day;
  }

  private Window month() {
    if (month == null) {
      month = new Window(0, MONTH, _ -> true);
    }
    return month;
  }

  private Window advanced(Window window) {
    window.advance(archive, now());
    return window;
  }

  private RunRecord known(long run) {
    return history.run(run).orElseThrow(() -> new Unavailable("Run " + run + " is unknown here."));
  }

  private long now() {
    return scheduler.now().toEpochMilli();
  }

  private static String words(String format, long limit) {
    return String.format(Locale.ROOT, format, limit);
  }
}
