package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.sql.MarkColumn;
import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.proto.VersionRules;
import aloof.proto.WatermarkNote;
import aloof.storage.load.BankClient;
import aloof.storage.load.BankClient.Note;
import aloof.storage.load.Offer;
import aloof.storage.load.PollGrounds;
import aloof.storage.load.Ruling;
import aloof.storage.load.VersionedLoad;
import aloof.storage.piece.Batch;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One load of a query whose rows have versions. */
final class SqlFeed implements Loader.Source {
  /** A log of deletions has versions of its own. No user's scope has a space. */
  private static final String DELETIONS = "deletion feeds";

  private static final String NOTES = "feed/1/";

  private final BankClient bank;
  private final SqlSource source;
  private final SqlSource.Feed feed;
  private final LoadOptions options;
  private final Path folder;
  private final Listener listener;
  private final String column;
  private final HashCode query;
  private final Note last;
  private final FeedAdoption adoption;
  private final VersionRules rules;
  private @Nullable FeedReading reading;
  private @Nullable TypeCheck types;

  /**
   * @param options with the column of versions
   */
  SqlFeed(BankClient bank, SqlSource source, LoadOptions options, Path folder, Listener listener) {
    this.listener = listener;
    this.bank = bank;
    this.source = source;
    this.feed = source.feed();
    this.options = options;
    this.folder = folder;
    column = Objects.requireNonNull(options.versioning().versionColumn());
    query = source.identity(column, options.delete());
    HashCode self =
        Hashing.sha256().hashString(query + " " + ColumnMap.key(options.read().idColumn()), UTF_8);
    var made =
        Objects.requireNonNull(options.versioning().rules(options.read().idColumn())).toBuilder();
    if (feed.watermark() != null) {
      made.setFeed(self.asInt() | 1).setTakeAll(feed.fromStart());
      if (options.delete()) {
        made.setScope(DELETIONS + made.getScope());
      }
    }
    last = bank.readNote(NOTES + self + made.getScope());
    adoption = new FeedAdoption(bank, query, self + made.getScope(), feed.adopt());
    adoption.addTo(made);
    rules = made.build();
  }

  static WatermarkNote parse(Note note) {
    try {
      return WatermarkNote.parseFrom(note.value().orElse(ByteString.EMPTY));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The catalog's watermark is unreadable", e);
    }
  }

  VersionRules rules() {
    return rules;
  }

  /**
   * The notes that must still stand at the commit. A watermark may fall, so of two overlapping
   * loads the one that read first must not commit last.
   */
  List<Note> basis() {
    Note earlier = adoption.earlier();
    return feed.watermark() == null ? List.of(earlier) : List.of(last, earlier);
  }

  @Override
  public long passedOver() {
    return Objects.requireNonNull(reading).unfetched();
  }

  @Override
  public long rejectedBefore(RejectSample now) {
    WatermarkNote note = parse(last);
    // A note from before 0.6.0 has only their number.
    return note.getRejectsCount() == 0
        ? note.getRejected()
        : Math.min(note.getRejected(), now.among(note.getRejectsList()));
  }

  @Override
  public Map<String, ByteString> read(Scan scan, Consumer<Batch> sink) {
    try (var table = new SqlTable(source, options.read().idColumn())) {
      MarkColumn mark = table.mark(column);
      types = new TypeCheck(mark);
      types.check(last.value().isPresent() ? last : adoption.earlier());
      BigDecimal overlap = mark.overlap(feed.overlap());
      boolean noUndo = last.value().isPresent() && bank.undosAfter(last.version()).isEmpty();
      var grounds = new PollGrounds(query.asLong(), noUndo ? parse(last).getGrounded() : 0);
      var made = new FeedReading(bank, rules, last, grounds, scan, table, mark);
      reading = made;
      // A range of such versions is no range of the column, so no query can ask for it.
      boolean unsorted = !MarkColumn.isTime(mark.kind()) && scan.readsNumbersAsTimes(table);
      if (!unsorted) {
        made.sum(feed.trustsVersions());
      }
      if (unsorted || last.value().isEmpty() || feed.fromStart() || adoption.comparesAll()) {
        made.readAll(sink);
      } else {
        // An undo may have taken back a change that had kept its version.
        boolean pairs = !options.delete() && feed.trustsVersions() && noUndo;
        made.readWanted(pairs, overlap, folder, sink).ifPresent(listener::note);
      }
      return adoption.notes(made.sawRows());
    }
  }

  @Override
  public VersionedLoad.Hearer hearer(BiConsumer<String, ByteString> notes) {
    FeedReading read = Objects.requireNonNull(reading);
    read.atEnd(note -> notes.accept(last.name(), note.toByteString()));
    return read.andThen(Objects.requireNonNull(types));
  }

  /**
   * Refuses a watermark of another type than its rows were loaded with, also under another query.
   * Its values may all have risen, which would overrule every change by hand.
   */
  private final class TypeCheck implements VersionedLoad.Hearer {
    private final MarkColumn mark;
    private final Set<Integer> checked = new HashSet<>(List.of(0, rules.getFeed()));

    TypeCheck(MarkColumn mark) {
      this.mark = mark;
    }

    void check(Note before) {
      if (!feed.fromStart() && !mark.continues(parse(before).getKind())) {
        throw new Refusal(
            "The type of '%s' has changed, and its values may have too. Cast it back in a --query. --from-start takes all rows again, over any later change in the bank. A second source needs a --version-scope of its own."
                .formatted(column));
      }
    }

    @Override
    public void hear(Offer offer, Ruling ruling) {}

    @Override
    public void met(List<Integer> feeds) {
      for (int other : feeds) {
        if (feed.watermark() != null && checked.add(other)) {
          // A feed's number begins its note's name, but for the bit that keeps it from 0.
          Stream.of(other, other & ~1)
              .flatMap(start -> bank.noteNames(NOTES + HashCode.fromInt(start)).stream())
              .forEach(name -> check(bank.readNote(name)));
        }
      }
    }
  }
}
