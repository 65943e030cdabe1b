package aloof.cli;

import aloof.gateway.ConsortiumClient;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.ledger.StandingQuestions;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.model.Unavailable;
import aloof.proto.ChangeSettings;
import aloof.proto.LedgerSettings;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starting, following and cancelling runs. */
final class RunCommands {
  static final List<Class<?>> ALL =
      List.of(
          SnapshotCommands.Cut.class,
          Run.class,
          Results.class,
          AuditCommand.class,
          Runs.class,
          Cancel.class,
          Schedule.class,
          MemberCommands.Banks.class,
          MemberCommands.AcceptLoss.class,
          SnapshotCommands.Listing.class,
          SnapshotCommands.Retention.class,
          SnapshotCommands.Retire.class,
          PrivacyCommands.Listing.class,
          PolicyCommands.Cap.class,
          PolicyCommands.Rules.class,
          TrafficCommand.class);

  private RunCommands() {}

  @Command(name = "run", description = "Computes the list and waits until it is committed.")
  static final class Run extends OperatorCommand {
    @Mixin QuestionOptions asked = new QuestionOptions();

    @Option(names = "--snapshot", paramLabel = "V", description = "Default: cut a new one.")
    @Nullable Long snapshot;

    @Option(
        names = "--since",
        paramLabel = "TIME",
        description =
            "List only records with an event time at or after this, such as 2027-01-05 (UTC) or 2027-01-05T06:00:00+01:00. All records are still neighbors.")
    @Nullable String since;

    @Option(
        names = "--until",
        paramLabel = "TIME",
        description = "List only records with an event time before this.")
    @Nullable String until;

    @Option(
        names = "--key",
        paramLabel = "TEXT",
        description = "Repeating a key follows the run that it started, and starts no other.")
    @Nullable String key;

    @Option(names = "--detach", description = "Print the run's number and don't wait.")
    boolean detach;

    @Option(names = "--json", description = "Print the run as JSON.")
    boolean json;

    @Override
    public Integer call() {
      return RunPrinter.starting(json, super::call);
    }

    @Override
    void check() {
      TimeWindows.set(asked.question(), since, until);
      if (snapshot != null && snapshot < 1) {
        throw new Refusal("There is no snapshot " + snapshot + ".");
      }
    }

    @Override
    int call(ConsortiumClient client) {
      Question question =
          TimeWindows.set(asked.question(), since, until)
              .setSnapshot(snapshot == null ? 0 : snapshot)
              .build();
      RunRecord started =
          client.start(key == null ? client.newKey() : key, question, asked.deadline);
      if (detach) {
        System.out.println(
            json ? RunJson.text(RunJson.summary(started)) : started.getQuestion().getRun());
        return 0;
      }
      return RunPrinter.print(follow(client, started), json);
    }
  }

  private static RunResult latest(ConsortiumClient client) {
    return client
        .latest()
        .orElseThrow(
            () ->
                new Unavailable(
                    StandingQuestions.noList(client.overview().getStatus().getStanding(0))));
  }

  static RunResult follow(ConsortiumClient client, RunRecord run) {
    try (RunBar bar = new RunBar()) {
      return client.await(run, bar);
    }
  }

  @Command(name = "results", description = "Prints the latest list, or one run's.")
  static final class Results extends OperatorCommand {
    @Option(names = "--run", paramLabel = "ID", description = "The run's number.")
    @Nullable Long run;

    @Option(names = "--wait", description = "If that run is running, wait for its end.")
    boolean waits;

    @Option(names = "--json", description = "Print the run as JSON.")
    boolean json;

    @Override
    int call(ConsortiumClient client) {
      RunResult result = run == null ? latest(client) : client.result(run);
      return RunPrinter.print(waits ? follow(client, result.run()) : result, json);
    }
  }

  @Command(name = "runs", description = "Lists the newest runs.")
  static final class Runs extends OperatorCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Default: 20.")
    int limit = 20;

    @Option(names = "--json", description = "Print the runs as JSON, without their lists.")
    boolean json;

    @Override
    int call(ConsortiumClient client) {
      List<RunRecord> runs = client.runs(limit);
      System.out.println(
          json
              ? RunJson.text(Map.of("runs", runs.stream().map(RunJson::summary).toList()))
              : RunPrinter.table(runs));
      return 0;
    }
  }

  @Command(name = "cancel", description = "Ends a running run without a list.")
  static final class Cancel extends OperatorCommand {
    @Parameters(paramLabel = "RUN", description = "The run's number.")
    long run;

    @Override
    int call(ConsortiumClient client) {
      RunRecord.Status status = client.cancel(run).getStatus();
      if (status != RunRecord.Status.CANCELLED) {
        throw new Refusal("Run " + run + " has already ended as " + RunJson.word(status) + ".");
      }
      System.out.println("Run " + run + " is cancelled.");
      return 0;
    }
  }

  @Command(name = "schedule", description = "Shows, sets or removes the nightly run.")
  static final class Schedule extends OperatorCommand {
    @Option(names = "--at", paramLabel = "HH:MM", description = "The local time. Needs --zone.")
    @Nullable String time;

    @Option(names = "--zone", paramLabel = "ZONE", description = "Such as Europe/Berlin or UTC.")
    @Nullable String zone;

    @Option(names = "--off", description = "Remove the schedule.")
    boolean off;

    @Mixin QuestionOptions asked = new QuestionOptions();

    @Override
    void check() {
      QuestionOptions defaults = new QuestionOptions();
      boolean asks =
          !asked.question().build().equals(defaults.question().build())
              || !asked.deadline.equals(defaults.deadline);
      if ((time != null || zone != null || asks) && (time == null || zone == null || off)) {
        throw new Refusal("To set the schedule give both --at and --zone; --off stands alone.");
      }
    }

    @Override
    int call(ConsortiumClient client) {
      ChangeSettings.Builder change = ChangeSettings.newBuilder();
      if (time != null && zone != null) {
        change
            .getScheduleBuilder()
            .setTime(time)
            .setZone(zone)
            .setDeadlineMillis(asked.deadline.toMillis())
            .setQuestion(asked.question());
      } else if (off) {
        change.setNoSchedule(true);
      }
      LedgerSettings settings =
          (time != null || off ? client.change(change.build()) : client.overview()).getSettings();
      System.out.println(
          settings.hasSchedule() ? describe(settings.getSchedule()) : "No run is scheduled.");
      return 0;
    }

    private static String describe(NightlySchedule schedule) {
      return RunPrinter.format(
          "Every day at %s %s: top %d, %d neighbors, %s, deadline %s. The next run is at %s.",
          schedule.getTime(),
          schedule.getZone(),
          schedule.getQuestion().getTop(),
          schedule.getQuestion().getNeighbors(),
          RunJson.word(schedule.getQuestion().getMethod()),
          Span.format(schedule.getDeadlineMillis()),
          RunPrinter.time(schedule.getNextAt()));
    }
  }
}
