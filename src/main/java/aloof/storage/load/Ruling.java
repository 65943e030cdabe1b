package aloof.storage.load;

/** What the bank makes of an id's newest row in a versioned load. */
public enum Ruling {
  /** Store it, or delete the id, and stamp it. */
  TAKE,
  /** Stamp it, and leave the record as it is. */
  STAMP,
  /** The same, on the user's word, although the record is not this row. */
  KEPT,
  /** It was taken before. */
  SAME,
  /** A higher version was taken before. */
  OLDER,
  /** It would be taken, but the record was changed by hand since. */
  BY_HAND,
  /** The stored version doesn't seem to count as this one does. */
  INCOMPARABLE,
  /** An earlier release may have taken it, and the bank has no record with its id. */
  MISSING,
  /** An earlier release may have taken it, and the bank's record is another. */
  DIFFERENT,
  /**
   * Its version has fallen if the source of the stored one is this feed under another name, or a
   * log that counts anew.
   */
  NEWER,
  /** Its stamp is in a range that the survey skipped, where its id may have another row. */
  SKIPPED,
  /** Stamp it, since a change by hand has made the record this very row. */
  CAUGHT_UP;

  private static final Ruling[] ALL = values();

  /** Whether the load stores anything for the row. */
  public boolean stamps() {
    return this == TAKE || this == STAMP || this == KEPT || this == CAUGHT_UP;
  }

  /** Whether only the user can decide. */
  public boolean asks() {
    return this == MISSING || this == DIFFERENT || this == NEWER;
  }

  /** In a reply. It is never stored. */
  @SuppressWarnings("EnumOrdinal")
  public byte code() {
    return (byte) ordinal();
  }

  static Ruling of(byte code) {
    return ALL[code];
  }
}
