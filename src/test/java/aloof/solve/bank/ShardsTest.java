package aloof.solve.bank;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.RunScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who is asked to stand in, in a bank whose nodes need a simulated minute for their own share. */
class ShardsTest {
  private static final int NODES = 8;
  private static final int PARTITIONS = 4 * NODES;
  private static final Duration A_PARTITION = ofSeconds(15);

  private final Simulation sim = new Simulation(1);
  private final List<Shards.Shard> standIns = new ArrayList<>();
  private Predicate<String> silent = _ -> false;
  private Predicate<String> stuck = _ -> false;

  /** Nodes that did their share for an earlier gateway. */
  private Predicate<String> ready = _ -> false;

  private Predicate<String> slow = _ -> false;
  private Duration standInTime = Duration.ZERO;
  private long looks;
  private boolean leads = true;

  private final class SlowMachines implements Machines {
    private final Map<String, Long> busyUntil = new HashMap<>();

    @Override
    public long position(long snapshot) {
      return snapshot;
    }

    @Override
    public int partitions() {
      return PARTITIONS;
    }

    /** Each of a node's four partitions has another second holder. */
    @Override
    public List<String> holders(int partition) {
      return IntStream.range(0, NODES)
          .map(rank -> rank == 0 ? 0 : 1 + (rank - 1 + partition / NODES) % (NODES - 1))
          .mapToObj(offset -> Integer.toString((partition + offset) % NODES))
          .toList();
    }

    @Override
    public boolean isUp(String node) {
      looks++;
      return !silent.test(node);
    }

    @Override
    public boolean isLost(String node) {
      return !isUp(node) && sim.nanos() >= standInTime.toNanos();
    }

    @Override
    public boolean isSlow(String node) {
      return slow.test(node);
    }

    @Override
    public Duration standInTime() {
      return standInTime;
    }

    @Override
    public long term() {
      return leads ? 1 : 0;
    }

    @Override
    public CompletableFuture<ShardReply> call(String node, ShardRequest request) {
      int partitions = request.getPartitionsCount();
      if (partitions == 1) {
        standIns.add(new Shards.Shard(node, request.getPartitionsList()));
      }
      long work = partitions * A_PARTITION.toNanos();

      ShardReply answer =
          ShardReply.newBuilder()
              .setRecords(partitions)
              .setIndexNanos(work)
              .addRungs(RungCount.newBuilder().setName("index"))
              .build();
      var reply = new CompletableFuture<ShardReply>();
      if (partitions > 1 && ready.test(node)) {
        reply.complete(answer);
      } else if (!stuck.test(node)) {
        long end = Math.max(sim.nanos(), busyUntil.getOrDefault(node, 0L)) + work;
        busyUntil.put(node, end);
        sim.after(Duration.ofNanos(end - sim.nanos()), () -> reply.complete(answer));
      }
      return reply;
    }
  }

  private void assertAnsweredWithin(int seconds) {
    SimProcess gateway = sim.process("gateway");
    var shards =
        new Shards(
            Question.newBuilder().setRun(1).build(),
            new SlowMachines(),
            new Cutoff(),
            new RunScheduler(gateway));
    var replies = gateway.fork("ask", () -> shards.askAll(ShardRequest.newBuilder()));
    assertTrue(sim.runUntil(replies::isDone, ofSeconds(seconds)), "stand-ins: " + standIns);
    assertEquals(PARTITIONS, shards.records());
  }

  @Test
  void silenceWhileAllAreBusyAddsNoWork() {
    sim.after(ofSeconds(4), () -> silent = node -> !node.equals("6"));
    sim.after(ofSeconds(8), () -> silent = node -> node.equals("6"));
    sim.after(ofSeconds(12), () -> silent = _ -> false);
    assertAnsweredWithin(61);
    assertEquals(List.of(), standIns);
  }

  @Test
  void aNewGatewayIsNotMisledByAnswersThatWereReady() {
    ready = node -> Integer.parseInt(node) < 5;
    sim.after(ofSeconds(10), () -> silent = node -> node.equals("6"));
    sim.after(ofSeconds(15), () -> silent = _ -> false);
    assertAnsweredWithin(61);
    assertEquals(List.of(), standIns);
  }

  @Test
  void aReplacedGatewayAsksNoStandInUntilItLeadsAgain() {
    leads = false;
    silent = node -> node.equals("0");
    sim.after(
        ofSeconds(100),
        () -> {
          assertEquals(List.of(), standIns);
          leads = true;
        });
    assertAnsweredWithin(100 + 15 + 1);
    assertEquals(4, standIns.size());
  }

  @Test
  void aDeadNodeAddsOnePartitionToFourOthers() {
    silent = node -> node.equals("0");
    assertAnsweredWithin(60 + 15 + 1);
    assertEquals(4, standIns.size());
  }

  @Test
  void aStuckNodeThatSendsHeartbeatsIsReplaced() {
    stuck = node -> node.equals("0");
    assertAnsweredWithin(3 * 60 + 15 + 1);
    assertEquals(4, standIns.size());
  }

  @Test
  void othersFetchAPartitionWhoseHoldersAreAllSilent() {
    silent = List.of("0", "1", "2")::contains;
    assertAnsweredWithin(60 + 4 * 15);
    assertEquals(12, standIns.size());
  }

  @Test
  void aSlowNodeIsNotAskedAtAll() {
    slow = node -> node.equals("0");
    stuck = slow;
    assertAnsweredWithin(60 + 15 + 1);
    assertEquals(4, standIns.size());
  }

  @Test
  void itsSecondChoicesBeginBesideTheirOwnShares() {
    slow = node -> node.equals("0");
    List<Shards.Shard> atOnce = new ArrayList<>();
    sim.after(ofSeconds(1), () -> atOnce.addAll(standIns));
    assertAnsweredWithin(60 + 15 + 1);
    assertEquals(List.of("1", "2", "3", "4"), atOnce.stream().map(Shards.Shard::node).toList());
  }

  @Test
  void aPauseThatIsShorterThanAStandInsIndexIsWaitedOut() {
    standInTime = ofSeconds(40);
    silent = node -> node.equals("0");
    ready = _ -> true;
    sim.after(ofSeconds(30), () -> silent = _ -> false);
    assertAnsweredWithin(30 + 1);
    assertEquals(List.of(), standIns);
  }

  @Test
  void aWaitLooksOnlyAtThoseWithACopy() {
    silent = node -> node.equals("0");
    assertAnsweredWithin(60 + 15 + 1);
    assertTrue(looks < 20_000, looks + " looks");
  }

  @Test
  void theHolderWithTheIndexStandsInThoughAnotherIsIdleSooner() {
    silent = node -> node.equals("0");
    ready = node -> !node.equals("1");
    standInTime = ofSeconds(40);
    assertAnsweredWithin(60 + 15 + 1);
    assertTrue(standIns.contains(new Shards.Shard("1", List.of(0))), standIns.toString());
  }
}
