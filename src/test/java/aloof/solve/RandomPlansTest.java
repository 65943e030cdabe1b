package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.solve.plan.Planner;
import aloof.solve.plan.Step;
import aloof.solve.protocol.Codec;
import aloof.solve.region.RegionMap;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Sets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No choice of steps, and no division into regions, changes a list. */
class RandomPlansTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(3);

  /** Takes each step never, always or at random. */
  private static final class RandomPlanner implements Planner {
    private final Random random;
    private final Map<Step, Double> chances = new EnumMap<>(Step.class);

    RandomPlanner(long seed) {
      random = new Random(seed);
      for (Step step : Step.values()) {
        chances.put(step, Math.clamp(random.nextDouble(-0.5, 1.5), 0, 1));
      }
    }

    @Override
    public boolean takes(Step step, double bound, double floor, double[] costs) {
      return random.nextDouble() < settles(step, bound, floor);
    }

    @Override
    public double settles(Step step, double bound, double floor) {
      return Objects.requireNonNull(chances.get(step));
    }

    @Override
    public void observe(Step step, double before, double after, double floor) {}
  }

  private final Set<String> reached = Sets.newConcurrentHashSet();

  @Test
  void anyPlanAndAnyRegionsGiveThePooledList() {
    for (long seed = 0; seed < 40; seed++) {
      check(seed);
    }

    for (String path :
        List.of(
            "a pull from another node",
            "own group",
            "own bank",
            "own bank, exact",
            "foreign candidates",
            "triangle")) {
      assertTrue(reached.contains(path), "Never reached: " + path);
    }
  }

  private void check(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Schema schema = Schema.numbered(new int[] {1, 2, 5, 17}[random.nextInt(4)], false);
    int nodes = new int[] {2, 3, 6, 18}[random.nextInt(4)];
    MemoryConsortium consortium =
        new MemoryConsortium(schema, new int[] {1, 2, 3, 6}[random.nextInt(4)], nodes, SCHEDULER);
    consortium.waves = false;
    consortium.cap = Long.MAX_VALUE;
    Supplier<double[]> points = SolverPropertiesTest.points(random, schema.size());
    SolverPropertiesTest.change(consortium, random, 0, 600 / nodes, points);
    int k = new int[] {1, 3, 10, 50}[random.nextInt(4)];
    List<Entry> all = SolverPropertiesTest.pooled(consortium, schema, k);
    for (int plan = 0; plan < 3 && all.size() > k; plan++) {
      shuffle(
          consortium, new Random(random.nextLong()), Stream.generate(points).limit(100).toList());
      int top = new int[] {1, 10, 100}[random.nextInt(3)];
      var result = consortium.run(Question.newBuilder().setTop(top).setNeighbors(k));
      assertEquals(all.subList(0, Math.min(top, all.size())), result.list(), "seed " + seed);
      List<RungCount> rungs = result.progress().getRungsList();
      assertEquals(
          all.size(), rungs.stream().mapToLong(RungCount::getSettled).sum(), "seed " + seed);
      rungs.stream()
          .filter(rung -> rung.getSettled() > 0)
          .forEach(rung -> reached.add(rung.getName()));
    }
  }

  /**
   * Each machine gets its own plan. The regions are one map for all, or a new one at each climb.
   */
  private void shuffle(MemoryConsortium consortium, Random random, List<double[]> places) {
    consortium.planners = () -> new RandomPlanner(random.nextLong());
    boolean gather = random.nextInt(4) > 0;
    boolean groupsFirst = random.nextBoolean();
    boolean shifting = random.nextBoolean();
    long map = random.nextLong();
    consortium.steerer =
        request -> {
          var changed = request.toBuilder();
          if (request.hasGuidance()) {
            changed
                .getGuidanceBuilder()
                .setLevel(random.nextDouble() * request.getGuidance().getFloor());
          }
          return changed.build();
        };
    consortium.meddler =
        request -> {
          var changed = request.toBuilder();
          if (request.hasClimb()) {
            List<double[]> poles =
                new Random(shifting ? random.nextLong() : map)
                    .ints(RegionMap.poles(request.getClimb().getSections()), 0, places.size())
                    .mapToObj(places::get)
                    .toList();
            changed.getClimbBuilder().setPoles(Codec.points(poles));
          } else if (request.getRelay().hasRefine()) {
            changed
                .getRelayBuilder()
                .getRefineBuilder()
                .setGather(gather)
                .setGroupsFirst(groupsFirst);
          } else if (request.hasPull()
              && request.getPull().getRegion() != request.getPartitions(0)) {
            reached.add("a pull from another node");
          }
          return changed.build();
        };
  }
}
