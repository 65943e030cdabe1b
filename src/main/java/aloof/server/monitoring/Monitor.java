package aloof.server.monitoring;

import aloof.model.Unavailable;
import aloof.server.process.Expiries;
import aloof.server.process.ProcessContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A process's plain HTTP port for health checks and Prometheus. It asks for no login, so it tells
 * only counts, and listens on loopback unless the config says otherwise.
 */
public final class Monitor {
  private final ProcessContext context;
  private final Supplier<Optional<String>> lacking;
  private final Consumer<Metrics> parts;

  private Monitor(
      ProcessContext context, Supplier<Optional<String>> lacking, Consumer<Metrics> parts) {
    this.context = context;
    this.lacking = lacking;
    this.parts = parts;
  }

  /**
   * Answers readiness questions, also on the process's own port.
   *
   * @param lackingOfParts why the process is not ready, if it isn't
   * @param parts adds the metrics of this kind of process
   */
  public static void start(
      ProcessContext context, Supplier<Optional<String>> lackingOfParts, Consumer<Metrics> parts) {
    // First, since it is the cause of whatever else is wrong.
    Supplier<Optional<String>> lacking =
        () ->
            context
                .disk
                .trouble()
                .or(() -> Optional.of(Readiness.CANNOT_WRITE).filter(_ -> context.disk.isFailing()))
                .or(context.credentials::defect)
                .or(
                    () ->
                        context
                            .files
                            .https(context.self.name())
                            .filter(Expiries::expired)
                            .flatMap(Expiries::warning))
                .or(lackingOfParts);
    Readiness.serve(context.endpoint, lacking);
    int port = context.config.getMetricsPort();
    context.require(port >= 0 && port < 65536, "a metrics_port up to 65535, or 0 for none");
    if (port == 0) {
      return;
    }
    String host = context.files.metricsHost();
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("jdk.httpserver.maxConnections", "32");
    try {
      HttpServer server =
          HttpServer.create(
              new InetSocketAddress(host, port),
              0,
              "/",
              new Monitor(context, lacking, parts)::answer);
      server.setExecutor(Executors.newCachedThreadPool());
      server.start();
    } catch (IOException e) {
      throw new Unavailable(
          "Can't serve metrics on %s:%d: %s.".formatted(host, port, e.getMessage()));
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/healthz" -> send(exchange, 200, "alive\n");
        case "/readyz" -> {
          Optional<String> reason = lacking.get();
          String lines =
              Stream.concat(
                      Stream.of(reason.orElse("ready")),
                      Expiries.warnings(context.certificates()).stream())
                  .distinct()
                  .collect(Collectors.joining("\n", "", "\n"));
          send(exchange, reason.isEmpty() ? 200 : 503, lines);
        }
        case "/metrics" -> {
          Metrics metrics = new Metrics();
          metrics.process(context, lacking.get().isEmpty());
          parts.accept(metrics);
          send(exchange, 200, metrics.text());
        }
        default -> send(exchange, 404, "Try /metrics, /healthz or /readyz.\n");
      }
    }
  }

  private static void send(HttpExchange exchange, int status, String text) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
      return;
    }
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
