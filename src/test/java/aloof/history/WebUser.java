package aloof.history;

import aloof.model.Unavailable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Reads results and disclosure logs from the banks' HTTP APIs, from any gateway. */
final class WebUser implements Client, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Session session;
  private final HttpClient http;

  WebUser(Session session) throws IOException, GeneralSecurityException {
    this.session = session;
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream in = Files.newInputStream(session.cluster.caCertificate())) {
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        trusted.setCertificateEntry("authority" + trusted.size(), each);
      }
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    http = HttpClient.newBuilder().sslContext(tls).connectTimeout(TIMEOUT).build();
  }

  @Override
  public void step(Random random, BooleanSupplier going) {
    String bank = session.setup.banks().get(random.nextInt(session.setup.banks().size()));
    session
        .attempt(session.newKey("q"), () -> get(bank, "/v1/results/latest", random))
        .ifPresent(json -> session.show(null, "HTTP", json));
  }

  /** Records the ids that a bank has logged as leaving in a run. */
  void readLog(String bank, String run, Random random) {
    String json = get(bank, "/v1/disclosures/runs/" + run + "?format=json", random);
    List<String> ids = History.JSON.readTree(json).findValuesAsString("id");
    session.history.add(new Event.Logged(session.history.now(), bank, run, ids));
  }

  private String get(String bank, String path, Random random) {
    List<String> origins = session.cluster.apis(bank);
    URI uri = URI.create(origins.get(random.nextInt(origins.size())) + path);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", "Bearer " + session.cluster.token(bank).orElseThrow())
            .timeout(TIMEOUT)
            .build();
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new Unavailable(uri + " answered " + response.statusCode() + ": " + response.body());
      }
      return response.body();
    } catch (IOException e) {
      throw new Unavailable(uri + ": " + e, e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
