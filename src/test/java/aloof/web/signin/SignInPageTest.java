package aloof.web.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.HttpsConfig;
import aloof.proto.OidcConfig;
import aloof.proto.ProcessConfig;
import aloof.server.process.Configs;
import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Cards;
import aloof.web.Http;
import aloof.web.NodeTools;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Signing in through a real provider, oidc-provider, which serves HTTPS on loopback. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SignInPageTest {
  private static final String SECRET = "the client's secret";

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Browser browser;
  private static Process provider;
  private static Http admin;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 1, 3, "--schema", Cards.schemaFile(folder));
    browser = new Browser(folder);
    admin = Http.admin(cluster, "bank-01");
    Cards.load(cluster, "bank-01", Cards.ordinary(1, 300));
    cluster.run("run", "--top", 10).ok();
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    String issuer = "https://127.0.0.1:" + port;
    Path file = cluster.local().layout().config("bank-01-node-01");
    HttpsConfig https = Configs.read(file, ProcessConfig.getDefaultInstance()).getHttps();
    provider =
        new ProcessBuilder(
                "node",
                NodeTools.folder().resolve("provider.js").toString(),
                "" + port,
                file.resolveSibling(https.getCertificate()).toString(),
                file.resolveSibling(https.getKey()).toString(),
                SECRET,
                admin.origin() + "/")
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("provider.log").toFile())
            .start();

    ProcessConfig.Builder config =
        Configs.read(file, ProcessConfig.getDefaultInstance()).toBuilder();
    config
        .getHttpsBuilder()
        .setOidc(
            OidcConfig.newBuilder()
                .setName("Bank ID")
                .setIssuer(issuer)
                .setClientId("aloof")
                .setClientSecretFile(
                    Files.writeString(folder.resolve("secret"), SECRET + "\n").toString())
                .setAuthorities(cluster.folder().caCertificate().toString())
                .addAllScopes(List.of("profile", "groups"))
                .addAnalysts("fraud-team")
                .addAuditors("compliance")
                .addOperators("platform"));
    Configs.write(file, config.build());
    cluster.kill("bank-01-node-01");
    cluster.up();
    Eventually.holds(
        "the provider",
        () -> admin.get("/v1/login?redirectUri=" + admin.origin() + "/").status() == 200);
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster;
        var _ = browser) {
      provider.destroy();
    }
  }

  /** From the page's sign-in view, as somebody whom the provider has not seen in this browser. */
  private static void signIn(String login) {
    browser.driver.executeCdpCommand("Network.clearBrowserCookies", Map.of());
    browser.click("#provider", "Sign in with Bank ID");
    browser.type("[name=login]", login);
    browser.type("[name=password]", "any", Keys.ENTER);
    browser.click("button", "Continue");
  }

  private static Http signedIn() {
    return admin.as(
        (String)
            browser.driver.executeScript(
                "return JSON.parse(sessionStorage['aloof.session']).token"));
  }

  @Test
  @Order(1)
  void groupsGiveRolesAndTheSessionWorksAtEveryGatewayUntilSigningOut() throws IOException {
    browser.driver.get(admin.origin() + "/#outcomes");
    browser.shows("#provider");
    browser.screenshot("provider");
    signIn("ana");
    browser.shows("#who", "Ana Lind (ana)");
    browser.shows("#outcomes");
    assertEquals(admin.origin() + "/#outcomes", browser.driver.getCurrentUrl());
    browser.lists("nav a", List.of("List", "Search", "Verdicts", "Outcomes", "Runs"));
    browser.click("nav a", "List");
    browser.click("#export-csv");
    browser.downloaded("aloof-run-1.csv");

    Http elsewhere = signedIn().at(cluster.folder().apis("bank-01").getLast());
    elsewhere.get("/v1/results/latest").ok();
    elsewhere.get("/v1/tokens").is(403);
    browser.click("#sign-out");
    Eventually.holds("the session's end", () -> elsewhere.get("/v1/me").status() == 401);
  }

  @Test
  @Order(2)
  void anAuditorReadsWhoSawTheListAndAnOperatorEndsASession() throws IOException {
    signIn("olu");
    browser.click("nav a", "Readers");
    browser.shows("#readers tr", "Ana Lind (ana)", "Export");
    browser.shows("#readers tr", "Ana Lind (ana)", "View");
    assertEquals(
        "ana", admin.get("/v1/access-log?action=export").ok().at("/entries/0/subject").asString());
    browser.click("nav a", "Access");
    browser.shows("#sessions", "Olu Ade", "operator, auditor");
    Http olu = signedIn();
    String end = "#end-" + olu.get("/v1/me").ok().at("/account/id").asString();
    browser.click(end);
    browser.driver.switchTo().alert().dismiss();
    olu.get("/v1/me").ok();
    browser.click(end);
    browser.confirm();
    browser.shows("#sign-in", "revoked");
  }

  @Test
  @Order(3)
  void nobodyGetsInWithoutAGroupOrWithACodeFromElsewhere() {
    signIn("intern");
    browser.shows("#sign-in", "intern is in no group that has a role at bank-01");
    browser.driver.get(admin.origin() + "/?code=stray&state=stray");
    browser.shows("#sign-in", "did not begin in this tab");

    // The provider's real code, sent with the verifier of another sign-in.
    browser.driver.executeCdpCommand("Network.clearBrowserCookies", Map.of());
    browser.block("*/main.js");
    String begin = "/v1/login?redirectUri=" + admin.origin() + "/";
    browser.driver.get(admin.get(begin).ok().at("/challenge/url").asString());
    browser.type("[name=login]", "ana");
    browser.type("[name=password]", "any", Keys.ENTER);
    browser.click("button", "Continue");
    Eventually.holds("a code", () -> browser.driver.getCurrentUrl().contains("code="));
    String code = browser.driver.getCurrentUrl().replaceAll(".*code=([^&]+).*", "$1");
    browser.block();
    var grant =
        Map.of(
            "code",
            code,
            "verifier",
            admin.get(begin).ok().at("/challenge/verifier").asString(),
            "redirectUri",
            admin.origin() + "/");
    assertTrue(
        admin
            .send("POST", "/v1/login", Map.of("grant", grant))
            .error(401)
            .contains("invalid_grant"));
    admin.send("POST", "/v1/login", Map.of("grant", Map.of("code", code))).is(400);
    for (String odd : List.of("data:x", "javascript:x", "https://a/?code=1", "https://a/#b")) {
      admin.get("/v1/login?redirectUri=" + URLEncoder.encode(odd, UTF_8)).is(400);
    }
    assertEquals(0, admin.get("/v1/sessions").ok().path("total").asInt());
  }

  @Test
  @Order(4)
  void aSessionOutlastsOneGatewayButAnEndedOneNoPutBack() {
    browser.driver.get(admin.origin());
    signIn("ana");
    browser.shows("#who", "Ana Lind (ana)");
    Http ana = signedIn();
    browser.driver.executeScript("sessionStorage.clear()");
    browser.driver.get("about:blank");
    List<String> nodes = List.of("bank-01-node-01", "bank-01-node-02", "bank-01-node-03");
    Map<String, Path> copies = new HashMap<>();
    for (String node : nodes) {
      copies.put(node, cluster.backUp(node));
      cluster.up();
    }
    Eventually.holds("the session", () -> ana.get("/v1/me").status() == 200);
    ana.send("POST", "/v1/logout", "").ok();

    nodes.forEach(cluster::kill);
    copies.forEach(cluster::putBack);
    cluster.up();
    Eventually.holds("the API", () -> admin.get("/v1/me").status() == 200);
    ana.get("/v1/me").is(401);
  }

  @Test
  @Order(5)
  void tokensWorkWhileTheProviderIsDown() throws InterruptedException {
    provider.destroy();
    provider.waitFor();
    var grant =
        Map.of("code", "c", "verifier", "v".repeat(43), "redirectUri", admin.origin() + "/");
    assertTrue(
        admin
            .send("POST", "/v1/login", Map.of("grant", grant))
            .error(503)
            .contains("The provider at"));
    browser.driver.get(admin.origin());
    browser.type("#token", admin.token(), Keys.ENTER);
    browser.shows("#who", "admin");
  }
}
