package aloof.ingest.sql;

import aloof.model.Refusal;
import aloof.proto.WatermarkNote.Hashes;
import java.util.BitSet;

/** Tells the rows that were taken from new ones, in one pass over a stretch of the source. */
interface TakenRows {
  String LOOK_DIFFERENT =
      "The loader can't tell which rows are new, since those that an earlier release took look different now. If a column's type or the features have changed, load once with the old ones. If the rows have, give them a new watermark. --from-start takes all rows again, over any later change in the bank.";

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
   * Hashes from before 0.4.0 change with their columns' types, which the note doesn't name. So if
   * rows are there and none is known, they may all have been taken.
   */
  static TakenRows legacy(HashTable table, Hashes set) {
    return new TakenRows() {
      private boolean sawKnown;
      private boolean sawUnknown;

      @Override
      public boolean isNew(long hash) {
        boolean known = table.contains(hash);
        sawKnown |= known;
        sawUnknown |= !known;
        return !known;
      }

      @Override
      public void finish() {
        if (set.getCount() > 0 && sawUnknown && !sawKnown) {
          throw new Refusal(LOOK_DIFFERENT);
        }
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
