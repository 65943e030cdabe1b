package aloof.cli;

import aloof.ingest.LoadOptions;
import aloof.model.Refusal;
import aloof.synthetic.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "ingest",
    sortOptions = false,
    description =
        "Loads records into a bank, all or nothing. A stored id is replaced. Repeat the command to resume.")
final class IngestCommand extends LoadCommand {
  static final class Synthetic extends WorkloadFlags {
    @Option(names = "--generate", required = true, paramLabel = "WORKLOAD", description = NAMES)
    String workload = "";
  }

  @Mixin ReadFlags.Contents contents = new ReadFlags.Contents();

  @Option(names = "--strict", description = "Refuse the load if there is a warning.")
  boolean strict;

  @ArgGroup(exclusive = false, heading = "%nSynthetic records, without a file:%n")
  @Nullable Synthetic synthetic;

  @Override
  public void run() {
    var options = new LoadOptions(read.options(contents), false, dryRun, strict, rejects);
    if (synthetic == null) {
      loadSource(options);
      return;
    }
    if (files != null || sql != null || key != null || !options.equals(LoadOptions.INGEST)) {
      throw new Refusal(
          "--generate goes with no file, database, --key or option for reading them.");
    }
    Slice slice = synthetic.slice(synthetic.generator(synthetic.workload), bank);
    if (synthetic.nextNight) {
      load(LoadProgress.ofRows(bank, 2 * slice.turnover()), loader -> loader.nextNight(slice));
    } else {
      load(LoadProgress.ofRows(bank, slice.count()), loader -> List.of(loader.firstNight(slice)));
    }
  }
}
