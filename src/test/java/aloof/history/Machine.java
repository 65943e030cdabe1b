package aloof.history;

import java.nio.file.Path;

/**
 * A process of a local cluster. Its site is its bank, or {@link #LEDGER} for a coordinator. A
 * member belongs to its site's Raft group.
 */
record Machine(String name, String site, boolean member, Path dataDir) {
  static final String LEDGER = "ledger";

  boolean coordinator() {
    return site.equals(LEDGER);
  }

  @Override
  public String toString() {
    return name;
  }
}
