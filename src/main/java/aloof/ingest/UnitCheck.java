package aloof.ingest;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.load.Offer;
import aloof.storage.load.Ruling;
import aloof.storage.load.ValueSizes;
import aloof.storage.load.VersionedLoad;
import com.google.common.collect.Range;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses rows with a feature in other units than the bank's stored records have. A unit moves the
 * values' size and their spread by one factor, which sets it apart from a day that is merely
 * different (journal/wrong-units.md).
 */
final class UnitCheck {
  private static final int ENOUGH_VALUES = 100;
  private static final double PLAIN_FACTOR = 20;
  private static final double SUSPECT_FACTOR = 4;
  private static final double SPREAD_TOLERANCE = 6;
  private static final double SAMPLING_ERROR = 1.5;
  private static final int TILE_ROWS = 256;

  /** A file is no part of the usual range if that has this many times too few such values. */
  private static final double SCARCITY = 8;

  private static final int ENOUGH_EXPECTED = 20;

  /** One feature of a load or a file, which may be in another unit. */
  private record Suspect(String where, int feature, long nonzeros, double size, double spread) {}

  private final Schema schema;
  private final Supplier<Profile> histories;
  private @Nullable Profile history;
  private final Function<List<String>, ValueSizes> stored;
  private @Nullable ValueSizes smallSample;
  private final Listener listener;
  private final List<Suspect> inFiles = new ArrayList<>();
  private int files;

  /** The first file, which counts only once there is another. */
  private Map.@Nullable Entry<String, Profile> first;

  /**
   * @param histories reads that of all the bank's loads, any of which may be all that is left. It
   *     only decides whether {@code stored} is asked, so that an ordinary load calls no node
   * @param stored as {@link aloof.storage.load.StoredRecords#sizes}
   */
  UnitCheck(
      Schema schema,
      Supplier<Profile> histories,
      Function<List<String>, ValueSizes> stored,
      Listener listener) {
    this.schema = schema;
    this.histories = histories;
    this.stored = stored;
    this.listener = listener;
  }

  /** Without a lock, since a simulated bank must not be run under a monitor. */
  private ValueSizes smallSample() {
    if (smallSample == null) {
      smallSample = stored.apply(List.of());
    }
    return smallSample;
  }

  void check(Profile rows) {
    refuse(suspects("", rows), (_, _) -> true);
  }

  void addFile(String name, Profile rows) {
    if (++files == 1) {
      first = Map.entry(name, rows);
      return;
    }
    if (first != null) {
      inFiles.addAll(suspects(" in " + first.getKey(), first.getValue()));
      first = null;
    }
    inFiles.addAll(suspects(" in " + name, rows));
  }

  /** Reads it anew, since other loads may have committed meanwhile. */
  Profile readHistory() {
    history = histories.get();
    return history;
  }

  /** One wrong file hardly moves the whole load. */
  void checkFiles(Profile load) {
    if (files > 1) {
      refuse(inFiles, (file, bank) -> isOutOfRange(file, load, bank));
    }
  }

  /**
   * If a load is sorted or partitioned by a feature, some file rightly holds only its largest
   * values. The stored records then have about that file's share of such values too.
   */
  private boolean isOutOfRange(Suspect file, Profile load, ValueSizes bank) {
    String name = name(file);
    int exponent = Math.getExponent(file.size());
    Range<Integer> asFar =
        file.size() > bank.size(name) ? Range.atLeast(exponent) : Range.atMost(exponent + 1);
    double expected =
        bank.nonzeros(name) * (double) file.nonzeros() / load.nonzeros(file.feature());
    return expected >= ENOUGH_EXPECTED && SCARCITY * bank.nonzeros(name, asFar) < expected;
  }

  private List<Suspect> suspects(String where, Profile rows) {
    Profile loads = history == null ? readHistory() : history;
    return IntStream.range(0, schema.size())
        .filter(f -> rows.nonzeros(f) >= ENOUGH_VALUES && rows.spread(f) > 0)
        .filter(
            f ->
                loads.nonzeros(f) < ENOUGH_VALUES
                    || loads.farthestLoad(f, rows.size(f)) > SUSPECT_FACTOR)
        .mapToObj(f -> new Suspect(where, f, rows.nonzeros(f), rows.size(f), rows.spread(f)))
        .toList();
  }

