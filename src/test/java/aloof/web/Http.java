package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.testing.TestCluster;
import aloof.testing.TestKeys;
import aloof.web.http.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One person's view of one member's API. Every answer is checked against its OpenAPI document. */
public record Http(HttpClient client, String origin, String token, Described described) {
  public record Answer(int status, String text, HttpResponse<String> response) {
    public Answer is(int expected) {
      assertEquals(expected, status, () -> response.request() + " gave " + text);
      return this;
    }

    public JsonNode json() {
      return Json.MAPPER.readTree(text);
    }

    public JsonNode ok() {
      return is(200).json();
    }

    public long revision() {
      return ok().path("revision").asLong();
    }

    public String error(int expected) {
      return is(expected).json().path("error").asString();
    }

    String header(String name) {
      return response.headers().firstValue(name).orElse("");
    }
  }

  /** The holder of a bank's first token, at its first member. */
  public static Http admin(TestCluster cluster, String bank) {
    HttpClient client = TestKeys.browser(cluster.folder().caCertificate());
    String origin = cluster.folder().apis(bank).getFirst();
    JsonNode document = new Http(client, origin, "", null).get("/openapi.json").ok();
    return new Http(
        client, origin, cluster.folder().token(bank).orElseThrow(), new Described(document));
  }

  public Http as(String other) {
    return new Http(client, origin, other, described);
  }

  public Http at(String other) {
    return new Http(client, other, token, described);
  }

  /** Issues a token and returns its holder. */
  public Http issue(String name, String... roles) {
    JsonNode issued =
        send("POST", "/v1/tokens", Map.of("name", name, "roles", List.of(roles))).is(201).json();
    return as(issued.path("token").asString());
  }

  public void joinAnyRun() {
    change("PATCH", "/v1/policy", Map.of("memberRuns", "any")).ok();
  }

  /** Reads what the request would change, and sends it as based on that. */
  public Answer change(String method, String path, Object body) {
    return send(method, path, body, etagFor(path));
  }

  public String etagFor(String path) {
    String subject = path.matches("/v1/(cap|policy).*") ? "/v1/policy" : "/v1/loads";
    if (path.startsWith("/v1/verdicts")) {
      subject = "/v1/verdicts/record?" + path.replaceFirst(".*[?&](id=[^&]*).*", "$1");
    }
    return get(subject).is(200).header("ETag");
  }

  public Answer get(String path) {
    return send("GET", path, "");
  }

  /** A string is sent as it is, and anything else but a publisher as JSON. */
  public Answer send(String method, String path, Object body) {
    return send(method, path, body, "");
  }

  public Answer send(String method, String path, Object body, String ifMatch) {
    BodyPublisher publisher =
        switch (body) {
          case BodyPublisher given -> given;
          case String text -> BodyPublishers.ofString(text);
          default -> BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body));
        };
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(origin + path))
            .timeout(Duration.ofMinutes(3))
            .method(method, publisher);
    if (!ifMatch.isEmpty()) {
      request.header("If-Match", ifMatch);
    }
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    try {
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      Answer answer = new Answer(response.statusCode(), response.body(), response);
      if (described != null) {
        described.check(answer);
      }
      return answer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static String id(String id) {
    return "?id=" + URLEncoder.encode(id, StandardCharsets.UTF_8);
  }
}
