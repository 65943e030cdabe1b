package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.IdRule;
import aloof.ingest.table.Ids;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.ingest.table.Values;
import aloof.model.Limits;
import aloof.model.Pseudonyms;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.Operation;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns one block into checked records, and says what is wrong with the rest of its rows. */
final class Decoder {
  private static final Pattern RESPELLED_TIME = Pattern.compile("[-\\d]{10}T[:.\\d]+Z");
  private static final EventTimes ISO_TIMES = new EventTimes(null, ZoneOffset.UTC);

  /** Columns become rows in tiles that stay in the processor's cache. */
  private static final int TILE_VALUES = 8192;

  /**
   * What a load takes from each row. A deletion takes no features.
   *
   * @param givenSpelling the user's decimal mark, or null
   * @param fromRejects the table is a {@link RejectsFile}
   */
  record Plan(
      ColumnMap layout,
      List<Table.Column> columns,
      boolean textIds,
      Pseudonyms pseudonyms,
      boolean verbatimIds,
      IdRule idRule,
      @Nullable NumberText givenSpelling,
      boolean fromRejects,
      List<Schema.Feature> features,
      EventTimes times,
      @Nullable ChangeColumns changes) {}

  /** The {@code transformed} profile has no rows if the schema has no transforms. */
  record Decoded(
      Batch batch,
      List<Reject> rejects,
      Profile profile,
      Profile transformed,
      ColumnWarnings columnWarnings,
      CardNumbers cardNumbers,
      long work) {}

  /**
   * A bad row. Its cells are the id, features, attributes, time, version and operation, or none if
   * only its text is known.
   */
  record Reject(String place, String column, String reason, String text, List<String> cells) {}

  private final Plan plan;
  private final RowBlock block;
  private final Map<Integer, NumberText> spellings;
  private final NumberText idSpelling;
  private final int width;
  private final Pseudonyms pseudonyms;
  private final ColumnCells idCells;
  private final ColumnCells[] featureCells;
  private final @Nullable ColumnCells listCells;
  private final @Nullable ColumnCells timeCells;
  private final long[] ids;
  private final byte[][] textIds;
  private final long[] times;
  private final AttributeCells attributeCells;
  private final byte[][] attributes;
  private final @Nullable ChangeCells changes;
  private final int tileRows;
  private final double[] tile;

  /** A size up to which a value is surely within the limit after any feature's scaling. */
  private final double safeSize;

  private final List<Reject> rejects = new ArrayList<>();
  private final ColumnWarnings columnWarnings = new ColumnWarnings();

  /** The good rows' values, until one is no exact float32 and {@link #doubles} takes over. */
  private final float[] floats;

  private double @Nullable [] doubles;
  private int good;

  /** The column being read, and the item if it is a list, for the message if the cell is bad. */
  private int column;

  private int item;
  private boolean doubtsId;

  private Decoder(Plan plan, RowBlock block, Map<Integer, NumberText> spellings) {
    this.plan = plan;
    this.block = block;
    pseudonyms = plan.pseudonyms().unshared();
    this.spellings = spellings;
    ColumnMap layout = plan.layout();
    width = plan.features().size();
    idCells = block.cells(layout.id());
    // Only commas between fields make the id 12.000 a 12.
    NumberText ofIds = spelling(layout.id());
    boolean unclear = ofIds == NumberText.POINT_LIKELY && idCells.spelling() == null;
    idSpelling = unclear ? NumberText.UNKNOWN : ofIds;
    featureCells = layout.features().stream().map(block::cells).toArray(ColumnCells[]::new);
    listCells = layout.list() == ColumnMap.NONE ? null : block.cells(layout.list());
    timeCells = layout.time() == ColumnMap.NONE ? null : block.cells(layout.time());
    ids = new long[block.rows()];
    textIds = new byte[block.rows()][];
    times = new long[block.rows()];
    attributeCells = new AttributeCells(layout, block, plan.fromRejects());
    attributes = new byte[attributeCells.count() == 0 ? 0 : block.rows()][];
    changes =
        plan.changes() == null
            ? null
            : new ChangeCells(plan.changes(), block, plan.givenSpelling());
    floats = new float[block.rows() * width];
    tileRows = Math.max(32, TILE_VALUES / Math.max(1, width));
    tile = new double[tileRows * width];
    safeSize =
        Limits.MAX_VALUE
            / 2
            * Math.min(
                1, plan.features().stream().mapToDouble(Schema.Feature::scale).min().orElse(1));
  }

  private NumberText spelling(int column) {
    return hidesMark() ? NumberText.UNKNOWN : spellings.getOrDefault(column, NumberText.UNKNOWN);
  }

