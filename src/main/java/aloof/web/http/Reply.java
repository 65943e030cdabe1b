package aloof.web.http;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.collect.ImmutableMap;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.Method;
import io.helidon.http.Status;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A whole response. It never changes, so one that many people ask for is built once and kept.
 *
 * @param afterSending is run once it has been sent, or has failed to be
 */
public record Reply(
    Status status,
    String type,
    byte[] body,
    byte @Nullable [] gzipped,
    Map<HeaderName, String> headers,
    Runnable afterSending) {
  static final String JSON = "application/json";
  static final String CSV = "text/csv; charset=utf-8";

  /** Scripts and styles come from this server's files alone, and no script can write markup. */
  private static final Map<String, String> SAFETY =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'",
          "X-Content-Type-Options",
          "nosniff",
          "Referrer-Policy",
          "no-referrer",
          "Cache-Control",
          "no-store");

  private static final Pattern GZIP = Pattern.compile("gzip(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

  record Failure(@JsonPropertyDescription("One sentence for the user.") String error) {}

  public static Reply of(String type, byte[] body) {
    return new Reply(Status.OK_200, type, body, null, Map.of(), () -> {});
  }

  public static Reply json(Object value) {
    return of(JSON, Json.MAPPER.writeValueAsBytes(value));
  }

  public static Reply error(Status status, String message) {
    return json(new Failure(message)).with(status);
  }

  public Reply with(Status other) {
    return new Reply(other, type, body, gzipped, headers, afterSending);
  }

  public Reply afterSending(Runnable step) {
    return new Reply(status, type, body, gzipped, headers, step);
  }

  /** As a download. The name is ours, never a user's text. */
  Reply savedAs(String name) {
    return withHeader(HeaderNames.CONTENT_DISPOSITION, "attachment; filename=\"" + name + "\"");
  }

  /** Names what a later change may send as If-Match. */
  public Reply tagged(@Nullable Object etag) {
    return etag == null ? this : withHeader(HeaderNames.ETAG, "\"" + etag + "\"");
  }

  private Reply withHeader(HeaderName name, String value) {
    var more = ImmutableMap.<HeaderName, String>builder().putAll(headers).put(name, value);
    return new Reply(status, type, body, gzipped, more.buildOrThrow(), afterSending);
  }

  /** Adds a compressed copy, which pays only for a reply that is kept. */
  public Reply compressed() {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Reply(status, type, body, bytes.toByteArray(), headers, afterSending);
  }

  public void send(ServerRequest request, ServerResponse response) {
    try {
      write(request, response);
    } finally {
      afterSending.run();
    }
  }

  private void write(ServerRequest request, ServerResponse response) {
    response.status(status).header(HeaderNames.CONTENT_TYPE, type);
    SAFETY.forEach(response::header);
    headers.forEach(response::header);
    String accepted = request.headers().value(HeaderNames.ACCEPT_ENCODING).orElse("");
    if (request.prologue().method().equals(Method.HEAD)) {
      response.contentLength(body.length);
      response.send();
    } else if (gzipped != null && GZIP.matcher(accepted).find()) {
      response.header(HeaderNames.CONTENT_ENCODING, "gzip").send(gzipped);
    } else {
      response.send(body);
    }
  }
}
