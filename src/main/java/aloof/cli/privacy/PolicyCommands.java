package aloof.cli.privacy;

import aloof.cli.common.Span;
import aloof.cli.common.Text;
import aloof.gateway.privacy.Agreed;
import aloof.gateway.privacy.DisclosureService;
import aloof.gateway.privacy.Policy;
import aloof.ledger.RunJson;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.PolicyEdit;
import aloof.proto.PolicyReport;
import aloof.proto.PolicyRequest;
import aloof.server.setup.ClusterFolder;
import com.google.common.base.CaseFormat;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** A bank's policy, which any of its keys can read and only an auditor's can change. */
public final class PolicyCommands {
  private PolicyCommands() {}

  public static PolicyReport ask(ClusterFolder folder, String bank, PolicyRequest.Builder request) {
    return folder.askMembers(bank, folder.auditor(bank), DisclosureService.POLICY, request.build());
  }

  /** Gives the bank's next night a cap of its own, however soon it comes. */
  public static void grantNight(ClusterFolder folder, String bank) {
    long seen = ask(folder, bank, PolicyRequest.newBuilder()).getSeen();
    var grant = PolicyEdit.newBuilder().setKey(folder.scheduler().randomLong()).setGrant(true);
    var _ = ask(folder, bank, PolicyRequest.newBuilder().setEdit(grant.setSeen(seen)));
  }

  /** An agreed question on the command line, such as top=5000,window=7d. */
  static final class AgreedText implements ITypeConverter<Agreed> {
    @Override
    public Agreed convert(String text) {
      try {
        Map<String, String> given = Splitter.on(',').withKeyValueSeparator('=').split(text);
        Preconditions.checkArgument(
            Set.of("top", "neighbors", "window", "method", "per-bank", "neighbors-before", "late")
                .containsAll(given.keySet()));

        return new Agreed(
            Integer.parseInt(given.getOrDefault("top", "" + Agreed.USUAL_TOP)),
            Integer.parseInt(given.getOrDefault("neighbors", "" + Limits.USUAL_NEIGHBORS)),
            hours(given.get("window")),
            given.get("method"),
            given.containsKey("per-bank") ? Integer.valueOf(given.get("per-bank")) : null,
            hours(given.get("neighbors-before")),
            hours(given.get("late")));
      } catch (IllegalArgumentException _) {
        throw new TypeConversionException(
            "'"
                + text
                + "' is not a question such as top=5000,window=7d. Its settings are top, neighbors, method, per-bank, and a window, late and neighbors-before of whole hours");
      }
    }

    private static @Nullable Integer hours(@Nullable String text) {
      if (text == null) {
        return null;
      }
      Duration span = Span.orZero(text);
      Preconditions.checkArgument(span.equals(span.truncatedTo(ChronoUnit.HOURS)));
      return (int) span.toHours();
    }
  }

  abstract static class Editing extends PrivacyCommands.AtBank {
    @Option(
        names = "--if-match",
        paramLabel = "REVISION",
        description =
            "Change nothing if the same setting has changed since this revision of the policy."
                + " Default: the one at the command's start.")
    @Nullable Long ifMatch;

    /** Makes the edit, if there is one, and returns the policy after it. */
    PolicyReport policy(Policy.@Nullable Edit edit) {
      try (ClusterFolder folder = cluster.open()) {
        PolicyReport before = ask(folder, bank, PolicyRequest.newBuilder());
        if (edit == null) {
          return before;
        }
        // A stalled member may read this request long after it was given up.
        var message =
            edit.toMessage(folder.scheduler().randomLong()).toBuilder()
                .setSeen(ifMatch == null ? before.getSeen() : ifMatch);
        return ask(folder, bank, PolicyRequest.newBuilder().setEdit(message));
      }
    }
  }

  @Command(
      name = "cap",
      description = "Shows or sets how many records may leave a bank in a night.")
  public static final class Cap extends Editing {
    @Parameters(arity = "0..1", paramLabel = "RECORDS", description = "The new cap.")
    @Nullable Long records;

