package aloof.testing;

import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.GrpcNetwork;
import aloof.rpc.Traffic;
import aloof.web.http.ApiClient;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.helidon.common.tls.Tls;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Map;
import javax.net.ssl.KeyManager;

/** Lets a client that isn't ours present a holder's certificate. */
public final class TestKeys {
  private TestKeys() {}

  public static KeyManager of(Credentials credentials) {
    var keys = new AdvancedTlsX509KeyManager();
    keys.updateIdentityCredentials(
        credentials.own().chain().toArray(X509Certificate[]::new), credentials.own().key());
    return keys;
  }

  /** Calls the first copy of the holder's site, without routes. */
  public static GrpcNetwork network(Credentials credentials) {
    return new GrpcNetwork(credentials, CopyId.FIRST, null, Map.of(), null, new Traffic());
  }

  /** A browser that trusts these authorities, and like any knows of no revocation. */
  public static HttpClient browser(Path authorities) {
    return ApiClient.over(
        Tls.builder().trust(ApiClient.certificates(authorities)).build().sslContext());
  }
}
