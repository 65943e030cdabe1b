package aloof.cli.run;

import aloof.cli.common.ClassArchive;
import aloof.cli.common.Text;
import aloof.cli.privacy.PolicyCommands;
import aloof.cli.privacy.PrivacyCommands;
import aloof.cli.privacy.TrafficCommand;
import aloof.gateway.ConsortiumClient;
import aloof.gateway.OwnListStore;
import aloof.ledger.GroupJson;
import aloof.ledger.Nightly;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.ledger.StandingQuestions;
import aloof.ledger.Stored;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.model.Unavailable;
import aloof.proto.ConsortiumOverview;
import aloof.proto.NightlySchedule;
import aloof.proto.OwnListReply;
import aloof.proto.OwnListRequest;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.server.setup.ClusterFolder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starting, following and cancelling runs. */
public final class RunCommands {
  public static final List<Class<?>> ALL =
      List.of(
          SnapshotCommands.Cut.class,
          Run.class,
          Results.class,
          AuditCommand.class,
          ScoreCommand.class,
          ScoresCommand.class,
          BacktestCommand.class,
          Runs.class,
          TimelineCommand.class,
          Cancel.class,
          ScheduleCommand.class,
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
    private static final String OWN_SETTINGS =
        "A named question has its own top, neighbors and window.";

    @Mixin QuestionOptions asked = new QuestionOptions();

    @Option(
        names = "--question",
        paramLabel = "NAME[:SETTINGS]",
        description =
            "A question of the schedule, with the window of its last night, or one such as day:since=2027-01-05,per-bank=100,neighbors-before=7d. Several are answered together, on one snapshot.")
    List<String> questions = new ArrayList<>();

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
        names = "--neighbors-before",
        paramLabel = "TIME",
        description = "Only records with an earlier event time are neighbors.")
    @Nullable String neighborsBefore;

