package aloof.ledger;

import static aloof.ledger.Records.append;
import static aloof.ledger.Records.covers;
import static aloof.ledger.Records.isSettled;
import static aloof.ledger.Records.records;
import static aloof.ledger.Records.revisionOf;

import aloof.model.Entry;
import aloof.proto.ConsortiumStatus;
import aloof.proto.HistoryGap;
import aloof.proto.HistoryIndex;
import aloof.proto.HistoryPage;
import aloof.proto.PackedList;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.raft.BulkFiles;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Runs, snapshots and committed lists. The ledger holds the original and each bank a copy. Every
 * change raises the revision, so a copy catches up by taking the pages after its own.
 *
 * <p>Memory holds the records that may still change and the newest of the others. The rest are in
 * the {@link HistoryArchive}, and each distinct list is a bulk file. Thread-safe.
 */
public final class History {
  /** The records in a file of the archive. At least as many settled ones stay in memory. */
  static final int ARCHIVED_AT_ONCE = 64;

  private static final Comparator<RunRecord> BY_SNAPSHOT =
      Comparator.comparingLong((RunRecord run) -> run.getQuestion().getSnapshot())
          .thenComparingLong(RunRecord::getRevision);

  private static final Comparator<Message> BY_REVISION =
      Comparator.comparingLong(Records::revisionOf);

  private final BulkFiles files;
  private final HistoryArchive archive;
  private final NavigableMap<Long, RunRecord> runs = new TreeMap<>();
  private final NavigableMap<Long, SnapshotRecord> snapshots = new TreeMap<>();

  /** Those runs and snapshots, and the status. */
  private final NavigableMap<Long, Message> byRevision = new TreeMap<>();

  private ConsortiumStatus status = ConsortiumStatus.getDefaultInstance();
  private RunRecord operatorsNewest = RunRecord.getDefaultInstance();
  private long ledgerId;
  private long revision;
  private long author;
  private boolean toldBehind;
  private OptionalLong recopied = OptionalLong.empty();

  public History(BulkFiles files) {
    this.files = files;
    archive = new HistoryArchive(files);
  }

  /** A question without an audit's suspects, which only a running run's record holds. */
  public static Question brief(Question question) {
    return question.hasAudit()
        ? question.toBuilder().setAudit(question.getAudit().toBuilder().clearSuspects()).build()
        : question;
  }

  /** 0 until the ledger is founded. */
  public synchronized long ledgerId() {
    return ledgerId;
  }

  public synchronized long revision() {
    return revision;
  }

  /**
   * Where this history ends, as a page without changes. Only a bank's copy has an author or is
   * behind.
   */
  public synchronized HistoryPage end() {
    return HistoryPage.newBuilder()
        .setLedgerId(ledgerId)
        .setRevision(revision)
        .setAuthor(author)
        .setBehind(toldBehind)
        .build();
  }

  public synchronized ConsortiumStatus status() {
    return status;
  }

  /** Never empty. See {@link StandingQuestions}. */
  public synchronized List<StandingQuestion> standing() {
    // A history that release 0.1.0 stored has no status until a coordinator leads.
    return status.getStandingCount() > 0
        ? status.getStandingList()
        : List.of(StandingQuestions.unscheduled(this));
  }

  /**
   * The standing question that a run asks, on any snapshot and by any method. An audit, a single
   * score or a run that leaves a bank out asks none.
   */
  public Optional<StandingQuestion> standing(RunRecord run) {
    return standing().stream()
        .filter(question -> makesFinalList(run) && asks(run, question))
        .findFirst();
  }

  /** Whether the run asks a standing question, on a newer snapshot than any of its lists. */
  public boolean isRoutine(RunRecord run) {
    return standing(run)
        .filter(question -> run.getQuestion().getPerBank() <= question.getPerBank())
        .filter(
            question ->
                run.getOwnSnapshot()
                    || run.getQuestion().getSnapshot()
                        > committed(StandingQuestions.series(question), Long.MAX_VALUE)
                            .map(last -> last.getQuestion().getSnapshot())
                            .orElse(0L))
        .isPresent();
  }

  /** The run of the latest list. See {@link StandingQuestions#main}. */
  public synchronized Optional<RunRecord> latest() {
    return latest(StandingQuestions.main(standing()));
  }