  private void refuse(List<Suspect> suspects, BiPredicate<Suspect, ValueSizes> confirmed) {
    List<Suspect> left =
        suspects.stream()
            .filter(each -> isRare(name(each), smallSample()) || hasMoved(each, smallSample()))
            .toList();
    if (left.isEmpty()) {
      return;
    }
    ValueSizes bank = lookCloser(left.stream().map(this::name).distinct().toList());
    List<String> found =
        left.stream()
            .filter(
                each ->
                    !isRare(name(each), bank) && hasMoved(each, bank) && confirmed.test(each, bank))
            .map(each -> describe(each, bank))
            .toList();
    if (!found.isEmpty()) {
      throw new Refusal(
          "The values of %s than in the bank's stored records, as if in other units%s. Convert them, or give --accept-drift if they are right."
              .formatted(
                  String.join(", and of ", found.subList(0, Math.min(3, found.size()))),
                  found.size() > 3 ? ". So are " + (found.size() - 3) + " more" : ""));
    }
  }

  private ValueSizes lookCloser(List<String> names) {
    // A sample is at least about half as large as asked, unless it has all records.
    if (smallSample().records() < ValueSizes.SAMPLE / 4) {
      return smallSample();
    }
    ValueSizes bank = stored.apply(names);
    List<String> rare = names.stream().filter(name -> isRare(name, bank)).toList();
    if (!rare.isEmpty() && bank.records() >= ValueSizes.sample(names.size()) / 4) {
      listener.note(
          "Note: a sample of the stored records has too few values to check the units of "
              + ColumnMap.names(rare)
              + ".");
    }
    return bank;
  }

  private static boolean isRare(String name, ValueSizes bank) {
    return bank.nonzeros(name) < ENOUGH_VALUES;
  }

  private boolean hasMoved(Suspect rows, ValueSizes bank) {
    String name = name(rows);
    double sizes = rows.size() / bank.size(name);
    // Capped, since one wild value can make a deviation anything.
    double spreads =
        Math.min(rows.spread(), rows.size()) / Math.min(bank.spread(name), bank.size(name));
    return factor(sizes) >= PLAIN_FACTOR && factor(spreads / sizes) <= SPREAD_TOLERANCE;
  }

  private String describe(Suspect rows, ValueSizes bank) {
    double sizes = rows.size() / bank.size(name(rows));
    return "'%s'%s are about %s times %s"
        .formatted(
            name(rows), rows.where(), rounded(factor(sizes)), sizes > 1 ? "larger" : "smaller");
  }

  private String name(Suspect suspect) {
    return schema.features().get(suspect.feature()).name();
  }

  private static double factor(double ratio) {
    return Math.max(ratio, 1 / ratio);
  }

  private static String rounded(double factor) {
    double power = Math.pow(10, Math.rint(Math.log10(factor)));
    return new BigDecimal(
            factor(factor / power) < SAMPLING_ERROR ? power : factor, new MathContext(2))
        .toPlainString();
  }

  /** Checks the rows that a versioned load takes, since a feed reads all its old ones too. */
  VersionedLoad.Hearer ofTakenRows() {
    return new VersionedLoad.Hearer() {
      private final double[] tile = new double[TILE_ROWS * schema.size()];
      private Profile taken = new Profile(schema.size());
      private int rows;

      @Override
      public void begin() {
        taken = new Profile(schema.size());
        rows = 0;
      }

      @Override
      public void hear(Offer offer, Ruling ruling) {
        if (ruling == Ruling.TAKE && !offer.deletes()) {
          offer.readValues(tile, rows++ * schema.size(), schema.size());
        }
        if (rows == TILE_ROWS) {
          taken.add(tile, rows);
          rows = 0;
        }
      }

      @Override
      public void end() {
        taken.add(tile, rows);
        check(taken);
      }
    };
  }
}
