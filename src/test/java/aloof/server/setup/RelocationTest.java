package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.ClusterConfig;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.proto.Seating;
import aloof.raft.membership.Handovers;
import aloof.raft.membership.Member;
import aloof.raft.membership.Seats;
import aloof.rpc.CopyId;
import aloof.rpc.Pem;
import aloof.server.process.Configs;
import aloof.server.process.ProcessContext;
import aloof.server.setup.ConsortiumPlan.Machine;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands that add, move and relocate machines leave in a site's folder. */
class RelocationTest {
  private static final String HUB = "c1 coordinator\nc2 coordinator\nc3 coordinator\n";
  private static final String HOSTS = HUB + "n1 north\nn2 north\nn3 north\nn4 north\ns1 south\n";

  @TempDir Path temp;
  private FolderPaths layout;

  @BeforeEach
  void setUp() throws IOException {
    layout = new FolderPaths(temp.resolve("trial"));
    new Setup(layout.dir()).writeAllSites(plan(HOSTS));
  }

  private ConsortiumPlan plan(String hosts) throws IOException {
    List<Machine> lines = HostsFile.read(Files.writeString(temp.resolve("hosts"), hosts));
    return new ConsortiumPlan(Schema.numbered(1, false), lines, false, OptionalLong.empty(), false);
  }

  private void setUpAgain(String hosts) throws IOException {
    new Setup(layout.dir()).write(plan(hosts), List.of());
  }

  private void relocate(String site, String hosts) throws IOException {
    new Relocation(layout.dir(), site).to(plan(hosts).machines());
  }

  private static String north(String which, String host) {
    return HOSTS.replaceAll("n(" + which + ") ", host + "$1 ");
  }

  private ProcessConfig config(String name) {
    return Configs.read(layout.config(name), ProcessConfig.getDefaultInstance());
  }

  private ClusterConfig cluster() {
    return ClusterFolder.readConfig(layout);
  }

  private Map<String, String> addresses(String site) {
    Map<String, String> byName = new LinkedHashMap<>();
    ProcessList.peers(cluster(), site)
        .forEach(peer -> byName.put(peer.getName(), peer.getAddress()));
    return byName;
  }

  /** What a machine makes of the seating in its data folder. */
  private Seating start(String name, Seating stored) {
    return new Seats(ProcessContext.site(config(name)), stored, _ -> true).current();
  }

  private Seating founded(String name) {
    return start(name, Seating.getDefaultInstance()).toBuilder().setFounding(1).build();
  }

