package aloof.rpc;

/** What a certificate's holder is. */
public enum Role {
  /** A bank's storage and search machine. */
  NODE,
  /** A node that may be a member of its bank's catalog, and so speak for the bank. */
  GATEWAY,
  /** A command run by a bank's staff, such as a load. */
  CLIENT,
  /** A command run by one of a bank's auditors. It can change the policy, and no record. */
  AUDITOR,
  COORDINATOR,
  /** A command run for the consortium, such as starting a run. It belongs to no bank. */
  OPERATOR,
  /**
   * A command that backs up or restores its bank or, without one, the ledger. It reads everything.
   */
  BACKUP;

  /** Whether the holder is a server, and not a command. */
  public boolean serves() {
    return this == NODE || this == GATEWAY || this == COORDINATOR;
  }
}
