package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Revocation;
import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import aloof.proto.TrustReply;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.KeyChain;
import aloof.rpc.Opened;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.rpc.TlsEndpoint;
import aloof.rpc.Traffic;
import aloof.server.process.Configs;
import aloof.server.process.TrustKeeper;
import aloof.task.ThreadScheduler;
import aloof.testing.KnownBug;
import aloof.testing.Syncs;
import aloof.testing.TestKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys under wrong clocks and power cuts. */
class KeyIssuerTest {
  private static final String BANK = "north";
  private static final Caller ANN = new Caller(Role.AUDITOR, BANK, "ann");

  @TempDir Path temp;
  @RegisterExtension final Opened opened = new Opened();

  private FolderPaths layout() {
    return new FolderPaths(temp.resolve("site"));
  }

  private KeyIssuer keys() {
    return new KeyIssuer(layout());
  }

  @BeforeEach
  void setUp() throws IOException {
    Path hosts =
        Files.writeString(
            temp.resolve("hosts"), "127.0.0.1:17000 coordinator\n127.0.0.1:18000 north\n");
    new Setup(layout().dir())
        .writeAllSites(
            new ConsortiumPlan(
                Schema.numbered(1, false),
                HostsFile.read(hosts),
                false,
                OptionalLong.empty(),
                false));
  }

  @Test
  void aWebServersCertificateIsRefusedForRevocationWithTheOneToGive() {
    try (ClusterFolder folder = ClusterFolder.open(layout().dir())) {
      Path https = layout().https("north-node-01").certificate();
      Refusal refusal = assertThrows(Refusal.class, () -> new Revoker(folder, BANK).revoke(https));
      assertTrue(refusal.getMessage().contains("Give north-node-01.crt"), refusal::getMessage);
    }
  }

  private Path record() {
    return layout().issued(BANK).resolve("ann.crt");
  }

  private X509Certificate issue() {
    keys().writeKeyFolder(ANN, temp.resolve("ann"));
    return Pem.readCertificates(record()).getFirst();
  }

  private X509Certificate issueWithAClockAhead(Duration ahead) {
    Instant start = Authority.startOf(Instant.now().plus(ahead));
    var issued = keys().authority(BANK).issue(ANN, start, Authority.HOLDER_LIFE);
    Configs.writeText(record(), Pem.of(issued.chain()));
    return issued.certificate();
  }

  private void revoke(X509Certificate newest, Instant now) {
    List<Revocation> revoked = CertificateStarts.upTo(newest, now);
    TrustKeeper.store(
        layout().revocations(BANK),
        List.of(
            keys().authority(BANK).sign(TrustNote.newBuilder().addAllRevoked(revoked).build())));
  }

