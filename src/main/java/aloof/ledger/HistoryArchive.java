package aloof.ledger;

import aloof.proto.ArchivedPage;
import aloof.proto.HistoryPage;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.raft.BulkFiles;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The old runs and snapshots of a {@link History}, in bulk files. Only records that can't change
 * come here, in the order of their revisions. About 15 bytes of each stay in memory, to find its
 * file. The history's lock guards it.
 */
final class HistoryArchive {
  private final BulkFiles files;
  private final List<ArchivedPage> index = new ArrayList<>();

  /** The page that was read last. Readers mostly walk through neighboring records. */
  private HistoryPage open = HistoryPage.getDefaultInstance();

  HistoryArchive(BulkFiles files) {
    this.files = files;
  }

  /**
   * Takes records whose revisions are above those of all that it holds, unless a bank has
   * {@linkplain History#follow copied them late}.
   */
  void add(HistoryPage page) {
    var entry = ArchivedPage.newBuilder().setRevision(page.getRevision());
    Map<StandingQuestion, LongSummaryStatistics> lists = new LinkedHashMap<>();
    for (RunRecord run : page.getRunsList()) {
      entry.addKeys(hash(run.getKey()));
      if (run.getStatus() == RunRecord.Status.COMMITTED) {
        Stream.of(StandingQuestions.of(run.getQuestion()), StandingQuestions.series(run))
            .forEach(
                question ->
                    lists
                        .computeIfAbsent(question, _ -> new LongSummaryStatistics())
                        .accept(run.getQuestion().getSnapshot()));
      }
    }
    lists.forEach(
        (question, snapshots) ->
            entry
                .addListsBuilder()
                .setQuestion(question)
                .setLowestSnapshot(snapshots.getMin())
                .setHighestSnapshot(snapshots.getMax()));
    page.getSnapshotsList().forEach(snapshot -> entry.addKeys(hash(snapshot.getKey())));
    page.getRunsList().stream()
        .map(run -> run.getQuestion().getRun())
        .sorted()
        .forEach(entry::addRuns);
    page.getSnapshotsList().stream()
        .map(SnapshotRecord::getVersion)
        .sorted()
        .forEach(entry::addSnapshots);
    files.put(name(page.getRevision()), page.toByteString());
    index.add(entry.build());
  }

  List<ArchivedPage> index() {
    return index;
  }

  void restore(List<ArchivedPage> saved) {
    index.clear();
    index.addAll(saved);
    open = HistoryPage.getDefaultInstance();
  }

  Optional<RunRecord> run(long id) {
    return pages(entry -> holds(entry.getRunsList(), id))
        .flatMap(page -> page.getRunsList().stream())
        .filter(run -> run.getQuestion().getRun() == id)
        .findFirst();
  }

  Optional<SnapshotRecord> snapshot(long version) {
    return pages(entry -> holds(entry.getSnapshotsList(), version))
        .flatMap(page -> page.getSnapshotsList().stream())
        .filter(snapshot -> snapshot.getVersion() == version)
        .findFirst();
  }

  boolean hasSnapshot(long version) {
    return index.reversed().stream().anyMatch(entry -> holds(entry.getSnapshotsList(), version));
  }

  Stream<Long> runIds() {
    return index.stream().flatMap(entry -> entry.getRunsList().stream());
  }

  Stream<Long> snapshotVersions() {
    return index.stream().flatMap(entry -> entry.getSnapshotsList().stream());
  }

  /** The pages that may hold a run or a snapshot with this key. */
  Stream<HistoryPage> withKey(String key) {
    Integer hash = hash(key);
    return pages(entry -> entry.getKeysList().contains(hash));
  }

  /**
   * The runs of the pages that may hold a list for the question on a snapshot in the range, newest
   * page first. The lower end is asked anew for each page, so that a search can raise it.
   */
  Stream<RunRecord> withLists(StandingQuestion question, LongSupplier lowest, long highest) {
    return pages(
            entry ->
                entry.getListsList().stream()
                    .anyMatch(
                        lists ->
                            lists.getQuestion().equals(question)
                                && lists.getHighestSnapshot() >= lowest.getAsLong()
                                && lists.getLowestSnapshot() <= highest))
        .flatMap(page -> page.getRunsList().stream());
  }

  /** The runs of the newest page that holds a list. */
  Stream<RunRecord> lastWithLists() {
    return pages(entry -> entry.getListsCount() > 0)
        .limit(1)
        .flatMap(page -> page.getRunsList().stream());
  }

  boolean hasList(StandingQuestion question) {
    return index.stream()
        .flatMap(entry -> entry.getListsList().stream())
        .anyMatch(lists -> lists.getQuestion().equals(question));
  }

  /** The pages that end after a revision, oldest first. Each is read when its turn comes. */
  Iterable<HistoryPage> after(long revision) {
    return Iterables.transform(
        Iterables.filter(index, entry -> entry.getRevision() > revision), this::read);
  }

  /** Newest first. */
  private Stream<HistoryPage> pages(Predicate<ArchivedPage> wanted) {
    return index.reversed().stream().filter(wanted).map(this::read);
  }

  private HistoryPage read(ArchivedPage entry) {
    if (open.getRevision() != entry.getRevision()) {
      open =
          Stored.parse(HistoryPage.parser(), files.read(name(entry.getRevision())).orElseThrow());
    }
    return open;
  }

  private static boolean holds(List<Long> rising, long number) {
    return Collections.binarySearch(rising, number) >= 0;
  }

  private static int hash(String key) {
    return Hashing.crc32c().hashString(key, StandardCharsets.UTF_8).asInt();
  }

  private static String name(long revision) {
    return "page-" + revision;
  }
}