  private Map<Path, String> files() throws IOException {
    Map<Path, String> files = new TreeMap<>();
    try (Stream<Path> all = Files.walk(layout.dir())) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        files.put(file, Files.readString(file));
      }
    }
    return files;
  }

  private void refused(String reason, Executable command) throws IOException {
    Map<Path, String> before = files();
    String message = assertThrows(Refusal.class, command).getMessage();
    assertTrue(message.contains(reason), message);
    assertEquals(before, files());
  }

  @Test
  void aChangedLineIsRefusedWithTheCommandThatMovesIt() throws IOException {
    refused("--bank north --move north-node-03 --to m3:7400", () -> setUpAgain(north("3", "m")));
    refused("aloof relocate", () -> setUpAgain(north("[1-4]", "m")));
    refused("--move coordinator-1 --to c4:7400", () -> setUpAgain(HOSTS.replace("c1 ", "c4 ")));
  }

  @Test
  void wrongHostsThatArePutRightLineByLineChangeNothing() throws IOException {
    Map<Path, String> before = files();
    for (String wrong : List.of("1", "[12]", "[1-3]", "[1-4]", "[23]", "3")) {
      refused("moves no machine", () -> setUpAgain(north(wrong, "wrong")));
    }
    setUpAgain(HOSTS);
    setUpAgain(HOSTS.replace("n2 north\n", ""));
    assertEquals(before, files());
  }

  @Test
  void theHoldersKeepTheirSeatsAndALeftOutOneGetsASuccessor() throws IOException {
    Seating stored =
        Handovers.next(founded("north-node-01"), 2, new Member("north-node-04", "n4:7400"));
    for (String host : List.of("m", "o", "n")) {
      relocate("north", north("[1-4]", host));
      assertEquals(
          List.of(host + "1:7400", host + "2:7400", host + "4:7400"),
          Seats.addresses(start("north-node-01", stored)));
    }
    relocate("north", HOSTS.replace("n2 north\n", ""));
    assertEquals(
        List.of("n1:7400", "n3:7400", "n4:7400"), Seats.addresses(start("north-node-01", stored)));
    assertFalse(Files.exists(layout.config("north-node-02")));
    assertFalse(files().values().stream().anyMatch(text -> text.contains("n2:")));
  }

  @Test
  void onceTheLogHasTheAddressesNoConfigChangesThem() throws IOException {
    relocate("north", north("[1-4]", "m"));
    Seating stored = founded("north-node-01");
    new AddressBook(layout.dir()).move("north-node-02", Machine.at("north", "typo:7400"));
    assertEquals(stored, start("north-node-01", stored));
    Seating onOldHost = Handovers.next(stored, 1, new Member("north-node-05", "n2:7400"));
    assertEquals(onOldHost, start("north-node-01", onOldHost));
  }

  @Test
  void thePageFollowsAMachineToAnotherPort() throws IOException {
    new AddressBook(layout.dir()).move("north-node-01", Machine.at("north", "m1:8000"));
    assertEquals(8002, config("north-node-01").getHttps().getPort());
    relocate("north", HOSTS.replace("n1 ", "o1:9000 "));
    assertEquals(9002, config("north-node-01").getHttps().getPort());
  }

  @Test
  void fewerNewHostsMustSayWhichMachinesTheyAre() throws IOException {
    Seating stored = founded("north-node-01");
    refused("name=north-node-01", () -> relocate("north", "spare north"));
    refused("never a machine", () -> relocate("north", "spare north name=south-node-01"));
    refused("Raft members", () -> relocate("north", "n4 north"));
    refused("no line", () -> relocate("north", HUB));
    refused("not 2", () -> relocate("", "c1 coordinator\nc2 coordinator"));
    relocate("north", "spare north name=north-node-02");
    assertEquals(Map.of("north-node-02", "spare:7400"), addresses("north"));
    refused("start it empty and restore", () -> start("north-node-02", stored));
  }

  @Test
  void linesThatSetupMayHaveReorderedMustSayWhichMachinesTheyAre() throws IOException {
    String racked = "n1 north rack=a\nn2 north rack=a\nn3 north rack=b\nn4 north rack=c\n";
    layout = new FolderPaths(temp.resolve("racked"));
    new Setup(layout.dir()).writeAllSites(plan(HUB + racked));
    String moved = racked.replaceAll("n(\\d) ", "m$1 ");
    refused("name=north-node-04 for n2:7400", () -> relocate("north", moved));
    relocate("north", racked.replace("n2 ", "m2 "));
    assertEquals("m2:7400", config("north-node-04").getAddress());
  }

  @Test
  void aRackThatOnlyAConfigHasIsNotDropped() throws IOException {
    String name = "north-node-02";
    Configs.write(layout.config(name), config(name).toBuilder().setRack("b").build());
    refused("rack=b", () -> relocate("north", HOSTS));
    relocate("north", HOSTS.replace("n2 north", "n2 north rack=b"));
    assertEquals("b", config(name).getRack());
    relocate("north", HOSTS);
    assertEquals("", config(name).getRack());
  }

  @Test
  void aForgottenNameComesBackOnlyIfALineNamesIt() throws IOException {
    String three = HOSTS.replace("n4 north\n", "");
    relocate("north", three);
    setUpAgain(three + "n5 north\n");
    assertEquals("n5:7400", addresses("north").get("north-node-05"));
    String key = Files.readString(layout.process("north-node-04").key());
    relocate("north", three + "n5 north\nm4 north name=north-node-04\n");
    assertEquals("m4:7400", config("north-node-04").getAddress());
    assertEquals(key, Files.readString(layout.process("north-node-04").key()));
  }

  @Test
  void aLedgerGoesToOneCoordinatorAndBackToThreeWithTheFoldersBanks() throws IOException {
    relocate("", "hub coordinator name=coordinator-1");
    assertEquals(1, config("north-node-01").getCoordinatorsCount());
    Seating alone = founded("coordinator-1");
    relocate("", HUB);
    assertEquals(
        List.of("c1:7400", "c2:7400", "c3:7400"), Seats.addresses(start("coordinator-1", alone)));
    assertEquals(
        config("coordinator-1").getMembersList(), config("north-node-01").getCoordinatorsList());
    assertEquals(config("coordinator-1").getCopy(), config("north-node-01").getLedgerCopy());
  }

  @Test
  void aRelocationThatIsRepeatedAfterAFailureEndsInOneCopy() throws IOException {
    Path last = layout.config("north-node-04");
    String sound = Files.readString(last);
    Files.writeString(last, sound + "typo\n");
    assertThrows(Refusal.class, () -> relocate("north", north("[1-4]", "m")));
    Files.writeString(last, sound);
    relocate("north", north("[1-4]", "m"));
    assertAgree(addresses("north"), Set.of(CopyId.FIRST, Configs.copy(cluster(), "north")));
  }

  @Test
  void aSiteThatRelease4PutAtAnotherPlaceKeepsItsSeatsAndCanMoveOn() throws IOException {
    for (String name : addresses("north").keySet()) {
      Configs.write(
          layout.config(name),
          config(name).toBuilder().clearCopy().setPlace(77).setMoves(2).build());
    }
    // That release wrote its place into the seating's file, under the number that the copy has now.
    Seating stored =
        Handovers.next(founded("north-node-01"), 2, new Member("north-node-04", "later:7400"));
    assertEquals(77, stored.getCopy());
    assertEquals(stored, start("north-node-01", stored));
    relocate("north", north("[1-4]", "m"));
    assertEquals("m4:7400", Seats.addresses(start("north-node-01", stored)).getLast());
    assertAgree(addresses("north"), Set.of(new CopyId(77)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void afterAnyCommandsAllMachinesAgreeOnTheirGroup(long seed) throws IOException {
    Random random = new Random(seed);
    Map<String, String> expected = addresses("north");
    Set<String> usedNames = new HashSet<>(expected.keySet());
    Set<CopyId> copies = new HashSet<>(Set.of(CopyId.FIRST));
    Seating stored = founded("north-node-01");
    for (int step = 0; step < 25; step++) {
      List<String> names = new ArrayList<>(expected.keySet());
      Collections.shuffle(names, random);
      String any = names.getFirst();
      String host = "h" + step + ":7400";
      List<String> lines = new ArrayList<>();
      switch (random.nextInt(5)) {
        case 0 -> {
          names.forEach(
              name -> lines.add((name.equals(any) ? host : expected.get(name)) + " north"));
          refused("--move " + any, () -> setUpAgain(HUB + String.join("\n", lines)));
        }
        case 1 -> {
          names.forEach(name -> lines.add(expected.get(name) + " north"));
          lines.add(random.nextInt(lines.size() + 1), host + " north");
          setUpAgain(HUB + String.join("\n", lines));
          expectNew(host, expected, usedNames);
        }
        case 2 -> {
          new Setup(layout.dir()).add(Machine.at("north", host));
          expectNew(host, expected, usedNames);
        }
        case 3 -> {
          new AddressBook(layout.dir()).move(any, Machine.at("north", host));
          expected.put(any, host);
          int seat = Iterables.indexOf(stored.getHoldersList(), h -> h.getName().equals(any));
          stored = Handovers.next(stored, Math.max(0, seat), new Member(any, host));
        }
        default -> {
          names.remove(Iterables.get(expected.keySet(), random.nextInt(3)));
          names.stream().limit(random.nextInt(names.size() - 1)).forEach(expected::remove);
          expected.replaceAll((name, at) -> random.nextBoolean() ? at : name + host);
          expected.forEach((name, at) -> lines.add(at + " north name=" + name));
          Collections.shuffle(lines, random);
          relocate("north", String.join("\n", lines));
          assertTrue(copies.add(Configs.copy(cluster(), "north")));
        }
      }
      assertAgree(expected, copies);
      Seating agreed = start(Iterables.getLast(expected.keySet()), stored);
      for (String name : expected.keySet()) {
        assertEquals(agreed, start(name, stored));
        assertTrue(Seats.named(name, stored).isEmpty() || Seats.named(name, agreed).isPresent());
      }
      assertEquals(3, Set.copyOf(Seats.addresses(agreed)).size());
      agreed.getHoldersList().forEach(h -> assertEquals(expected.get(h.getName()), h.getAddress()));
      stored = agreed;
    }
  }

  private void expectNew(String host, Map<String, String> expected, Set<String> usedNames) {
    String name = Iterables.getLast(addresses("north").keySet());
    assertTrue(usedNames.add(name), name);
    expected.put(name, host);
  }

  /** Each config has these addresses and no others, and opens the folders of all these copies. */
  private void assertAgree(Map<String, String> expected, Set<CopyId> copies) {
    assertEquals(expected, addresses("north"));
    expected.forEach(
        (name, address) -> {
          ProcessConfig config = config(name);
          assertEquals(address, config.getAddress());
          assertEquals(Configs.copy(cluster(), "north"), Configs.copy(config));
          Set<CopyId> opened = new HashSet<>(Set.of(Configs.copy(config)));
          config.getFormerCopiesList().forEach(former -> opened.add(CopyId.parse(former)));
          assertTrue(opened.containsAll(copies));
          for (PeerAddress peer :
              Iterables.concat(
                  config.getMembersList(), config.getFoundersList(), config.getJoinersList())) {
            assertEquals(expected.get(peer.getName()), peer.getAddress());
          }
          String page = Pem.readCertificates(layout.https(name).certificate()).toString();
          assertTrue(page.contains("DNSName: " + Configs.address(address).getHost()), name);
        });
  }
}
