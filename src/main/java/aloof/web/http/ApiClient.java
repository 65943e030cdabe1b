package aloof.web.http;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.rpc.Trust;
import aloof.web.state.Account;
import aloof.web.state.Tokens;
import io.helidon.http.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import tools.jackson.databind.JsonNode;

/** Calls a bank's API at the first of its gateways that can answer. */
public final class ApiClient implements AutoCloseable {
  private final HttpClient http;
  private final List<String> origins;
  private final String token;

  public ApiClient(List<String> origins, Trust trust, String bank, String token) {
    if (!Tokens.wellFormed(token)) {
      throw new Refusal("That is not a token: one starts with aloof_ and has 49 characters.");
    }
    this.http = over(new GatewayTrust(trust, bank).context());
    this.origins = origins;
    this.token = token;
  }

  public static HttpClient over(SSLContext tls) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(tls)
        .connectTimeout(Duration.ofSeconds(5))
        .build();
  }

  public static List<X509Certificate> certificates(Path authorities) {
    try (InputStream in = Files.newInputStream(authorities)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (IOException | GeneralSecurityException e) {
      throw new Refusal("The certificates in " + authorities + " can't be read.");
    }
  }

  /**
   * An empty body is not sent. A POST is not safe to repeat, so it goes only to the first gateway
   * that can answer a GET of its path.
   */
  public JsonNode call(String method, String path, Map<String, Object> body) {
    if (!method.equals("POST")) {
      return read(firstAnswer(method, path, body));
    }
    return read(send(firstAnswer("GET", path, Map.of()).uri(), method, body));
  }

  private HttpResponse<byte[]> firstAnswer(String method, String path, Map<String, Object> body) {
    Set<String> failures = new LinkedHashSet<>();
    for (String origin : origins) {
      try {
        HttpResponse<byte[]> response = send(URI.create(origin + path), method, body);
        // An earlier try may have revoked the caller's own token, and its failure says what to do.
        boolean lockedOut =
            response.statusCode() == Status.UNAUTHORIZED_401.code()
                && !failures.isEmpty()
                && path.equals("/v1/tokens/" + Account.idOf(Tokens.hash(token)));
        if (response.statusCode() != Status.SERVICE_UNAVAILABLE_503.code() && !lockedOut) {
          return response;
        }
        failures.add(error(response));
      } catch (Unavailable e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    throw new Unavailable(String.join(" ", failures));
  }

  private HttpResponse<byte[]> send(URI uri, String method, Map<String, Object> body) {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", "Bearer " + token)
            .timeout(Duration.ofSeconds(60))
            .method(
                method,
                body.isEmpty()
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)))
            .build();
    String origin = uri.getScheme() + "://" + uri.getAuthority();
    try {
      return http.send(request, HttpResponse.BodyHandlers.ofByteArray());
    } catch (ConnectException | HttpConnectTimeoutException e) {
      throw new Unavailable("Nothing answers at " + origin + ".", e);
    } catch (SSLHandshakeException e) {
      throw new Unavailable(
          ("The handshake with %s failed: %s. For a certificate of the bank's own, Java's trust store"
                  + " needs its authority. ALOOF_JAVA_OPTS=-Djavax.net.ssl.trustStore=FILE names another.")
              .formatted(origin, e.getMessage()),
          e);
    } catch (IOException e) {
      throw new Unavailable(origin + " did not answer: " + e.getMessage() + ".", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("The request was interrupted.", e);
    }
  }

  private static JsonNode read(HttpResponse<byte[]> response) {
    int status = response.statusCode();
    if (status < 300) {
      return Json.MAPPER.readTree(response.body());
    }
    throw status < 429 ? new Refusal(error(response)) : new Unavailable(error(response));
  }

  private static String error(HttpResponse<byte[]> response) {
    return Json.MAPPER.readTree(response.body()).path("error").asString();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
