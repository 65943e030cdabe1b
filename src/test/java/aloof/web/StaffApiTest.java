package aloof.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.StoredAccess;
import aloof.rpc.KeyChain;
import aloof.rpc.Trust;
import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.http.ApiClient;
import com.google.common.collect.ObjectArrays;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.helidon.common.tls.Tls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Races, slips and faults around the API of one real bank. Its fourth node is no gateway. */
class StaffApiTest {
  private static final String BANK = "bank-01";
  private static TestCluster cluster;
  private static Http admin;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = TestCluster.start(folder, 1, 4, "--ids", "text", "--features", 1);
    admin = Http.admin(cluster, BANK);
    admin.joinAnyRun();
    StringBuilder file = new StringBuilder("id,f0,at\n007-A,1e6,2026-01-01T12:00:00Z\n");
    for (int i = 0; i < 100; i++) {
      file.append("r%d,%d,2026-01-0%dT12:00:00Z\n".formatted(i, i * i, i < 50 ? 2 : 1));
    }
    admin.send("POST", "/v1/loads?timeColumn=at", file.toString()).ok();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static JsonNode run(Object... options) {
    Object[] command = {"run", "--json", "--top", 5, "--neighbors", 2};
    JsonNode run = cluster.run(ObjectArrays.concat(command, options, Object.class)).ok().json();
    Eventually.holds("the bank's copy", () -> admin.get(results(run)).json().has("outliers"));
    return run;
  }

  private static String results(JsonNode run) {
    return "/v1/results/" + run.path("run").asString();
  }

  private static String tokenPath(Http holder) {
    return "/v1/tokens/" + holder.get("/v1/me").ok().at("/account/id").asString();
  }

  private static JsonNode accesses(String query) {
    return admin.get("/v1/access-log?" + query).json().path("entries");
  }

  @Test
  void eachListOfASnapshotIsExplained() {
    JsonNode full = run();
    JsonNode day = run("--snapshot", full.path("snapshot"), "--since", "2026-01-02");
    for (JsonNode run : List.of(full, day)) {
      String path = results(run) + "/review";
      Eventually.holds(
          "explanations",
          () -> admin.get(path).ok().path("explanations").asString().equals("ready"));
      assertEquals(5, admin.get(path).ok().findValues("ownBankScore").size());
    }
  }

  @Test
  void theListThatIsComparedWithIsLoggedToo() {
    JsonNode first = run();
    JsonNode day = run("--since", "2026-01-02");
    String query = "?change=all&since=" + first.path("run").asString();
    admin.issue("Viewer", "analyst").get(results(day) + "/review" + query).ok();
    admin.issue("Exporter", "analyst").get(results(day) + "/export" + query).is(200);
    String ofFirst = "&run=" + first.path("run").asString();
    assertEquals(1, accesses("who=Exporter&action=export" + ofFirst).size());
    Eventually.holds("the view", () -> accesses("who=Viewer" + ofFirst).size() == 1);
  }

  /** A name would show that the gateway asked DNS, and so had waited for it. */
  @Test
  void aClientsAddressIsNotLookedUp() {
    admin.issue("Remote", "analyst").get(results(run()) + "/export").is(200);
    assertEquals("127.0.0.1", accesses("who=Remote").at("/0/address").asString());
  }

  @Test
  void aRetiredListTakesPastedIdsAndInventsNoRecord() {
    JsonNode run = run();
    run();
    cluster.run("retire", "--snapshot", run.path("snapshot")).ok();
    String path = results(run) + "/record";
    Http poller = admin.issue("poller", "analyst");
    Eventually.holds("a reason", () -> poller.get(results(run) + "/review").json().has("reason"));
    assertEquals(1, admin.get(path + Http.id(" '007-A")).ok().at("/row/rank").asInt());
    assertTrue(admin.get(path + Http.id("no such")).error(404).contains("retired"));
    admin.send("PUT", "/v1/verdicts?id=r3", Map.of("verdict", "benign")).ok();
    assertTrue(admin.get(path + Http.id("'r3")).ok().path("row").has("verdict"));
  }

  @Test
  void anEmptyParameterIsRefused() {
    admin.send("POST", "/v1/deletions?dryRun=", "id\nr1\n").is(400);
    admin.get("/v1/record?id=r1").ok();
    admin.send("POST", "/v1/snapshots?key=", "").is(400);
    admin.get("/v1/verdicts?verdict=").is(400);
  }

