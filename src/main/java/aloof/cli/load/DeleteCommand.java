package aloof.cli.load;

import aloof.ingest.LoadOptions;
import aloof.ingest.table.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "delete",
    sortOptions = false,
    description = "Removes the ids in a source's id column from later snapshots.")
final class DeleteCommand extends LoadCommand {
  @Option(
      names = "--time-format",
      paramLabel = "FORM",
      description = "The pattern of versions that are dates, such as 'dd.MM.yyyy HH:mm'.")
  @Nullable String timeFormat;

  @Override
  public void run() {
    var contents = new ReadFlags.Contents();
    contents.timeFormat = timeFormat;
    ReadOptions options = read.given(contents).parseForDeletion(versions.versionColumn);
    loadSource(new LoadOptions(options, true, dryRun, false, rejects).with(versions.versioning()));
  }
}
