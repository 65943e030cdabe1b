package aloof.model;

/** Bad usage or bad input. Retrying won't help; the message is one sentence for the user. */
public final class Refusal extends RuntimeException {
  public Refusal(String message) {
    super(message);
  }
}
