package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.proto.Revocation;
import aloof.proto.SignedNotes;
import aloof.rpc.Pem;
import aloof.rpc.Trust;
import aloof.server.local.LocalCluster;
import aloof.server.monitoring.Monitors;
import aloof.server.process.Configs;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.storage.catalog.BankCalls;
import aloof.testing.Aloof;
import aloof.testing.ConnectProxy;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The life of a site's certificates, and its way out, on real processes. */
@Tag("long")
class CertificatesTest {
  private static final String BANK = "bank-01";
  private static final String GATEWAY = "bank-01-node-01";
  private static final String NODE = "bank-01-node-04";

  @TempDir Path temp;

  /** Starts nothing. */
  private TestCluster create(int nodes) {
    Path dir = temp.resolve("cluster");
    LocalCluster.create(
        dir,
        ConsortiumPlan.local(Schema.numbered(1, false), 1, nodes, OptionalLong.empty(), false));
    return new TestCluster(dir);
  }

  private Result load(Path keys) throws IOException {
    String rows =
        IntStream.range(0, 60)
            .mapToObj(id -> id + "," + id + "\n")
            .collect(Collectors.joining("", "id,f0\n", ""));
    return Aloof.run(
        "ingest",
        "--cluster",
        keys,
        "--bank",
        BANK,
        Files.writeString(temp.resolve("rows.csv"), rows));
  }

  private Path key(TestCluster cluster, String name, String folder, int days) {
    return cluster.issueKey(BANK, "loader", name, temp.resolve(folder), "--days", days);
  }

  private static List<Long> pids(TestCluster cluster) {
    return cluster.local().processes().stream().map(entry -> cluster.pid(entry.getName())).toList();
  }

  private static void assertHas(String text, String part) {
    assertTrue(text.contains(part), text);
  }

  private static void ping(ClusterFolder keys, String process) {
    ProcessEntry entry =
        keys.processes().stream()
            .filter(each -> each.getName().equals(process))
            .findAny()
            .orElseThrow();
    keys.scheduler()
        .join(
            keys.bank(BANK)
                .call(entry.getAddress(), BankCalls.PING, BankCalls.VOID, Duration.ofMinutes(1)));
  }

  @Test
  void keysAreRevokedAndAuthoritiesRotatedWithoutARestart() throws IOException {
    try (TestCluster cluster = create(4)) {
      cluster.up();
      Path ann = key(cluster, "ann", "ann", 800);
      Path oldFeed = key(cluster, "feed", "old-feed", 800);
      load(ann).ok();

      // One node is away, and comes back with an empty disk.
      try (ClusterFolder stolen = ClusterFolder.open(ann)) {
        ping(stolen, GATEWAY);
        cluster.wipe(NODE);
        assertHas(
            cluster.run("revoke", "--bank", BANK, "--name", "anne").exits(2).err(),
            "no certificate to 'anne'");
        assertHas(
            cluster.run("revoke", "--bank", BANK, "--name", "ann").ok().out(),
            "when they are back: " + NODE);
        assertThrows(Refusal.class, () -> ping(stolen, GATEWAY));
      }
      assertHas(load(ann).exits(2).err(), "The certificate of ann is revoked.");
      assertHas(
          Aloof.run("revoke", "--cluster", oldFeed, "--bank", BANK, "--name", GATEWAY)
              .exits(2)
              .err(),
          "holds no authority");
      cluster.up();
      Eventually.holds(
          "the node's copy", () -> Files.exists(cluster.dataDir(NODE).resolve("revocations")));
      try (ClusterFolder stolen = ClusterFolder.open(ann)) {
        assertThrows(Refusal.class, () -> ping(stolen, NODE));
      }

      // The node's machine gets its new files late.
      List<Long> pids = pids(cluster);
      FolderPaths layout = cluster.local().layout();
      Path late = Files.copy(layout.process(NODE).key(), temp.resolve("late.key"));
      cluster.pause(NODE);
      assertHas(
          Aloof.run("setup", "renew", cluster.dir(), "--authority").ok().err(), "key': feed.");
      Path fresh = Files.move(layout.process(NODE).key(), temp.resolve("fresh.key"));
      Files.move(late, layout.process(NODE).key());
      cluster.resume(NODE);
      Path feed = key(cluster, "feed", "feed", 800);
      load(oldFeed).ok();
      assertHas(
          cluster.run("revoke", "--bank", BANK, "--superseded").exits(1).err(),
          "old certificates: " + NODE + ".");
      Files.write(layout.process(NODE).key(), Files.readAllBytes(fresh));
      Eventually.holds(
          "the revocation",
          () -> cluster.run("revoke", "--bank", BANK, "--superseded").exit() == 0);
      cluster.run("revoke", "--superseded").ok();
      assertHas(load(oldFeed).exits(2).err(), "from an authority that is retired");
      load(feed).ok();
      cluster.run("run", "--top", 2).ok();
      Files.writeString(
          feed.resolve("config/authorities.pem"),
          Pem.of(Pem.readCertificates(layout.authority("").certificate())));
      Files.copy(layout.token(BANK), new FolderPaths(feed).token(BANK));
      Aloof.run("token", "list", "--cluster", feed, "--bank", BANK).ok();
      assertEquals(pids, pids(cluster));

      // Each side's word reaches the other.
      cluster.run("revoke", "--bank", BANK, "--name", GATEWAY).ok();
      cluster.run("revoke", "--name", "coordinator-1").ok();
      assertHas(
          Monitors.text(cluster, GATEWAY, "/readyz"),
          "The certificate of " + GATEWAY + " is revoked.");
      Eventually.holds(
          "the coordinators' copy",
          () -> revoked(cluster, "coordinator-2").contains(GATEWAY + " 2"));
      Eventually.holds("the bank's copy", () -> revoked(cluster, NODE).contains("coordinator-1 2"));
      assertFalse(
          revoked(cluster, "coordinator-2").contains("ann"), "a person's name left the bank");
      cluster.run("run", "--top", 2).ok();
      Aloof.run("setup", "renew", cluster.dir(), "--name", GATEWAY).ok();
      Aloof.run("setup", "renew", cluster.dir(), "--name", "coordinator-1").ok();
      cluster.run("wait").ok();
      assertHas(cluster.run("revoke", "--bank", BANK, "--list").ok().out(), "ann (earlier keys)");
    }
  }

