package aloof.ingest.table;

/** Hears how a load is going. */
public interface Listener {
  Listener SILENT = _ -> {};

  /** A sentence for the user. */
  void note(String sentence);

  /** More work is done: bytes of files, or rows of any other source. */
  default void progress(long step) {}
}
