package aloof.model;

/**
 * A passing fault: a peer is down, slow or no longer the leader. The outcome is unknown, and a
 * retry may work.
 */
public class Unavailable extends RuntimeException {
  public Unavailable(String message) {
    super(message);
  }

  public Unavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