  /** A rejects file's separators and respelled cells prove nothing of its source's decimal mark. */
  private boolean hidesMark() {
    return plan.fromRejects() && plan.givenSpelling() == null;
  }

  static Decoded decode(Plan plan, RowBlock block, Map<Integer, NumberText> spellings) {
    var decoder = new Decoder(plan, block, spellings);
    var profile = new Profile(decoder.width);
    var transformed = new Profile(decoder.width);
    boolean transforms = plan.features().stream().anyMatch(Schema.Feature::isTransformed);
    for (int from = 0; from < block.rows(); from += decoder.tileRows) {
      int rows = decoder.readTile(from, Math.min(block.rows(), from + decoder.tileRows));
      profile.add(decoder.tile, rows);
      if (transforms) {
        decoder.transformTile(rows);
        transformed.add(decoder.tile, rows);
      }
    }
    return new Decoded(
        decoder.batch(),
        decoder.rejects,
        profile,
        transformed,
        decoder.columnWarnings,
        decoder.cardNumbers(),
        block.work());
  }

  /** Leaves the good records' values at the start of the tile, and returns their number. */
  private int readTile(int from, int to) {
    fillTile(from, to);
    int first = good;
    for (int row = from; row < to; row++) {
      int at = (row - from) * width;
      if (readRow(row, at)) {
        if (good - first < row - from) {
          System.arraycopy(tile, at, tile, (good - first) * width, width);
        }
        good++;
      }
    }
    keep(first * width, (good - first) * width);
    return changes == null ? good - first : keepStored(first, changes.operations());
  }

  /** The others have no values to profile. Returns how many rows stay in the tile. */
  private int keepStored(int first, Operation[] operations) {
    int kept = 0;
    for (int row = first; row < good; row++) {
      if (operations[row].stores()) {
        System.arraycopy(tile, (row - first) * width, tile, kept++ * width, width);
      }
    }
    return kept;
  }

  private void transformTile(int rows) {
    for (int f = 0; f < width; f++) {
      Schema.Feature feature = plan.features().get(f);
      for (int at = f, end = feature.isTransformed() ? rows * width : 0; at < end; at += width) {
        tile[at] = feature.transform().apply(tile[at]);
      }
    }
  }

  private void fillTile(int from, int to) {
    if (hidesMark()) {
      // Each cell is then read with care, and not by the mark that the block takes for proven.
      Arrays.fill(tile, Double.NaN);
      return;
    }
    if (block.columnar()) {
      for (int f = 0; f < featureCells.length; f++) {
        featureCells[f].numbers(from, to, tile, f, width);
      }
      return;
    }
    for (int row = from; row < to; row++) {
      for (int f = 0; f < featureCells.length; f++) {
        tile[(row - from) * width + f] = featureCells[f].number(row);
      }
    }
  }

  private boolean readRow(int row, int at) {
    RowBlock.Flaw flaw = block.flaw(row);
    if (flaw != null) {
      rejects.add(
          new Reject(block.place(row), flaw.column(), flaw.reason(), flaw.text(), List.of()));
      return keepBad(Operation.UNREADABLE, at);
    }
    Operation ifBad = Operation.UNREADABLE;
    try {
      item = 0;
      readId(row);
      Operation operation = Operation.STORE;
      if (changes != null) {
        ifBad = Operation.UNVERSIONED;
        column = changes.columns().version();
        changes.readVersion(row, good);
        ifBad = Operation.REJECTED;
        column = changes.columns().op();
        operation = changes.readOperation(row, good);
      }
      if (operation.stores()) {
        readRecord(row, at);
      } else {
        Arrays.fill(tile, at, at + width, 0);
      }
      if (doubtsId) {
        columnWarnings.addDoubtedId(block.place(row));
      }
      return changes == null || changes.wants(good, key());
    } catch (BadCell bad) {
      String subject = item > 0 ? "item " + item + " " : "the value ";
      String name = plan.columns().get(column).name();
      rejects.add(reject(row, name, subject + bad.reason));
      return keepBad(ifBad, at);
    }
  }

  /** Among changes a bad row keeps its place, since it bears on what its id's others mean. */
  private boolean keepBad(Operation kind, int at) {
    if (changes == null) {
      return false;
    }
    if (kind == Operation.UNREADABLE) {
      ids[good] = 0;
      textIds[good] = new byte[0];
    }
    if (kind == Operation.REJECTED) {
      // A feed that wants this row must know that it has come.
      var _ = changes.wants(good, key());
    }
    changes.mark(good, kind);
    Arrays.fill(tile, at, at + width, 0);
    return true;
  }

