package aloof.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Schema;
import aloof.proto.ProcessConfig;
import aloof.rpc.Pem;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ConsortiumPlan;
import aloof.server.setup.FolderPaths;
import aloof.server.setup.KeyIssuer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway's machine, before anything is started. */
class DoctorTest {
  private static final String NODE = "bank-01-node-01";

  @TempDir Path dir;
  private FolderPaths layout;
  private ProcessConfig config;

  @BeforeEach
  void setUp() {
    LocalCluster.create(
        dir, ConsortiumPlan.local(Schema.numbered(1, false), 1, 1, OptionalLong.empty(), false));
    layout = new FolderPaths(dir);
    config = Configs.read(layout.config(NODE), ProcessConfig.getDefaultInstance());
  }

  private List<String> failedChecks() {
    return Doctor.examine(layout.config(NODE), null).stream()
        .filter(finding -> finding.verdict() == Doctor.Grade.FAIL)
        .map(Doctor.Finding::check)
        .toList();
  }

  @Test
  void peersThatAreYetToStartAreNothingToMend() {
    assertEquals(List.of(), failedChecks());
  }

  @ParameterizedTest
  @CsvSource({"1, cubic, true", "0, cubic, false", "1, bbr, false"})
  void itNoticesTcpThatStartsSlowlyAfterEachPause(String restart, String control, boolean slow)
      throws IOException {
    Files.writeString(dir.resolve("tcp_slow_start_after_idle"), restart + "\n");
    Files.writeString(dir.resolve("tcp_congestion_control"), control + "\n");
    assertEquals(slow, Doctor.restartsSlowly(dir));
  }

  @Test
  void aCoordinatorBehindASilentFirewallIs() throws IOException {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var changed = config.toBuilder();
      changed.getCoordinatorsBuilder(0).setAddress("127.0.0.1:" + silent.getLocalPort());
      Configs.write(layout.config(NODE), changed.build());
      assertEquals(List.of("peers"), failedChecks());
    }
  }

  @Test
  void soIsAKeyThatAnyoneCanRead() throws IOException {
    Files.setPosixFilePermissions(
        layout.config(NODE).resolveSibling(config.getKey()),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertEquals(List.of("certificates"), failedChecks());
  }

  @Test
  void andSuchAKeyForHttps() throws IOException {
    Files.setPosixFilePermissions(
        layout.config(NODE).resolveSibling(config.getHttps().getKey()),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertEquals(List.of("certificates"), failedChecks());
  }

  @Test
  void soIsATrafficRecordThatCantBeWritten() {
    String underAFile = config.getKey() + "/traffic.log";
    Configs.write(layout.config(NODE), config.toBuilder().setRecordTraffic(underAFile).build());
    assertEquals(List.of("disk"), failedChecks());
  }

  @Test
  void aNodeThatKnowsNoMembersAuthoritiesIsWarned() {
    assertEquals(List.of(Doctor.Grade.WARN), ofTheSeal(NODE));
    assertEquals(List.of(), ofTheSeal("coordinator-1"));
    Configs.write(
        layout.config(NODE),
        config.toBuilder().setMemberAuthorities(config.getAuthorities()).build());
    assertEquals(List.of(), ofTheSeal(NODE));
  }

  private List<Doctor.Grade> ofTheSeal(String process) {
    return Doctor.examine(layout.config(process), null).stream()
        .filter(finding -> finding.check().equals("seal"))
        .map(Doctor.Finding::verdict)
        .toList();
  }

  @Test
  void theCertificatesHoldUntilTheFirstOfThemEnds() throws IOException {
    Path https = layout.config(NODE).resolveSibling(config.getHttps().getCertificate());
    Path key = https.resolveSibling(config.getHttps().getKey());
    new KeyIssuer(layout, Duration.ofDays(45)).renew(NODE);
    var own = config.toBuilder();
    own.getHttpsBuilder()
        .setCertificate(Files.copy(https, dir.resolve("own.crt")).toString())
        .setKey(Files.copy(key, dir.resolve("own.key")).toString());
    Instant end = Pem.readCertificates(https).getFirst().getNotAfter().toInstant();
    new KeyIssuer(layout).renew(NODE);
    Configs.write(layout.config(NODE), own.build());
    assertEquals(
        "Those of %s hold until %s.".formatted(NODE, end),
        Doctor.examine(layout.config(NODE), null).getFirst().text());
  }
}
