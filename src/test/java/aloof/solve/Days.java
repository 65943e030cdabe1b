package aloof.solve;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.RowsView;
import aloof.proto.TimeWindow;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Gives a consortium in memory a workload's records night by night, with their event times. */
final class Days {
  private final MemoryConsortium consortium;
  private final Generator generator;
  private final Outskirts outskirts;
  private final SplittableRandom random = new SplittableRandom(1);
  private int night = 1;

  /** Its ids rise, so it finds one as quickly as a stored piece does. */
  private static final class Sorted extends RowsView {
    private final long[] ids;

    Sorted(MemoryRows rows) {
      super(rows);
      ids = rows.ids();
    }

    @Override
    public int find(RecordId id) {
      return Math.max(-1, Arrays.binarySearch(ids, id.asLong()));
    }

    @Override
    public void read(int from, int rows, float[] into) {
      piece.read(from, rows, into);
    }

    @Override
    public void read(int from, int rows, double[] into) {
      piece.read(from, rows, into);
    }
  }

  Days(MemoryConsortium consortium, Generator generator) {
    this(consortium, generator, null);
  }

  /** With outskirts, it gets only those. */
  Days(MemoryConsortium consortium, Generator generator, Outskirts outskirts) {
    this.outskirts = outskirts;
    this.consortium = consortium;
    this.generator = generator;
    generator.wholeBanks().parallelStream().forEach(bank -> add(bank.holdings(1)));
  }

  /** Adds a day, and drops the oldest one or else a random hundredth. */
  void next(boolean byAge) {
    night++;
    long start = generator.timeline().start(night).toEpochMilli();
    for (List<LiveRows> node : Iterables.concat(consortium.data)) {
      node.replaceAll(
          piece -> {
            BitSet dead = (BitSet) piece.dead().clone();
            int count = piece.rows().count();
            (byAge
                    ? IntStream.range(0, count).takeWhile(row -> piece.rows().time(row) < start)
                    : random.ints((long) (count / 100.0 + random.nextDouble()), 0, count))
                .forEach(dead::set);
            return new LiveRows(piece.rows(), dead);
          });
      node.removeIf(piece -> piece.count() == 0);
    }
    generator.wholeBanks().parallelStream().forEach(bank -> add(bank.arrivals(night)));
  }

  TimeWindow newest() {
    Instant end = generator.timeline().end(night);
    return TimeWindow.newBuilder()
        .setSince(end.minus(Duration.ofDays(1)).toEpochMilli())
        .setUntil(end.toEpochMilli())
        .build();
  }

  private void add(Slice.Span all) {
    List<List<LiveRows>> nodes = consortium.data.get(all.bank());
    int rows = outskirts == null ? 32_768 : (int) (8192 / outskirts.share);
    for (List<LiveRows> pieces :
        all.split(rows * nodes.size()).toList().parallelStream()
            .map(span -> deal(span, nodes.size()))
            .toList()) {
      IntStream.range(0, nodes.size())
          .filter(n -> pieces.get(n).count() > 0)
          .forEach(n -> nodes.get(n).add(pieces.get(n)));
    }
  }

  private List<LiveRows> deal(Slice.Span span, int nodes) {
    Outskirts.Part part = outskirts == null ? Outskirts.Part.of(span) : outskirts.of(span);
    float[] values = part.values();
    long[] times = part.times();
    int[] homes = new SplittableRandom(span.from()).ints(times.length, 0, nodes).toArray();
    int width = generator.schema().size();
    return IntStream.range(0, nodes)
        .mapToObj(
            node -> {
              int[] rows =
                  IntStream.range(0, homes.length).filter(row -> homes[row] == node).toArray();
              float[] own = new float[rows.length * width];
              for (int r = 0; r < rows.length; r++) {
                System.arraycopy(values, rows[r] * width, own, r * width, width);
              }
              long[] ids =
                  Arrays.stream(rows)
                      .mapToLong(row -> part.rows()[row] * generator.banks() + span.bank())
                      .toArray();
              var piece =
                  new MemoryRows(
                      "rows from " + span.from(),
                      width,
                      ids,
                      own,
                      null,
                      Arrays.stream(rows).mapToLong(row -> times[row]).toArray());
              return new LiveRows(new Sorted(piece), new BitSet());
            })
        .toList();
  }
}
