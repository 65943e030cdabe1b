package aloof.solve.consortium;

import aloof.proto.Wave;
import aloof.proto.WaveReport;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * What a count has shown the banks to need of each other's candidates. See {@link Thrift}.
 *
 * @param audience the banks that are shown any
 * @param wanted the handles of those that are to be scored
 */
record Demand(IntPredicate audience, Set<Long> wanted) {
  static final Demand USUAL = new Demand(_ -> true, Set.of());

  static Demand of(Wave.Builder wave, List<WaveReport> counts) {
    return new Demand(
        wave.getCare() == Wave.Care.RECALLING && counts.stream().noneMatch(WaveReport::getDoubts)
            ? bank -> counts.get(bank).getOpen()
            : USUAL.audience,
        counts.stream()
            .flatMap(count -> count.getWantedList().stream())
            .collect(Collectors.toSet()));
  }
}
