package aloof.web.review;

import aloof.gateway.Gateway;
import aloof.ledger.Coverage;
import aloof.ledger.RunResult;
import aloof.ledger.StandingQuestions;
import aloof.model.Entry;
import aloof.model.Limits;
import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Explanation;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.StoredVerdict;
import aloof.web.http.Problem;
import aloof.web.review.Comparison.Line;
import aloof.web.review.Explanations.Found;
import aloof.web.review.ListedRecords.Details;
import aloof.web.run.RunFinder;
import aloof.web.state.Verdicts;
import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.helidon.http.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins a committed list with the night before, the bank's explanations and its verdicts. */
public final class Reviews {
  private static final Duration DETAILS_PATIENCE = Duration.ofSeconds(8);

  /** The rank of a record that is only on the bank's own list. */
  static final int UNRANKED = Integer.MAX_VALUE;

  /**
   * A list beside the one it is compared with. In both, the rest of the bank's own list follows the
   * shared one, and the lines' ranks count on through it.
   *
   * @param sharedLines compare the shared lists alone
   */
  record Compared(
      Key key,
      RunRecord run,
      @Nullable RunRecord previous,
      List<Line> lines,
      List<Line> sharedLines,
      double cutoff,
      Ranks ranks,
      Set<Entry> late) {
    long snapshot() {
      return run.getQuestion().getSnapshot();
    }
  }

  /**
   * All that a comparison depends on.
   *
   * @param lacks what the bank has lost of the two runs
   */
  record Key(long run, Optional<Long> previous, Pseudonyms pseudonyms, @Nullable String lacks) {}

  /** A later run can be the better baseline, so one holds for a revision of the history. */
  private record AtRevision(long run, long revision) {}

  private final Gateway gateway;
  private final RunFinder runs;
  private final Verdicts verdicts;
  private final Explanations explanations;
  private final ListedRecords records;
  private final LoadingCache<Key, Compared> compared =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(2L * Limits.MAX_TOP)
          .weigher((Key _, Compared value) -> value.lines().size())
          .expireAfterAccess(Duration.ofHours(1))
          .build(CacheLoader.from(this::compare));

  private final LoadingCache<AtRevision, Optional<RunRecord>> baselines =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(64)
          .build(CacheLoader.from(key -> baseline(run(key.run))));

  public Reviews(
      Gateway gateway,
      RunFinder runs,
      Verdicts verdicts,
      Explanations explanations,
      ListedRecords records) {
    this.records = records;
    this.gateway = gateway;
    this.runs = runs;
    this.verdicts = verdicts;
    this.explanations = explanations;
  }

  Compared of(RunRecord run, Optional<RunRecord> since) {
    Optional<RunRecord> previous =
        since.or(
            () ->
                baselines.getUnchecked(
                    new AtRevision(RunFinder.id(run), gateway.history().revision())));
    return compared.getUnchecked(
        new Key(
            RunFinder.id(run),
            previous.map(RunFinder::id),
            gateway.schema().pseudonyms(),
            lacks(Stream.concat(Stream.of(run), previous.stream()))));
  }

  /** Says which of these runs' own lists and own ids the bank has lost, if any. */
  @Nullable String lacks(Stream<RunRecord> read) {
    List<RunRecord> all = read.toList();
    return Strings.emptyToNull(
        (lostLists(all.stream().filter(gateway.ownLists()::isLost).toList())
                + " "
                + runs.lostIds(all))
            .strip());
  }

  private String lostLists(List<RunRecord> lost) {
    if (lost.isEmpty()) {
      return "";
    }
    String others = RunFinder.inWords(lost.stream().skip(1));
    return gateway.ownLists().whyMissing(lost.getFirst())
        + (others.isEmpty() ? "" : " The same holds for " + others + ".");
  }

