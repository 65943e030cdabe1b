package aloof.index.search;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.store.IndexStore;
import aloof.index.store.Shard;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.sim.FixedMemory;
import aloof.storage.piece.FileDisk;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One of 168 nodes, with its pieces and its index in files, and the most isolated of some records
 * of its bank's newest days. A day has arrived and one has expired since the index was built. The
 * pieces and those records stay in the folder for the next use.
 */
public final class ProfiledNode {
  private static final int BANKS = 14;
  private static final int NODES = 12;
  private static final int DAYS = 100;
  private static final int ISOLATED = 100_000;

  /** Of {@code payments}, bank 1 has an old day in wrong units. */
  private static final int BANK = Integer.getInteger("bank", 0);

  public final Index index;
  public final List<LiveRows> pieces = new ArrayList<>();

  /** The most isolated first. */
  public final List<double[]> isolated;

  private final Scheduler scheduler = new ThreadScheduler();
  private final Generator generator;
  private final int records;
  private final List<Rows> newest = new ArrayList<>();

  public ProfiledNode(Path folder, String workload, int records) throws IOException {
    this.records = records;
    generator =
        new Generator(Workload.named(workload), 1, (long) BANKS * NODES * records, BANKS, false);
    PieceStore store = new PieceStore(new FileDisk(folder.resolve("pieces")));
    if (store.names().isEmpty()) {
      scheduler.parallel(DAYS + 1, day -> storeDay(store, day));
    }
    List<LiveRows> before = new ArrayList<>();
    for (PieceName name : store.names()) {
      Piece piece = store.open(name);
      piece.checkResidence();
      var rows = new LiveRows(piece, new BitSet());
      if (name.ticket() == DAYS) {
        newest.add(piece);
      } else {
        before.add(rows);
      }
      if (name.ticket() > 0) {
        pieces.add(rows);
      }
    }
    before.sort(Comparator.comparing(piece -> piece.rows().name()));
    pieces.sort(Comparator.comparing(piece -> piece.rows().name()));
    Path files = Files.createDirectories(folder.resolve("index"));
    try (Stream<Path> old = Files.list(files)) {
      for (Path file : old.toList()) {
        Files.delete(file);
      }
    }
    // Too little heap for the index, which takes 52 bytes a record.
    var indexes = new IndexStore(new FileDisk(files), new FixedMemory(40L * records), scheduler);
    indexes.open(new Shard(List.of(0), 1, before, Generator.SCHEMA), 1, true);
    index = indexes.open(new Shard(List.of(0), 2, pieces, Generator.SCHEMA), 2, false);
    Path file = folder.resolve("isolated");
    if (!Files.exists(file)) {
      ArrayWriter out = new ArrayWriter();
      chooseIsolated().forEach(query -> out.doubles(query.point()));
      Files.write(file, out.bytes().toByteArray());
    }
    var in = new ArrayReader(ByteString.copyFrom(Files.readAllBytes(file)));
    isolated = Stream.generate(in::doubles).limit(ISOLATED).toList();
  }

  public Selection newestDay() {
    return Selection.of(
        index,
        piece -> {
          BitSet rows = new BitSet();
          rows.set(0, newest.contains(piece) ? piece.count() : 0);
          return rows;
        });
  }

  /** The node holds every twelfth row of its bank. */
  private void storeDay(PieceStore store, int day) {
    float[] row = new float[Generator.FEATURES];
    long end = (day + 1L) * records / DAYS;
    for (long next = (long) day * records / DAYS; next < end; ) {
      PieceBuilder piece = new PieceBuilder(Generator.SCHEMA, false);
      for (; next < end && !piece.full(); next++) {
        generator.fill(BANK, next * NODES, 1, row);
        piece.addId(next, null, Rows.NO_TIME);
        piece.addValues(row, 0);
      }
      try {
        store.put(List.of(piece.encode(0, day, 0)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Among a third as many records as the node holds. */
  private List<Search.Query> chooseIsolated() {
    List<Search.Query> kept = new ArrayList<>();
    int portions = 50;
    int portion = records / 3 / portions;
    for (int p = 0; p < portions; p++) {
      List<Search.Query> some =
          IntStream.range(p * portion, (p + 1) * portion)
              .parallel()
              .mapToObj(this::stranger)
              .toList();
      kept.addAll(mostIsolated(some, 2, 2 * ISOLATED / portions));
    }
    return mostIsolated(kept, 32, ISOLATED);
  }

  /** One of the newest records of the bank's other nodes. */
  private Search.Query stranger(int number) {
    float[] row = new float[Generator.FEATURES];
    generator.fill(
        BANK, (records - 1L - number / (NODES - 1)) * NODES + 1 + number % (NODES - 1), 1, row);
    return new Search.Query(
        IntStream.range(0, row.length).mapToDouble(f -> row[f]).toArray(),
        Double.POSITIVE_INFINITY);
  }

  /** A node's few nearest stand for the consortium's fifty. */
  private List<Search.Query> mostIsolated(List<Search.Query> queries, int cells, int count) {
    double[] sums =
        new Search(index, scheduler)
            .near(queries, 3, new Search.Probe(cells, false)).stream()
                .mapToDouble(near -> Arrays.stream(Search.Neighbor.squares(near)).sum())
                .toArray();
    return IntStream.range(0, sums.length)
        .boxed()
        .sorted(Comparator.comparingDouble(q -> -sums[q]))
        .limit(count)
        .map(queries::get)
        .toList();
  }
}
