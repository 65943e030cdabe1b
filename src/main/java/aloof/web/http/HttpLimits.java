package aloof.web.http;

import io.github.bucket4j.Bucket;
import java.time.Duration;

/** The stated limits on requests. Each member of a bank enforces them on its own. */
public final class HttpLimits {
  public static final int REQUEST_LINE_BYTES = 4 << 10;
  public static final int HEADER_BYTES = 16 << 10;
  public static final int JSON_BYTES = 16 << 10;
  public static final long UPLOAD_BYTES = 1L << 30;
  public static final int CONNECTIONS = 4096;
  static final int PAGE_ROWS = 1000;
  public static final int NOTE_CHARACTERS = 1000;
  public static final int NAME_CHARACTERS = 100;

  /** How often one token, or for failed logins one address, may make a kind of request. */
  public enum Rate {
    /** Wide enough for a case system that reads for all of a bank's analysts with one token. */
    READ("reads", 2000, 20_000),
    /** Requests that write to a log, make the bank's nodes search or build a file. */
    WORK("changes, lookups and exports", 10, 200),
    FAILED_LOGIN("failed logins", 1, 30),
    /** Each may cost a call to the provider. A whole office may share one address. */
    SIGN_IN("steps of signing in through the provider", 10, 1000);

    private final String what;
    private final int perSecond;
    private final int burst;

    Rate(String what, int perSecond, int burst) {
      this.what = what;
      this.perSecond = perSecond;
      this.burst = burst;
    }

    Bucket newBucket() {
      return Bucket.builder()
          .addLimit(limit -> limit.capacity(burst).refillGreedy(perSecond, Duration.ofSeconds(1)))
          .withNanosecondPrecision()
          .build();
    }

    String describe() {
      return "The limit on %s is %d a second, after a burst of %d."
          .formatted(what, perSecond, burst);
    }
  }

  private HttpLimits() {}

  static String describe() {
    return ("A request line may have %d bytes, its headers %d, a JSON body %d and an upload %d."
            + " A body needs a Content-Length. For each token: %s %s For each address: %s %s")
        .formatted(
            REQUEST_LINE_BYTES,
            HEADER_BYTES,
            JSON_BYTES,
            UPLOAD_BYTES,
            Rate.READ.describe(),
            Rate.WORK.describe(),
            Rate.FAILED_LOGIN.describe(),
            Rate.SIGN_IN.describe());
  }
}
