package aloof.raft.membership;

import java.util.Map;

/**
 * The machines on which a config puts its site. A site's folders may be moved or copied to others
 * altogether. They then still name the old machines, where the original may be running.
 *
 * @param id the same in all configs of one place, and 0 for the site's first
 * @param addresses by name
 */
public record Place(long id, Map<String, String> addresses) {
  /** That of a command, which has no config and believes whichever process it asks. */
  static final Place UNKNOWN = new Place(0, Map.of());

  /** In a domain that never resolves. */
  public static final String NOWHERE = "gone.invalid:1";

  boolean isApartFrom(long other) {
    return !equals(UNKNOWN) && id != other;
  }

  String addressOf(String name) {
    return addresses.getOrDefault(name, NOWHERE);
  }
}
