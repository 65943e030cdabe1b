package aloof.solve.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.BeginReply;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteTest {
  private static final double[] REACHES = {0, 1 / 32.0, 1 / 8.0, 1 / 2.0, 1};

  /** By Zipf's law, from 222 machines down to 4. The last bank is empty. */
  private static final List<BeginReply> BANKS =
      IntStream.rangeClosed(1, 51)
          .mapToObj(
              rank ->
                  BeginReply.newBuilder()
                      .setSections(222 / rank)
                      .setNeighborhood(rank > 50 ? 0 : 25_000_000L * (222 / rank))
                      .build())
          .toList();

  private static List<List<Integer>> sections(List<Route.Leg> legs) {
    return legs.stream()
        .flatMap(
            leg ->
                IntStream.range(leg.first(), leg.first() + leg.sections())
                    .mapToObj(at -> List.of(leg.bank(), at % BANKS.get(leg.bank()).getSections())))
        .toList();
  }

  @Test
  void theStretchesHoldEachForeignSectionOnce() {
    for (int source = 0; source < BANKS.size(); source++) {
      Route route = new Route(source, BANKS);
      Multiset<List<Integer>> probed = HashMultiset.create();
      for (int rung = 1; rung < REACHES.length; rung++) {
        probed.addAll(sections(route.stretch(REACHES[rung - 1], REACHES[rung])));
      }
      int own = source;
      List<Route.Leg> all =
          IntStream.range(0, 50)
              .filter(bank -> bank != own)
              .mapToObj(bank -> new Route.Leg(bank, 0, BANKS.get(bank).getSections()))
              .toList();
      assertEquals(HashMultiset.create(sections(all)), probed);
    }
  }

  @Test
  void theFirstRungsGoToFewBanksAndSpreadOverTheirMachines() {
    Multiset<List<Integer>> probed = HashMultiset.create();
    for (int source = 0; source < BANKS.size(); source++) {
      List<Route.Leg> first = new Route(source, BANKS).stretch(0, REACHES[1]);
      assertTrue(first.size() <= 2, first::toString);
      probed.addAll(sections(first));
    }
    assertTrue(probed.entrySet().stream().allMatch(section -> section.getCount() <= 6));
  }
}
