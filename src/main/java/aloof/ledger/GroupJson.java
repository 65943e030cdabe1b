package aloof.ledger;

import aloof.ledger.RunJson.BankShare;
import aloof.ledger.RunJson.Run;
import aloof.proto.BankTally;
import aloof.proto.RunRecord;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The runs that were asked together, and what they took in all. A record counts once. */
@JsonTypeName("Group")
public record GroupJson(
    @JsonPropertyDescription("Committed only if every list is.") RunRecord.Status status,
    long snapshot,
    @JsonPropertyDescription("From the request to the last end.") double seconds,
    @JsonPropertyDescription("Why a list is missing.") @Nullable String reason,
    @Nullable List<String> waitingFor,
    @Nullable List<String> without,
    long crossSiteBytes,
    long disclosedRecords,
    long newlyDisclosedRecords,
    List<BankShare> banks,
    @JsonPropertyDescription("Each question's run, by its name.") Map<String, Run> lists) {

  public static GroupJson of(List<RunResult> results) {
    List<RunRecord> runs = results.stream().map(RunResult::run).toList();
    return of(runs, run -> RunJson.of(results.get(runs.indexOf(run))));
  }

  public static GroupJson of(List<RunRecord> runs, Function<RunRecord, Run> describe) {
    Map<String, Run> lists = new LinkedHashMap<>();
    runs.forEach(run -> lists.put(name(run), describe.apply(run)));
    Run worst = RunJson.summary(Groups.worst(runs));
    List<BankShare> banks =
        Coverage.banks(runs.getFirst()).stream().map(bank -> share(bank, runs)).toList();
    return new GroupJson(
        worst.status(),
        worst.snapshot(),
        runs.stream().mapToDouble(RunResult::seconds).max().orElseThrow(),
        worst.reason(),
        worst.waitingFor(),
        worst.without(),
        runs.stream().mapToLong(RunResult::crossSiteBytes).sum(),
        banks.stream().mapToLong(BankShare::disclosedRecords).sum(),
        banks.stream().mapToLong(BankShare::newlyDisclosedRecords).sum(),
        banks,
        lists);
  }

  private static String name(RunRecord run) {
    return run.getName().isEmpty() ? StandingQuestions.name(run.getStanding()) : run.getName();
  }

  private static BankShare share(String bank, List<RunRecord> runs) {
    List<BankTally> own =
        runs.stream()
            .flatMap(run -> run.getTally().getBanksList().stream())
            .filter(tally -> tally.getBank().equals(bank))
            .toList();
    return new BankShare(
        bank,
        own.stream().mapToLong(BankTally::getRecords).max().orElse(0),
        own.stream().mapToLong(BankTally::getBytesSent).sum(),
        own.stream().mapToLong(BankTally::getBytesReceived).sum(),
        own.stream()
            .mapToLong(tally -> tally.getDisclosedRecords() - tally.getSharedRecords())
            .sum(),
        own.stream().mapToLong(RunResult::newRecords).sum(),
        // The runs wait side by side.
        own.stream().mapToLong(BankTally::getAwaitedMillis).max().orElse(0) / 1000.0,
        null,
        null);
  }
}
