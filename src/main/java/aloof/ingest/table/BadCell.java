package aloof.ingest.table;

/** A cell that can't be used. The reason never quotes the value, since it may end up in a log. */
public final class BadCell extends RuntimeException {
  public final String reason;

  public BadCell(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }
}
