package aloof.web;

import aloof.rpc.Credentials;
import aloof.testing.TestCluster;
import aloof.testing.TestKeys;
import aloof.web.http.ApiClient;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.SocketException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/** Speaks to the test's own cluster below the level of an HTTP client. */
final class Sockets {
  private Sockets() {}

  /** Whether a bank's node starts to speak to the holder of a bank's client certificate. */
  static boolean admitted(TestCluster cluster, String holder, String bank) throws Exception {
    HostAndPort node = HostAndPort.fromString(cluster.folder().gateways(bank).getFirst());
    var sockets = certificateOf(cluster, holder).getSocketFactory();
    try (var socket = (SSLSocket) sockets.createSocket(node.getHost(), node.getPort())) {
      socket.setSoTimeout(120_000);
      // An empty hello, which the node answers with its version.
      socket.getOutputStream().write(new byte[13]);
      return socket.getInputStream().read() >= 0;
    } catch (SSLException | SocketException e) {
      return false;
    }
  }

  /** Presents a bank's client certificate, and trusts all of the cluster's servers. */
  static SSLContext certificateOf(TestCluster cluster, String bank)
      throws GeneralSecurityException, IOException {
    Path keys = cluster.dir().resolve("keys");
    Path authorities = cluster.folder().caCertificate();
    Credentials credentials =
        Credentials.load(
            keys.resolve(bank + "-client.crt"),
            keys.resolve(bank + "-client.key"),
            authorities,
            List.of());
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    for (X509Certificate authority : ApiClient.certificates(authorities)) {
      trusted.setCertificateEntry("authority " + trusted.size(), authority);
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {TestKeys.of(credentials)}, trust.getTrustManagers(), null);
    return context;
  }

  /**
   * Sends what an HTTP client would not, and returns all that the server says until it hangs up.
   */
  static String raw(Http http, String line, String header, String body, boolean hangUp)
      throws IOException {
    URI origin = URI.create(http.origin());
    var sockets = http.client().sslContext().getSocketFactory();
    try (var socket = (SSLSocket) sockets.createSocket(origin.getHost(), origin.getPort())) {
      socket.setSoTimeout(120_000);
      String request =
          "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n%s"
              .formatted(line, origin.getAuthority(), http.token(), header, body);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      if (hangUp) {
        socket.shutdownOutput();
      }
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