  @Test
  void theKeysOfMachinesThatTheFolderHasForgottenAreRevoked() throws IOException {
    try (TestCluster cluster = create(1)) {
      FolderPaths layout = cluster.local().layout();
      // What a move to fewer machines leaves: their keys, and no line in cluster.conf.
      String fewer = Files.readString(layout.cluster());
      String named = new Setup(layout.dir()).add(Machine.at(BANK, "lost-1:7000")).getName();
      String unnamed = new Setup(layout.dir()).add(Machine.at(BANK, "lost-2:7000")).getName();
      Files.writeString(layout.cluster(), fewer);
      cluster.up();

      cluster.run("revoke", "--bank", BANK, "--name", named).ok();
      assertTrue(isRevoked(layout, named));
      assertFalse(isRevoked(layout, unnamed));
      cluster.run("revoke", "--bank", BANK, "--superseded").ok();
      assertTrue(isRevoked(layout, unnamed));
      assertFalse(isRevoked(layout, GATEWAY));
    }
  }

  private static boolean isRevoked(FolderPaths layout, String process) {
    return new KeyIssuer(layout).isRevoked(BANK, layout.process(process).certificate());
  }

  @Test
  void aBankThatLostEverythingGetsItsRevocationsBackFromItsAdministratorsFolder()
      throws IOException {
    try (TestCluster cluster = create(1)) {
      cluster.up();
      Path ann = key(cluster, "ann", "ann", 800);
      cluster.run("revoke", "--bank", BANK, "--name", "ann").ok();
      cluster.wipe(GATEWAY);
      cluster.local().start(GATEWAY);
      Eventually.holds(
          "the revocation",
          () -> cluster.run("revoke", "--bank", BANK, "--list").out().contains("ann"));
      assertHas(load(ann).exits(2).err(), "is revoked");
    }
  }

  /** Each name that a process knows to be revoked, and how often. */
  private static String revoked(TestCluster cluster, String process) {
    try {
      return SignedNotes.parseFrom(
              Files.readAllBytes(cluster.dataDir(process).resolve("revocations")))
          .getNotesList()
          .stream()
          .flatMap(note -> Trust.Note.of(note).says().getRevokedList().stream())
          .collect(Collectors.groupingBy(Revocation::getName, Collectors.counting()))
          .toString()
          .replace('=', ' ');
    } catch (IOException e) {
      return "";
    }
  }

