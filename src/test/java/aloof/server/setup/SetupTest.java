package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.proto.Revocation;
import aloof.proto.TrustNote;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.Role;
import aloof.server.CoordinatorProcess;
import aloof.server.NodeProcess;
import aloof.server.process.Configs;
import aloof.server.process.DataFolder;
import aloof.server.process.TrustKeeper;
import aloof.server.setup.ConsortiumPlan.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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
    return Credentials.load(files.certificate(), files.key(), layout.authorities(), List.of());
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
        plan(HOSTS.replace("c1 ", "m1:8000 ") + "n5 north\nn6 north\n"), List.of(consortium));
    assertEquals(before.subList(0, 2), read(kept.subList(0, 2)));
    ProcessConfig second = config(north, "north-node-02");
    assertEquals(
        List.of("::", "m1:8000"),
        List.of(second.getMetricsHost(), second.getCoordinators(0).getAddress()));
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

  @Test
  void anAddedNodeKeepsTheBanksOwnHttpsCertificate() throws IOException {
    FolderPaths layout = trial();
    var first = config(layout, "south-node-01").toBuilder();
    first.getHttpsBuilder().setCertificate("/etc/ssl/south.pem").setKey("/etc/ssl/south.key");
    Configs.write(layout.config("south-node-01"), first.build());
    new Setup(layout.dir()).add(new Machine("south", "s2", 8400));
    assertEquals(
        first.getHttps().toBuilder().setPort(8402).build(),
        config(layout, "south-node-02").getHttps());
  }
}
