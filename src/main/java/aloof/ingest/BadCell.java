package aloof.ingest;

/** A cell that can't be used. The reason never quotes the value, since it may end up in a log. */
final class BadCell extends RuntimeException {
  final String reason;

  BadCell(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }
}
