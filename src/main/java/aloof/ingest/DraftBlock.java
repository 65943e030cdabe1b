package aloof.ingest;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.IdRule;
import aloof.ingest.table.Ids;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Values;
import aloof.model.Limits;
import aloof.storage.piece.IdKeys;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A block's whole rows, converted for a {@link SchemaDraft}. Any thread can do that. */
final class DraftBlock {
  /** Leading zeros are part of an id, and an integer would lose them. */
  private static final Pattern LEADING_ZEROS = Pattern.compile("0\\d+");

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher IN_NO_NUMBER =
      CharMatcher.forPredicate(c -> c == ':' || (Character.isLetter(c) && c < 128))
          .and(CharMatcher.noneOf("eE"))
          .precomputed();

  /** Which columns to convert. */
  record Plan(int id, IdRule idRule, Collection<Integer> plain, int list) {}

  /** One column's, or those of one item of a list. */
  static final class Cells {
    /** Not finite where a row has no number. */
    final double[] numbers;

    /** Known to be no numbers. Parsing every cell of text would take most of the time. */
    private final Set<String> words = new HashSet<>();

    int empties;
    int others;

    Cells(int rows) {
      numbers = new double[rows];
      Arrays.fill(numbers, Double.NaN);
    }

    void set(int row, @Nullable Object cell, NumberText spelling) {
      if (cell instanceof String text && (isCodeOrTime(text) || words.contains(text))) {
        others++;
      } else if (Values.isEmpty(cell)) {
        empties++;
      } else {
        try {
          numbers[row] = Values.number(cell, spelling);
        } catch (BadCell _) {
          others++;
          words.add(String.valueOf(cell));
        }
      }
    }

    private static boolean isCodeOrTime(String text) {
      return DIGIT.matchesAnyOf(text) && IN_NO_NUMBER.matchesAnyOf(text);
    }
  }

  final Map<Integer, Cells> plain = new LinkedHashMap<>();
  final List<Cells> items = new ArrayList<>();

  /** Of each row's id and numbers, so that ids which repeat don't bias a sample. */
  final long[] hashes;

  final int flawedRows;
  boolean textIds;

  /** The place of the first id that a load would doubt. */
  @Nullable String doubtedId;

  DraftBlock(Plan plan, RowBlock block, IntFunction<NumberText> spelling) {
    int[] whole = IntStream.range(0, block.rows()).filter(row -> block.flaw(row) == null).toArray();
    flawedRows = block.rows() - whole.length;
    hashes = new long[whole.length];
    readIds(plan, block, whole, spelling.apply(plan.id()));
    for (int column : plan.plain()) {
      plain.put(column, readPlain(block, column, whole, spelling.apply(column)));
    }
    if (plan.list() != ColumnMap.NONE) {
      readItems(block.cells(plan.list()), whole, spelling.apply(plan.list()));
    }
    plain.values().forEach(this::hash);
    items.forEach(this::hash);
  }

  private void readIds(Plan plan, RowBlock block, int[] whole, NumberText spelling) {
    ColumnCells ids = block.cells(plan.id());
    for (int at = 0; at < whole.length; at++) {
      Object id = ids.get(whole[at]);
      textIds = textIds || needsText(id, spelling);
      if (doubtedId == null && id instanceof String text && plan.idRule().doubts(text)) {
        doubtedId = block.place(whole[at]);
      }
      hashes[at] =
          id instanceof byte[] bytes
              ? IdKeys.of(bytes)
              : Hashing.farmHashFingerprint64().hashUnencodedChars(String.valueOf(id)).asLong();
    }
  }

  private static boolean needsText(@Nullable Object id, NumberText spelling) {
    try {
      Ids.integer(id, spelling);
      return id instanceof String text && LEADING_ZEROS.matcher(text).matches();
    } catch (BadCell _) {
      return id != null;
    }
  }

  private static Cells readPlain(RowBlock block, int column, int[] whole, NumberText spelling) {
    ColumnCells source = block.cells(column);
    double[] quick = new double[block.rows()];
    source.numbers(0, quick.length, quick, 0, 1);
    var cells = new Cells(whole.length);
    for (int at = 0; at < whole.length; at++) {
      if (Double.isNaN(quick[whole[at]])) {
        cells.set(at, source.get(whole[at]), spelling);
      } else {
        cells.numbers[at] = quick[whole[at]];
      }
    }
    return cells;
  }

  private void readItems(ColumnCells lists, int[] whole, NumberText spelling) {
    for (int at = 0; at < whole.length; at++) {
      Object cell = lists.get(whole[at]);
      List<?> list = Values.itemsOrNone(cell);
      // One past the limit, so that the schema is refused for it.
      for (int f = 0; f < Math.min(list.size(), Limits.MAX_FEATURES + 1); f++) {
        if (f == items.size()) {
          items.add(new Cells(whole.length));
        }
        items.get(f).set(at, list.get(f), Values.itemSpelling(cell, spelling));
      }
    }
  }

  /** Adds to the hashes, so that neither the columns' order nor an absent one counts. */
  private void hash(Cells cells) {
    for (int at = 0; at < hashes.length; at++) {
      if (!Double.isNaN(cells.numbers[at])) {
        hashes[at] += IdKeys.mix(Double.doubleToRawLongBits(cells.numbers[at]));
      }
    }
  }
}