  @Test
  void expiryIsAnnouncedThenNamedAndMendedByCopyingFiles() throws IOException {
    try (TestCluster cluster = create(1)) {
      FolderPaths layout = cluster.local().layout();
      new KeyIssuer(layout, Duration.ofHours(23)).renew();
      cluster.local().processes().forEach(entry -> cluster.local().start(entry.getName()));
      String expired = "The certificate of " + GATEWAY + " expired at";
      Eventually.holds(
          "the reason", () -> Monitors.text(cluster, GATEWAY, "/readyz").startsWith(expired));
      assertEquals(503, Monitors.get(cluster, GATEWAY, "/readyz").statusCode());
      assertHas(cluster.run("status").exits(2).err(), "The certificate of operator expired at");
      assertHas(
          Aloof.run("doctor", layout.config(GATEWAY)).exits(1).out(),
          "The HTTPS certificate of " + GATEWAY + " expired at");
      List.of("operator", "bank-01-client").forEach(new KeyIssuer(layout)::renew);
      assertHas(cluster.run("status").exits(1).err(), expired);

      // These have six hours left of thirty.
      List<Long> pids = pids(cluster);
      cluster
          .local()
          .processes()
          .forEach(entry -> new KeyIssuer(layout, Duration.ofHours(30)).renew(entry.getName()));
      cluster.run("wait").ok();
      String soon = "The HTTPS certificate of " + GATEWAY + " expires at";
      assertHas(cluster.run("status").ok().out(), soon);
      assertTrue(Monitors.text(cluster, GATEWAY, "/readyz").matches("(?s)ready\n.*" + soon + ".*"));

      Aloof.run("setup", "renew", cluster.dir()).ok();
      Eventually.holds(
          "no warning",
          () -> cluster.run("status", "--json").ok().json().path("certificateWarnings").isEmpty());
      load(key(cluster, "feed", "feed", 10)).ok();
      cluster.run("run", "--top", 2).ok();
      cluster.run("token", "list", "--bank", BANK).ok();
      assertEquals(pids, pids(cluster));

      // It met the following coordinators only while it dialed, perhaps with their old
      // certificates.
      Eventually.holds(
          "the last of them",
          () -> !Monitors.text(cluster, GATEWAY, "/readyz").contains("coordinator"));
      String metrics = Monitors.text(cluster, GATEWAY, "/metrics");
      assertHas(metrics, "holder=\"" + GATEWAY + "\",use=\"https\"");
      String first =
          Pattern.compile("(?m)^aloof_certificate_expiry_timestamp_seconds (.*)")
              .matcher(metrics)
              .results()
              .findAny()
              .orElseThrow()
              .group(1);
      assertHas(metrics, "{holder=\"feed\",use=\"peer\"} " + first);
      String all =
          metrics
              + Monitors.text(cluster, "coordinator-1", "/metrics")
              + Monitors.text(cluster, "coordinator-2", "/metrics")
              + Monitors.text(cluster, "coordinator-3", "/metrics");
      Pattern.compile("aloof_\\w+")
          .matcher(Files.readString(Path.of("deploy/alerts.yml")))
          .results()
          .map(MatchResult::group)
          .forEach(name -> assertTrue(all.contains("\n" + name), name));
    }
  }

  @Test
  void aBankBehindAProxyRunsAndTheDoctorFindsWhatIsWrong() throws IOException {
    try (TestCluster cluster = create(1)) {
      Path file = cluster.local().layout().config(GATEWAY);
      ProcessConfig.Builder config =
          Configs.read(file, ProcessConfig.getDefaultInstance()).toBuilder();
      Map<String, Integer> ports = new HashMap<>();
      config
          .getCoordinatorsBuilderList()
          .forEach(
              peer -> {
                ports.put(
                    peer.getName() + ".test:7400", Configs.address(peer.getAddress()).getPort());
                peer.setAddress(peer.getName() + ".test:7400");
              });
      try (ConnectProxy proxy = new ConnectProxy(ports)) {
        Configs.write(file, config.setProxy(proxy.address()).build());
        try (var _ =
            new ServerSocket(config.getHttps().getPort(), 1, InetAddress.getLoopbackAddress())) {
          String advice = Aloof.run("doctor", file).exits(1).out();
          assertHas(advice, "Stop what holds it, or change https port.");
          assertHas(advice, "407 Proxy Authentication Required");
          Files.writeString(
              file.resolveSibling("login"), ConnectProxy.USER + ":" + ConnectProxy.PASSWORD + "\n");
          Configs.write(file, config.setProxyLogin("login").build());
          cluster.local().processes().forEach(entry -> cluster.local().start(entry.getName()));
          Eventually.holds(
              "the busy port",
              () ->
                  Monitors.text(cluster, GATEWAY, "/readyz")
                      .contains("Its HTTPS server can't start"));
        }
        cluster.up();
        load(cluster.dir()).ok();
        cluster.run("run", "--top", 2).ok();
        assertFalse(proxy.tunnels.isEmpty());
        String healthy = Aloof.run("doctor", file).ok().out();
        assertHas(healthy, "coordinator-3 answers.");
        assertHas(healthy, "is in use, and the process runs.");
        assertHas(
            Aloof.run("doctor", cluster.local().layout().config("coordinator-1"), "--json")
                .ok()
                .out(),
            "It agrees with the site's other machines.");
      }
    }
  }

  @Test
  void noMachineIsLockedOutUnasked() {
    try (TestCluster cluster = create(4)) {
      cluster.up();
      cluster.kill(NODE);
      assertHas(
          cluster.run("revoke", "--bank", BANK, "--superseded").exits(1).err(),
          "didn't say which certificates they use: " + NODE + ".");
      assertHas(cluster.run("revoke", "--bank", BANK, "--list").ok().out(), "Nothing is revoked.");
      cluster.run("revoke", "--bank", BANK, "--name", NODE).ok();
      cluster.run("revoke", "--bank", BANK, "--superseded").ok();
    }
  }
}
