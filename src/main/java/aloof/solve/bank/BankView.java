package aloof.solve.bank;

import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Squares;
import aloof.proto.Question;
import aloof.proto.ShardFetch;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.RunScheduler;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What all of a gateway's parts know about one run. */
record BankView(
    String bank,
    Schema schema,
    int k,
    Neighborhood neighborhood,
    Machines machines,
    Shards shards,
    BankSearch search,
    Cutoff cutoff,
    RunScheduler scheduler) {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  static BankView of(
      String bank, Schema schema, Question question, Machines machines, RunScheduler scheduler) {
    int k = question.getNeighbors();
    Cutoff cutoff = new Cutoff();
    Shards shards =
        new Shards(
            question.toBuilder().setSchema(schema.toMessage()).build(),
            machines,
            cutoff,
            scheduler);
    return new BankView(
        bank,
        schema,
        k,
        Neighborhood.of(question),
        machines,
        shards,
        new BankSearch(shards, schema.size(), k),
        cutoff,
        scheduler);
  }

  /** The bank's records. A gateway that has just taken over must ask, and any answer tells. */
  long records() {
    if (!shards.counted()) {
      var _ = fetch(ShardFetch.newBuilder());
    }
    return shards.records();
  }

  /** Those of them that are in the question's window, or all if it has none. */
  long listable() {
    var _ = records();
    return shards.listable();
  }

  List<Bounded> fetch(ShardFetch.Builder fetch) {
    return shards.askAll(ShardRequest.newBuilder().setFetch(fetch)).stream()
        .flatMap(reply -> Bounded.from(reply.getItems()).stream())
        .toList();
  }

  /** Those of the records that the snapshot and the window have, without bounds. */
  List<Bounded> fetch(List<ByteString> ids) {
    return Lists.partition(ids, Codec.batchLimit(schema.size(), 0)).stream()
        .flatMap(part -> fetch(ShardFetch.newBuilder().addAllIds(part)).stream())
        .toList();
  }

  /** Which of some listable records are neighbors, and so are found by their own searches. */
  Predicate<RecordId> neighborsAmong(List<RecordId> ids) {
    if (neighborhood.holdsAll() || neighborhood.apart()) {
      return _ -> neighborhood.holdsAll();
    }
    Set<RecordId> found = new HashSet<>();
    for (List<RecordId> part : Lists.partition(ids, Codec.batchLimit(schema.size(), 0))) {
      fetch(
              ShardFetch.newBuilder()
                  .setOnlyNeighbors(true)
                  .addAllIds(Lists.transform(part, RecordId::bytes)))
          .forEach(record -> found.add(record.id()));
    }
    return found::contains;
  }

  /** Each record's nearest k squares to others, from a search for k + 1 around it. */
  List<double[]> withoutSelves(List<RecordId> ids, List<double[]> found) {
    Predicate<RecordId> findsItself = neighborsAmong(ids);
    return IntStream.range(0, ids.size())
        .mapToObj(
            r -> findsItself.test(ids.get(r)) ? Squares.withoutSelf(found.get(r)) : found.get(r))
        .map(list -> Squares.within(list, Double.POSITIVE_INFINITY, k))
        .toList();
  }

  /** About this many random listable records, or as many as fit a message. */
  List<Bounded> sample(int count, long seed) {
    double share =
        (double) Math.min(count, Codec.batchLimit(schema.size(), 0)) / Math.max(1, listable());
    return fetch(ShardFetch.newBuilder().setSeed(seed).setShare(Math.min(1, share)));
  }

  /** Takes a step for so many records, and logs how long that took. */
  void timed(String what, int records, Runnable step) {
    long began = scheduler.nanos();
    step.run();
    long millis = (scheduler.nanos() - began) / 1_000_000;
    LOG.log(
        System.Logger.Level.DEBUG,
        () -> "%s: %s for %d took %d ms".formatted(bank, what, records, millis));
  }
}
