package aloof.web.http;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.web.state.Tokens;
import io.helidon.common.tls.Tls;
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
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Calls a bank's API at the first of its members that can be reached. */
public final class ApiClient implements AutoCloseable {
  private final HttpClient http;
  private final List<String> origins;
  private final String token;

  public ApiClient(List<String> origins, Path authorities, String token) {
    if (!Tokens.wellFormed(token)) {
      throw new Refusal("That is not a token: one starts with aloof_ and has 49 characters.");
    }
    this.http = trusting(authorities);
    this.origins = origins;
    this.token = token;
  }

  public static HttpClient trusting(Path authorities) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(Tls.builder().trust(certificates(authorities)).build().sslContext())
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

  /** An empty body is not sent. */
  public JsonNode call(String method, String path, Map<String, Object> body) {
    for (String origin : origins) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(origin + path))
              .header("Authorization", "Bearer " + token)
              .timeout(Duration.ofSeconds(60))
              .method(
                  method,
                  body.isEmpty()
                      ? HttpRequest.BodyPublishers.noBody()
                      : HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)))
              .build();
      try {
        return read(http.send(request, HttpResponse.BodyHandlers.ofByteArray()));
      } catch (ConnectException | HttpConnectTimeoutException e) {
        // Nothing was sent, so asking the next member can't do anything twice.
      } catch (IOException e) {
        throw new Unavailable(origin + " did not answer: " + e.getMessage(), e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Unavailable("The request was interrupted.", e);
      }
    }
    throw new Unavailable("Nothing answers at " + String.join(", ", origins) + ".");
  }

  private static JsonNode read(HttpResponse<byte[]> response) {
    JsonNode json = Json.MAPPER.readTree(response.body());
    int status = response.statusCode();
    if (status < 300) {
      return json;
    }
    String error = json.path("error").asString();
    throw status < 429 ? new Refusal(error) : new Unavailable(error);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
