package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import aloof.web.http.Json;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Holds answers to the OpenAPI document, and remembers which operations have succeeded. */
final class Described {
  record Operation(String method, String path, JsonNode json) {
    @Override
    public String toString() {
      return method + " " + path;
    }
  }

  private final JsonNode components;
  private final List<Operation> operations;
  private final Map<String, Schema> schemas = new ConcurrentHashMap<>();
  private final Set<Operation> succeeded = ConcurrentHashMap.newKeySet();

  Described(JsonNode document) {
    components = document.path("components").deepCopy();
    // Clients must allow for new fields, but here one that the document lacks is a failure.
    closeObjects(components.path("schemas"));
    operations =
        document
            .path("paths")
            .propertyStream()
            .flatMap(
                path ->
                    path.getValue()
                        .propertyStream()
                        .map(
                            method ->
                                new Operation(
                                    method.getKey().toUpperCase(Locale.ROOT),
                                    path.getKey(),
                                    method.getValue())))
            .toList();
  }

  private static void closeObjects(JsonNode node) {
    node.forEach(Described::closeObjects);
    if (node instanceof ObjectNode object && object.has("properties")) {
      object.put("additionalProperties", false);
    }
  }

  List<Operation> operations() {
    return operations;
  }

  List<Operation> neverSucceeded() {
    return operations.stream().filter(operation -> !succeeded.contains(operation)).toList();
  }

  void check(Http.Answer answer) {
    var request = answer.response().request();
    operations.stream()
        .filter(each -> each.method.equals(request.method()))
        .filter(each -> request.uri().getPath().matches(each.path.replaceAll("\\{\\w+}", "[^/]+")))
        .findFirst()
        .ifPresent(operation -> check(operation, answer));
  }

  private void check(Operation operation, Http.Answer answer) {
    String status = answer.status() < 300 ? String.valueOf(answer.status()) : "default";
    String type = answer.header("Content-Type").replaceAll(";.*", "");
    JsonNode content = operation.json.path("responses").path(status).path("content").path(type);
    assertFalse(content.isMissingNode(), operation + " gave " + answer.status() + " " + type);
    if (content.has("schema")) {
      Schema schema = schemas.computeIfAbsent(content.at("/schema/$ref").asString(), this::compile);
      assertEquals(List.of(), schema.validate(answer.json()), operation::toString);
    }
    if (answer.status() < 300) {
      succeeded.add(operation);
    }
  }

  private Schema compile(String reference) {
    ObjectNode root = Json.MAPPER.createObjectNode().put("$ref", reference);
    root.set("$defs", components.path("schemas"));
    return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
        .getSchema(root.toString().replace("#/components/schemas/", "#/$defs/"));
  }
}
