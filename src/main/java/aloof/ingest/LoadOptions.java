package aloof.ingest;

import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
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
    ReadOptions read,
    boolean delete,
    boolean dryRun,
    boolean strict,
    @Nullable Path rejects,
    Versioning versioning,
    Accepted accepted) {
  /**
   * What the user says is right, though it would refuse the load.
   *
   * @param drift features that seem to be in other units than the stored ones
   * @param cardIds ids that seem to be card numbers
   * @param stripping that records lose their event times or attributes
   */
  public record Accepted(boolean drift, boolean cardIds, boolean stripping) {
    public static final Accepted NOTHING = new Accepted(false, false, false);
  }

  public static final LoadOptions INGEST =
      new LoadOptions(ReadOptions.DEFAULT, false, false, false, null);
  public static final LoadOptions DELETE =
      new LoadOptions(ReadOptions.DEFAULT, true, false, false, null);

  /** Without versions. */
  public LoadOptions(
      ReadOptions read, boolean delete, boolean dryRun, boolean strict, @Nullable Path rejects) {
    this(read, delete, dryRun, strict, rejects, Versioning.NONE);
  }

  public LoadOptions(
      ReadOptions read,
      boolean delete,
      boolean dryRun,
      boolean strict,
      @Nullable Path rejects,
      Versioning versioning) {
    this(read, delete, dryRun, strict, rejects, versioning, Accepted.NOTHING);
  }

  public LoadOptions with(Accepted other) {
    return new LoadOptions(read, delete, dryRun, strict, rejects, versioning, other);
  }

  public LoadOptions with(Versioning other) {
    if (delete && other.operations() != null) {
      throw new Refusal("A deletion removes every id that it names. Ingest a source of changes.");
    }
    return new LoadOptions(read, delete, dryRun, strict, rejects, other, accepted);
  }
}
