package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.BankHealth;
import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.CatalogHead;
import aloof.proto.NodeHeartbeat;
import aloof.sim.Simulation;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where copies go, and what a bank says of losing a rack. Each letter is one machine's rack. */
class RacksTest {
  private static BankMachine machine(int number, char rack) {
    return BankMachine.newBuilder()
        .setName("m" + number)
        .setAddress("m" + number)
        .setRack(rack == '-' ? "" : String.valueOf(rack))
        .build();
  }

  private static BankLayout found(String racks) {
    return PartitionLayouts.found(
        IntStream.range(0, racks.length()).mapToObj(m -> machine(m, racks.charAt(m))).toList(),
        BankConfig.roomToGrow(racks.length()));
  }

  private static Stream<List<BankMachine>> holders(BankLayout layout) {
    return IntStream.range(0, layout.getPartitions()).mapToObj(new Placement(layout)::holders);
  }

  private static void assertRacks(int racks, BankLayout layout) {
    holders(layout)
        .forEach(
            all -> assertEquals(racks, all.stream().map(BankMachine::getRack).distinct().count()));
  }

  private static IntSummaryStatistics shares(Stream<BankMachine> held) {
    return HashMultiset.create(held.toList()).entrySet().stream()
        .mapToInt(Multiset.Entry::getCount)
        .summaryStatistics();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "aabbcc", "abcabcabc", "aaabbc", "aabbccdd", "abc--"})
  void copiesLieInThreeRacksAndEveryMachineAnswersForAsMany(String racks) {
    BankLayout layout = found(racks);
    Placement placement = new Placement(layout);
    holders(layout)
        .forEach(
            all -> assertEquals(3, placement.domains(Lists.transform(all, BankMachine::getName))));
    if (!racks.contains("-")) {
      assertRacks(3, layout);
    }
    assertEquals(10, shares(holders(layout).map(List::getFirst)).getMax());
  }

  /** As for a loader whose bank was emptied and founded anew in mid-load. */
  @Test
  void aCopyOnAMachineThatTheLayoutLacksCountsForNothing() {
    assertEquals(1, new Placement(found("abc")).domains(List.of("m0", "m5")));
  }

  @Test
  void aLargeBankStoresEvenly() {
    BankLayout layout = found("a".repeat(70) + "b".repeat(70) + "c".repeat(70));
    assertRacks(3, layout);
    assertTrue(shares(holders(layout).flatMap(List::stream)).getMax() <= 14);
  }

  @Test
  void aBankThatGrowsTenfoldUsesEveryMachine() {
    BankLayout layout = found("abcabc");
    for (int m = 6; m < 60; m++) {
      layout = MachineAddresses.present(layout, machine(m, (char) ('a' + m % 3)));
      assertRacks(3, layout);
    }
    assertEquals(60, shares(holders(layout).map(List::getFirst)).getCount());
  }

  @Test
  void racksCanBeNamedLater() {
    BankLayout layout = found("------");
    for (int m = 0; m < 6; m++) {
      layout = MachineAddresses.present(layout, machine(m, "aabbcc".charAt(m)));
    }
    assertRacks(3, layout);
  }

  @Test
  void theCopiesOfAMachineThatIsAwayStayInItsRackWhileThatHasAnother() {
    BankLayout layout = PartitionLayouts.away(found("aabbcc"), "m0");
    assertRacks(3, layout);
    assertRacks(2, PartitionLayouts.away(layout, "m1"));
  }

  @Test
  void oneMachineIsNotMadeToHoldEverything() {
    BankLayout layout = found("aaaaabbbbbc");
    assertEquals(30, shares(holders(layout).flatMap(List::stream)).getMax());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "abcabc | is survivable",
        "aabbcc | no majority without rack a",
        "ababab | fewer than three racks",
        "abc- | m3 names no rack",
        "abcaaaabbbb | in two racks"
      })
  void healthSaysWhetherARackCanBeLost(String racks, String words) {
    BankHealth health = health(racks, _ -> {});
    assertTrue(health.getRacks().contains(words), health.getRacks());
    assertEquals(words.equals("is survivable"), health.getRackSurvivable());
  }

  @Test
  void aGatewayWithAFullDiskCanElectNobody() {
    assertFalse(
        health("abcabc", beat -> beat.getReportBuilder().setFreeBytes(0)).getRackSurvivable());
  }

  private static BankHealth health(String racks, Consumer<NodeHeartbeat.Builder> ofSecond) {
    BankLayout layout = found(racks);
    Roster roster = new Roster(new Simulation(1).process("member"));
    for (BankMachine machine : layout.getMachinesList()) {
      var beat = NodeHeartbeat.newBuilder().setAddress(machine.getAddress()).setVoting(true);
      beat.getReportBuilder().setFreeBytes(1L << 30);
      if (machine.getName().equals("m1")) {
        ofSecond.accept(beat);
      }
      roster.hear(machine.getName(), beat.build());
    }
    var head = CatalogHead.newBuilder().setRevision(1).setLayout(layout).build();
    return roster.health(head, new Placement(layout), List.of(), List.of("m0", "m1", "m2"));
  }
}
