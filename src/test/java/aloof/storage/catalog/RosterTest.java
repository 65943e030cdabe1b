package aloof.storage.catalog;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.BankHealth;
import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.CatalogHead;
import aloof.proto.MachineHealth;
import aloof.proto.NodeHeartbeat;
import aloof.proto.NodeReport;
import aloof.proto.PartitionPieces;
import aloof.proto.PieceRef;
import aloof.sim.Simulation;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final Simulation sim = new Simulation(1);
  private final Roster roster = new Roster(sim.process("member"));

  private void listen(int seconds) {
    for (int second = 0; second < seconds; second++) {
      sim.runFor(ofSeconds(1));
      roster.tick();
    }
  }

  @Test
  void fourSecondsOfSilenceMeanDown() {
    listen(10);
    roster.hear("node", NodeHeartbeat.getDefaultInstance());
    listen(3);
    assertTrue(roster.isUp("node"));
    listen(1);
    assertFalse(roster.isUp("node"));
  }

  @Test
  void aLargeBanksNodesBeatLessOftenAndMayMissAsMany() {
    roster.expect(192);
    assertEquals(ofSeconds(3), Heartbeats.scaled(ofSeconds(1), 192));
    assertEquals(ofSeconds(1), Heartbeats.scaled(ofSeconds(1), 60));
    roster.hear("node", NodeHeartbeat.getDefaultInstance());
    for (int missed = 1; missed <= 4; missed++) {
      sim.runFor(ofSeconds(3));
      roster.tick();
      assertEquals(missed < 4, roster.isUp("node"));
    }
  }

  @Test
  void aMembersOwnPauseCondemnsNoOne() {
    listen(10);
    roster.hear("node", NodeHeartbeat.getDefaultInstance());
    listen(1);
    sim.runFor(ofMillis(3400));
    assertTrue(roster.isUp("node"));
    roster.tick();
    assertTrue(roster.isUp("node"));
    listen(2);
    assertFalse(roster.isUp("node"));
  }

  /** Otherwise a member's seat would be handed to the address that it has left. */
  @Test
  void aNodeThatHasMovedIsUpOnlyAtItsNewAddress() {
    roster.hear("node", NodeHeartbeat.newBuilder().setAddress("new:1").build());
    assertFalse(isUpAt("old:1"));
    assertTrue(isUpAt("new:1"));
  }

  @Test
  void aMemberWithAFullDiskIsNoMemberToSpare() {
    long room = 1L << 30;
    assertFalse(healthWith(room, 0, room, room).getSurvivable());
  }

  @Test
  void aMachineWithAFullDiskGetsNoSeat() {
    var full = MachineHealth.newBuilder().setUp(true).setStandby(true);
    full.getReportBuilder().setFreeBytes(0);
    assertFalse(Bank.canTakeOver(full.build()));
  }

  private BankHealth healthWith(long... freeBytes) {
    List<BankMachine> machines = new ArrayList<>();
    for (long free : freeBytes) {
      String name = "node-" + machines.size();
      machines.add(BankMachine.newBuilder().setName(name).setAddress(name).build());
      roster.hear(
          name,
          NodeHeartbeat.newBuilder()
              .setAddress(name)
              .setVoting(true)
              .setReport(NodeReport.newBuilder().setFreeBytes(free))
              .build());
    }
    var head =
        CatalogHead.newBuilder()
            .setRevision(1)
            .setLayout(PartitionLayouts.found(machines, 4))
            .build();
    return roster.health(
        head,
        new Placement(head.getLayout()),
        List.of(),
        Lists.transform(machines, BankMachine::getAddress).subList(0, 3));
  }

  @Test
  void aFullDiskIsNoMachineForLoads() {
    long room = 1L << 30;
    assertTrue(healthWith(room, room, room).getSurvivable());
    BankHealth oneFull = healthWith(room, 60 << 20, room);
    assertTrue(oneFull.getReady() && !oneFull.getSurvivable());
    BankHealth twoFull = healthWith(0, 60 << 20, room);
    assertFalse(twoFull.getReady());
    assertTrue(twoFull.getSummary().endsWith("loads fail. Full or failing disks: node-0, node-1."));
  }

  /** Just after a restore, the machines still say that they lack nothing of an empty bank. */
  @Test
  void aReportOfAnotherHistoryCountsNoCopy() {
    var machine = BankMachine.newBuilder().setName("node").setAddress("node").build();
    var beat = NodeHeartbeat.newBuilder().setAddress("node");
    beat.getReportBuilder().setHistory(7).addPartitionsBuilder();
    roster.hear("node", beat.build());
    var head =
        CatalogHead.newBuilder()
            .setRevision(1)
            .setLayout(PartitionLayouts.found(List.of(machine), 4));
    var placement = new Placement(head.getLayout());
    var piece = PieceRef.newBuilder().setDigest(ByteString.copyFrom(new byte[16]));
    var lists = List.of(PartitionPieces.newBuilder().addPieces(piece).build());
    assertEquals(
        1,
        roster.health(head.setHistory(7).build(), placement, lists, List.of()).getFewestCopies());
    assertEquals(
        0,
        roster.health(head.setHistory(8).build(), placement, lists, List.of()).getFewestCopies());
  }

  @Test
  void aNodeIsSlowOnlyOnceThatHasLastedAndWhileMostAreNot() {
    NodeHeartbeat slow = NodeHeartbeat.newBuilder().setSlow(true).build();
    List.of("a", "b", "c").forEach(node -> roster.hear(node, NodeHeartbeat.getDefaultInstance()));
    listen(2);
    roster.hear("a", slow);
    assertTrue(roster.isSlow("a", ofSeconds(1)));
    assertFalse(roster.isSlow("a", ofSeconds(3)));
    assertFalse(roster.isSlow("b", ofSeconds(1)));
    roster.hear("b", slow);
    assertFalse(roster.isSlow("a", ofSeconds(1)));
  }

  private boolean isUpAt(String address) {
    var layout = BankLayout.newBuilder();
    layout.addMachinesBuilder().setName("node").setAddress(address);
    return roster.machines(new Placement(layout.build()), List.of()).getFirst().getUp();
  }
}
