package aloof.solve.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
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
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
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
  private final Multiset<Integer> searched = HashMultiset.create();
  private IntFunction<Duration> work = _ -> Duration.ZERO;
  private final SetMultimap<Integer, Integer> callees = HashMultimap.create();

  private final Map<Integer, Spread> spreads = new HashMap<>();

  private Spread at(int node) {
    return spreads.computeIfAbsent(node, this::start);
  }

  private Spread start(int caller) {
    return new Spread(
        (node, request) -> {
          int number = Integer.parseInt(node);
          callees.put(caller, number);
          if (dead.contains(number)) {
            return CompletableFuture.failedFuture(new Unavailable("It is down."));
          }
          if (hung.contains(number)) {
            return new CompletableFuture<>();
          }
          return request.getSpanCount() == 0
              ? CompletableFuture.completedFuture(ShardReply.getDefaultInstance())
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

  private ShardReply answer(ShardRequest request, int node) {
    process.sleep(work.apply(node));
    int partition = request.getPartitions(0);
    List<Search.Query> queries = Codec.queries(request.getSearch());
    searched.add(node, queries.size());
    List<double[]> found =
        queries.stream()
            .map(query -> new double[] {query.point()[0] + (double) partition * partition})
            .toList();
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
    return search(span, 1, cells);
  }

  private ShardReply search(List<Section> span, int count, int cells) {
    var kind = SearchKind.newBuilder().setNeighbors(1000).setCells(cells).build();
    List<Search.Query> queries =
        IntStream.range(0, count)
            .mapToObj(q -> new Search.Query(new double[] {q}, Double.POSITIVE_INFINITY))
            .toList();
    var step = ShardRequest.newBuilder().setSearch(Codec.search(queries, kind)).build();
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

  private void assertTookAtMost(long millis) {
    assertTrue(sim.nanos() <= Duration.ofMillis(millis).toNanos(), sim.nanos() + " ns");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16, 64, 68})
  void aForkThatHangsCostsAProbeOnlyItsOwnSectionAndASecond(int fork) {
    hung.add(fork);
    assertAllBut(hung, 100, search(100, 0, 2));
    assertTookAtMost(1100);
    assertAllBut(hung, 100, search(100, 0, 2));
    assertTookAtMost(1150);
  }

  @Test
  void anExactSearchNamesAForkThatHangsAndCoversTheRest() {
    hung.addAll(List.of(16, 65));
    assertAllBut(hung, 100, search(100, 0, 0));
    assertTookAtMost(2500);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16, 23})
  void aProbeLeavesASlowNodeOutButNotThoseBehindIt(int slow) {
    work = node -> Duration.ofSeconds(node == slow ? 20 : 2);
    ShardReply reply = search(100, 0, 2);
    assertAllBut(Set.of(slow), 100, reply);
    assertTookAtMost(3300);
    assertTrue(reply.getWaitsOrThrow(slow) >= 3_000_000);
  }

  @Test
  void nodesThatAllComputeForLongAreWaitedFor() {
    work = node -> Duration.ofSeconds(8 + node % 3);
    assertAllBut(Set.of(), 100, search(100, 0, 2));
    assertAllBut(Set.of(), 100, search(100, 0, 0));
  }

  /** Node 0 has the partitions 0 and 1, whose second holders are the nodes 2 and 3. */
  private List<Section> helped() {
    var slow = Section.newBuilder().setLagging(true).setKept(0.6);
    slow.addHoldersBuilder().setNode("0").addPartitions(0);
    slow.addHoldersBuilder().setNode("0").addPartitions(1);
    slow.addHelpersBuilder().setNode("2").addPartitions(0);
    slow.addHelpersBuilder().setNode("3").addPartitions(1);
    var other = Section.newBuilder().setNumber(1);
    other.addHoldersBuilder().setNode("1").addPartitions(2);
    return List.of(slow.build(), other.build());
  }

  @Test
  void helpersTakeTheirShareOfAnExactSearchAndEachQueryMeetsEachRecordOnce() {
    ShardReply reply = search(helped(), 100, 0);
    List<double[]> lists = Codec.lists(reply.getDistances(), 100, true);
    IntStream.range(0, 100)
        .forEach(q -> assertArrayEquals(new double[] {q, q + 1, q + 4}, lists.get(q)));
    assertEquals(3, reply.getRecords());
    assertEquals(
        List.of(2 * 60, 100, 40, 40), IntStream.range(0, 4).mapToObj(searched::count).toList());
  }

  @Test
  void aSectionIsMissedWholeIfOneHelperFails() {
    dead.add(3);
    ShardReply reply = search(helped(), 100, 0);
    assertEquals(List.of(0), reply.getMissedList());
    assertEquals(1, reply.getRecords());
    assertEquals(100, reply.getDistances().getSquaresCount());
  }
}
