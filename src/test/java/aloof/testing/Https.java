package aloof.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Plain requests to a test cluster's HTTP API. */
public final class Https {
  private Https() {}

  /** A gateway opens its HTTPS port a moment after it begins to answer commands. */
  public static void awaitPort(String url) {
    URI uri = URI.create(url);
    Eventually.holds(
        "an open port for " + url,
        () -> {
          try (var _ = new Socket(uri.getHost(), uri.getPort())) {
            return true;
          } catch (IOException _) {
            return false;
          }
        });
  }

  public static HttpResponse<String> get(TestCluster cluster, String url, String token) {
    return send(cluster, "GET", url, token, "");
  }

  public static HttpResponse<String> send(
      TestCluster cluster, String method, String url, String token, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Authorization", "Bearer " + token)
            .timeout(Duration.ofMinutes(3))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient client = TestKeys.browser(cluster.folder().caCertificate())) {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
