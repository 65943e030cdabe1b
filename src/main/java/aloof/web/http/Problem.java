package aloof.web.http;

import io.helidon.http.Status;

/** Ends a request with this status and one sentence for the user. */
public final class Problem extends RuntimeException {
  private final int status;

  public Problem(Status status, String message) {
    super(message, null, false, false);
    this.status = status.code();
  }

  public static Problem notFound(String message) {
    return new Problem(Status.NOT_FOUND_404, message);
  }

  Status status() {
    return Status.create(status);
  }
}
