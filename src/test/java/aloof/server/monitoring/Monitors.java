package aloof.server.monitoring;

import aloof.proto.ProcessConfig;
import aloof.server.process.Configs;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Reads a process's metrics port. */
public final class Monitors {
  private Monitors() {}

  public static HttpResponse<String> get(TestCluster cluster, String process, String path) {
    int port =
        Configs.read(cluster.local().layout().config(process), ProcessConfig.getDefaultInstance())
            .getMetricsPort();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Empty while the process doesn't listen. */
  public static String text(TestCluster cluster, String process, String path) {
    try {
      return get(cluster, process, path).body();
    } catch (UncheckedIOException e) {
      return "";
    }
  }
}