  /** Of the id that was just read. */
  private long key() {
    return plan.textIds() ? IdKeys.of(textIds[good]) : ids[good];
  }

  private void readId(int row) {
    column = plan.layout().id();
    if (plan.textIds()) {
      String id = Ids.text(id(row), plan.verbatimIds());
      byte[] own = Ids.bytes(id);
      if (plan.pseudonyms().areOn() && own.length > Pseudonyms.MAX_TEXT_BYTES) {
        throw new BadCell("is longer than the 47 bytes that an id may have with pseudonyms");
      }
      textIds[good] = pseudonyms.hide(own);
      plan.idRule().check(id);
      doubtsId = plan.idRule().doubts(id);
      if (!plan.verbatimIds()) {
        columnWarnings.addTextId(id);
      }
    } else {
      ids[good] = pseudonyms.hide(Ids.integer(id(row), idSpelling));
    }
  }

  private void readRecord(int row, int at) {
    if (timeCells != null) {
      column = plan.layout().time();
      Object time = timeCells.get(row);
      times[good] = millis(time);
      columnWarnings.addTime(time, times[good]);
    }
    if (listCells != null) {
      listCells.items(row, width, tile, at);
    }
    if (!allSafe(at)) {
      readWithCare(row, at);
    }
    if (attributeCells.count() > 0) {
      readAttributes(row);
    }
  }

  private void readAttributes(int row) {
    item = 0;
    for (int attribute = 0; attribute < attributeCells.count(); attribute++) {
      column = plan.layout().attributes().get(attribute);
      attributeCells.read(attribute, row);
    }
    attributes[good] = attributeCells.encoded();
  }

  private @Nullable Object id(int row) {
    Object id = idCells.get(row);
    return plan.fromRejects() && id instanceof String text ? RejectsFile.unescape(text) : id;
  }

  private boolean allSafe(int at) {
    for (int f = at; f < at + width; f++) {
      if (!(Math.abs(tile[f]) <= safeSize)) {
        return false;
      }
    }
    return true;
  }

  private void readWithCare(int row, int at) {
    if (listCells != null) {
      column = plan.layout().list();
      readList(listCells.get(row), at);
    }
    for (int f = 0; f < featureCells.length; f++) {
      if (!(Math.abs(tile[at + f]) <= safeSize)) {
        column = plan.layout().features().get(f);
        Object cell = featureCells[f].get(row);
        tile[at + f] = feature(cell, spelling(column), f);
        String currency = Values.currency(cell);
        if (currency != null) {
          columnWarnings.addCurrency(plan.columns().get(column).name(), currency);
        }
      }
    }
  }

  private void readList(@Nullable Object cell, int at) {
    List<?> list = Values.list(cell);
    if (list.size() != width) {
      throw new BadCell(
          "has " + list.size() + " items where the schema has " + width + " features");
    }
    for (int f = 0; f < width; f++) {
      item = f + 1;
      tile[at + f] = feature(list.get(f), Values.itemSpelling(cell, spelling(column)), f);
    }
  }

  private double feature(@Nullable Object cell, NumberText spelling, int f) {
    Schema.Feature feature = plan.features().get(f);
    if (Values.isEmpty(cell)) {
      if (feature.transform().allowsEmpty()) {
        return Double.NaN;
      }
      throw new BadCell("is empty and the schema has no 'missing' value for it");
    }
    double value = Values.number(cell, spelling);
    if (Double.isNaN(value) || !feature.admits(value)) {
      throw new BadCell(
          Double.isFinite(value)
              ? "is past the limit of 1e30 after scaling"
              : "is not a finite number");
    }
    return value;
  }

  /** Narrowing here spares the loader's one thread. */
  private void keep(int at, int count) {
    if (doubles == null && !narrow(at, count)) {
      doubles = new double[floats.length];
      for (int i = 0; i < at; i++) {
        doubles[i] = floats[i];
      }
    }
    if (doubles != null) {
      System.arraycopy(tile, 0, doubles, at, count);
    }
  }

  /** Without a branch, so that the compiler can use vector instructions. NaN loses nothing. */
  private boolean narrow(int at, int count) {
    long lost = 0;
    for (int i = 0; i < count; i++) {
      float narrowed = (float) tile[i];
      floats[at + i] = narrowed;
      lost |= Double.doubleToRawLongBits(narrowed) ^ Double.doubleToRawLongBits(tile[i]);
    }
    return lost == 0;
  }