  /** The gateway asks for the body once it has admitted the request. */
  private static BufferedReader awaitAdmission(Socket socket, Http caller, String path, String body)
      throws IOException {
    socket.setSoTimeout(120_000);
    String head =
        "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(
                path, URI.create(admin.origin()).getAuthority(), caller.token(), body.length());
    socket.getOutputStream().write(head.getBytes(UTF_8));
    var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    assertEquals("HTTP/1.1 100 Continue", answer.readLine());
    assertEquals("", answer.readLine());
    return answer;
  }

  private static Socket connect() throws IOException {
    URI origin = URI.create(admin.origin());
    var sockets = admin.client().sslContext().getSocketFactory();
    return sockets.createSocket(origin.getHost(), origin.getPort());
  }

  private static String revokedBeforeItsBody(String path, String body) throws IOException {
    Http bob = admin.issue("Bob", "operator", "loader");
    try (Socket socket = connect()) {
      BufferedReader answer = awaitAdmission(socket, bob, path, body);
      admin.send("DELETE", tokenPath(bob), "").ok();
      socket.getOutputStream().write(body.getBytes(UTF_8));
      return answer.readLine();
    }
  }

  /** The gateway has begun to read it, and its caller seems to wait. */
  @Test
  void anUploadOverrulesNoChangeToItsIdsThatBeganAfterItsArrival() throws IOException {
    String body = "id\nunknown\n";
    try (Socket socket = connect()) {
      BufferedReader answer = awaitAdmission(socket, admin, "/v1/deletions", body);
      admin.send("POST", "/v1/deletions", body).ok();
      socket.getOutputStream().write(body.getBytes(UTF_8));
      assertEquals("HTTP/1.1 428 Precondition Required", answer.readLine());
    }
  }

  @Test
  void aTokenThatIsRevokedWhileItsBodyArrivesDoesNothing() throws IOException {
    String refused = "HTTP/1.1 401 Unauthorized";
    assertEquals(refused, revokedBeforeItsBody("/v1/deletions", "id\nr2\n"));
    admin.get("/v1/record?id=r2").ok();
    assertEquals(
        refused,
        revokedBeforeItsBody("/v1/tokens", "{\"name\": \"Heir\", \"roles\": [\"operator\"]}"));
    assertFalse(admin.get("/v1/tokens").is(200).text().contains("Heir"));
  }

  @Test
  void namesakesAreColleagues() {
    String path = "/v1/verdicts?id=r4";
    Http first = admin.issue("Ana", "analyst");
    first.send("PUT", path, Map.of("verdict", "fraud")).ok();
    admin.issue("Ana", "analyst").send("PUT", path, Map.of("verdict", "benign")).is(409);
    JsonNode verdict = first.change("PUT", path, Map.of("verdict", "benign")).ok().path("verdict");
    assertEquals(first.get("/v1/me").ok().at("/account/id"), verdict.path("byId"));
  }

  @Test
  void aResentVerdictDoesNotUndoARemoval() {
    String path = "/v1/verdicts?id=r5&replaces=";
    Http ann = admin.issue("Ann", "analyst");
    var verdict = Map.of("verdict", "fraud", "note", "a name");
    long first = admin.send("PUT", path + 0, Map.of("verdict", "benign")).revision();
    long hers = ann.send("PUT", path + first, verdict).revision();
    long removal = admin.send("DELETE", path + hers, "").revision();
    assertTrue(ann.send("PUT", path + first, verdict).error(409).contains("replaces=" + removal));
    ann.send("PUT", path + removal, verdict).ok();
  }

  @Test
  void aResentVerdictDoesNotUndoItsAuthorsErasure() {
    String path = "/v1/verdicts?id=r7&replaces=";
    var verdict = Map.of("verdict", "fraud", "note", "a name");
    long first = admin.send("PUT", path + 0, verdict).revision();
    long removal = admin.send("DELETE", path + first, "").revision();
    assertTrue(admin.send("PUT", path + 0, verdict).error(409).contains("replaces=" + removal));
    admin.send("PUT", path + removal, verdict).ok();
  }

  @Test
  void aChangeOfPolicyThatNamesItsRevisionOverrulesNoLaterOne() {
    String path = "/v1/policy?replaces=" + admin.get("/v1/policy").revision();
    admin.send("PATCH", path, Map.of("scores", 10)).ok();
    assertTrue(admin.send("PATCH", path, Map.of("scores", 500)).error(400).contains("came first"));
    assertEquals(10, admin.get("/v1/policy").ok().at("/policy/scores").asInt());
  }

  @Test
  void norDoesOneThatNamesNoneAndIsDeliveredLate() {
    Runnable raise = () -> admin.send("PATCH", "/v1/policy", Map.of("scores", 500));
    raise.run();
    admin.change("PATCH", "/v1/policy", Map.of("scores", 10)).ok();
    raise.run();
    assertEquals(10, admin.get("/v1/policy").ok().at("/policy/scores").asInt());
  }

  @Test
  void aTokenIsIssuedOnceUnderItsKey() {
    String path = "/v1/tokens?key=" + UUID.randomUUID();
    var order = Map.of("name", "Once", "roles", List.of("analyst"));
    JsonNode first = admin.send("POST", path, order).is(201).json();
    assertEquals(first, admin.send("POST", path, order).is(201).json());
    Http colleague = admin.issue("Colleague", "operator");
    assertNotEquals(
        first.path("token"), colleague.send("POST", path, order).is(201).json().path("token"));
    admin.send("DELETE", "/v1/tokens/" + first.at("/account/id").asString(), "").ok();
    assertTrue(admin.send("POST", path, order).error(400).contains("has ended"));
    assertTrue(admin.send("POST", "/v1/tokens?key=guess", order).error(400).contains("random"));
  }

  @Test
  void anErasedNoteLeavesEveryGatewaysDisk() {
    String note = "Cardholder Jane Roe";
    admin.send("PUT", "/v1/verdicts?id=r6", Map.of("verdict", "fraud", "note", note)).ok();
    assertTrue(isOnDisk(note));
    admin.change("DELETE", "/v1/verdicts?id=r6", "").ok();
    Eventually.holds("no file with the note", () -> !isOnDisk(note));
  }

  private static boolean isOnDisk(String text) {
    try (Stream<Path> files = Files.walk(cluster.dir().resolve("data"))) {
      return files.filter(Files::isRegularFile).anyMatch(file -> read(file).contains(text));
    } catch (IOException | UncheckedIOException _) {
      // A file was moved meanwhile, and may be the one.
      return true;
    }
  }

  @Test
  void ofTheLastTwoOperatorsWhoRevokeThemselvesAtOnceOneStays(@TempDir Path folder) {
    try (TestCluster own = TestCluster.start(folder, 1, 1)) {
      Http keeper = Http.admin(own, BANK);
      for (int round = 0; round < 10; round++) {
        List<Http> pair = List.of(keeper, keeper.issue("other", "operator"));
        List<String> paths = pair.stream().map(StaffApiTest::tokenPath).toList();
        var other =
            CompletableFuture.supplyAsync(() -> pair.get(1).send("DELETE", paths.get(1), ""));
        List<Integer> answers =
            List.of(keeper.send("DELETE", paths.get(0), "").status(), other.join().status());
        assertEquals(List.of(200, 409), answers.stream().sorted().toList());
        keeper = pair.get(answers.indexOf(409));
      }
    }
  }

  @Test
  void commandsPassOverAGatewayWithoutAQuorumAndIssueNothingTwice() throws IOException {
    KeyChain keys = KeyChain.read(https("01", "crt"), https("01", "key"));
    var cutOff = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    Tls tls = Tls.builder().privateKey(keys.key()).privateKeyCertChain(keys.chain()).build();
    cutOff.setHttpsConfigurator(new HttpsConfigurator(tls.sslContext()));
    List<String> asked = new CopyOnWriteArrayList<>();
    cutOff.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestMethod());
          byte[] error = "{\"error\": \"No quorum.\"}".getBytes(UTF_8);
          exchange.sendResponseHeaders(503, error.length);
          exchange.getResponseBody().write(error);
          exchange.close();
        });
    cutOff.start();
    String first = "https://127.0.0.1:" + cutOff.getAddress().getPort();
    Trust trust = cluster.folder().trust("bank-01");
    try (var client =
            new ApiClient(List.of(first, admin.origin()), trust, "bank-01", admin.token());
        var alone = new ApiClient(List.of(first), trust, "bank-01", admin.token())) {
      JsonNode issued =
          client.call("POST", "/v1/tokens", Map.of("name", "Cy", "roles", List.of("analyst")));
      String path = "/v1/tokens/" + issued.at("/account/id").asString();
      assertTrue(client.call("DELETE", path, Map.of()).has("revokedAt"));
      assertEquals(List.of("GET", "DELETE"), asked);
      var failure = assertThrows(Unavailable.class, () -> alone.call("DELETE", path, Map.of()));
      assertEquals("No quorum.", failure.getMessage());
    } finally {
      cutOff.stop(0);
    }
  }

  @Test
  void aNodeWithoutASeatPassesItsViewsOn() throws IOException {
    String node = BANK + "-node-04";
    cluster.kill(node);
    Path views = Files.createDirectories(cluster.dataDir(node).resolve("views"));
    var view = StoredAccess.newBuilder().setKey(1).setRun(1).setName("Stranded").build();
    Files.write(views.resolve("1.view"), view.toByteArray());
    cluster.up();
    Eventually.holds("the view", () -> accesses("who=Stranded").size() == 1);
    Eventually.holds("an empty folder", () -> Files.notExists(views.resolve("1.view")));
  }

  @Test
  void aCertificateWithoutItsKeyIsNotTakenUp() throws IOException {
    Path log = cluster.local().layout().log(BANK + "-node-02");
    Path certificate = https("02", "crt");
    byte[] own = Files.readAllBytes(certificate);
    Files.write(certificate, Files.readAllBytes(https("03", "crt")));
    try {
      Eventually.holds("the reason", () -> read(log).contains("is not the key of"));
      Http.admin(cluster, BANK).at(cluster.folder().apis(BANK).get(1)).get("/v1/me").ok();
    } finally {
      Files.write(certificate, own);
    }
  }

  private static Path https(String node, String ending) {
    return cluster.dir().resolve("config/%s-node-%s.https.%s".formatted(BANK, node, ending));
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
