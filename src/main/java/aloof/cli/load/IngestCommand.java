package aloof.cli.load;

import aloof.ingest.LoadOptions;
import aloof.ingest.Receipt;
import aloof.model.Refusal;
import aloof.synthetic.Slice;
import java.util.ArrayList;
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

    @Option(
        names = "--only",
        paramLabel = "load|delete",
        description = "Only load a later night's new records, or only delete its old ones.")
    @Nullable String only;

    boolean does(String half) {
      if (only != null && (night() == 1 || !List.of("load", "delete").contains(only))) {
        throw new Refusal("--only takes load or delete, and needs a night after the first.");
      }
      return only == null || only.equals(half);
    }
  }

  @Mixin ReadFlags.Contents contents = new ReadFlags.Contents();

  @Option(names = "--strict", description = "Refuse the load if there is a warning.")
  boolean strict;

  @Option(
      names = "--accept-drift",
      description = "Load a feature that seems to be in other units than in the stored records.")
  boolean acceptDrift;

  @Option(
      names = "--accept-card-ids",
      description = "Load ids that look like card numbers, which other banks may then see.")
  boolean acceptCardIds;

  @Option(
      names = "--accept-stripping",
      description = "Let records lose their event times or attributes.")
  boolean acceptStripping;

  @ArgGroup(exclusive = false, heading = "%nSynthetic records, without a file:%n")
  @Nullable Synthetic synthetic;

  @Override
  public void run() {
    var options =
        new LoadOptions(read.options(contents), false, dryRun, strict, rejects)
            .with(versions.versioning());
    if (synthetic == null) {
      loadSource(
          options.with(new LoadOptions.Accepted(acceptDrift, acceptCardIds, acceptStripping)));
      return;
    }
    if (files != null || sql != null || key != null || !options.equals(LoadOptions.INGEST)) {
      throw new Refusal(
          "--generate goes with no file, database, --key or option for reading them.");
    }
    Slice slice = synthetic.slice(synthetic.generator(synthetic.workload), bank);
    int night = synthetic.night();
    boolean loads = synthetic.does("load");
    boolean deletes = night > 1 && synthetic.does("delete");
    Slice.Span arrivals = slice.arrivals(night);
    Slice.Span deletions = slice.deletions(night);
    load(
        "generated " + synthetic.workload,
        LoadProgress.ofRows(bank, (loads ? arrivals.rows() : 0) + (deletes ? deletions.rows() : 0)),
        loader -> {
          List<Receipt> receipts = new ArrayList<>();
          if (loads) {
            receipts.add(loader.add(arrivals, workFolder()));
          }
          if (deletes) {
            receipts.add(loader.delete(deletions, workFolder()));
          }
          return receipts;
        });
  }
}
