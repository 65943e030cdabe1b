package aloof.solve.local;

import aloof.index.store.IndexStore;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.bank.Machines;
import aloof.solve.proof.ProofStore;
import aloof.solve.shard.Holdings;
import aloof.solve.shard.NodeSolver;
import aloof.task.Scheduler;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A few tiny nights on some of a node's own records, inside its process. Loading and linking the
 * solver's code would otherwise cost a first run more than its work.
 */
public final class Rehearsal implements Machines {
  private static final int NODES = 5;
  private static final int NIGHTS = 3;
  private static final int ROWS_A_NODE = 2000;

  private final List<NodeSolver> nodes = new ArrayList<>();
  private final Scheduler scheduler;

  private Rehearsal(Rows rows, Scheduler scheduler) {
    this.scheduler = scheduler;
    int each = Math.min(ROWS_A_NODE, rows.count() / NODES);
    for (int node = 0; node < NODES; node++) {
      int first = node * each;
      Holdings holdings =
          (night, _, _) -> {
            BitSet dead = new BitSet();
            dead.set(0, rows.count());
            dead.clear(
                first + (int) night * each / 64, first + each - (NIGHTS - (int) night) * each / 64);
            return List.of(new LiveRows(rows, dead));
          };
      var parts =
          new NodeSolver.Parts(
              Integer.toString(node),
              holdings,
              IndexStore.inMemory(scheduler),
              ProofStore.inMemory(scheduler),
              this);
      nodes.add(new NodeSolver(parts, scheduler));
    }
  }

  /** It ends early once {@code inTheWay} holds. */
  public static void run(Rows rows, Schema schema, BooleanSupplier inTheWay, Scheduler scheduler) {
    LocalRun run =
        new LocalRun("rehearsal", schema, new Rehearsal(rows, scheduler), inTheWay, scheduler);
    for (int night = 1;
        night <= NIGHTS && rows.count() >= ROWS_A_NODE && !inTheWay.getAsBoolean();
        night++) {
      var _ =
          run.solve(
              Question.newBuilder()
                  .setRun(night)
                  .setSnapshot(night)
                  .setTop(50)
                  .setNeighbors(50)
                  .build());
    }
  }

  @Override
  public long position(long snapshot) {
    return snapshot;
  }

  @Override
  public int partitions() {
    return NODES;
  }

  @Override
  public List<String> holders(int partition) {
    return IntStream.range(0, NODES)
        .mapToObj(i -> Integer.toString((partition + i) % NODES))
        .toList();
  }

  @Override
  public boolean isUp(String node) {
    return true;
  }

  /** Through bytes, as over the network. */
  @Override
  public CompletableFuture<ShardReply> call(String node, ShardRequest request) {
    return scheduler.fork(
        "rehearsal",
        () ->
            ShardReply.parseFrom(
                bytes(
                    nodes
                        .get(Integer.parseInt(node))
                        .handle(ShardRequest.parseFrom(bytes(request))))));
  }

  /** Through a stream, since gRPC takes that encoder. */
  private static byte[] bytes(Message message) throws IOException {
    var out = new ByteArrayOutputStream(message.getSerializedSize());
    message.writeTo(out);
    return out.toByteArray();
  }
}
