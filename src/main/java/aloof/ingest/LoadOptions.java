package aloof.ingest;

import aloof.ingest.table.ReadOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What to do with a source's rows.
 *
 * @param delete remove their ids instead of storing them
 * @param dryRun check everything and change nothing
 * @param strict refuse the load if there is a warning
 * @param rejects where to set bad rows aside, or null to refuse the load at the first
 */
public record LoadOptions(
    ReadOptions read, boolean delete, boolean dryRun, boolean strict, @Nullable Path rejects) {
  public static final LoadOptions INGEST =
      new LoadOptions(ReadOptions.DEFAULT, false, false, false, null);
  public static final LoadOptions DELETE =
      new LoadOptions(ReadOptions.DEFAULT, true, false, false, null);
}