  private CardNumbers cardNumbers() {
    var counted = new CardNumbers();
    // A pseudonym hides its id, and a deletion stores none.
    int rows = plan.pseudonyms().areOn() || width == 0 ? 0 : good;
    for (int row = 0; row < rows; row++) {
      if (plan.textIds()) {
        counted.add(new String(textIds[row], UTF_8));
      } else {
        counted.add(ids[row]);
      }
    }
    return counted;
  }

  private Batch batch() {
    return new Batch(
        good,
        plan.textIds() ? null : ids,
        plan.textIds() ? textIds : null,
        width == 0 || doubles != null ? null : floats,
        doubles,
        timeCells == null ? null : times,
        changes == null ? null : changes.versions(),
        changes == null ? null : changes.operations(),
        attributeCells.count() == 0 ? null : attributes);
  }

  private Reject reject(int row, String columnName, String reason) {
    List<String> texts = new ArrayList<>();
    Object id = id(row);
    String storedId = storedId(id);
    // As text, a rounded or binary id would load. So it is kept beside an empty cell.
    String refusedId = storedId != null || id instanceof String ? "" : text(id);
    texts.add(storedId != null ? storedId : id instanceof String spelled ? spelled : "");
    for (int f = 0; f < featureCells.length; f++) {
      int own = plan.layout().features().get(f);
      texts.add(unlessVersion(own, row, featureText(featureCells[f].get(row), spelling(own))));
    }
    boolean fits = true;
    if (listCells != null) {
      Object cell = listCells.get(row);
      List<?> items = cell == null ? Collections.nCopies(width, "") : Values.itemsOrNone(cell);
      NumberText spelling = Values.itemSpelling(cell, spelling(plan.layout().list()));
      fits = items.size() == width;
      if (fits) {
        items.forEach(each -> texts.add(featureText(each, spelling)));
      } else {
        texts.add(text(cell));
      }
    }
    texts.addAll(attributeCells.texts(row));
    if (timeCells != null) {
      // An empty time loads too, so a rounded one is marked instead.
      Object time = timeCells.get(row);
      texts.add(
          time instanceof Float
              ? "rounded " + time
              : unlessVersion(plan.layout().time(), row, timeText(time)));
    }
    if (changes != null) {
      texts.addAll(changes.texts(row));
    }
    return fits
        ? new Reject(block.place(row), columnName, reason, refusedId, texts)
        : new Reject(
            block.place(row), columnName, reason, refusedId + String.join(",", texts), List.of());
  }

  /** A version stays as it came, since a zone or a rounding would reorder its id's rows. */
  private String unlessVersion(int own, int row, String respelled) {
    return changes != null && changes.columns().version() == own
        ? changes.versionText(row)
        : respelled;
  }

  /**
   * An id is spelled as it would be stored, which 1.000, 101.00 or 1.0E7 is not. Null if refused.
   */
  private @Nullable String storedId(@Nullable Object id) {
    try {
      return plan.textIds()
          ? Ids.text(id, plan.verbatimIds())
          : Long.toString(Ids.integer(id, idSpelling));
    } catch (BadCell _) {
      return null;
    }
  }

  /** Respelled, so that the mended row has the very same values with the same options, or none. */
  private String featureText(@Nullable Object cell, NumberText spelling) {
    boolean unproven = spelling == NumberText.UNKNOWN || spelling == NumberText.POINT_LIKELY;
    if (unproven && cell instanceof String whole && whole.matches("-?\\d+")) {
      // Without a mark, it suits whichever --decimal is given for an unclear cell.
      return whole;
    }
    try {
      return Objects.requireNonNullElse(plan.givenSpelling(), NumberText.POINT)
          .write(Values.number(cell, spelling));
    } catch (BadCell _) {
      return text(cell);
    }
  }

  /** A time that could be read is respelled, so that it needs neither its format nor its zone. */
  private String timeText(@Nullable Object cell) {
    try {
      long millis = millis(cell);
      return millis == Batch.NO_TIME ? text(cell) : Instant.ofEpochMilli(millis).toString();
    } catch (BadCell _) {
      return text(cell);
    }
  }

  /** What {@link #timeText} wrote is read whatever the time format. */
  private long millis(@Nullable Object cell) {
    boolean respelled =
        plan.fromRejects() && cell instanceof String text && RESPELLED_TIME.matcher(text).matches();
    return (respelled ? ISO_TIMES : plan.times()).millis(cell);
  }

  /** Without its prefix, hex could load as a decimal number. */
  private static String text(@Nullable Object cell) {
    return cell instanceof byte[] bytes
        ? "0x" + HexFormat.of().formatHex(bytes)
        : Objects.toString(cell, "");
  }
}