  /** Where the bank's records stand in a run's lists. */
  Map<RecordId, Integer> ownRanks(RunRecord run) {
    Map<RecordId, Integer> ranks = new HashMap<>();
    ownList(run).forEach(entry -> ranks.put(entry.id(), UNRANKED));
    int rank = 0;
    for (Entry entry : gateway.list(run)) {
      rank++;
      if (own(entry)) {
        ranks.put(entry.id(), rank);
      }
    }
    return ranks;
  }

  private RunRecord run(long id) {
    return gateway.history().run(id).orElseThrow();
  }

  private Compared compare(Key key) {
    RunRecord run = run(key.run);
    RunRecord previous = key.previous.map(this::run).orElse(null);
    List<Entry> list = gateway.list(run);
    List<Entry> before = previous == null ? List.of() : gateway.list(previous);
    List<Entry> own = ownList(run);
    List<Entry> ownBefore = previous == null ? List.of() : ownList(previous);
    List<Line> shared = lines(run, list, before);
    return new Compared(
        key,
        run,
        previous,
        own.isEmpty() && ownBefore.isEmpty()
            ? shared
            : lines(run, joined(list, own), joined(before, ownBefore)),
        shared,
        list.isEmpty() ? 0 : list.getLast().score(),
        Ranks.of(list, before, own, ownBefore),
        Stream.concat(
                RunResult.latePlaces(run).stream().map(list::get),
                gateway.ownLists().latePlaces(run).stream()
                    .filter(place -> place < own.size())
                    .map(own::get))
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** An absent bank's records were not looked at, so they have not dropped. */
  private static List<Line> lines(RunRecord run, List<Entry> list, List<Entry> before) {
    List<String> covered = Coverage.banks(run);
    return Comparison.lines(list, before).stream()
        .filter(line -> covered.contains(line.entry().bank()))
        .toList();
  }

  private List<Entry> ownList(RunRecord run) {
    return gateway.ownLists().find(run).orElse(List.of());
  }

  private static List<Entry> joined(List<Entry> shared, List<Entry> own) {
    return Stream.concat(shared.stream(), own.stream()).distinct().toList();
  }

  Optional<RunRecord> baseline(RunRecord run) {
    return Comparison.baseline(run, earlier(run), this::cut);
  }

  List<RunRecord> night(RunRecord run) {
    return Comparison.night(run, earlier(run), this::cut);
  }

  private LongFunction<Optional<RunRecord>> earlier(RunRecord run) {
    StandingQuestion asked = StandingQuestions.series(run);
    return before -> gateway.history().committed(asked, before - 1);
  }

  long cut(RunRecord run) {
    return runs.snapshot(run).map(SnapshotRecord::getRequestedAt).orElse(run.getRequestedAt());
  }

  Found explained(Compared list, Duration patience) {
    explanations.forget(gateway.history()::isGone);
    if (retired(list)) {
      return Found.unavailable(
          "Snapshot "
              + list.snapshot()
              + (gateway.history().isGone(list.snapshot()) ? " has been retired." : " is lost."));
    }
    return explanations.ofList(
        list.run(),
        new Explanations.OwnIds(list.key().pseudonyms(), gateway.ownLists().isLost(list.run())),
        () -> ownListed(list).stream().map(Entry::id).toList(),
        patience);
  }

  /** Of the list's own records, also the dropped ones. Empty if they can't be had in time. */
  Optional<Map<RecordId, Details>> details(Compared list, Duration patience) {
    records.forget(gateway.history()::isGone);
    if (retired(list)) {
      return Optional.empty();
    }
    return records.of(
        list,
        () -> list.lines().stream().map(Line::entry).filter(this::own).map(Entry::id).toList(),
        schema(list).names(),
        patience);
  }

  /** For an answer that would be wrong without them. */
  Map<RecordId, Details> requireDetails(Compared list) {
    if (retired(list)) {
      throw new Problem(
          Status.CONFLICT_409,
          "Snapshot %d has been retired or lost, so its list has no attributes any more."
              .formatted(list.snapshot()));
    }
    return details(list, DETAILS_PATIENCE)
        .orElseThrow(
            () ->
                new Unavailable(
                    "The bank's machines have yet to give the records' attributes. Try again."));
  }

  Schema schema(Compared list) {
    return gateway.schemas().of(list.snapshot());
  }

  /** Or lost with the bank's data. A bank that has left is named as lacking what it still holds. */
  boolean retired(Compared list) {
    return gateway.history().isGone(list.snapshot())
        || (!gateway.hasLeft()
            && runs.snapshot(list.run())
                .filter(cut -> cut.getLackedByList().contains(gateway.bank()))
                .isPresent());
  }

  List<Entry> ownListed(Compared list) {
    return list.lines().stream()
        .filter(line -> line.rank() != null && own(line.entry()))
        .map(Line::entry)
        .toList();
  }

  /** Of a record that need not be on the list. */
  Map<RecordId, Details> detailsOf(Compared list, RecordId id) {
    return records.fetch(list.snapshot(), List.of(id), List.of());
  }

  /**
   * Adds the values of the first own records of these lines. Only those of the whole list's first
   * are kept, and a filter may have chosen others.
   */
  Map<RecordId, Details> withValues(Compared list, List<Line> lines, Map<RecordId, Details> kept) {
    List<RecordId> lacking =
        lines.stream()
            .map(Line::entry)
            .filter(this::own)
            .limit(Explanations.PER_LIST)
            .map(Entry::id)
            .filter(
                id ->
                    Optional.ofNullable(kept.get(id)).filter(it -> it.values() == null).isPresent())
            .toList();
    if (lacking.isEmpty()) {
      return kept;
    }
    Map<RecordId, Details> all = new HashMap<>(kept);
    all.putAll(records.fetch(list.snapshot(), lacking, schema(list).names()));
    return all;
  }

  Found lookUp(Compared list, RecordId id) {
    return explanations.lookUp(list.run().getQuestion(), id);
  }

  long verdictsVersion() {
    return verdicts.version();
  }

  boolean own(Entry entry) {
    return entry.bank().equals(gateway.bank());
  }

  /** Another bank's record may have the same id as one of ours, so the bank is checked first. */
  Optional<AnalystVerdict> verdict(Entry entry) {
    return own(entry) ? verdicts.of(entry.id()).map(AnalystVerdict::of) : Optional.empty();
  }

  Optional<String> verdictWord(Entry entry) {
    return verdicts.of(entry.id()).map(StoredVerdict::getVerdict);
  }

  List<Row.Feature> features(Compared list, Explanation explanation) {
    return Row.features(schema(list), explanation);
  }

  Row row(Compared list, Line line, Found found, Map<RecordId, Details> stored) {
    Entry entry = line.entry();
    Details details = own(entry) ? stored.get(entry.id()) : null;
    Schema ids = gateway.schema();
    Explanation explanation = own(entry) ? found.byId().get(entry.id()) : null;
    // Before the verdict, so that it never stands for a later one than the row shows.
    Long revision = own(entry) ? verdicts.revision(entry.id()) : null;
    return new Row(
        list.ranks().pooled(line.rank()),
        own(entry) ? list.ranks().inBank().get(entry.id()) : null,
        entry.bank(),
        gateway.idAtHome(entry),
        Double.isNaN(entry.score()) ? null : entry.score(),
        list.late().contains(entry) ? true : null,
        line.change(),
        list.ranks().pooledBefore(line.previousRank()),
        own(entry) ? list.ranks().inBankBefore().get(entry.id()) : null,
        explanation == null || Double.isInfinite(explanation.getOwnBankScore())
            ? null
            : explanation.getOwnBankScore(),
        explanation == null ? null : Row.drivers(features(list, explanation)),
        verdict(entry).orElse(null),
        revision,
        own(entry) && ids.pseudonyms().areOn()
            ? ids.with(Pseudonyms.NONE).format(entry.id())
            : null,
        details == null ? null : details.time(),
        details == null || details.attributes().isEmpty() ? null : details.attributes(),
        null);
  }
}
