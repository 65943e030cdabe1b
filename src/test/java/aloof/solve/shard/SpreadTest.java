package aloof.solve.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Search;
import aloof.model.Unavailable;
import aloof.proto.Distances;
import aloof.proto.SearchKind;
import aloof.proto.Section;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.solve.protocol.Codec;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each section's one record is at the distance of its number, so a merged list shows who answered.
 */
class SpreadTest {
  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("all");
  private final Set<Integer> dead = new HashSet<>();
  private final Set<Integer> hung = new HashSet<>();
  private final Set<Integer> lagging = new HashSet<>();
  private final SetMultimap<Integer, Integer> callees = HashMultimap.create();

  private Spread at(int caller) {
    return new Spread(
        (node, request) -> {
          int number = Integer.parseInt(node);
          callees.put(caller, number);
          if (dead.contains(number)) {
            return CompletableFuture.failedFuture(new Unavailable("It is down."));
          }
          return hung.contains(number)
              ? new CompletableFuture<>()
              : process.fork(
                  "node",
                  () ->
                      at(number)
                          .gather(
                              request.toBuilder().clearSpan().build(),
                              request.getSpanList(),
                              0,
                              own -> answer(own, number)));
        },
        process);
  }

  private static ShardReply answer(ShardRequest request, int number) {
    List<double[]> found = List.of(new double[] {(double) number * number});
    return ShardReply.newBuilder()
        .setRecords(1)
        .setDistances(Codec.distances(found, request.getSearch().getKind().getCells() == 0))
        .build();
  }

  private ShardReply search(int sections, int first, int cells) {
    List<Section> span = new ArrayList<>();
    for (int i = 0; i < sections; i++) {
      int number = (first + i) % sections;
      var section = Section.newBuilder().setNumber(number).setLagging(lagging.contains(number));
      section.addHoldersBuilder().setNode(Integer.toString(number)).addPartitions(number);
      span.add(section.build());
    }
    var kind = SearchKind.newBuilder().setNeighbors(1000).setCells(cells).build();
    var query = new Search.Query(new double[] {0}, Double.POSITIVE_INFINITY);
    var step = ShardRequest.newBuilder().setSearch(Codec.search(List.of(query), kind)).build();
    var reply = process.fork("gateway", () -> process.join(at(-1).send(step, span)));
    assertTrue(sim.runUntil(reply::isDone, Duration.ofMinutes(1)));
    return reply.join();
  }

  private static void assertAllBut(Set<Integer> missed, int sections, ShardReply reply) {
    Distances found = reply.getDistances();
    assertEquals(
        List.copyOf(new TreeSet<>(missed)), reply.getMissedList().stream().sorted().toList());
    assertEquals(
        IntStream.range(0, sections).filter(number -> !missed.contains(number)).boxed().toList(),
        Arrays.stream(Codec.lists(found, 1, found.getUppersCount() == 0).getFirst())
            .mapToObj(square -> (int) Math.sqrt(square))
            .toList());
    assertEquals(sections - missed.size(), reply.getRecords());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 16, 17, 64, 65, 222})
  void everySectionAnswersOnceAndANodeCallsTheSameDozenWhereverTheSpanBegins(int sections) {
    for (int first = 0; first < sections; first += 13) {
      assertAllBut(Set.of(), sections, search(sections, first, 0));
    }
    assertTrue(IntStream.range(0, sections).allMatch(node -> callees.get(node).size() <= 12));
  }

  @Test
  void aDeadForkCostsOnlyItsOwnSection() {
    dead.addAll(List.of(0, 16, 17, 64, 99));
    assertAllBut(dead, 100, search(100, 0, 0));
  }

  @Test
  void aProbeGoesOnWithoutANodeThatHangs() {
    hung.add(23);
    assertAllBut(hung, 100, search(100, 0, 2));
  }

  @Test
  void onlyProbesLeaveLaggardsOut() {
    lagging.addAll(List.of(0, 4, 7));
    assertAllBut(lagging, 20, search(20, 0, 2));
    assertTrue(Collections.disjoint(lagging, callees.values()));
    assertAllBut(Set.of(), 20, search(20, 0, 0));
  }
}
