package aloof.ingest.sql;

import aloof.model.Refusal;
import aloof.proto.WatermarkNote.Hashes;
import java.util.BitSet;

/** Tells the rows that were taken from new ones, in one pass over a stretch of the source. */
interface TakenRows {
  boolean isNew(long hash);

  /** Ends the pass, and refuses if an answer may have been wrong. */
  default void finish() {}

  default boolean isLost() {
    return false;
  }

  /** For another pass over the same rows. */
  default TakenRows again() {
    return this;
  }

  /** A row is new once its hash has come more often than before: a log may name an id twice. */
  static TakenRows counted(HashTable table) {
    var used = new BitSet();
    return new TakenRows() {
      @Override
      public boolean isNew(long hash) {
        return !table.take(hash, used);
      }

      @Override
      public TakenRows again() {
        return counted(table);
      }
    };
  }

  /**
   * With only their count and sum, the rows are known just if they are all the same as before. To
   * take them again would overrule the deletions and loads that the bank has had since.
   */
  static TakenRows lost(Hashes set, String why) {
    var seen = new Tally();
    return new TakenRows() {
      @Override
      public boolean isNew(long hash) {
        seen.add(hash);
        return false;
      }

      @Override
      public void finish() {
        if (seen.count() > 0 && !seen.matches(set)) {
          throw new Refusal(
              "The loader can't tell which rows are new, since %s. Put that back, or go on with a query for only the later rows. --from-start takes all rows again, over any later change in the bank."
                  .formatted(why));
        }
      }

      @Override
      public boolean isLost() {
        return true;
      }
    };
  }
}
