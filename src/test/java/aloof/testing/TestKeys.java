package aloof.testing;

import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.KeyChain;
import aloof.rpc.TlsNetwork;
import aloof.rpc.Traffic;
import aloof.web.http.ApiClient;
import io.helidon.common.tls.Tls;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;

/** Lets a client that isn't ours present a holder's certificate. */
public final class TestKeys {
  private TestKeys() {}

  public static KeyManager of(Credentials credentials) {
    try {
      char[] password = "unused".toCharArray();
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      KeyChain own = credentials.own();
      store.setKeyEntry("own", own.key(), password, own.chain().toArray(X509Certificate[]::new));
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, password);
      return keys.getKeyManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Calls the first copy of the holder's site, without routes. */
  public static TlsNetwork network(Credentials credentials) {
    return new TlsNetwork(credentials, CopyId.FIRST, null, Map.of(), null, new Traffic());
  }

  /** A browser that trusts these authorities, and like any knows of no revocation. */
  public static HttpClient browser(Path authorities) {
    return ApiClient.over(
        Tls.builder().trust(ApiClient.certificates(authorities)).build().sslContext());
  }
}
