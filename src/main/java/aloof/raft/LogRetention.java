package aloof.raft;

/** How long a command's bytes stay in a member's log files. */
public final class LogRetention {
  /** A file is closed once it is this large. Only closed files are deleted, and only whole. */
  public static final int SEGMENT_BYTES = 1 << 20;

  /** A snapshot is taken after this many entries, and then the files behind it are deleted. */
  public static final int SNAPSHOT_ENTRIES = 1024;

  /** But for those with the newest entries. */
  public static final int KEPT_ENTRIES = 512;

  /**
   * An entry is gone after one command of {@link #SEGMENT_BYTES}, which closes its file, and this
   * many others: past the kept entries the next snapshot deletes the file. The rest is slack.
   */
  public static final int TURNOVER_ENTRIES = KEPT_ENTRIES + SNAPSHOT_ENTRIES + 64;

  private LogRetention() {}
}
