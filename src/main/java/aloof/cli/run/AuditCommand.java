package aloof.cli.run;

import aloof.cli.common.Span;
import aloof.cli.common.Text;
import aloof.gateway.ConsortiumClient;
import aloof.ledger.RunResult;
import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.BankTally;
import aloof.proto.RunRecord;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description = "Rescores a committed list by a plain scan, with a sample of unlisted records.")
final class AuditCommand extends OperatorCommand {
  @Option(names = "--run", paramLabel = "ID", description = "Default: the run committed last.")
  @Nullable Long run;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "About how many random records each bank checks. Default: 100.")
  int sample = 100;

  @Option(
      names = "--suspects",
      paramLabel = "FILE",
      description = "More records to check: a CSV file with the columns bank and id.")
  @Nullable Path suspects;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Span.class,
      description = "When to end as incomplete. Default: 6h.")
  Duration deadline = Duration.ofHours(6);

  @Option(names = "--json", description = "Print the audit as JSON.")
  boolean json;

  @Override
  public Integer call() {
    return RunPrinter.starting(json, super::call);
  }

  @Override
  int call(ConsortiumClient client) {
    RunResult audited =
        run == null
            ? client.committedLast().orElseThrow(() -> new Refusal("No run is committed yet."))
            : client.result(run);
    List<Entry> named = suspects == null ? List.of() : read(suspects, audited);
    RunResult audit =
        RunCommands.follow(client, client.startAudit(audited, sample, named, deadline));
    if (!json && audit.run().getStatus() == RunRecord.Status.PASSED) {
      System.out.println(
          Text.format(
              "The audit passed. A plain scan confirms the %,d entries of run %d, and none is missing"
                  + " among a sample of about %,d at each bank%s.",
              audited.list().size(),
              audited.run().getQuestion().getRun(),
              sample,
              // The banks don't tell which ids they lack, or anyone could probe for customers.
              named.isEmpty() ? "" : " and the suspects. Unknown ids among those were skipped"));
    }
    return RunPrinter.print(audit, json);
  }

  private static List<Entry> read(Path file, RunResult audited) {
    Schema ids = Schema.numbered(1, audited.textIds());
    List<String> banks =
        audited.run().getTally().getBanksList().stream().map(BankTally::getBank).toList();
    List<Entry> named = new ArrayList<>();
    try (var rows = CsvReader.builder().detectBomHeader(true).ofNamedCsvRecord(file)) {
      for (NamedCsvRecord row : rows) {
        try {
          String bank = field(row, "bank");
          if (!banks.contains(bank)) {
            throw new Refusal("The run has no bank '" + bank + "'.");
          }
          named.add(new Entry(bank, ids.parseId(field(row, "id")), 0));
        } catch (Refusal e) {
          throw new Refusal(file + ", line " + row.getStartingLineNumber() + ": " + e.getMessage());
        }
      }
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      throw new Refusal("Can't read " + file + " as a CSV file with the columns bank and id.");
    }
    return named;
  }

  private static String field(NamedCsvRecord row, String name) {
    return row.findField(name).orElseThrow(() -> new Refusal("There is no column " + name + "."));
  }
}
