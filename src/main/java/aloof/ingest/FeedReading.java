package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.sql.MarkColumn;
import aloof.ingest.sql.RangeSums;
import aloof.ingest.sql.SqlTable;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.FeedRanges;
import aloof.proto.LoadReceipt;
import aloof.proto.VersionRules;
import aloof.proto.WatermarkNote;
import aloof.storage.load.BankClient;
import aloof.storage.load.BankClient.Note;
import aloof.storage.load.Offer;
import aloof.storage.load.PollGrounds;
import aloof.storage.load.Ruling;
import aloof.storage.load.VersionedLoad;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdVersions;
import aloof.storage.piece.Version;
import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * One reading of a feed's source. Offering the bank all rows would be right, so the rest only saves
 * work: sums show which ranges have changed, a survey of those asks the bank which rows it wants,
 * and a last query fetches them. It then hears the load's rulings, for the next reading's note.
 */
final class FeedReading implements VersionedLoad.Hearer {
  /** More would not fit a note. */
  private static final int MOST_FEEDS = 4096;

  private final BankClient bank;
  private final VersionRules rules;
  private final Note last;
  private final PollGrounds grounds;
  private final Scan scan;
  private final SqlTable table;
  private final MarkColumn mark;
  private final Version present;
  private final Landmarks landmarks;

  /** Empty if the database can't sum its rows. */
  private Optional<SettledRanges> ranges = Optional.empty();

  private FeedRanges before = FeedRanges.getDefaultInstance();
  private final FeedRanges.Builder after = FeedRanges.newBuilder();
  private final Set<Integer> feeds = new TreeSet<>();
  private Version newest;

  /** The least that the note may give as the highest version. */
  private Version floor;

  private long rows;
  private boolean surveyed;
  private long unfetched;
  private long heard;
  private Consumer<WatermarkNote> noteTaker = _ -> {};

  FeedReading(
      BankClient bank,
      VersionRules rules,
      Note last,
      PollGrounds grounds,
      Scan scan,
      SqlTable table,
      MarkColumn mark) {
    this.grounds = grounds;
    this.bank = bank;
    this.rules = rules;
    this.last = last;
    this.scan = scan;
    this.table = table;
    this.mark = mark;
    present = mark.present();
    landmarks = new Landmarks(rules.getIdsAreVersions());
    newest = mark.version(mark.lowest());
    floor = newest;
    feeds.add(rules.getFeed());
  }

  /**
   * Comes before any row is read, so that a change in between shows.
   *
   * @param pairs whether only ids and versions count
   */
  void sum(boolean pairs) {
    try (Scan survey = scan.survey(pairs)) {
      survey
          .selfContainedColumns(table)
          .flatMap(columns -> table.sums(mark, columns))
          .ifPresent(this::sum);
    }
  }

  private void sum(RangeSums sums) {
    after.setMeaning(Hashing.sha256().hashString(sums.meaning() + scan.meaning(), UTF_8).asLong());
    after.setPosition(bank.loads(1).stream().mapToLong(LoadReceipt::getPosition).max().orElse(0));
    FeedRanges noted = SqlFeed.parse(last).getRanges();
    if (noted.getMeaning() == after.getMeaning()) {
      before = noted;
    }
    ranges = Optional.of(new SettledRanges(sums, mark, landmarks, before));
  }

  void readAll(Consumer<Batch> sink) {
    scan.read(table, sink.andThen(this::see));
    finish();
  }

