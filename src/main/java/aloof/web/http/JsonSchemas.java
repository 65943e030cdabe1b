package aloof.web.http;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.github.victools.jsonschema.generator.CustomDefinition;
import com.github.victools.jsonschema.generator.FieldScope;
import com.github.victools.jsonschema.generator.Option;
import com.github.victools.jsonschema.generator.OptionPreset;
import com.github.victools.jsonschema.generator.SchemaBuilder;
import com.github.victools.jsonschema.generator.SchemaGenerator;
import com.github.victools.jsonschema.generator.SchemaGeneratorConfigBuilder;
import com.github.victools.jsonschema.generator.SchemaVersion;
import java.lang.annotation.Annotation;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * JSON Schemas of the API's records. A field is required unless it is {@link Nullable}, and is
 * described by its {@link JsonPropertyDescription}.
 */
final class JsonSchemas {
  private final SchemaBuilder builder;

  JsonSchemas() {
    var config =
        new SchemaGeneratorConfigBuilder(SchemaVersion.DRAFT_2020_12, OptionPreset.PLAIN_JSON)
            .with(
                Option.DEFINITIONS_FOR_ALL_OBJECTS,
                Option.PLAIN_DEFINITION_KEYS,
                Option.MAP_VALUES_AS_ADDITIONAL_PROPERTIES);
    config
        .forFields()
        .withRequiredCheck(field -> !Json.optional(field.getRawMember()))
        .withPropertyNameOverrideResolver(
            field -> read(field, JsonProperty.class, JsonProperty::value))
        .withDescriptionResolver(
            field -> read(field, JsonPropertyDescription.class, JsonPropertyDescription::value));
    config
        .forTypesInGeneral()
        .withPropertySorter((_, _) -> 0)
        .withDefinitionNamingStrategy((key, _) -> name(key.getType().getErasedType()))
        .withCustomDefinitionProvider((type, _) -> choices(type.getErasedType()));
    builder = new SchemaGenerator(config.build()).buildMultipleSchemaDefinitions();
  }

  /** Filled in by {@link #definitions}. */
  ObjectNode refer(Class<?> type) {
    return builder.createSchemaReference(type);
  }

  ObjectNode definitions() {
    return builder.collectDefinitions("components/schemas");
  }

  private static String name(Class<?> type) {
    JsonTypeName given = type.getAnnotation(JsonTypeName.class);
    return given == null ? type.getSimpleName() : given.value();
  }

  private static <A extends Annotation> @Nullable String read(
      FieldScope field, Class<A> kind, Function<A, String> value) {
    A annotation = field.isFakeContainerItemScope() ? null : field.getAnnotation(kind);
    return annotation == null ? null : value.apply(annotation);
  }

  /** An enum's constants as the API spells them. Protobuf adds one that is never sent. */
  private static @Nullable CustomDefinition choices(Class<?> type) {
    if (!type.isEnum()) {
      return null;
    }
    List<?> constants =
        Arrays.stream(type.getEnumConstants())
            .filter(each -> !each.toString().equals("UNRECOGNIZED"))
            .toList();
    ObjectNode schema = Json.MAPPER.createObjectNode().put("type", "string");
    return new CustomDefinition(schema.set("enum", Json.MAPPER.valueToTree(constants)), true);
  }
}
