package aloof.solve.node;

import aloof.index.search.Index;
import aloof.index.search.Revisits;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Question;
import aloof.proto.ShardLook;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run's work on one shard. */
public final class ShardRun {
  /** The tally of the index's time. Gateways of every version time their stand-ins by this name. */
  public static final String INDEX = "index";

  private final Question question;
  private final Schema schema;
  private final List<LiveRows> pieces;
  private final Index index;
  private final Scheduler scheduler;
  private final Search search;
  private final SerialQueue turns;
  private final Cutoff cutoff = new Cutoff();
  private final Tallies times = new Tallies();
  private boolean broken;
  private @Nullable LadderShard ladder;
  private @Nullable ClassicShard classic;

  public ShardRun(
      Question question,
      Schema schema,
      List<LiveRows> pieces,
      Index index,
      long buildNanos,
      Scheduler scheduler) {
    this.question = question;
    this.schema = schema;
    this.pieces = pieces;
    this.index = index;
    this.scheduler = scheduler;
    search = new Search(index, scheduler);
    turns = new SerialQueue(scheduler);
    times.add(INDEX, 0, 0, buildNanos);
  }

  public ShardReply handle(ShardRequest request) {
    return turns.take(
        () -> {
          // A step that failed half way may have taken records off the ladder without handing them
          // over.
          if (broken) {
            throw new Unavailable("An earlier step on this shard failed.");
          }
          broken = true;
          ShardReply reply = answer(request);
          broken = false;
          return reply;
        });
  }

  private ShardReply answer(ShardRequest request) {
    cutoff.raise(request.getCutoff());
    var reply = ShardReply.newBuilder().setRecords(index.records()).setCutoff(cutoff.toMessage());
    switch (request.getStepCase()) {
      case TAKE -> ladder().take(request.getTake(), reply);
      case PEEK -> classic().peek(request.getPeek(), reply);
      case LOOK -> look(request.getLook(), reply);
      case FETCH -> reply.setItems(Fetcher.fetch(request.getFetch(), pieces, schema));
      case FORGET, STEP_NOT_SET -> throw new IllegalArgumentException("no step");
    }
    Tallies all = new Tallies().addAll(times.list().subList(0, 1));
    all.addAll(ladder == null ? List.of() : ladder.tallies())
        .addAll(times.list().subList(1, times.list().size()));
    return reply.addAllRungs(all.list()).build();
  }

  private LadderShard ladder() {
    if (ladder == null) {
      ladder =
          new LadderShard(question, index, cutoff, Codec.batchLimit(schema.size(), 0), scheduler);
    }
    return ladder;
  }

  private ClassicShard classic() {
    if (classic == null) {
      classic = new ClassicShard(question, index, cutoff, scheduler);
    }
    return classic;
  }

  private void look(ShardLook look, ShardReply.Builder reply) {
    long start = scheduler.nanos();
    List<Search.Query> queries = Codec.queries(look);
    boolean probing = look.getCells() > 0;
    if (probing && look.getSaltsCount() == 0) {
      reply.setDistances(
          Codec.distances(
              Arrays.asList(
                  search.probe(
                      queries,
                      look.getNeighbors(),
                      new Search.Probe(look.getCells(), look.getMeasured(), look.getOwn()))),
              false));
      times.add("probes", 0, 0, scheduler.nanos() - start);
      return;
    }
    List<List<Search.Neighbor>> found = neighbors(look, queries);
    if (look.getOwn()) {
      search.remember(queries, look.getNeighbors(), found);
    }
    reply.setDistances(Codec.distances(Lists.transform(found, Search.Neighbor::squares), !probing));
    if (look.getWithNeighbors()) {
      reply.setNeighbors(
          Codec.points(
              found.stream()
                  .flatMap(List::stream)
                  .map(neighbor -> index.point(neighbor.ref()))
                  .toList()));
    }
    times.add(probing ? "probes" : "exact searches", 0, 0, scheduler.nanos() - start);
  }

  private List<List<Search.Neighbor>> neighbors(ShardLook look, List<Search.Query> queries) {
    int k = look.getNeighbors();
    if (look.hasAbsorb()) {
      return classic().absorb(look.getAbsorb(), queries, k);
    }
    if (!look.getOwn() && look.getSaltsCount() == 0) {
      return search.exact(queries, k);
    }
    Revisits revisits = new Revisits(index, queries, k, scheduler);
    return look.getCells() > 0 ? revisits.probe(look.getCells()) : revisits.exact();
  }
}