  /** The run that committed the question on the highest snapshot. */
  public Optional<RunRecord> latest(StandingQuestion question) {
    return committed(
        StandingQuestions.series(question), Long.MAX_VALUE, run -> !cutsShort(run, question));
  }

  /** As the latest, such a run would take rows off every other bank's own list. */
  private static boolean cutsShort(RunRecord run, StandingQuestion question) {
    return Records.isMembers(run) && run.getQuestion().getPerBank() < question.getPerBank();
  }

  /** The newest run that committed the question on the highest snapshot up to this one. */
  public Optional<RunRecord> committed(StandingQuestion question, long upToSnapshot) {
    return committed(question, upToSnapshot, _ -> true);
  }

  private synchronized Optional<RunRecord> committed(
      StandingQuestion question, long upToSnapshot, Predicate<RunRecord> counts) {
    TreeSet<RunRecord> found = new TreeSet<>(BY_SNAPSHOT);
    LongSupplier better = () -> found.isEmpty() ? 0 : found.last().getQuestion().getSnapshot() + 1;
    Stream.concat(runs.values().stream(), archive.withLists(question, better, upToSnapshot))
        .filter(run -> answers(run, question) && run.getQuestion().getSnapshot() <= upToSnapshot)
        .filter(counts)
        .forEach(found::add);
    return Optional.ofNullable(found.pollLast());
  }

  /** A run that has the list which this question must get on its snapshot. */
  synchronized Optional<RunRecord> answered(Question question) {
    StandingQuestion asked = StandingQuestions.of(question);
    long version = question.getSnapshot();
    return (Coverage.isPartial(question)
            ? provisionalAfter(asked, version - 1)
            : committed(asked, version).stream())
        .filter(run -> run.getQuestion().getSnapshot() == version)
        .filter(run -> run.getQuestion().getWithoutList().equals(question.getWithoutList()))
        .findFirst();
  }

  /** The question's newest provisional list, if it is of later data than its latest list. */
  public synchronized Optional<RunRecord> provisional(StandingQuestion question) {
    long listed = latest(question).map(run -> run.getQuestion().getSnapshot()).orElse(0L);
    return provisionalAfter(question, listed).max(BY_SNAPSHOT);
  }

  private Stream<RunRecord> provisionalAfter(StandingQuestion question, long snapshot) {
    return runsAfter(snapshot)
        .filter(run -> run.getStatus() == RunRecord.Status.PROVISIONAL && asks(run, question));
  }

