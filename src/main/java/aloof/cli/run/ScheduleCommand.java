package aloof.cli.run;

import aloof.cli.common.Text;
import aloof.gateway.ConsortiumClient;
import aloof.ledger.Ledger;
import aloof.ledger.RunJson;
import aloof.ledger.StandingQuestions;
import aloof.model.Refusal;
import aloof.model.Spans;
import aloof.proto.ChangeSettings;
import aloof.proto.ConsortiumOverview;
import aloof.proto.Feeds;
import aloof.proto.LedgerSettings;
import aloof.proto.NightlySchedule;
import aloof.proto.StandingQuestion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "schedule", description = "Shows, sets or removes the nightly runs.")
final class ScheduleCommand extends OperatorCommand {
  @Option(names = "--at", paramLabel = "HH:MM", description = "The local time. Needs --zone.")
  @Nullable String time;

  @Option(names = "--zone", paramLabel = "ZONE", description = "Such as Europe/Berlin or UTC.")
  @Nullable String zone;

  @Option(
      names = "--wait-until",
      paramLabel = "HH:MM",
      description = "Wait for every bank's feed to be complete, but no longer than this.")
  String waitUntil = "";

  @Option(
      names = "--lag-days",
      paramLabel = "N",
      description = "Wait for and list days that are so much older, as for feeds that come late.")
  int lagDays;

  @Option(
      names = "--question",
      paramLabel = "NAME[:SETTINGS]",
      description =
          "One of several lists on each night's snapshot, such as full, recent:last=24h or yesterday:days=1,late=7d,per-bank=100.")
  List<String> questions = new ArrayList<>();

  @Option(
      names = "--provisional",
      description =
          "If a night ends waiting for a bank, make the others' provisional lists, and the final ones when it is back.")
  boolean provisional;

  @Option(names = "--off", description = "Remove the schedule.")
  boolean off;

  @Option(
      names = "--resume",
      description =
          "After a restore of the ledger, once the members are right: let the nights and the banks' runs go on.")
  boolean resume;

  @Mixin QuestionOptions asked = new QuestionOptions();

  @Override
  void check() {
    QuestionOptions defaults = new QuestionOptions();
    boolean asks =
        !asked.question().build().equals(defaults.question().build())
            || !asked.deadline.equals(defaults.deadline)
            || !waitUntil.isEmpty()
            || lagDays != 0
            || provisional
            || !questions.isEmpty();
    if ((time != null || zone != null || asks) && (time == null || zone == null || off)) {
      throw new Refusal("To set the schedule give both --at and --zone; --off stands alone.");
    }
    if (resume && (time != null || off)) {
      throw new Refusal("--resume stands alone.");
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
          .setWaitUntil(waitUntil)
          .setLagDays(lagDays)
          .setProvisional(provisional)
          .setDeadlineMillis(asked.deadline.toMillis())
          .setQuestion(asked.question())
          .addAllQuestions(questions.stream().map(this::parse).toList());
    } else if (off) {
      change.setNoSchedule(true);
    }
    ConsortiumOverview overview =
        time != null || off ? client.change(change.build()) : client.overview();
    LedgerSettings found = overview.getSettings();
    if (resume && found.getHeld()) {
      // Set anew, so that the hold is not taken from the deadline of a night that is due.
      var same =
          found.hasSchedule()
              ? change.setSchedule(found.getSchedule()).setResumes(true)
              : change.setResume(true);
      overview = client.change(same.build(), overview);
    }
    System.out.println(
        overview.getSettings().hasSchedule() ? describe(overview) : "No run is scheduled.");
    if (overview.getSettings().getHeld()) {
      System.out.println(Ledger.HELD);
    }
    return 0;
  }

  private StandingQuestion parse(String text) {
    return QuestionSettings.parse(text, asked.question().build());
  }

  private static String describe(ConsortiumOverview overview) {
    NightlySchedule schedule = overview.getSettings().getSchedule();
    List<StandingQuestion> named = schedule.getQuestionsList();
    List<String> lines = new ArrayList<>();
    lines.add(
        Text.format(
            "Every day at %s %s: %s, %s, deadline %s. The next run is at %s.",
            schedule.getTime(),
            schedule.getZone(),
            named.isEmpty()
                ? describe(StandingQuestions.of(schedule.getQuestion()))
                : named.size() + (named.size() == 1 ? " question" : " questions"),
            RunJson.word(schedule.getQuestion().getMethod()),
            Spans.format(schedule.getDeadlineMillis()),
            Text.time(schedule.getNextAt())));
    named.forEach(question -> lines.add("  " + question.getName() + ": " + describe(question)));
    overview
        .getLateSkippedMap()
        .forEach(
            (name, why) ->
                lines.add(Text.format("For now '%s' takes in no late records. %s", name, why)));
    if (schedule.getLagDays() > 0) {
      lines.add(Text.format("Its windows and feeds lag by %d days.", schedule.getLagDays()));
    }
    if (schedule.getProvisional()) {
      lines.add(
          "If a bank stays away, the others get provisional lists, and all get the final ones when it is back.");
    }
    if (overview.hasFeeds()) {
      Feeds feeds = overview.getFeeds();
      lines.add(
          Text.format(
              "It waits until %s for the feeds of %s. %s",
              schedule.getWaitUntil(),
              feeds.getDay(),
              feeds.getLateCount() == 0
                  ? "All are complete."
                  : "Not yet complete: " + String.join(", ", feeds.getLateList()) + "."));
    }
    return String.join("\n", lines);
  }

  private static String describe(StandingQuestion question) {
    return Text.format("top %d, %d neighbors", question.getTop(), question.getNeighbors())
        + (question.hasLastMillis()
            ? ", of the last " + Spans.format(question.getLastMillis())
            : "")
        + (!question.hasDays()
            ? ""
            : question.getDays() == 1
                ? ", of the day before"
                : ", of the " + question.getDays() + " days before")
        + (question.getPerBank() == 0 ? "" : ", " + question.getPerBank() + " for each bank")
        + (question.getLateMillis() == 0
            ? ""
            : ", with records up to " + Spans.format(question.getLateMillis()) + " late")
        + neighbors(question);
  }

  private static String neighbors(StandingQuestion question) {
    if (question.hasNeighborsLagMillis()) {
      return ", with neighbors from over "
          + Spans.format(question.getNeighborsLagMillis())
          + " earlier";
    }
    return question.hasNeighborsBefore()
        ? ", with neighbors before " + Text.time(question.getNeighborsBefore())
        : "";
  }
}
