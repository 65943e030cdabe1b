package aloof.rpc;

/**
 * The versions that a connection's two ends must share. A link between sites needs only that of the
 * link, so sites of different releases work together while it stays the same.
 */
public final class Protocol {
  /**
   * Of the calls within a site. Raised by any change that an older peer would misread, also of
   * those messages that the link carries too.
   */
  public static final String VERSION = "7";

  private Protocol() {}

  /** This release's, for a connection with this {@link Hello#purpose}. */
  static String version(String purpose) {
    return isLink(purpose) ? Integer.toString(Dialer.VERSION) : VERSION;
  }

  private static boolean isLink(String purpose) {
    return purpose.equals(Dialer.LINK.name());
  }

  /** Every release says it in these words, by which {@link #isMismatch} knows them. */
  static String mismatch(String server, String caller, Hello hello) {
    return "%s speaks %s version %s and %s speaks %s: upgrade the older one."
        .formatted(
            server,
            isLink(hello.purpose()) ? "link" : "wire",
            version(hello.purpose()),
            caller,
            hello.version());
  }

  /** Whether a call failed because the two ends are of different releases. */
  public static boolean isMismatch(String failure) {
    return failure.contains(" speaks wire version ");
  }
}
