package aloof.ledger;

import aloof.proto.LedgerSettings;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.RunSpending;
import aloof.proto.SnapshotRecord;
import aloof.proto.StartRun;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What follows a night that has ended waiting for some banks, if the operator has chosen so: the
 * provisional lists of the others, and the final ones when those banks are back. They are the runs
 * that the operator would start by hand, and their keys start each once.
 */
public final class FollowUps {
  private static final Duration STALE_AFTER = Duration.ofDays(1);

  /** A final run waits out any outage. It ends early only if a bank leaves or loses data. */
  private static final List<String> FINAL_TRIES = List.of("final", "final 2", "final 3");

  private final Ledger ledger;
  private final History history;
  private final NightlySchedule schedule;
  private final long now;

  /** The last night's runs that still lack their lists. */
  private final List<RunRecord> owed;

  public FollowUps(Ledger ledger, long now) {
    this.ledger = ledger;
    this.now = now;
    history = ledger.history();
    LedgerSettings settings = ledger.settings();
    schedule = settings.getSchedule();
    boolean follows =
        schedule.getProvisional() && !settings.getHeld() && now < schedule.getNextAt();
    List<RunRecord> night =
        follows ? settings.getNightRunsList().stream().map(ledger::run).toList() : List.of();
    owed =
        night.stream().allMatch(Records::isSettled)
            ? night.stream().filter(this::isOwed).toList()
            : List.of();
  }

  /** The members for which the night has waited in vain. */
  public List<String> away() {
    return ledger.members().names().stream()
        .filter(bank -> owed.stream().anyMatch(run -> run.getWaitingForList().contains(bank)))
        .toList();
  }

  /**
   * The request that is due now, if any.
   *
   * @param unreachable the members without a link
   * @param back since when each of those that were {@link #away} can answer, if it can
   */
  public Optional<StartRun> due(List<String> unreachable, Map<String, Long> back) {
    if (owed.isEmpty()) {
      return Optional.empty();
    }
    List<String> away = away();
    long left = schedule.getNextAt() - now;
    if (!away.isEmpty() && away.size() < ledger.members().names().size() && isNew("provisional")) {
      StartRun.Builder start = again(owed);
      start.getQuestionBuilder().addAllWithout(away);
      start.setDeadlineMillis(Math.min(schedule.getDeadlineMillis(), left));
      return Optional.of(start.setKey(key("provisional")).build());
    }
    List<RunRecord> unasked =
        owed.stream().filter(run -> makeUps(run).allMatch(Records::isSettled)).toList();
    if (unasked.isEmpty()
        || !unreachable.isEmpty()
        || !back.keySet().containsAll(away)
        || history.status().getBehindCount() > 0) {
      return Optional.empty();
    }
    Optional<Long> drawnOn = snapshotWithTheCap();
    if (drawnOn.isEmpty()
        && back.entrySet().stream().anyMatch(bank -> awaitsFeed(bank.getKey(), bank.getValue()))) {
      return Optional.empty();
    }
    StartRun.Builder start = again(unasked);
    drawnOn.ifPresent(start.getQuestionBuilder()::setSnapshot);
    return FINAL_TRIES.stream()
        .filter(this::isNew)
        .findFirst()
        .map(name -> start.setKey(key(name)).setDeadlineMillis(left).build());
  }

  /** As long as the night would have, but not so long that the runs lack their time. */
  private boolean awaitsFeed(String bank, long backAt) {
    return ledger.members().feeds(owed.getFirst().getFeeds().getDay()).getLateList().contains(bank)
        && now < backAt + Nightly.waitOf(schedule).toMillis()
        && now < schedule.getNextAt() - schedule.getDeadlineMillis();
  }

  /** Once a question has drawn on a night's cap, a bank gives it that on no other snapshot. */
  private Optional<Long> snapshotWithTheCap() {
    long night = owed.getFirst().getNight();
    return ledger.members().names().stream()
        .flatMap(bank -> ledger.spendings().of(bank).getRunsList().stream())
        .filter(RunSpending::hasAccount)
        .map(RunSpending::getRun)
        .filter(run -> run >= owed.getFirst().getQuestion().getRun())
        .distinct()
        .flatMap(run -> history.run(run).stream())
        .filter(run -> run.getNight() == night)
        .filter(run -> owed.stream().anyMatch(first -> hasSameList(run, first)))
        .map(run -> ledger.snapshot(run.getQuestion().getSnapshot()))
        .filter(cut -> cut.getState() == SnapshotRecord.State.READY)
        .filter(cut -> SnapshotRules.obstacle(cut).isEmpty())
        .map(SnapshotRecord::getVersion)
        .min(Long::compare);
  }

  private boolean isOwed(RunRecord run) {
    return endedWaiting(run)
        && now - run.getEndedAt() < STALE_AFTER.toMillis()
        && makeUps(run)
            .noneMatch(
                later ->
                    later.getStatus() == Status.COMMITTED
                        || (later.getKey().startsWith(scoped(run, "")) && !endedWaiting(later)));
  }

  private static boolean endedWaiting(RunRecord run) {
    return run.getStatus() == Status.INCOMPLETE && run.getWaitingForCount() > 0;
  }

  /** The later runs that would give all that this one asked for. */
  private Stream<RunRecord> makeUps(RunRecord first) {
    Question asked = first.getQuestion();
    List<RunRecord> later = new ArrayList<>();
    history.walkRuns(run -> run.getQuestion().getRun() > asked.getRun() && later.add(run));
    return later.stream()
        .filter(run -> History.makesList(run.getQuestion()) && hasSameList(run, first))
        .filter(run -> !Coverage.isPartial(run.getQuestion()))
        .filter(run -> run.getQuestion().getSnapshot() >= asked.getSnapshot())
        .filter(run -> !run.getRequestedBy().equals(Ledger.SCHEDULE))
        .filter(run -> run.getQuestion().getPerBank() >= asked.getPerBank());
  }

  private static boolean hasSameList(RunRecord one, RunRecord other) {
    return StandingQuestions.of(one.getQuestion())
        .equals(StandingQuestions.of(other.getQuestion()));
  }

  private String key(String kind) {
    return key(owed.getFirst(), kind);
  }

  private static String key(RunRecord run, String kind) {
    return "night " + run.getNight() + ", " + kind;
  }

  private static String scoped(RunRecord run, String kind) {
    return Ledger.scoped(Ledger.OPERATOR, key(run, kind));
  }

  private boolean isNew(String kind) {
    return history.runWithKey(scoped(owed.getFirst(), kind)).isEmpty();
  }

  /** The same questions with the same windows, on a new snapshot. */
  private static StartRun.Builder again(List<RunRecord> runs) {
    Question first = runs.getFirst().getQuestion();
    if (runs.size() == 1) {
      return StartRun.newBuilder()
          .setQuestion(first.toBuilder().clearRun().clearSnapshot().clearGroup())
          .setStanding(runs.getFirst().getStanding().getName());
    }
    return StartRun.newBuilder()
        .setQuestion(
            Question.newBuilder()
                .setMethod(first.getMethod())
                .setCold(first.getCold())
                .setBatch(first.getBatch()))
        .addAllQuestions(Lists.transform(runs, RunRecord::getStanding));
  }
}
