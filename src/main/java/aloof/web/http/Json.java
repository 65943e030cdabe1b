package aloof.web.http;

import aloof.model.Refusal;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CaseFormat;
import com.google.common.base.Throwables;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** JSON as the API speaks it: absent fields are left out, and a doubtful request is refused. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();

  private Json() {}

  /** A constant as the mapper spells it. */
  public static String word(Enum<?> constant) {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, constant.name());
  }

  /** Whether a record's field may be absent. */
  static boolean optional(Field field) {
    return field.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  /** Refuses a record that lacks a required field, also in the items of its lists. */
  public static <T> T complete(T value) {
    requireFields(value.getClass(), MAPPER.valueToTree(value));
    return value;
  }

  private static void requireFields(Class<?> type, JsonNode present) {
    for (Field field : type.getDeclaredFields()) {
      String name = field.getName();
      if (!Modifier.isStatic(field.getModifiers()) && !optional(field) && !present.has(name)) {
        throw new Refusal("The field '" + name + "' is missing.");
      }
      JavaType declared = MAPPER.constructType(field.getGenericType());
      if (declared.isCollectionLikeType()) {
        for (JsonNode item : present.path(name)) {
          if (item.isNull()) {
            throw new Refusal("The field '" + name + "' has a wrong value.");
          }
          if (declared.getContentType().isRecordType()) {
            requireFields(declared.getContentType().getRawClass(), item);
          }
        }
      }
    }
  }

  /** Jackson's own messages quote the input and name classes, so they are not passed on. */
  static <T> T read(byte[] bytes, Class<T> type) {
    try {
      T value = MAPPER.readValue(bytes, type);
      if (value != null) {
        return complete(value);
      }
    } catch (UnrecognizedPropertyException e) {
      throw new Refusal("This request has no field '" + e.getPropertyName() + "'.");
    } catch (JacksonException e) {
      if (Throwables.getRootCause(e) instanceof Refusal refusal) {
        throw refusal;
      }
      if (!e.getPath().isEmpty()) {
        throw new Refusal(
            "The field '"
                + e.getPath().getFirst().getPropertyName()
                + "' has a wrong value."
                + choices(e));
      }
    }
    throw new Refusal("The body must be one JSON object.");
  }

  private static String choices(JacksonException e) {
    Class<?> type = e instanceof MismatchedInputException wrong ? wrong.getTargetType() : null;
    return type != null && type.isEnum()
        ? Arrays.stream(type.getEnumConstants())
            .map(constant -> MAPPER.valueToTree(constant).asString())
            .collect(Collectors.joining(", ", " Give one of: ", "."))
        : "";
  }
}