  /** No run before this one belongs to the night. */
  public synchronized long firstRunOf(long night) {
    return runsAfter(night - 1)
        .mapToLong(run -> run.getQuestion().getRun())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** The runs on later snapshots, newest first. */
  private Stream<RunRecord> runsAfter(long snapshot) {
    return newestRuns()
        // The runs before one that cut its own snapshot are on no later snapshot.
        .takeWhile(run -> !run.getOwnSnapshot() || run.getQuestion().getSnapshot() > snapshot)
        .filter(run -> run.getQuestion().getSnapshot() > snapshot);
  }

  /** See {@link ConsortiumStatus#getUsualListed}. */
  synchronized boolean isUsualListed() {
    return status.hasUsualListed()
        ? status.getUsualListed()
        : archive.hasList(StandingQuestions.USUAL)
            || runs.values().stream().anyMatch(run -> answers(run, StandingQuestions.USUAL));
  }

  public static boolean makesList(Question question) {
    return !AuditRules.isAudit(question) && question.getMethod() != Question.Method.SCORE;
  }

  private static boolean makesFinalList(RunRecord run) {
    return makesList(run.getQuestion()) && !Coverage.isPartial(run.getQuestion());
  }

  private static boolean answers(RunRecord run, StandingQuestion question) {
    return run.getStatus() == RunRecord.Status.COMMITTED && asks(run, question);
  }

  private static boolean asks(RunRecord run, StandingQuestion question) {
    return StandingQuestions.of(run.getQuestion()).equals(question)
        || StandingQuestions.series(run).equals(StandingQuestions.series(question));
  }

  synchronized Optional<RunRecord> operatorsNewest() {
    return Optional.of(operatorsNewest).filter(RunRecord::hasQuestion);
  }

  /**
   * The last attempt at a latest list that has ended, with a list or without. Reruns of listed
   * snapshots don't count, nor do members' requests that were refused, nor other questions, except
   * the operator's while there is no schedule.
   */
  public synchronized Optional<RunRecord> lastEnded() {
    return lastEnded(StandingQuestions.main(standing()));
  }

  /** The same for any standing question. */
  public synchronized Optional<RunRecord> lastEnded(StandingQuestion nightly) {
    Optional<RunRecord> latest = latest(nightly);
    long listed = latest.map(run -> run.getQuestion().getSnapshot()).orElse(0L);
    boolean mayChange = !status.getScheduled() && !isUsualListed();
    Set<Long> nights = new HashSet<>();
    return runsAfter(listed)
        // A question that a whole night has left out has no last night before that.
        .takeWhile(run -> countNight(run, nights) < 3)
        .filter(run -> isSettled(run) && makesFinalList(run) && !cutsShort(run, nightly))
        .filter(run -> !Records.isMembers(run) || run.getStatus() != RunRecord.Status.REFUSED)
        .filter(
            run ->
                asks(run, nightly)
                    || (mayChange
                        && !run.getQuestion().hasWindow()
                        && run.getRequestedBy().equals(Ledger.OPERATOR)))
        .findFirst()
        .or(() -> latest);
  }

  private static int countNight(RunRecord run, Set<Long> nights) {
    if (run.getRequestedBy().equals(Ledger.SCHEDULE) && isSettled(run)) {
      nights.add(run.getQuestion().getSnapshot());
    }
    return nights.size();
  }

  /** Of any question. */
  public synchronized Optional<RunRecord> committedLast() {
    Predicate<RunRecord> committed = run -> run.getStatus() == RunRecord.Status.COMMITTED;
    Comparator<RunRecord> byEnd = Comparator.comparingLong(RunRecord::getRevision);
    return runs.values().stream()
        .filter(committed)
        .max(byEnd)
        .or(() -> archive.lastWithLists().filter(committed).max(byEnd));
  }

  public synchronized Optional<RunRecord> run(long run) {
    return Optional.ofNullable(runs.get(run)).or(() -> archive.run(run));
  }

  /** The runs that were asked together with this one, itself included, in the order of asking. */
  public synchronized List<RunRecord> group(RunRecord member) {
    long first = member.getQuestion().getGroup();
    return first == 0
        ? List.of(member)
        : Stream.iterate(first, id -> id + 1)
            .map(id -> run(id).filter(run -> run.getQuestion().getGroup() == first))
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .toList();
  }

  public synchronized Optional<RunRecord> runWithKey(String key) {
    return Stream.concat(
            runs.values().stream(),
            archive.withKey(key).flatMap(page -> page.getRunsList().stream()))
        .filter(run -> run.getKey().equals(key))
        .findFirst();
  }

  /** Newest first. */
  public synchronized List<RunRecord> runs(int limit) {
    return newest(runs.keySet(), archive.runIds(), limit).flatMap(id -> run(id).stream()).toList();
  }

  /** The same without the runs for scores, which would bury the others. */
  public synchronized List<RunRecord> listed(int limit) {
    return newestRuns().filter(run -> !ScoreRules.isScore(run.getQuestion())).limit(limit).toList();
  }

  private static Stream<Long> newest(Set<Long> recent, Stream<Long> archived, int limit) {
    return Stream.concat(archived, recent.stream())
        .sorted(Comparator.reverseOrder())
        .distinct()
        .limit(limit);
  }

  /** Visits the runs, newest first, for as long as the visitor returns true. */
  public synchronized void walkRuns(Predicate<RunRecord> visitor) {
    var _ = newestRuns().allMatch(visitor);
  }

  /** The newest run that is wanted, of those that were requested since a time. */
  public synchronized Optional<RunRecord> newestRun(long since, Predicate<RunRecord> wanted) {
    return newestRuns().takeWhile(run -> run.getRequestedAt() >= since).filter(wanted).findFirst();
  }

  private Stream<RunRecord> newestRuns() {
    return newest(runs.keySet(), archive.runIds(), Integer.MAX_VALUE)
        .flatMap(id -> run(id).stream());
  }

  /** Why the bank is behind, if it is. See {@link Members}. */
  public Optional<String> behind(String bank) {
    return Optional.ofNullable(status().getBehindMap().get(bank));
  }

  /** Oldest first. */
  public synchronized List<RunRecord> running() {
    return runs.values().stream().filter(run -> !isSettled(run)).toList();
  }

  public synchronized boolean isRunning(long run) {
    RunRecord recent = runs.get(run);
    return recent != null && !isSettled(recent);
  }

  /** Empty unless the run is committed. */
  public List<Entry> list(RunRecord run) {
    return Stored.unpack(packedList(run));
  }

  public PackedList packedList(RunRecord run) {
    return Stored.parse(PackedList.parser(), storedList(run));
  }

  private ByteString storedList(RunRecord run) {
    return run.getDigest().isEmpty()
        ? ByteString.EMPTY
        : files.read(listName(run.getDigest())).orElseThrow();
  }

  private static String listName(String digest) {
    return "list-" + digest;
  }

  public synchronized Optional<SnapshotRecord> snapshot(long version) {
    return Optional.ofNullable(snapshots.get(version)).or(() -> archive.snapshot(version));
  }

  public synchronized Optional<SnapshotRecord> snapshotWithKey(String key) {
    return Stream.concat(
            snapshots.values().stream(),
            archive.withKey(key).flatMap(page -> page.getSnapshotsList().stream()))
        .filter(snapshot -> snapshot.getKey().equals(key))
        .findFirst();
  }

  /** Newest first. */
  public synchronized List<SnapshotRecord> snapshots(int limit) {
    return newest(snapshots.keySet(), archive.snapshotVersions(), limit)
        .flatMap(version -> snapshot(version).stream())
        .toList();
  }

  /** Newest first. It reads no file of the archive. */
  synchronized List<Long> snapshotVersions() {
    return newest(snapshots.keySet(), archive.snapshotVersions(), Integer.MAX_VALUE).toList();
  }

  /** Whether any snapshot has ever been ready. */
  public synchronized boolean hasCutSnapshot() {
    return Stream.concat(
            snapshots.values().stream(),
            archive.snapshotVersions().flatMap(version -> archive.snapshot(version).stream()))
        .anyMatch(snapshot -> snapshot.getPositionsCount() > 0);
  }

  /** Whether any run has had a snapshot that was ready. */
  public synchronized boolean hasUsedSnapshot() {
    return newestRuns()
        .flatMap(run -> snapshot(run.getQuestion().getSnapshot()).stream())
        .anyMatch(snapshot -> snapshot.getPositionsCount() > 0);
  }

  /** The snapshots that are being cut, or that are ready, oldest first. */
  public synchronized List<SnapshotRecord> kept(SnapshotRecord.State state) {
    return snapshots.values().stream().filter(snapshot -> snapshot.getState() == state).toList();
  }

  /** The bank's ready snapshots from before the ledger's last restore. */
  public synchronized List<Long> readyInBackup(String bank) {
    long last =
        status.getGapsList().stream().mapToLong(HistoryGap::getLastSnapshot).max().orElse(0);
    return kept(SnapshotRecord.State.READY).stream()
        .filter(snapshot -> snapshot.getVersion() <= last && snapshot.getBanksList().contains(bank))
        .map(SnapshotRecord::getVersion)
        .toList();
  }

  /** Whether a restore has made the ledger forget this snapshot. */
  public synchronized boolean isForgotten(long version) {
    return HistoryGaps.inGap(this, HistoryGap::getLastSnapshot, version);
  }

  /** Whether the snapshot is known to be abandoned or retired. */
  public synchronized boolean isGone(long version) {
    SnapshotRecord snapshot = snapshots.get(version);
    return snapshot == null ? archive.hasSnapshot(version) : isSettled(snapshot);
  }

  /**
   * The changes after a revision, ending with the one that passes {@code maxBytes}. A bank gets
   * only the runs and snapshots that cover it, so one that joins learns nothing of earlier lists.
   */
  public synchronized HistoryPage page(String bank, long after, long maxBytes) {
    return merged(bank, after, maxBytes, archivedAfter(after), List.of());
  }

  /**
   * The same of a bank's copy, whose archive holds out of order what it has {@linkplain #follow
   * copied late}. Finding that takes a pass through the archive.
   */
  public synchronized HistoryPage pageOfCopy(String bank, long after, long maxBytes) {
    Set<Message> late = new LinkedHashSet<>();
    long highest = after;
    for (Message record : archivedAfter(after)) {
      if (revisionOf(record) < highest) {
        late.add(record);
      }
      highest = Math.max(highest, revisionOf(record));
    }
    return merged(
        bank,
        after,
        maxBytes,
        Iterables.filter(archivedAfter(after), record -> !late.contains(record)),
        late.stream().sorted(BY_REVISION).toList());
  }

  /** As they are now. */
  public synchronized List<RunRecord> runsChangedAfter(long after) {
    return ImmutableList.copyOf(
        Iterables.filter(
            Iterables.concat(archivedAfter(after), byRevision.tailMap(after, false).values()),
            RunRecord.class));
  }

  private Iterable<Message> archivedAfter(long after) {
    return Iterables.concat(
        Iterables.transform(
            archive.after(after), old -> records(old).tailMap(after, false).values()));
  }

  private HistoryPage merged(
      String bank, long after, long maxBytes, Iterable<Message> archived, List<Message> late) {
    HistoryPage.Builder page =
        HistoryPage.newBuilder().setLedgerId(ledgerId).setAfter(after).setRevision(after);
    Set<String> digests = new HashSet<>();
    long bytes = 0;
    for (Message change :
        Iterables.mergeSorted(
            List.of(archived, late, byRevision.tailMap(after, false).values()), BY_REVISION)) {
      if (bytes > maxBytes) {
        break;
      }
      page.setRevision(revisionOf(change));
      if (covers(change, bank)) {
        append(page, change);
        bytes += change.getSerializedSize();
        if (change instanceof RunRecord run
            && !run.getDigest().isEmpty()
            && digests.add(run.getDigest())) {
          ByteString list = storedList(run);
          page.addListsBuilder().setDigest(run.getDigest()).setPacked(list);
          bytes += list.size();
        }
      }
    }
    return page.build();
  }

  // The rest is for the state machine that owns this history.

  public synchronized void found(long id) {
    ledgerId = id;
  }

  public synchronized void change(RunRecord.Builder run) {
    put(run.setRevision(++revision).build());
    archiveOldest();
  }

  public synchronized void change(SnapshotRecord.Builder snapshot) {
    put(snapshot.setRevision(++revision).build());
    archiveOldest();
  }

  /** Does nothing if the status is the same already. */
  synchronized void change(ConsortiumStatus.Builder next) {
    if (!next.setRevision(status.getRevision()).build().equals(status)) {
      put(next.setRevision(++revision).build());
    }
  }

  public synchronized void commit(RunRecord.Builder run, PackedList list) {
    putList(run.getDigest(), list.toByteString());
    change(run);
  }

  /** The revision after which a copy's next page must begin. */
  public synchronized long wantsAfter() {
    return recopied.orElse(revision);
  }

  /**
   * Takes a page from the ledger. If that was restored a second time, and from a newer backup, the
   * first restore has taken this copy past changes that it never got. So before it goes on with a
   * ledger that lacks a restore which it knows of, it goes through all of that ledger's history.
   *
   * @param format that of the log's entry
   */
  public synchronized void follow(HistoryPage page, int format) {
    UnaryOperator<SnapshotRecord> forgotten =
        format > 5
            ? ForgottenSnapshots.keeping(this, status.getSchemasList())
            : HistoryGaps::retired;
    if (recopied.isEmpty()
        && page.getStatus().getRevision() > revision
        && !page.getStatus().getGapsList().containsAll(status.getGapsList())) {
      recopied = OptionalLong.of(0);
    }
    if (recopied.isEmpty()) {
      merge(page, forgotten);
    } else if (page.getAfter() <= wantsAfter() && page.getRevision() > wantsAfter()) {
      putChanges(page, wantsAfter());
      recopied = OptionalLong.of(page.getRevision());
      if (page.getStatus().getRevision() > revision) {
        recopied = OptionalLong.empty();
        endAt(page, forgotten);
      }
      archiveOldest();
    }
  }

  /** Takes a page, unless it is old news or would leave a gap. */
  public synchronized void merge(HistoryPage page) {
    merge(page, HistoryGaps::retired);
  }

  synchronized void merge(HistoryPage page, UnaryOperator<SnapshotRecord> forgotten) {
    if (page.getAfter() > revision || page.getRevision() < revision) {
      return;
    }
    ledgerId = page.getLedgerId();
    putChanges(page, revision);
    endAt(page, forgotten);
    archiveOldest();
  }

  private void putChanges(HistoryPage page, long after) {
    page.getListsList().forEach(list -> putList(list.getDigest(), list.getPacked()));
    // What the page repeats may be in the archive by now.
    records(page).tailMap(after, false).values().stream()
        .filter(record -> !hasSettled(record))
        .forEach(this::put);
  }

  private void endAt(HistoryPage page, UnaryOperator<SnapshotRecord> forgotten) {
    if (recopied.isEmpty()) {
      HistoryGaps.lost(this, forgotten).forEach(this::put);
    }
    revision = page.getRevision();
    author = page.getAuthor();
    toldBehind = page.getBehind();
  }

  /**
   * A restored ledger ends once more what was under way in its backup. But it may have the list of
   * a run that the restore of an older backup made this copy give up.
   */
  private boolean hasSettled(Message record) {
    return switch (record) {
      case RunRecord run ->
          run(run.getQuestion().getRun())
              .filter(Records::isSettled)
              .filter(
                  held -> run.getDigest().isEmpty() || !held.getReason().equals(HistoryGaps.REASON))
              .isPresent();
      case SnapshotRecord snapshot -> isGone(snapshot.getVersion());
      default -> false;
    };
  }

  synchronized void skipTo(long later) {
    revision = Math.max(revision, later);
  }

  /** With {@link #saveIndex} and the bulk files, the whole history. */
  public synchronized HistoryPage saveRecent() {
    var page = end().toBuilder();
    byRevision.values().forEach(record -> append(page, record));
    return page.build();
  }

  public synchronized HistoryIndex saveIndex() {
    var index = HistoryIndex.newBuilder().addAllArchive(archive.index());
    recopied.ifPresent(index::setRecopied);
    return index.setOperatorsNewest(operatorsNewest).build();
  }

  /**
   * Release 0.1.0 saved no index, and a page with all records and lists, which move to files here.
   */
  public synchronized void restore(HistoryPage recent, HistoryIndex index) {
    Stream.of(runs, snapshots, byRevision).forEach(Map::clear);
    archive.restore(index.getArchiveList());
    status = ConsortiumStatus.getDefaultInstance();
    operatorsNewest = index.getOperatorsNewest();
    recopied = index.hasRecopied() ? OptionalLong.of(index.getRecopied()) : OptionalLong.empty();
    revision = 0;
    merge(recent, UnaryOperator.identity());
  }

  private void putList(String digest, ByteString packed) {
    if (!files.contains(listName(digest))) {
      files.put(listName(digest), packed);
    }
  }

  private void put(Message record) {
    Message old =
        switch (record) {
          case RunRecord run -> runs.put(run.getQuestion().getRun(), run);
          case SnapshotRecord snapshot -> snapshots.put(snapshot.getVersion(), snapshot);
          default -> status;
        };
    if (old != null) {
      byRevision.remove(revisionOf(old));
    }
    byRevision.put(revisionOf(record), record);
    if (record instanceof ConsortiumStatus next) {
      status = next;
    } else if (record instanceof RunRecord run
        && run.getStatus() == RunRecord.Status.COMMITTED
        && run.getRequestedBy().equals(Ledger.OPERATOR)
        && !run.getQuestion().hasWindow()
        && !run.getQuestion().hasNeighborsBefore()
        && run.getRevision() > operatorsNewest.getRevision()) {
      operatorsNewest = run;
    }
  }

  /** The files depend only on the order in which records settled, so all members make the same. */
  private void archiveOldest() {
    List<Message> settled = byRevision.values().stream().filter(Records::isSettled).toList();
    for (int from = 0; from + 2 * ARCHIVED_AT_ONCE <= settled.size(); from += ARCHIVED_AT_ONCE) {
      HistoryPage.Builder page = HistoryPage.newBuilder();
      for (Message record : settled.subList(from, from + ARCHIVED_AT_ONCE)) {
        append(page.setRevision(revisionOf(record)), record);
        byRevision.remove(revisionOf(record));
      }
      page.getRunsList().forEach(run -> runs.remove(run.getQuestion().getRun()));
      page.getSnapshotsList().forEach(snapshot -> snapshots.remove(snapshot.getVersion()));
      archive.add(page.build());
    }
  }
}
