package aloof.solve;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A run's disclosure without a cap, beside its home floor: the records whose exact score within
 * their own bank reaches the final cut-off. Arguments: a workload, its records over 14 banks and a
 * seed; or a CSV file for each bank, with a header and an id before the features.
 */
record HomeFloor(long floor, long allowed, long disclosed) {
  /** A record and its nearest squares in its own bank. */
  record Isolated(int bank, double[] point, double[] squares) {}

  static final Scheduler SCHEDULER = new ThreadScheduler();

  static MemoryConsortium generated(Workload workload, int banks, long records, long seed) {
    var generator = new Generator(workload, seed, records, banks, false);
    var consortium = new MemoryConsortium(generator.schema(), banks, 2, SCHEDULER);
    consortium.generate(generator);
    return consortium;
  }

  static HomeFloor of(MemoryConsortium consortium, int top, int k) {
    consortium.cap = Long.MAX_VALUE;
    var result = consortium.run(Question.newBuilder().setTop(top).setNeighbors(k).setCold(true));
    double cutoff = result.list().getLast().score();
    long floor =
        IntStream.range(0, consortium.data.size())
            .map(bank -> isolated(bank, index(consortium, bank), k, cutoff).size())
            .sum();
    return new HomeFloor(floor, floor + floor / 4 + top, result.disclosed());
  }

  static Index index(MemoryConsortium consortium, int bank) {
    List<LiveRows> pieces = consortium.data.get(bank).stream().flatMap(List::stream).toList();
    return Index.build(consortium.schema.scales(), pieces, SCHEDULER);
  }

  /** The records of a bank whose score at home is at least this. */
  static List<Isolated> isolated(int bank, Index index, int k, double least) {
    List<double[]> points = new ArrayList<>();
    for (var climber = new Climber(index, k, Climber.Plan.EVERY_PROBE, SCHEDULER);
        climber.rest() >= least; ) {
      for (long item : climber.climb(least, least, 1 << 16)) {
        Arrays.stream(index.refs(Ranked.number(item))).mapToObj(index::point).forEach(points::add);
      }
    }
    List<double[]> lists = nearest(index, points, k + 1);
    return IntStream.range(0, points.size())
        .mapToObj(i -> new Isolated(bank, points.get(i), Squares.withoutSelf(lists.get(i))))
        .filter(record -> Score.of(record.squares, k) >= least)
        .toList();
  }

  static List<double[]> nearest(Index index, List<double[]> points, int k) {
    return new Search(index, SCHEDULER)
            .exact(
                points.stream()
                    .map(point -> new Search.Query(point, Double.POSITIVE_INFINITY))
                    .toList(),
                k)
            .stream()
            .map(Search.Neighbor::squares)
            .toList();
  }

  private static MemoryConsortium read(String[] files) throws IOException {
    int features = Files.readAllLines(Path.of(files[0])).getFirst().split(",", -1).length - 1;
    var consortium =
        new MemoryConsortium(Schema.numbered(features, false), files.length, 1, SCHEDULER);
    for (int bank = 0; bank < files.length; bank++) {
      double[] values =
          Files.readAllLines(Path.of(files[bank])).stream()
              .skip(1)
              .flatMap(line -> Arrays.stream(line.split(",", -1)).skip(1))
              .mapToDouble(Double::parseDouble)
              .toArray();
      long[] ids = LongStream.range(0, values.length / features).toArray();
      var rows = MemoryRows.of(files[bank], features, ids, values);
      consortium.data.get(bank).getFirst().add(new LiveRows(rows, new BitSet()));
    }
    return consortium;
  }

  public static void main(String[] args) throws IOException {
    MemoryConsortium consortium =
        args[0].endsWith(".csv")
            ? read(args)
            : generated(
                Workload.named(args[0]), 14, Long.parseLong(args[1]), Long.parseLong(args[2]));
    System.out.println(of(consortium, 1000, 50));
  }
}