  private boolean isRevoked(X509Certificate certificate) {
    return keys().temporaryCredentials(Caller.ownBackup(BANK)).trust().revokes(certificate);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachinesHttpsCertificateIsRevokedWithItsOther(boolean renewedFirst) {
    String node = BANK + "-node-01";
    Supplier<X509Certificate> own =
        () -> Pem.readCertificates(layout().process(node).certificate()).getFirst();
    Supplier<X509Certificate> https =
        () -> Pem.readCertificates(layout().https(node).certificate()).getFirst();
    X509Certificate stolen = own.get();
    X509Certificate stolenHttps = https.get();
    if (renewedFirst) {
      keys().renew(node);
    }
    Revocation revoked = CertificateStarts.withHttps(stolen, own.get(), Instant.now());
    TrustKeeper.store(
        layout().revocations(BANK),
        List.of(keys().authority(BANK).sign(TrustNote.newBuilder().addRevoked(revoked).build())));
    if (!renewedFirst) {
      keys().renew(node);
    }

    assertTrue(isRevoked(stolen));
    assertTrue(isRevoked(stolenHttps));
    assertFalse(isRevoked(own.get()));
    assertFalse(isRevoked(https.get()));
  }

  @Test
  void alsoOneThatWasIssuedInTheSecondOfTheRenewal() throws InterruptedException {
    Thread.sleep(1000 - System.currentTimeMillis() % 1000);
    keys().issueHttps(ClusterFolder.readConfig(layout()).getProcessesList().getLast(), false);
    aMachinesHttpsCertificateIsRevokedWithItsOther(true);
  }

  @Test
  @KnownBug("operator3-token-sent-after-revoking-by-certificate")
  void alsoByARevocationOfAnEarlierRelease() {
    String node = BANK + "-node-01";
    X509Certificate stolen = Pem.readCertificates(layout().process(node).certificate()).getFirst();
    Revocation revoked = CertificateStarts.only(stolen);
    TrustKeeper.store(
        layout().revocations(BANK),
        List.of(keys().authority(BANK).sign(TrustNote.newBuilder().addRevoked(revoked).build())));
    assertTrue(isRevoked(Pem.readCertificates(layout().https(node).certificate()).getFirst()));
  }

  @ParameterizedTest
  @CsvSource({
    "BACKUP, aloof-backup",
    "CLIENT, aloof-revoke",
    "CLIENT, north-auditor",
    "BACKUP, north-auditor"
  })
  void aKeyThatAnEarlierReleaseGaveOutIsNotTheFoldersOwn(Role role, String name) {
    assertTrue(new Caller(role, BANK, name).isGivenOut());
  }

  @ParameterizedTest
  @ValueSource(strings = {"aloof:backup", "aloof:revoke", "north-auditor", "north-client"})
  void noKeyIsGivenOutUnderANameOfTheFoldersOwn(String name) throws IOException {
    // Only a trial's folder has this one.
    Files.deleteIfExists(layout().auditor(BANK).key());
    for (Role role : List.of(Role.BACKUP, Role.AUDITOR, Role.CLIENT)) {
      var holder = new Caller(role, BANK, name);
      assertThrows(Refusal.class, () -> keys().writeKeyFolder(holder, temp.resolve("out")));
    }
    assertFalse(Files.exists(temp.resolve("out")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeysFolderCallsNoMemberThatWasRevokedBeforeOrAfterItsMaking(boolean before) {
    var all = Revocation.newBuilder().setName("stolen").setStartingBefore(Long.MAX_VALUE);
    var notes =
        List.of(
            keys()
                .authority(BANK)
                .sign(TrustNote.newBuilder().setShared(true).addRevoked(all).build()));
    if (before) {
      TrustKeeper.store(layout().revocations(BANK), notes);
    }
    var _ = issue();
    var told = new CompletableFuture<List<SignedNote>>();
    String stolen = serve("stolen", CompletableFuture.completedFuture(List.of()));
    List<String> members = List.of(stolen, serve("sound", told));
    var folder = new FolderPaths(temp.resolve("ann"));
    var files = folder.keyOf(ANN);
    var ann =
        Credentials.load(
            files.certificate(), files.key(), folder.authorities(), folder.notes(BANK));
    var scheduler = opened.keep(new ThreadScheduler());
    var network =
        opened.keep(
            new FolderNetwork(TestKeys.network(ann), ann, folder, () -> members, scheduler));
    var first =
        network.call(
            stolen, TrustKeeper.EXCHANGE, TrustKeeper.EXCHANGE.request(), Duration.ofMinutes(1));
    scheduler.await(first, Duration.ofMillis(500));
    told.complete(before ? List.of() : notes);
    assertThrows(Unavailable.class, () -> scheduler.join(first));
    assertEquals(notes, folder.notes(BANK));
  }

  private String serve(String name, CompletableFuture<List<SignedNote>> notes) {
    Credentials own = keys().authority(BANK).credentials(new Caller(Role.GATEWAY, BANK, name));
    var endpoint = opened.keep(new TlsEndpoint(own, CopyId.FIRST, "127.0.0.1", 0, new Traffic()));
    endpoint.serve(
        TrustKeeper.EXCHANGE, (_, _) -> TrustReply.newBuilder().addAllNotes(notes.join()).build());
    endpoint.start();
    return "127.0.0.1:" + endpoint.port();
  }

  @Test
  void aRevocationTakesInAllKeysSoFarThoughOneCameFromAFastClock() {
    X509Certificate fast = issueWithAClockAhead(Duration.ofHours(2));
    X509Certificate later = issue();
    revoke(later, Instant.now());
    assertTrue(isRevoked(fast));
    assertTrue(isRevoked(later));
    assertFalse(isRevoked(issue()));
  }

  @Test
  void aKeyFromAClockThatWasYearsAheadIsRevokedAndItsSuccessorWorks() throws Exception {
    X509Certificate future = issueWithAClockAhead(Duration.ofDays(1000));
    revoke(future, Instant.now());
    assertTrue(isRevoked(future));
    X509Certificate next = issue();
    next.checkValidity();
    assertFalse(isRevoked(next));
  }

  @Test
  void aPersonWhoWasRevokedIsNotListedForRenewal() {
    X509Certificate key = issue();
    assertEquals(List.of("ann"), keys().keysGivenOut());
    revoke(key, Instant.now());
    keys().rotateAuthorities();
    assertEquals(List.of(), keys().keysGivenOut());
  }

  @Test
  void aRevocationByAFastClockSparesTheNextKey() {
    revoke(issue(), Instant.now().plus(Duration.ofHours(2)));
    assertFalse(isRevoked(issue()));
  }

  @Test
  void aNewAuthorityIsOnDiskWhenItIsConfirmed() throws IOException {
    Path folder = temp.resolve("new/authority");
    List<Path> synced =
        Syncs.during(() -> new KeyIssuer(new FolderPaths(temp.resolve("new"))).createAuthority(""));
    assertEquals(2, synced.stream().filter(path -> folder.equals(path.getParent())).count());
    assertEquals(folder, synced.getLast());
  }

  @Test
  void aKeyCanBeReadAtEveryMomentOfItsRenewal() {
    FolderPaths.KeyFiles files = layout().client(BANK);
    KeyIssuer keys = keys();
    var renewals =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 30).forEach(_ -> keys.renew(files.name())));
    try {
      while (!renewals.isDone()) {
        KeyChain.read(files.certificate(), files.key());
      }
    } finally {
      renewals.join();
    }
  }

  @Test
  void anEmptyKeyPassesForNoAuthority() throws IOException {
    Files.writeString(layout().authority(BANK).key(), "");
    assertThrows(Refusal.class, () -> keys().createAuthority(BANK));
  }

  @Test
  void aRotationThatStopsBetweenTheCertificateAndTheKeyIsFinished() throws IOException {
    KeyIssuer stopping = keys();
    X509Certificate old = stopping.authority(BANK).own().certificate();
    // Nothing can be renamed over a folder.
    Path key = layout().authority(BANK).key();
    Path kept = Files.move(key, temp.resolve("kept"));
    Files.createDirectory(key);
    assertThrows(UncheckedIOException.class, stopping::rotateAuthorities);
    Files.delete(key);
    Files.move(kept, key);
    Authority next = keys().authority(BANK);
    assertNotEquals(old, next.own().certificate());
    assertEquals(next.own().certificate().getPublicKey(), next.lineage().getFirst().getPublicKey());
  }
}
