package aloof.timeline;

/** What the cores that a process may use are doing. Stored tracks are in this order. */
public enum Activity {
  /** The process's threads, but for those of its sockets. */
  COMPUTING,
  /** Its sockets' threads, which also do TLS. */
  SENDING,
  /** Idle while a read or write is under way. */
  DISK,
  /** Such as a loader. */
  OTHER_PROGRAMS,
  /** Taken by a hypervisor, or unusable because the process was paused or throttled. */
  LOST_TO_HOST,
  WAITING;

  public static final int COUNT = values().length;

  /** Its place in an array with one number for each. */
  @SuppressWarnings("EnumOrdinal")
  public int place() {
    return ordinal();
  }
}
