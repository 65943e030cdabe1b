package aloof.cli.bench;

import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Checks a night's lists by a nested loop over all its records in memory. It shares no code with
 * the solver, and computes every distance exactly.
 *
 * <p>A record's loop ends once its nearest so far sum to less than the list's last score (Bay and
 * Schwabacher, KDD 2003), since more neighbors only lower that sum. So a last score that is too
 * high leaves too few records, and one that is too low leaves the true list ahead.
 */
final class PooledLists {
  /** A block fits a core's own cache. */
  private static final int BLOCK_ROWS = 1024;

  /** So many records share each pass through the memory. */
  private static final int BATCH = 64;

  private record Listed(double score, long id, String bank) {}

  private static final class Block {
    final String bank;
    final long[] ids;
    final long[] times;
    final float[][] columns;

    Block(Slice.Span span) {
      bank = Generator.bankName(span.bank());
      ids = span.ids();
      times = span.times();
      int features = span.data().schema().size();
      columns = new float[features][ids.length];
      float[] values = span.values();
      for (int at = 0; at < values.length; at++) {
        columns[at % features][at / features] = values[at];
      }
    }
  }

  private static final class Query {
    final Block home;
    final int row;
    final double[] point;

    /** Only records with an earlier time are neighbors. */
    final long before;

    /** Squared distances, ascending. */
    final double[] nearest;

    Query(Block home, int row, int neighbors, long before) {
      this.before = before;
      this.home = home;
      point = new double[home.columns.length];
      this.row = row;
      Arrays.setAll(point, f -> home.columns[f][row]);
      nearest = new double[neighbors];
      Arrays.fill(nearest, Double.POSITIVE_INFINITY);
    }

    void offer(double square) {
      int at = nearest.length - 1;
      if (square < nearest[at]) {
        for (; at > 0 && nearest[at - 1] > square; at--) {
          nearest[at] = nearest[at - 1];
        }
        nearest[at] = square;
      }
    }

    double score() {
      double sum = 0;
      for (double square : nearest) {
        sum += Math.sqrt(square);
      }
      return sum;
    }
  }

  private final int night;
  private final Supplier<List<Block>> blocks;

  PooledLists(Generator data, int night) {
    this.night = night;
    // Not yet, so that the last night's records can be freed first.
    blocks = Suppliers.memoize(() -> pool(data, night));
  }

  int night() {
    return night;
  }

  /**
   * Whether the run's JSON has the pooled list and each bank's own, with every bit of every score.
   */
  boolean confirms(JsonNode run) {
    return confirms(run, run.path("outliers"), run.path("top").asInt(), _ -> true)
        && run.path("ownLists")
            .propertyStream()
            .allMatch(
                own ->
                    confirms(
                        run, own.getValue(), run.path("perBank").asInt(), own.getKey()::equals));
  }

  private boolean confirms(JsonNode run, JsonNode list, int top, Predicate<String> banks) {
    List<Listed> listed =
        list.valueStream()
            .map(
                entry ->
                    new Listed(
                        entry.path("score").asDouble(),
                        Long.parseLong(entry.path("id").asString()),
                        entry.path("bank").asString()))
            .toList();

    double least = listed.size() < top ? 0 : listed.getLast().score();
    return reaching(least, run, banks).stream()
        .map(query -> new Listed(query.score(), query.home.ids[query.row], query.home.bank))
        .sorted(
            Comparator.comparingDouble(Listed::score)
                .reversed()
                .thenComparingLong(Listed::id)
                .thenComparing(Listed::bank))
        .limit(top)
        .toList()
        .equals(listed);
  }

  /** Some banks' records in the run's window that score at least that. */
  private List<Query> reaching(double least, JsonNode run, Predicate<String> banks) {
    long since = millis(run.path("since"), Long.MIN_VALUE);
    long until = millis(run.path("until"), Long.MAX_VALUE);
    long before = millis(run.path("neighborsBefore"), Long.MAX_VALUE);
    int neighbors = run.path("neighbors").asInt();
    List<Block> all = blocks.get();
    List<Block> first = all.subList(0, Math.min(BATCH, all.size()));
    List<Query> open =
        all.parallelStream()
            .filter(home -> banks.test(home.bank))
            .flatMap(
                home -> {
                  List<Query> own =
                      IntStream.range(0, home.ids.length)
                          .filter(row -> home.times[row] >= since && home.times[row] < until)
                          .mapToObj(row -> new Query(home, row, neighbors, before))
                          .toList();
                  return scan(scan(own, List.of(home), true, least), first, false, least).stream();
                })
            .toList();
    // The few that are left are batched anew, for ever longer stretches.
    for (int from = first.size(); from < all.size(); from *= 2) {
      List<Block> stretch = all.subList(from, Math.min(2 * from, all.size()));
      open =
          Lists.partition(open, BATCH).parallelStream()
              .flatMap(batch -> scan(batch, stretch, false, least).stream())
              .toList();
    }
    return open;
  }

  private static long millis(JsonNode time, long open) {
    return time.isString() ? Instant.parse(time.asString()).toEpochMilli() : open;
  }

  /** A record meets its own block only {@code atHome}, so that no neighbor counts twice. */
  private static List<Query> scan(
      List<Query> batch, List<Block> blocks, boolean atHome, double least) {
    if (batch.isEmpty()) {
      return batch;
    }
    List<Query> open = new ArrayList<>(batch);
    double[][] columns = new double[batch.getFirst().point.length][BLOCK_ROWS];
    double[] squares = new double[BLOCK_ROWS];
    for (int next = 0; next < blocks.size() && !open.isEmpty(); next++) {
      Block block = blocks.get(next);
      for (int f = 0; f < columns.length; f++) {
        widen(block.columns[f], columns[f]);
      }
      for (Query query : open) {
        if (query.home.equals(block) == atHome) {
          Arrays.fill(squares, 0);
          for (int f = 0; f < columns.length; f++) {
            addSquares(columns[f], query.point[f], squares);
          }
          for (int row = 0; row < block.ids.length; row++) {
            if ((!atHome || row != query.row) && block.times[row] < query.before) {
              query.offer(squares[row]);
            }
          }
        }
      }
      open.removeIf(query -> query.score() < least);
    }
    return open;
  }

  private static void widen(float[] column, double[] into) {
    for (int row = 0; row < column.length; row++) {
      into[row] = column[row];
    }
  }

  private static void addSquares(double[] column, double value, double[] squares) {
    for (int row = 0; row < BLOCK_ROWS; row++) {
      double gap = column[row] - value;
      squares[row] += gap * gap;
    }
  }

  /** Shuffled, so that a record soon meets those of every bank and day. */
  private static List<Block> pool(Generator data, int night) {
    List<Slice.Span> spans =
        new ArrayList<>(
            data.wholeBanks().stream()
                .flatMap(bank -> bank.holdings(night).split(BLOCK_ROWS))
                .toList());
    Collections.shuffle(spans, new Random(night));
    return spans.parallelStream().map(Block::new).toList();
  }
}
