package aloof.web;

import aloof.model.Refusal;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Throwables;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** JSON as the API speaks it: absent fields are left out, and a doubtful request is refused. */
final class Json {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();

  private Json() {}

  /** Jackson's own messages quote the input and name classes, so they are not passed on. */
  static <T> T read(byte[] bytes, Class<T> type) {
    try {
      T value = MAPPER.readValue(bytes, type);
      if (value != null) {
        return value;
      }
    } catch (UnrecognizedPropertyException e) {
      throw new Refusal("This request has no field '" + e.getPropertyName() + "'.");
    } catch (JacksonException e) {
      if (Throwables.getRootCause(e) instanceof Refusal refusal) {
        throw refusal;
      }
      if (!e.getPath().isEmpty()) {
        throw new Refusal(
            "The field '" + e.getPath().getFirst().getPropertyName() + "' has a wrong value.");
      }
    }
    throw new Refusal("The body must be one JSON object.");
  }
}