    @Option(names = "--reset", description = "Return to the configured cap, or the default rule.")
    boolean reset;

    @Override
    public void run() {
      if (reset && records != null) {
        throw new Refusal("Give a number or --reset, not both.");
      }
      PolicyReport report = policy(reset || records != null ? Policy.Edit.ofCap(records) : null);
      Policy.Status status = Policy.Status.of(report);
      Long cap = status.policy().cap();
      System.out.println(
          (cap != null
                  ? Text.format("At most %,d records", cap)
                  : "A tenth of the records, but at least 5,000 and at most 100,000,")
              + " may leave "
              + bank
              + " in a night."
              + (status.defaultCap() == null
                  ? ""
                  : Text.format(" That is %,d now.", status.defaultCap())));
    }
  }

  @Command(
      name = "policy",
      description = "Shows a bank's policy, or changes it with an auditor's key.")
  public static final class Rules extends Editing {
    private static final Map<String, String> UNSET =
        Map.of("cap", "default", "allowance", "the cap");

    @Option(
        names = "--cap",
        paramLabel = "RECORDS",
        description = "Distinct records that may leave in a night.")
    @Nullable Long cap;

    @Option(names = "--budget", paramLabel = "RECORDS", description = "The same for any 30 days.")
    @Nullable Long budget;

    @Option(
        names = "--agree",
        paramLabel = "QUESTION",
        converter = AgreedText.class,
        description =
            "Lets a question draw on the cap, such as top=5000 or neighbors=20,window=7d.")
    @Nullable List<Agreed> agree;

    @Option(
        names = "--withdraw",
        paramLabel = "QUESTION",
        converter = AgreedText.class,
        description = "Takes back an agreed question.")
    @Nullable List<Agreed> withdraw;

    @Option(
        names = "--allowance",
        paramLabel = "RECORDS",
        description =
            "New records for all other runs in any 24 hours. 30 days get five times as many.")
    @Nullable Long allowance;

    @Option(
        names = "--points",
        paramLabel = "N",
        description = "Other banks' points to answer in any 24 hours.")
    @Nullable Long points;

    @Option(
        names = "--scores",
        paramLabel = "N",
        description = "Single scores that each member may ask for in any 24 hours.")
    @Nullable Long scores;

    @Option(
        names = "--member-runs",
        paramLabel = "none|standing|any",
        description = "Which runs to join besides the operator's and the schedule's.")
    @Nullable String memberRuns;

    @Option(
        names = "--any-schema",
        arity = "1",
        paramLabel = "true|false",
        description = "Whether to agree to every announced schema without a command.")
    @Nullable Boolean anySchema;

    @Option(
        names = "--grant-night",
        arity = "0..1",
        fallbackValue = "true",
        paramLabel = "false",
        description = "Give the next night a cap of its own, however soon it comes.")
    @Nullable Boolean grantNight;

    @Option(
        names = "--spare-night",
        arity = "1",
        paramLabel = "true|false",
        description = "Whether a scheduled night may have its cap up to 12 hours early.")
    @Nullable Boolean spareNight;

    @Option(
        names = "--fine-windows",
        arity = "1",
        paramLabel = "true|false",
        description = "Whether to answer windows with any edges, which can date a record exactly.")
    @Nullable Boolean fineWindows;

    @Option(
        names = "--reset",
        paramLabel = "SETTING",
        split = ",",
        description = "Return settings to their defaults, such as budget,member-runs.")
    @Nullable List<String> reset;

    @Option(names = "--changes", description = "List every change, newest first.")
    boolean changes;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public void run() {
      var edit =
          new Policy.Edit(
              cap,
              agree,
              withdraw,
              allowance,
              budget,
              points,
              scores,
              memberRuns,
              anySchema,
              spareNight,
              fineWindows,
              grantNight,
              reset);
      PolicyReport report = policy(RunJson.fields(edit).isEmpty() ? null : edit);
      if (changes) {
        List<Policy.Change> all = Policy.Change.allOf(report);
        System.out.println(json ? RunJson.text(Map.of("changes", all)) : describe(all));
      } else {
        Policy.Status status = Policy.Status.of(report);
        System.out.println(json ? RunJson.text(status) : describe(status));
      }
    }