    @Option(
        names = "--without",
        paramLabel = "BANK",
        description =
            "Leave this bank out, as when it is down. The others' list is provisional, exits with 3 and is never the latest list. May be repeated.")
    List<String> without = new ArrayList<>();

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
      int code = RunPrinter.starting(json, super::call);
      if (code == 0 && !detach) {
        ClassArchive.saveIfAsked();
      }
      return code;
    }

    @Override
    void check() {
      var _ = question();
      if (!questions.isEmpty() && (since != null || until != null || neighborsBefore != null)) {
        throw new Refusal(OWN_SETTINGS);
      }
      if (snapshot != null && snapshot < 1) {
        throw new Refusal("There is no snapshot " + snapshot + ".");
      }
    }

    private Question question() {
      Question.Builder question = TimeWindows.set(asked.question(), since, until);
      if (neighborsBefore != null) {
        question.setNeighborsBefore(TimeWindows.edge(neighborsBefore));
      }
      return question.setSnapshot(snapshot == null ? 0 : snapshot).addAllWithout(without).build();
    }

    @Override
    int call(ConsortiumClient client) {
      ConsortiumOverview known =
          questions.isEmpty() ? ConsortiumOverview.getDefaultInstance() : client.overview();
      Instant now = Instant.now();
      List<RunRecord> started =
          client.start(
              key == null ? client.newKey() : key,
              questions.stream().map(text -> named(text, known, now)).toList(),
              byItsMethod(known),
              asked.deadline);
      if (!detach) {
        return RunPrinter.print(started.stream().map(run -> follow(client, run)).toList(), json);
      }
      if (json) {
        System.out.println(
            RunJson.text(
                started.size() == 1
                    ? RunJson.summary(started.getFirst())
                    : GroupJson.of(started, RunJson::summary)));
      } else {
        started.forEach(run -> System.out.println(run.getQuestion().getRun()));
      }
      return 0;
    }

    /** By another method than the schedule's, its question would belong to no night. */
    private Question byItsMethod(ConsortiumOverview known) {
      List<String> standing =
          known.getStatus().getStandingList().stream().map(StandingQuestions::name).toList();
      return asked.method == null && standing.containsAll(questions)
          ? question().toBuilder()
              .setMethod(known.getSettings().getSchedule().getQuestion().getMethod())
              .build()
          : question();
    }

    private StandingQuestion named(String text, ConsortiumOverview known, Instant now) {
      StandingQuestion written = QuestionSettings.parse(text, question());
      NightlySchedule schedule = known.getSettings().getSchedule();
      if (QuestionSettings.isBare(text) && known.getSettings().hasSchedule()) {
        for (StandingQuestion standing : known.getStatus().getStandingList()) {
          if (StandingQuestions.name(standing).equals(text)) {
            if (!written.equals(
                QuestionSettings.parse(text, new QuestionOptions().question().build()))) {
              throw new Refusal(OWN_SETTINGS);
            }
            return standing.toBuilder().setName(text).build();
          }
        }
        System.err.println(
            Text.format(
                "The schedule has no question '%s', so that is the top %,d of all records.",
                Text.printable(text), written.getTop()));
      }
      if (written.getLateMillis() > 0) {
        throw new Refusal(TimeWindows.LATE_NEEDS + " Or name the schedule's question alone.");
      }
      return StandingQuestions.rolls(written)
          ? StandingQuestions.in(written, Nightly.windowNow(written, schedule, now))
          : written;
    }
  }

  private static StandingQuestion standing(ConsortiumClient client, @Nullable String name) {
    List<StandingQuestion> all = client.overview().getStatus().getStandingList();
    return name == null ? StandingQuestions.main(all) : StandingQuestions.named(all, name);
  }

  private static RunResult latest(ConsortiumClient client, @Nullable String name) {
    return (name == null ? client.latest() : client.latest(name))
        .orElseThrow(() -> new Unavailable(StandingQuestions.noList(standing(client, name))));
  }

  public static RunResult follow(ConsortiumClient client, RunRecord run) {
    try (RunBar bar = new RunBar()) {
      return client.await(run, bar);
    }
  }

  @Command(name = "results", description = "Prints the latest list, or one run's.")
  static final class Results extends OperatorCommand {
    @Option(names = "--run", paramLabel = "ID", description = "The run's number.")
    @Nullable Long run;

    @Option(
        names = "--question",
        paramLabel = "NAME",
        description = "The latest list of this question of the schedule.")
    @Nullable String question;

    @Option(
        names = "--bank",
        paramLabel = "NAME",
        description =
            "That bank's own list, if the question has per-bank. Needs the bank's key, and no other.")
    @Nullable String bank;

    @Option(names = "--wait", description = "If that run is running, wait for its end.")
    boolean waits;

    @Option(names = "--json", description = "Print the run as JSON.")
    boolean json;

    @Override
    void check() {
      if (run != null && question != null) {
        throw new Refusal("Give --run or --question, not both.");
      }
    }

    @Override
    public Integer call() {
      if (bank == null) {
        return super.call();
      }
      check();
      var request = OwnListRequest.newBuilder();
      if (run != null) {
        request.setRun(run);
      } else if (question != null) {
        request.setLatestOf(question);
      }
      try (ClusterFolder folder = cluster.open()) {
        while (true) {
          OwnListReply own =
              folder.askMembers(bank, folder.bank(bank), OwnListStore.READ, request.build());
          if (!waits || own.getRun().getStatus() != RunRecord.Status.RUNNING) {
            return RunPrinter.print(
                new RunResult(
                    own.getRun(),
                    Stored.unpack(own.getList()),
                    folder.schema().textIds(),
                    Set.copyOf(own.getList().getLateList())),
                json);
          }
          folder.scheduler().sleep(Duration.ofMillis(500));
        }
      }
    }

    @Override
    int call(ConsortiumClient client) {
      RunResult result = run == null ? latest(client, question) : client.result(run);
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
}
