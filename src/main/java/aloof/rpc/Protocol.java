package aloof.rpc;

/** The version of the calls between processes. */
public final class Protocol {
  /** Raised by any change that an older peer would misread. Peers of other versions are refused. */
  public static final String VERSION = "7";

  private Protocol() {}

  /** Every release says it in these words, by which {@link #isMismatch} knows them. */
  static String mismatch(String server, String caller, String version) {
    return "%s speaks wire version %s and %s speaks %s: upgrade the older one."
        .formatted(server, VERSION, caller, version);
  }

  /** Whether a call failed because the two ends are of different releases. */
  public static boolean isMismatch(String failure) {
    return failure.contains(" speaks wire version ");
  }
}
