package aloof.cli.bench;

import aloof.cli.load.LoadProgress;
import aloof.ingest.Loader;
import aloof.ingest.Receipt;
import aloof.model.Entry;
import aloof.model.Schema;
import java.nio.file.Path;
import java.util.List;

/** The records of a benchmark. Banks count from 0, and nights from 1. */
interface BenchData {
  Schema schema();

  /** The lines above the table. {@code cluster} describes the banks and their nodes. */
  List<String> heading(String cluster);

  /** A bar for the first night's loads. */
  LoadProgress progress();

  /** Loads the bank's first night. */
  Receipt load(int bank, Loader loader);

  /** The records that were made to be outliers. */
  default List<Entry> planted(int night) {
    return List.of();
  }

  /** Writes the files with which that night's lists can be checked, unless the user has them. */
  default void keep(int night, Path folder) {}
}
