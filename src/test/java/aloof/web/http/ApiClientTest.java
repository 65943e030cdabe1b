package aloof.web.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.Revocation;
import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import aloof.rpc.Authority;
import aloof.rpc.KeyChain;
import aloof.rpc.Opened;
import aloof.rpc.Trust;
import aloof.web.state.Tokens;
import io.helidon.common.tls.Tls;
import io.helidon.webserver.WebServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Which servers get a token. Each answers with its name. */
class ApiClientTest {
  @RegisterExtension final Opened opened = new Opened();
  private final Authority north = Authority.create("north");

  private String serve(Authority issuer, String name) {
    KeyChain keys =
        issuer.issueHttps(
            name, List.of("127.0.0.1"), Authority.startOf(Instant.now()), Authority.HOLDER_LIFE);
    WebServer server =
        WebServer.builder()
            .host("127.0.0.1")
            .tls(Tls.builder().privateKey(keys.key()).privateKeyCertChain(keys.chain()).build())
            .routing(routes -> routes.any((_, response) -> response.send('"' + name + '"')))
            .build()
            .start();
    var _ = opened.<AutoCloseable>keep(server::stop);
    return "https://127.0.0.1:" + server.port();
  }

  private String ask(List<SignedNote> notes, String... origins) {
    Trust trust = Trust.of(List.of(north.own().certificate()), notes);
    try (var client = new ApiClient(List.of(origins), trust, "north", Tokens.generate())) {
      return client.call("GET", "/v1/tokens", Map.of()).asString();
    }
  }

  @Test
  void aRevokedGatewayIsPassedOver() {
    String[] origins = {serve(north, "stolen"), serve(north, "sound")};
    assertEquals("stolen", ask(List.of(), origins));
    var all = Revocation.newBuilder().setName("stolen").setStartingBefore(Long.MAX_VALUE);
    SignedNote note = north.sign(TrustNote.newBuilder().addRevoked(all).build());
    assertEquals("sound", ask(List.of(note), origins));
  }

  @Test
  void soIsOneOfARetiredAuthority() {
    Authority next = north.successor();
    SignedNote note = next.sign(TrustNote.newBuilder().setSoleAuthority(true).build());
    assertEquals("new", ask(List.of(note), serve(north, "old"), serve(next, "new")));
  }

  @Test
  void aCertificateOfTheBanksOwnCountsOnceJavaTrustsItsAuthority(@TempDir Path dir)
      throws Exception {
    Authority company = Authority.create("company");
    String origin = serve(company, "pages");
    String said = assertThrows(Unavailable.class, () -> ask(List.of(), origin)).getMessage();
    assertTrue(said.contains("trust store"), said);

    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("company", company.own().certificate());
    try (var out = Files.newOutputStream(dir.resolve("trusted"))) {
      store.store(out, "unused".toCharArray());
    }
    System.setProperty("javax.net.ssl.trustStore", dir.resolve("trusted").toString());
    try {
      assertEquals("pages", ask(List.of(), origin));
    } finally {
      System.clearProperty("javax.net.ssl.trustStore");
    }
  }
}