  /**
   * Surveys the source, and fetches what the bank wants.
   *
   * @param pairs whether the survey reads only ids and versions
   * @return a note on the rows that were passed over
   */
  Optional<String> readWanted(
      boolean pairs, BigDecimal overlap, Path folder, Consumer<Batch> sink) {
    surveyed = true;
    var highest = new BigDecimal(SqlFeed.parse(last).getHighest());
    ranges.ifPresent(known -> skipSettled(known, pairs, mark.version(highest.subtract(overlap))));
    var survey = new Survey(pairs, highest, overlap, folder);
    if (!survey.run()) {
      ranges.orElseThrow().surveyAll();
      survey = new Survey(pairs, highest, overlap, folder);
      survey.run();
    }
    if (!fetch(survey, sink)) {
      throw new Unavailable(
          "The query's rows changed while they were being read; repeat the load.");
    }
    unfetched = rows + survey.rejected - scan.accepted() - scan.rejected();
    finish();
    return survey.passed.note();
  }

  private void skipSettled(SettledRanges known, boolean pairs, Version recent) {
    boolean stampsStand =
        before.getRangesCount() > 0
            && bank.restampsAfter(before.getPosition(), before.getFeedsList()).stream()
                .allMatch(load -> load.getPosition() == last.version());
    if (!stampsStand || !scan.expects(known.rows())) {
      return;
    }
    known.skipUnchanged(before);
    if (pairs) {
      known.surveyFrom(recent);
    }
    // If an id's newest row has gone, one in any other range may count now.
    if (before.getRepeatsIds() && !known.skipsAll()) {
      known.surveyAll();
    }
  }

  private void see(Batch batch) {
    Version[] versions = Objects.requireNonNull(batch.versions());
    for (int row = 0; row < batch.rows(); row++) {
      if (batch.isGood(row)) {
        rows++;
        if (ranges.isPresent()) {
          ranges.get().see(versions[row]);
        }
        if (versions[row].compareTo(present) <= 0) {
          newest = Comparators.max(newest, versions[row]);
          int at = row;
          landmarks.see(versions[row], () -> copiesId(versions[at], batch, at));
        }
      }
    }
  }

  private boolean copiesId(Version version, Batch batch, int row) {
    RecordId id =
        batch.textIds() != null
            ? new RecordId(ByteString.copyFrom(batch.textIds()[row]))
            : RecordId.of(Objects.requireNonNull(batch.ids())[row]);
    return IdVersions.copiesId(version, scan.schema(), id);
  }

  private final class Survey implements VersionedLoad.Hearer {
    private final boolean pairs;
    private final BigDecimal highest;
    private final BigDecimal overlap;
    private final Path folder;
    private final WantedRows wanted = new WantedRows();
    private final Rulings passed;
    private Version recent = present;
    private long rejected;
    private long ids;
    private boolean needsSkippedRows;

    Survey(boolean pairs, BigDecimal highest, BigDecimal overlap, Path folder) {
      this.pairs = pairs;
      this.highest = highest;
      this.overlap = overlap;
      this.folder = folder;
      passed = new Rulings(scan.schema(), rules, folder);
    }

    /** False if it has skipped rows that it needs after all. */
    boolean run() {
      Optional<SettledRanges> narrow = ranges.filter(known -> known.skippedRows() > 0);
      long skipped = narrow.map(SettledRanges::skippedRows).orElse(0L);
      rows = skipped;
      newest = mark.version(mark.lowest());
      landmarks.forget();
      var asked = rules.toBuilder();
      narrow.ifPresent(known -> asked.setSkipped(known.skipped()));
      try (Scan survey = scan.survey(pairs);
          VersionedLoad offered = bank.versioned(asked.build(), scan.schema(), false, folder)) {
        narrow.ifPresentOrElse(known -> narrow(known, survey), table::whole);
        survey.read(table, ((Consumer<Batch>) offered::add).andThen(FeedReading.this::see));
        rejected = survey.rejected();
        if (narrow.isPresent()
            && (rows + rejected != narrow.get().rows() || newest.value().compareTo(highest) < 0)) {
          return false;
        }
        // A row may have changed again within the tick that the last load read.
        recent = mark.version(highest.min(newest.value()).subtract(overlap));
        // A survey of all rows finds its own, in case an earlier release has noted an id.
        floor = mark.version(narrow.isPresent() ? highest : mark.lowest());
        offered.judge(this);
      }
      after.setRepeatsIds(ids != rows - skipped || (skipped > 0 && before.getRepeatsIds()));
      return !needsSkippedRows;
    }

