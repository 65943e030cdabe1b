package aloof.model;

import aloof.proto.SchemaMessage;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The features' names, order and scales, and the kind of id, shared by all banks. */
public record Schema(List<Feature> features, boolean textIds) {
  /** A feature's value in a distance is {@code x / scale}. */
  public record Feature(String name, double scale) {}

  public Schema {
    features = List.copyOf(features);
    checkCount(features.size());
    Set<String> names = new HashSet<>();
    for (Feature feature : features) {
      if (feature.name().isBlank() || !names.add(feature.name().toLowerCase(Locale.ROOT))) {
        throw new Refusal("The feature name '" + feature.name() + "' is empty or used twice.");
      }
      if (!(feature.scale() > 0) || Double.isInfinite(feature.scale())) {
        throw new Refusal("The scale of '" + feature.name() + "' must be a positive number.");
      }
    }
  }

  /** The unscaled features f0, f1, ... */
  public static Schema numbered(int count, boolean textIds) {
    checkCount(count);
    return new Schema(
        IntStream.range(0, count).mapToObj(f -> new Feature("f" + f, 1)).toList(), textIds);
  }

  private static void checkCount(int count) {
    if (count < 1 || count > Limits.MAX_FEATURES) {
      throw new Refusal("A schema has 1 to 1,024 features, not " + count + ".");
    }
  }

  public int size() {
    return features.size();
  }

  public List<String> names() {
    return features.stream().map(Feature::name).toList();
  }

  /** The names of the other's features that this one doesn't have. */
  public List<String> lacks(Schema other) {
    Set<String> own = Set.copyOf(names());
    return other.names().stream().filter(name -> !own.contains(name)).toList();
  }

  /** These features, and then those that only the other has. */
  public Schema with(Schema other) {
    List<String> added = lacks(other);
    return new Schema(
        Stream.concat(
                features.stream(),
                other.features.stream().filter(feature -> added.contains(feature.name())))
            .toList(),
        textIds);
  }

  /** Differs between schemas that differ. */
  public String digest() {
    return Hashing.sha256().hashBytes(toMessage().toByteArray()).toString();
  }

  public double[] scales() {
    return features.stream().mapToDouble(Feature::scale).toArray();
  }

  public String format(RecordId id) {
    return textIds ? id.bytes().toStringUtf8() : Long.toString(id.asLong());
  }

  public RecordId parseId(String text) {
    if (textIds) {
      if (text.isEmpty() || text.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_ID_BYTES) {
        throw new Refusal("A text id has 1 to 64 bytes.");
      }
      return RecordId.of(text);
    }
    try {
      return RecordId.of(Long.parseLong(text));
    } catch (NumberFormatException e) {
      throw new Refusal("An id must be a signed 64-bit integer.");
    }
  }

  public SchemaMessage toMessage() {
    var message = SchemaMessage.newBuilder().setTextIds(textIds);
    features.forEach(feature -> message.addNames(feature.name()).addScales(feature.scale()));
    return message.build();
  }

  public static Schema from(SchemaMessage message) {
    return new Schema(
        IntStream.range(0, message.getNamesCount())
            .mapToObj(f -> new Feature(message.getNames(f), message.getScales(f)))
            .toList(),
        message.getTextIds());
  }
}
