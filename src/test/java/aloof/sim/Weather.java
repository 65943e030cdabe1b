package aloof.sim;

import java.time.Duration;

/** The chances that a message is lost, sent twice, or held for up to {@code maxLate}. */
public record Weather(double loss, double duplication, double lateness, Duration maxLate) {
  public static final Weather CALM = new Weather(0, 0, 0, Duration.ofMillis(1));
}