    private void narrow(SettledRanges known, Scan survey) {
      table.where(known::condition);
      survey.only((_, _) -> true);
      feeds.addAll(before.getFeedsList());
      if (known.skips(mark.version(highest))) {
        newest = mark.version(highest);
      }
    }

    @Override
    public void hear(Offer offer, Ruling ruling) {
      ids++;
      needsSkippedRows |= ruling == Ruling.SKIPPED;
      boolean unsure = pairs && ruling == Ruling.SAME && !offer.deletes();
      if (ruling.stamps() || ruling.asks() || (unsure && offer.version().compareTo(recent) >= 0)) {
        wanted.add(offer.key(), offer.version());
        ranges.ifPresent(known -> known.want(offer.version()));
      } else if (ruling != Ruling.SAME) {
        passed.hear(offer, ruling);
        ranges.ifPresent(known -> known.unsettle(offer.version()));
      }
    }

    @Override
    public void met(List<Integer> stampers) {
      feeds.addAll(stampers);
    }

    @Override
    public Optional<PollGrounds> poll() {
      return Optional.of(grounds);
    }
  }

  /** False if rows have gone since the survey. */
  private boolean fetch(Survey survey, Consumer<Batch> sink) {
    WantedRows wanted = survey.wanted;
    if (wanted.tooMany()) {
      table.whole();
      scan.read(table, sink);
      return scan.accepted() + scan.rejected() >= rows + survey.rejected;
    }
    List<Range<Version>> versions = wanted.finish();
    // Nobody knows a bad row's version, so all that was surveyed is then read again.
    if (survey.rejected == 0 && (versions.isEmpty() || !scan.needsOtherRows(table))) {
      table.where(() -> mark.within(versions));
    }
    scan.only(wanted);
    scan.read(table, sink);
    return wanted.allFetched();
  }

  private void finish() {
    ranges.ifPresent(known -> known.finish(scan.rejected() == 0, table.hadOneSnapshot()));
  }

  boolean sawRows() {
    return rows > 0;
  }

  /** The good rows that the bank was not offered. */
  long unfetched() {
    return unfetched;
  }

  @Override
  public boolean followsSurvey() {
    return surveyed;
  }

  @Override
  public Optional<PollGrounds> poll() {
    return Optional.of(grounds);
  }

  @Override
  public void begin() {
    heard = 0;
  }

  @Override
  public void hear(Offer offer, Ruling ruling) {
    heard++;
    if (!ruling.stamps() && ruling != Ruling.SAME) {
      ranges.ifPresent(known -> known.unsettle(offer.version()));
    }
  }

  @Override
  public void met(List<Integer> stampers) {
    feeds.addAll(stampers);
  }

  /** Says who gets the note, once the load's rulings are heard. An empty source leaves none. */
  void atEnd(Consumer<WatermarkNote> taker) {
    noteTaker = taker;
  }

  @Override
  public void end() {
    if (sawRows()) {
      noteTaker.accept(note());
    }
  }

  private WatermarkNote note() {
    var note =
        WatermarkNote.newBuilder()
            .setKind(mark.kind())
            .setRejected(scan.rejected())
            .setGrounded(grounds.hash())
            .addAllRejects(scan.rejectSample().hashes())
            .setHighest(landmarks.highest(floor, newest).value().toPlainString());
    if (!surveyed) {
      after.setRepeatsIds(heard != rows);
    }
    if (ranges.isPresent() && feeds.size() <= MOST_FEEDS) {
      note.setRanges(ranges.get().toMessage().mergeFrom(after.build()).addAllFeeds(feeds));
    }
    return note.build();
  }
}