    private static String describe(Policy.Status status) {
      Long daily = status.policy().allowance();
      Map<String, String> notes =
          Map.of(
              "cap",
              (status.defaultCap() == null ? "" : Text.format("%,d ", status.defaultCap()))
                  + Text.format(
                      "distinct records a night; %,d used, and %,d by all runs in 24 hours. Other values or members make a record count again",
                      status.recordsInNight(), status.recordsIn24Hours()),
              "agreed",
              "may each draw on the cap for one list a night",
              "allowance",
              Text.format(
                  "new records for all other runs in any 24 hours; %,d used, and %,d%s in 30 days",
                  status.allowanceUsedIn24Hours(),
                  status.allowanceUsedIn30Days(),
                  daily == null ? "" : Text.format(" of %,d", Policy.inMonth(daily))),
              "budget",
              "distinct records in any 30 days"
                  + (status.recordsIn30Days() == null
                      ? ""
                      : Text.format("; %,d used", status.recordsIn30Days())),
              "points",
              Text.format(
                  "other banks' points answered in any 24 hours; %,d used",
                  status.pointsIn24Hours()),
              "scores",
              "single scores for each member in any 24 hours",
              "member-runs",
              "the runs of members that the bank joins",
              "any-schema",
              "whether it agrees to every announced schema",
              "spare-night",
              "whether a scheduled night may have its cap up to 12 hours early",
              "fine-windows",
              "whether it answers windows with any edges");
      List<String> lines = new ArrayList<>();
      settings(status.policy())
          .forEach(
              (name, value) -> lines.add("%-12s %10s  %s".formatted(name, value, notes.get(name))));
      if (status.nightGranted()) {
        lines.add("The next night is granted.");
      } else if (status.nextNightAt() != null) {
        lines.add("The next night's cap is due at " + status.nextNightAt() + ".");
      }
      return String.join("\n", lines);
    }

    private String describe(List<Policy.Change> all) {
      List<String> lines = new ArrayList<>();
      for (Policy.Change change : all) {
        Map<String, String> before = settings(change.before());
        List<String> moved =
            new ArrayList<>(
                settings(change.after()).entrySet().stream()
                    .filter(after -> !after.getValue().equals(before.get(after.getKey())))
                    .map(
                        after ->
                            "%s %s -> %s"
                                .formatted(
                                    after.getKey(), before.get(after.getKey()), after.getValue()))
                    .toList());
        if (change.nightGranted() != null) {
          moved.add(change.nightGranted() ? "granted a night" : "took a grant back");
        }
        lines.add(
            Text.printable(
                "%-24s  %s: %s"
                    .formatted(
                        Objects.toString(change.at(), "before the upgrade"),
                        Objects.toString(change.by(), "unknown"),
                        moved.isEmpty() ? "the same values" : String.join(", ", moved))));
      }
      return all.isEmpty()
          ? "The policy of " + bank + " has never changed."
          : String.join("\n", lines);
    }

    private static Map<String, String> settings(Policy policy) {
      SequencedMap<String, String> settings = new LinkedHashMap<>();
      // From the policy's own fields, so that none can be left out.
      Map<String, Object> set = RunJson.fields(policy);
      for (RecordComponent field : Policy.class.getRecordComponents()) {
        String name = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_HYPHEN, field.getName());
        settings.put(
            name, Objects.toString(set.get(field.getName()), UNSET.getOrDefault(name, "none")));
      }
      settings.putLast(
          "agreed",
          policy.agreed().isEmpty()
              ? "none"
              : String.join(" and ", Lists.transform(policy.agreed(), Agreed::settings)));
      return settings;
    }
  }
}
