package aloof.sim;

import aloof.model.Schema;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The consortium that a seed builds.
 *
 * @param nodes how many machines each bank has
 * @param records about how many records each bank starts with
 * @param cap each bank's disclosure cap, if it is not the default
 */
record Plan(
    List<Integer> nodes,
    List<Integer> records,
    Schema schema,
    Shape shape,
    long layout,
    OptionalLong cap) {

  static Plan draw(Simulation sim) {
    return draw(sim, sim.pick(List.of(1, 2, 2, 3, 3, 4)));
  }

  static Plan draw(Simulation sim, int banks) {
    var random = sim.random();
    // Cell bounds matter only with thousands of records, but brute force is quadratic.
    int size = sim.pick(List.of(8, 40, 40, 150, 150, 150, 400, 400, 400, 6000)) / banks;
    boolean scaled = sim.chance(0.25);
    var features =
        IntStream.range(0, sim.pick(List.of(1, 2, 2, 3, 3, 5, 8, 17, size > 500 ? 4 : 40)))
            .mapToObj(f -> new Schema.Feature("f" + f, scaled ? random.nextDouble(0.1, 30) : 1))
            .toList();
    return new Plan(
        IntStream.range(0, banks).mapToObj(_ -> sim.pick(List.of(1, 2, 3, 3, 3, 4, 4, 5))).toList(),
        IntStream.range(0, banks)
            .mapToObj(_ -> sim.pick(List.of(0, 3, size / 2, size, size, size, size, size)))
            .toList(),
        new Schema(features, sim.chance(0.25)),
        // Only tight groups get proofs.
        sim.chance(0.2) ? Shape.NICHES : sim.pick(List.of(Shape.values())),
        random.nextLong(),
        sim.chance(0.1) ? OptionalLong.of(random.nextLong(5, 200)) : OptionalLong.empty());
  }

  @Override
  public String toString() {
    return "nodes %s, records %s, %d features of %s, cap %s"
        .formatted(nodes, records, schema.size(), shape, cap);
  }
}
