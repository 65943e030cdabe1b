package aloof.storage.piece;

import aloof.model.RecordId;
import aloof.model.Schema;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells the versions that give an id away, and so must not outlast its record. {@link Stamp}s leave
 * such a version out and get it back from here, so this is part of the stored format.
 */
public final class IdVersions {
  /** A number, or a code that ends in its only one. With a slash it may be a position in hex. */
  private static final Pattern NUMBER = Pattern.compile("(?:\\p{L}[^\\d/]*+)?(-?\\d{1,28})");

  private IdVersions() {}

  /** The number in the bank's own id, as in 4711 and TX-004711. */
  public static Optional<Version> of(Schema schema, RecordId stored) {
    if (!schema.textIds()) {
      return Optional.of(Version.of(schema.pseudonyms().reveal(stored.asLong())));
    }
    Matcher number = NUMBER.matcher(schema.format(stored).strip());
    return number.matches()
        ? Optional.of(Version.of(new BigDecimal(number.group(1)), false))
        : Optional.empty();
  }

  public static boolean copiesId(Version version, Schema schema, RecordId stored) {
    return !version.isTime() && of(schema, stored).filter(version::equals).isPresent();
  }
}
