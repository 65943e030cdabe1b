package aloof.storage.piece;

/** What a row of a versioned load does. */
public enum Operation {
  STORE,
  /** Stores the row as an update has left it. */
  AFTER,
  /** It comes after any row of its id and version. */
  DELETE,
  /**
   * A deletion that comes before any row of its id and version, since updates are spelled so too.
   */
  CLEAR,
  /**
   * The row as it was before an update. It is like {@link #CLEAR}, but deletes only if the update
   * has changed the id, which an {@link #AFTER} must show.
   */
  BEFORE,
  /**
   * A deletion that its source marks as half of an update. It deletes only if the update has
   * changed the id, and its {@link #SECOND_HALF} may be in another load.
   */
  FIRST_HALF,
  /** Stores the row as such an update has left it. */
  SECOND_HALF,
  /** A bad row. It only shows that its id has a row of its version. */
  REJECTED,
  /** A bad row of which only the id is known. */
  UNVERSIONED,
  /** A bad row of which not even the id is known. */
  UNREADABLE;

  /** Only such a row has values. */
  public boolean stores() {
    return this == STORE || this == AFTER || this == SECOND_HALF;
  }

  /** What it does if the load has all that its source knows of its version. */
  public Operation inWholeSource() {
    return this == FIRST_HALF ? CLEAR : this == SECOND_HALF ? STORE : this;
  }

  public boolean isGood() {
    return this != REJECTED && this != UNVERSIONED && this != UNREADABLE;
  }
}
