package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.proto.Revocation;
import aloof.proto.TrustNote;
import aloof.raft.membership.Handovers;
import aloof.raft.membership.Member;
import aloof.raft.membership.SeatingFile;
import aloof.raft.membership.Seats;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.server.CoordinatorProcess;
import aloof.server.NodeProcess;
import aloof.server.process.Configs;
import aloof.server.process.DataFolder;
import aloof.server.process.ProcessContext;
import aloof.server.process.TrustKeeper;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.testing.KnownBug;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class SetupTest {
  private static final String HOSTS =
      """
      # The consortium.
      c1 coordinator
      c2:9000   coordinator
      [::1]:9000 coordinator

      n1 north # The first gateway.
      n2 north
      n3 north
      n4 north
      s1 south
      """;
  private static final Schema SCHEMA =
      new Schema(
          List.of(new Schema.Feature("Größe \"€\"", 0.1 + 0.2), new Schema.Feature("b", 1)), true);

  @TempDir Path temp;

  private ConsortiumPlan plan(String hosts) throws IOException {
    return new ConsortiumPlan(
        SCHEMA,
        HostsFile.read(Files.writeString(temp.resolve("hosts"), hosts)),
        false,
        OptionalLong.of(0),
        false);
  }

  private FolderPaths trial() throws IOException {
    FolderPaths layout = new FolderPaths(temp.resolve("trial"));
    new Setup(layout.dir()).writeAllSites(plan(HOSTS));
    return layout;
  }

  private static ProcessConfig config(FolderPaths layout, String name) {
    return Configs.read(layout.config(name), ProcessConfig.getDefaultInstance());
  }

  private static Credentials credentials(FolderPaths layout, String name) {
    var files = layout.process(name);
    return Credentials.load(files.certificate(), files.key(), layout.authorities());
  }

  private static void revoke(FolderPaths layout, String name) {
    var revocation =
        Revocation.newBuilder()
            .setName(name)
            .setSerial(Authority.serialOf(credentials(layout, name).certificate()));
    TrustNote note = TrustNote.newBuilder().addRevoked(revocation).build();
    TrustKeeper.store(
        layout.revocations("north"), List.of(new KeyIssuer(layout).authority("north").sign(note)));
  }

  private static void refused(String reason, Executable action) {
    String message = assertThrows(Refusal.class, action).getMessage();
    assertTrue(message.contains(reason), message);
  }

  @Test
  void aFolderThatMovesToOtherMachinesForgetsTheMembersThatItKnew() throws IOException {
    FolderPaths layout = trial();
    FolderPaths loader = new FolderPaths(temp.resolve("loader"));
    Caller ann = new Caller(Role.CLIENT, "north", "ann");
    new KeyIssuer(layout).writeKeyFolder(ann, loader.dir());
    List<Path> north = List.of(layout.seating("north"), loader.seating("north"));
    for (Path memo : List.of(north.get(0), north.get(1), layout.seating("south"))) {
      Files.writeString(memo, "the old machines");
    }

    new Setup(layout.dir()).write(plan(HOSTS.replaceAll("n([1-4]) ", "drill$1 ")), List.of());
    new KeyIssuer(layout).writeKeyFolder(ann, loader.dir());

    assertEquals(List.of(), north.stream().filter(Files::exists).toList());
    assertTrue(Files.exists(layout.seating("south")));
  }

  @Test
  void aDrillOnFewerMachinesKnowsNoneOfProduction() throws IOException {
    FolderPaths layout = trial();
    String three = HOSTS.replace("n4 north\n", "").replaceAll("n([1-3]) ", "drill$1 ");
    new Setup(layout.dir()).write(plan(three), List.of());
    assertFalse(config(layout, "north-node-01").toString().contains("n4:"));
    assertFalse(Files.readString(layout.cluster()).contains("n4:"));
    assertFalse(Files.exists(layout.config("north-node-04")));
  }

  /** Starts the first node with its data folder, which at first names n1, n2 and n4. */
  private static Seats start(FolderPaths layout) {
    List<Member> first =
        Stream.of(1, 2, 3).map(n -> new Member("north-node-0" + n, "n" + n + ":7400")).toList();
    var file = new SeatingFile(layout.dir().resolve("seating"));
    if (file.read().getVersion() == 0) {
      file.write(
          Handovers.next(new Seats(first).current(), 2, new Member("north-node-04", "n4:7400")));
    }
    return new Seats(first, ProcessContext.place(config(layout, "north-node-01")), file);
  }

  private void move(FolderPaths layout, String hosts, String to) throws IOException {
    new Setup(layout.dir()).write(plan(hosts.replaceAll("n([1-4]) ", to + "$1 ")), List.of());
  }

  @Test
  void foldersThatAreCopiedToOtherMachinesLookForTheirMembersThere() throws IOException {
    FolderPaths layout = trial();
    for (String site : List.of("copy", "third", "n")) {
      move(layout, HOSTS, site);
      assertEquals(
          List.of(site + "1:7400", site + "2:7400", site + "4:7400"), start(layout).addresses());
    }
    move(layout, HOSTS.replace("n4 north\n", ""), "few");
    assertEquals(List.of("few1:7400", "few2:7400", "gone.invalid:1"), start(layout).addresses());
  }

  @Test
  void alsoAfterALineOfTheHostsFileWasMended() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS.replace("n4 ", "typo "), "copy");
    assertEquals("typo:7400", start(layout).addresses().getLast());
    move(layout, HOSTS, "copy");
    assertEquals("copy4:7400", start(layout).addresses().getLast());
  }

  @Test
  void aSeatCanThenGoToAnOldHost() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS, "copy");
    Seats seats = start(layout);
    seats.learn(Handovers.next(seats.current(), 1, new Member("north-node-05", "n2:7400")));
    assertEquals(List.of("copy1:7400", "n2:7400", "copy4:7400"), start(layout).addresses());
  }

  private static long place(FolderPaths layout) {
    return config(layout, "north-node-01").getPlace();
  }

  @Test
  void aDrillThatKeepsTheLineOfADeadMachineIsAtAnotherPlace() throws IOException {
    FolderPaths layout = trial();
    long production = place(layout);
    new Setup(layout.dir()).write(plan(HOSTS.replaceAll("n([134]) ", "drill$1 ")), List.of());
    assertNotEquals(production, place(layout));
  }

  @Test
  void soIsOneOnTheSpareHostsThatTheBankHasLeft() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS, "spare");
    for (String away : List.of("[2-4]", "[34]", "4", "none")) {
      new Setup(layout.dir())
          .write(plan(HOSTS.replaceAll("n(" + away + ") ", "spare$1 ")), List.of());
    }
    long production = place(layout);
    move(layout, HOSTS, "spare");
    assertNotEquals(production, place(layout));
  }

  @Test
  void aBankThatIsRestoredOnItsSpareAndNewHostsHasAGroupOfThree() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS.replaceAll("n[2-4] north\n", ""), "spare");
    new Setup(layout.dir()).write(plan(HOSTS.replace("n1 ", "spare1 ")), List.of());
    assertEquals(3, config(layout, "north-node-01").getMembersCount());
  }

  @Test
  void soHasOneThatGrewOnItsSpareAndIsRestoredOnNewHosts() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS.replaceAll("n[2-4] north\n", ""), "spare");
    new Setup(layout.dir()).add(Machine.at("north", "spare2:7400"));
    move(layout, HOSTS, "n");
    List<PeerAddress> members = config(layout, "north-node-01").getMembersList();
    assertEquals(
        List.of("n1:7400", "n2:7400", "n3:7400"),
        Lists.transform(members, PeerAddress::getAddress));
    members.forEach(each -> assertEquals(members, config(layout, each.getName()).getMembersList()));
  }

  @Test
  void aRunningSiteKeepsItsPlaceAndItsGroupWhenOneMachineMovesOrJoins() throws IOException {
    FolderPaths layout = trial();
    Setup setup = new Setup(layout.dir());
    ConsortiumPlan changed = plan(HOSTS.replace("n3 ", "m3 ") + "s2 south\n");
    assertEquals(
        List.of(
            "north-node-03 moves within its running site. Stop its old host, and start it before"
                + " you restart the others."),
        setup.advice(changed));
    setup.write(changed, List.of());
    assertEquals(0, place(layout));
    assertEquals(1, config(layout, "south-node-01").getMembersCount());
  }

  @Test
  void aRemovedLineIsNoMoveOfTheLinesAfterIt() throws IOException {
    Setup setup = new Setup(trial().dir());
    refused("clashes", () -> setup.write(plan(HOSTS.replace("n2 north\n", "")), List.of()));
  }

  @Test
  @KnownBug("ops-drill-with-one-old-line-captures-production")
  void aDrillWhoseLinesWereChangedOneAtATimeIsAtAnotherPlace() throws IOException {
    FolderPaths layout = trial();
    for (String away : List.of("1", "[12]", "[1-3]", "[1-4]")) {
      new Setup(layout.dir())
          .write(plan(HOSTS.replaceAll("n(" + away + ") ", "drill$1 ")), List.of());
    }
    assertNotEquals(0, place(layout));
  }

  @Test
  void aDrillOnAHostThatWasGivenUpAndANewOneIsAtAnotherPlace() throws IOException {
    FolderPaths layout = trial();
    revoke(layout, "north-node-01");
    String two = HOSTS.replaceAll("n[34] north\n", "").replace("n2 ", "drill ");
    new Setup(layout.dir()).write(plan(two), List.of());
    assertNotEquals(0, place(layout));
  }

  @Test
  void aHostsFileThatIsPutRightAgainIsForThePlaceThatStillRuns() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS, "wrong");
    move(layout, HOSTS, "n");
    assertEquals(0, place(layout));
    assertEquals(0, ClusterFolder.readConfig(layout).getPlacesOrDefault("north", 0));
  }

  @Test
  @KnownBug("last-corrected-hosts-file-locks-folder-out")
  void soIsOneThatIsPutRightLineByLine() throws IOException {
    FolderPaths layout = trial();
    for (String wrong : List.of("[23]", "3", "none")) {
      new Setup(layout.dir())
          .write(plan(HOSTS.replaceAll("n(" + wrong + ") ", "wrong$1 ")), List.of());
    }
    assertEquals(0, place(layout));
  }

  @Test
  @KnownBug("last-drill-on-retired-hosts")
  void aDrillOnTheHostsThatAWholeSiteHasLeftIsNotAtTheirPlace() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS, "production");
    move(layout, HOSTS, "n");
    assertNotEquals(0, place(layout));
  }

  @Test
  @KnownBug("last-drill-on-retired-hosts")
  void aNewNodeAsksNoHostThatWasGivenUpForRevocations() throws IOException {
    FolderPaths layout = trial();
    revoke(layout, "north-node-01");
    String added = new Setup(layout.dir()).add(Machine.at("north", "n5:7400")).getName();
    assertFalse(
        ProcessContext.addresses(config(layout, added).getMembersList()).contains("n1:7400"));
  }

  @Test
  void aMoveThatIsRepeatedAfterAFailureEndsAtOnePlace() throws IOException {
    FolderPaths layout = trial();
    Path last = layout.config("north-node-04");
    String sound = Files.readString(last);
    Files.writeString(last, sound + "typo\n");
    assertThrows(Refusal.class, () -> move(layout, HOSTS, "new"));
    Files.writeString(last, sound);
    move(layout, HOSTS, "new");
    assertEquals(place(layout), config(layout, "north-node-04").getPlace());
  }

  @Test
  void aLineThatAMoveLackedAtFirstGetsItsNameBack() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS.replace("n4 north\n", ""), "new");
    move(layout, HOSTS, "new");
    assertTrue(Files.exists(layout.config("north-node-04")));
  }

  @Test
  void aLedgerGetsThreeCoordinatorsBackOnItsSpareAndTwoMore() throws IOException {
    FolderPaths layout = trial();
    Setup setup = new Setup(layout.dir());
    setup.write(plan("hub coordinator\nn1 north\n"), List.of());
    ConsortiumPlan three = plan(HOSTS.replace("c1 ", "hub "));
    String advice = String.join(" ", setup.advice(three));
    assertTrue(advice.contains("Stop its old hosts") && advice.contains("Each bank"), advice);
    setup.write(three, List.of());
    assertEquals(3, config(layout, "coordinator-1").getMembersCount());
  }

  @Test
  void aRunningLedgerIsToldToMoveItsCoordinatorByCommand() throws IOException {
    List<String> advice = new Setup(trial().dir()).advice(plan(HOSTS.replace("c1 ", "c4 ")));
    assertTrue(advice.getFirst().contains("aloof coordinators --move"), advice::toString);
  }

  @Test
  void anAddedMachineDoesNotGetAForgottenOnesName() throws IOException {
    FolderPaths layout = trial();
    move(layout, HOSTS.replace("n4 north\n", ""), "new");
    Setup setup = new Setup(layout.dir());
    assertEquals("north-node-05", setup.add(Machine.at("north", "new4:7400")).getName());
    String listed = Files.readString(layout.cluster());
    move(layout, HOSTS, "new");
    assertEquals(listed, Files.readString(layout.cluster()));
  }

  @Test
  void aBankGoesBackFromOneMachineToAGroupOfThree() throws IOException {
    FolderPaths layout = trial();
    List<String> names = List.of("north-node-01", "north-node-03", "north-node-04");
    List<ProcessConfig> before = names.stream().map(name -> config(layout, name)).toList();
    move(layout, HOSTS.replaceAll("n[2-4] north\n", ""), "one");
    move(layout, HOSTS, "n");
    assertEquals(
        before,
        names.stream()
            .map(name -> config(layout, name).toBuilder().clearPlace().clearMoves().build())
            .toList());
  }

  @Test
  void aFolderGoesBackFromOneCoordinatorToThree() throws IOException {
    FolderPaths layout = trial();
    List<String> names = List.of("coordinator-1", "coordinator-3", "north-node-01");
    List<ProcessConfig> before = names.stream().map(name -> config(layout, name)).toList();
    new Setup(layout.dir()).write(plan("hub coordinator\nn1 north\n"), List.of());
    new Setup(layout.dir()).write(plan(HOSTS), List.of());
    assertEquals(
        before,
        names.stream().map(name -> config(layout, name).toBuilder().clearPlace().build()).toList());
  }

  @Test
  void aDrillWithOneCoordinatorKnowsNoneOfProductions() throws IOException {
    FolderPaths layout = trial();
    new Setup(layout.dir()).write(plan("hub coordinator\ndrill north\n"), List.of());
    assertEquals(1, config(layout, "coordinator-1").getMembersCount());
    assertEquals(1, config(layout, "north-node-01").getCoordinatorsCount());
    assertEquals(
        List.of("hub:7400", "drill:7400", "s1:7400"),
        Lists.transform(
            ClusterFolder.readConfig(layout).getProcessesList(), ProcessEntry::getAddress));
  }

  @Test
  void aNewNodeKnowsTheMachinesThatCameAfterTheFirstOnes() throws IOException {
    FolderPaths layout = trial();
    Setup setup = new Setup(layout.dir());
    String earlier = setup.add(Machine.at("north", "n5:7000")).getAddress();
    String newest = setup.add(Machine.at("north", "n6:7000")).getName();
    assertTrue(
        config(layout, newest).getJoinersList().stream()
            .anyMatch(peer -> peer.getAddress().equals(earlier)));
  }

  @Test
  void givesEachMachineItsRoleAndAnExactSchema() throws IOException {
    FolderPaths layout = trial();
    assertEquals(Role.GATEWAY, credentials(layout, "north-node-03").self().role());
    assertEquals(
        new Caller(Role.GATEWAY, "north", "north-node-04"),
        credentials(layout, "north-node-04").self());
    assertEquals("[::1]:9000", config(layout, "coordinator-3").getAddress());
    assertEquals(List.of("north", "south"), config(layout, "coordinator-1").getBanksList());
    ProcessConfig gateway = config(layout, "south-node-01");
    assertEquals(SCHEMA, Schema.from(gateway.getSchema()));
    assertEquals(OptionalLong.of(0), Configs.disclosureCap(gateway));
    assertEquals(
        "rw-------",
        PosixFilePermissions.toString(
            Files.getPosixFilePermissions(layout.process("south-node-01").key())));
  }

  @Test
  void aBanksFolderHoldsNoKeyOfAnotherSite() throws IOException {
    Path consortium = new KeyIssuer(new FolderPaths(temp.resolve("hub"))).createAuthority("");
    FolderPaths north = new FolderPaths(temp.resolve("north"));
    new KeyIssuer(north).createAuthority("north");
    refused("consortium's authority", () -> new Setup(north.dir()).write(plan(HOSTS), List.of()));
    new Setup(north.dir()).write(plan(HOSTS), List.of(consortium));
    try (var files = Files.walk(north.dir())) {
      var keys =
          files.map(f -> f.getFileName().toString()).filter(n -> n.endsWith(".key")).toList();
      assertEquals(1 + 1 + 4 + 4, keys.size(), "authority, client, nodes and pages");
      assertTrue(keys.stream().allMatch(name -> name.startsWith("north")), keys::toString);
    }
    try (ClusterFolder folder = ClusterFolder.open(north.dir())) {
      assertEquals(List.of("north"), folder.banks());
      refused("Unknown bank 'south'", () -> folder.bank("south"));
      refused("no operator's key", folder::operator);
    }
  }

  @Test
  void anAddedMachineCanTakeOverAndChangesNoOtherConfig() throws IOException {
    FolderPaths layout = trial();
    ProcessConfig before = config(layout, "south-node-01");
    new Setup(layout.dir()).add(new Machine("south", "s2", 7400));
    ProcessConfig added = config(layout, "south-node-02");
    assertEquals(Role.GATEWAY, credentials(layout, "south-node-02").self().role());
    assertEquals(before.getMembersList(), added.getMembersList());
    assertEquals("south-node-02.https.crt", added.getHttps().getCertificate());
    assertEquals(before.getHttps().getFirstTokenSha256(), added.getHttps().getFirstTokenSha256());
    assertEquals(before.getCoordinatorsList(), added.getCoordinatorsList());
    assertEquals(before, config(layout, "south-node-01"));
    refused("clashes", () -> new Setup(layout.dir()).add(new Machine("south", "s2", 7402)));
    refused("no authority", () -> new Setup(layout.dir()).add(new Machine("west", "w1", 7400)));
  }

  @Test
  void aNodeOfTheFirstReleaseKeepsItsRoleUntilSetupIsRepeated() throws IOException {
    FolderPaths layout = trial();
    String name = "north-node-04";
    ProcessConfig standby = config(layout, name);
    KeyIssuer keys = new KeyIssuer(layout);
    keys.issue(ProcessEntry.newBuilder().setBank("north").setName(name).build(), Role.NODE, false);
    Configs.write(
        layout.config(name),
        standby.toBuilder().clearHttps().clearCoordinators().clearDisclosureCap().build());

    keys.renew();
    assertEquals(Role.NODE, credentials(layout, name).self().role());
    new Setup(layout.dir()).write(plan(HOSTS), List.of());
    assertEquals(Role.GATEWAY, credentials(layout, name).self().role());
    assertEquals(standby, config(layout, name));
  }

  @Test
  void renewedCertificatesAreNewAndStillTrusted() throws IOException {
    FolderPaths layout = trial();
    Credentials old = credentials(layout, "north-node-01");
    String authorities = Files.readString(layout.authorities());
    new KeyIssuer(layout).renew();
    Credentials renewed = credentials(layout, "north-node-01");
    assertEquals(old.self(), renewed.self());
    assertNotEquals(old.certificate().getPublicKey(), renewed.certificate().getPublicKey());
    assertEquals(authorities, Files.readString(layout.authorities()));
  }

  @Test
  void aRevokedKeyIsRenewedOnlyByName() throws IOException {
    FolderPaths layout = trial();
    String name = "north-node-04";
    KeyIssuer keys = new KeyIssuer(layout);
    revoke(layout, name);
    List<Path> files = List.of(layout.process(name).key(), layout.https(name).key());
    List<String> before = read(files);

    List<ProcessEntry> renewed = keys.renew();
    assertEquals(7, renewed.size());
    keys.rotateAuthorities();
    assertEquals(renewed, keys.renew());
    assertEquals(before, read(files));
    assertEquals(List.of(name), keys.revoked());

    keys.renew(name);
    assertNotEquals(before, read(files));
    assertEquals(8, keys.renew().size());
  }

  @Test
  void settingUpASiteAgainKeepsItsKeysAndEditsAndTakesUpWhatChanged() throws IOException {
    Path consortium = new KeyIssuer(new FolderPaths(temp.resolve("hub"))).createAuthority("");
    FolderPaths north = new FolderPaths(temp.resolve("north"));
    new KeyIssuer(north).createAuthority("north");
    Setup setup = new Setup(north.dir());
    setup.write(plan(HOSTS), List.of(consortium));
    setup.add(new Machine("north", "n5", 7400));
    ProcessConfig added =
        Configs.read(north.config("north-node-05"), ProcessConfig.getDefaultInstance());
    assertFalse(added.getHttps().getFirstTokenExpires().isEmpty());
    Files.writeString(
        north.config("north-node-02"),
        "# Ours.\nmetrics_host: \"::\"\n",
        StandardOpenOption.APPEND);
    List<Path> kept =
        List.of(
            north.token("north"),
            north.process("north-node-01").key(),
            north.authorities(),
            north.config("north-node-02"),
            north.cluster());
    List<String> before = read(kept);
    assertEquals(5, setup.write(plan(HOSTS), List.of()).size());
    assertEquals(before, read(kept));

    setup.write(
        plan(HOSTS.replace("n1 ", "m1:8000 ") + "n5 north\nn6 north\n"), List.of(consortium));
    assertEquals(before.subList(0, 2), read(kept.subList(0, 2)));
    ProcessConfig second = config(north, "north-node-02");
    assertEquals(
        List.of("::", "m1:8000"),
        List.of(second.getMetricsHost(), second.getMembers(0).getAddress()));
    assertEquals(
        List.of(1, 0), List.of(config(north, "north-node-01").getMoves(), second.getMoves()));
    assertEquals(8002, config(north, "north-node-01").getHttps().getPort());
    assertTrue(
        Pem.readCertificates(north.https("north-node-01").certificate())
            .getFirst()
            .toString()
            .contains("DNSName: m1"));
    assertEquals(second.getFoundersList(), config(north, "north-node-06").getFoundersList());
    assertEquals(4, second.getFoundersCount());
  }

  @Test
  void aBankThatJoinedLaterStaysTrustedThroughRenewalsAndRepeats() throws IOException {
    FolderPaths hub = new FolderPaths(temp.resolve("hub"));
    new KeyIssuer(hub).createAuthority("");
    for (String bank : List.of("north", "west")) {
      new Setup(hub.dir())
          .write(
              plan(HOSTS),
              List.of(new KeyIssuer(new FolderPaths(temp.resolve(bank))).createAuthority(bank)));
    }
    new KeyIssuer(hub).rotateAuthorities();
    new KeyIssuer(hub).renew();
    new Setup(hub.dir()).write(plan(HOSTS), List.of());
    assertEquals(
        List.of("", "", "north", "west"),
        credentials(hub, "coordinator-1").trust().authorities().stream()
            .map(Authority::bankOf)
            .sorted()
            .toList());
    assertEquals(List.of("north", "west"), config(hub, "coordinator-3").getBanksList());
  }

  private static List<String> read(List<Path> files) throws IOException {
    List<String> texts = new ArrayList<>();
    for (Path file : files) {
      texts.add(Files.readString(file));
    }
    return texts;
  }

  @Test
  void badPlansAreRefusedBeforeAnythingIsWritten() throws IOException {
    refused("line 2", () -> plan("a coordinator\nb\n"));
    refused("line 1", () -> plan("a ../bank\n"));
    refused("line 1", () -> plan("a:99999 north\n"));
    Setup setup = new Setup(temp.resolve("bad"));
    refused("not 2", () -> setup.writeAllSites(plan("a coordinator\nb coordinator\nc north")));
    refused("clashes", () -> setup.writeAllSites(plan("a coordinator\na north")));
    assertFalse(Files.exists(temp.resolve("bad")));
    FolderPaths layout = trial();
    refused("already set up", () -> new Setup(layout.dir()).writeAllSites(plan(HOSTS)));
  }

  @Test
  void aBadConfigIsRefusedWithItsCause() throws IOException {
    FolderPaths layout = trial();
    Path file = layout.config("north-node-01");
    String good = Files.readString(file);
    refused("not a COORDINATOR", () -> CoordinatorProcess.start(file, null));
    Files.writeString(file, good.replace("version: 1", "version: 2"));
    refused("has version 2", () -> NodeProcess.start(file, null));
    Files.writeString(file, good.replace("disclosure_cap", "disclosure_cup"));
    refused("disclosure_cup", () -> NodeProcess.start(file, null));
    Files.writeString(file, good + "disclosure_cap: 7\n");
    refused("disclosure_cap", () -> NodeProcess.start(file, null));
    Files.writeString(file, good.replace("north-node-01.key", "north-node-02.key"));
    refused("is not the key of", () -> NodeProcess.start(file, null));
  }

  @Test
  void aDataFolderKeepsItsOwner() {
    DataFolder.claim(temp, "north-node-01");
    refused("another process's data", () -> DataFolder.claim(temp, "north-node-02"));
  }
}
