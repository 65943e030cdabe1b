package aloof.ledger;

import static com.google.common.collect.Iterables.filter;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.TimeWindow;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The calendar arithmetic of the nightly schedule. Only the leader does it, and its commands carry
 * the results, because the ledger's members may know different rules for a time zone.
 */
public final class Nightly {
  /** Keeps two nights 12 hours apart, also when the clocks change. The caps rely on that. */
  private static final Duration MAX_WAIT = Duration.ofHours(10);

  private static final Duration DAY = Duration.ofDays(1);

  private static final int MAX_LAG_DAYS = 36_500;

  private static final String KEY = "schedule/";

  private Nightly() {}

  /**
   * Refuses a bad schedule, and returns a good one with its first time.
   *
   * @param old the one that it replaces, or the default instance
   */
  public static NightlySchedule planned(
      NightlySchedule schedule, NightlySchedule old, History history, long now) {
    Ledger.check(schedule.getQuestion());
    if (AuditRules.isAudit(schedule.getQuestion())) {
      throw new Refusal("An audit can't be scheduled.");
    }
    if (schedule.getQuestion().hasWindow()
        || schedule.getQuestionsList().stream()
            .anyMatch(rule -> rule.hasWindow() && !StandingQuestions.rolls(rule))) {
      throw new Refusal(
          "A schedule's window moves with the nights. Name a question such as recent:last=24h.");
    }
    StandingQuestions.check(schedule.getQuestionsList());
    if (schedule.getDeadlineMillis() < 1000 || schedule.getDeadlineMillis() > DAY.toMillis()) {
      throw new Refusal("A nightly run's deadline must be between a second and 24 hours.");
    }
    if (waitOf(schedule).compareTo(MAX_WAIT) > 0) {
      throw new Refusal("A schedule can wait for feeds for at most 10 hours after its time.");
    }
    if (schedule.getLagDays() < 0 || schedule.getLagDays() > MAX_LAG_DAYS) {
      throw new Refusal("A schedule's lag is 0 to 36,500 days.");
    }
    // Members may ask such a question for any later span, which would be each day of the lag.
    if (schedule.getLagDays() > 0
        && schedule.getQuestionsList().stream().anyMatch(StandingQuestion::hasLastMillis)) {
      throw new Refusal("A schedule with a lag lists whole days. Give days=N in place of last.");
    }
    // A night that is due and has not begun moves to the nearest of the new times.
    boolean waiting = old.getNextAt() != 0 && old.getNextAt() <= now;
    long next = after(schedule, waiting ? old.getNextAt() - DAY.toMillis() / 2 : now);
    NightlySchedule.Builder planned =
        schedule.toBuilder()
            .setQuestion(schedule.getQuestion().toBuilder().clearRun().clearSnapshot())
            .clearQuestions()
            .setWaitedUntil(waiting ? now : 0)
            .setNextAt(next);
    for (StandingQuestion rule : questionsAt(schedule, before(schedule, next))) {
      planned.addQuestions(
          lastWindow(rule, old, history, now)
              .map(window -> StandingQuestions.in(rule, window))
              .orElse(rule));
    }
    return planned.build();
  }

  /**
   * A schedule that names no question of its own also gets the day's, with a list for each bank and
   * late records.
   */
  public static NightlySchedule withDay(NightlySchedule schedule) {
    Question usual = StandingQuestions.ask(StandingQuestions.USUAL, Question.getDefaultInstance());
    if (schedule.getQuestionsCount() > 0 || !schedule.getQuestion().equals(usual)) {
      return schedule;
    }
    var day =
        StandingQuestions.USUAL.toBuilder()
            .setName("day")
            .setPerBank(Limits.USUAL_PER_BANK)
            .setLateMillis(Limits.USUAL_LATE.toMillis());
    // A night that waits for the same day's feeds can't list whole days.
    boolean sameDay =
        !schedule.getWaitUntil().isEmpty()
            && !time(schedule.getTime()).isBefore(LocalTime.NOON)
            && schedule.getLagDays() == 0;
    return schedule.toBuilder()
        .addQuestions(
            StandingQuestions.USUAL.toBuilder()
                .setName(StandingQuestions.name(StandingQuestions.USUAL)))
        .addQuestions(sameDay ? day.setLastMillis(DAY.toMillis()) : day.setDays(1))
        .build();
  }

  /** The command that begins the schedule's next night. */
  public static LedgerCommand.Fire next(NightlySchedule schedule) {
    long due = schedule.getNextAt();
    LedgerCommand.Fire.Builder fire =
        LedgerCommand.Fire.newBuilder()
            .setBasis(schedule)
            .setDueAt(due)
            .setNextAt(after(schedule, due))
            .setWaitsUntil(Math.max(due, schedule.getWaitedUntil()))
            .addAllQuestions(questionsAt(schedule, due));
    if (!schedule.getWaitUntil().isEmpty()) {
      LocalDateTime local = dayOf(schedule, due).atTime(time(schedule.getTime()));
      fire.setFeedDay(feedDay(schedule, laggedDay(schedule, due)).toString())
          .setWaitsUntil(
              Math.max(
                  fire.getWaitsUntil(),
                  millis(local.plus(waitOf(schedule)).atZone(zone(schedule)))));
    }
    return fire.build();
  }

  /**
   * A rolling window for a run by hand: that of the schedule's last night, if one of its questions
   * rolls alike. Otherwise it ends now or, for whole days, at the last midnight in the schedule's
   * zone or UTC.
   */
  public static TimeWindow windowNow(StandingQuestion rule, NightlySchedule schedule, Instant now) {
    ZoneId zone = schedule.getZone().isEmpty() ? ZoneOffset.UTC : zone(schedule);
    LocalDate today = LocalDate.ofInstant(now, zone);
    TimeWindow.Builder own = TimeWindow.newBuilder();
    if (rule.hasDays()) {
      own.setSince(millis(today.minusDays(rule.getDays()).atStartOfDay(zone)))
          .setUntil(millis(today.atStartOfDay(zone)));
    } else {
      own.setSince(now.toEpochMilli() - rule.getLastMillis()).setUntil(now.toEpochMilli());
    }
    return windowOfLike(rule, schedule.getQuestionsList().stream()).orElseGet(own::build);
  }

  /** The key of a night's run. The name is its standing question's, and may be empty. */
  public static String key(long due, String name) {
    return KEY + due + (name.isEmpty() ? "" : "/" + name);
  }

  /** When a night's runs must end, if they start now. Waiting takes nothing from their time. */
  public static long deadline(NightlySchedule schedule, LedgerCommand.Fire fire, long now) {
    return Math.max(fire.getDueAt(), Math.min(now, fire.getWaitsUntil()))
        + schedule.getDeadlineMillis();
  }

  /**
   * The first scheduled time after another. Each local day has exactly one: a time that the clocks
   * skip moves later by the length of the gap, and one that they repeat counts the first time.
   */
  public static long after(NightlySchedule schedule, long millis) {
    LocalDate day = local(schedule, millis).toLocalDate().minusDays(1);
    while (on(schedule, day) <= millis) {
      day = day.plusDays(1);
    }
    return on(schedule, day);
  }

  private static long before(NightlySchedule schedule, long millis) {
    return on(schedule, dayOf(schedule, millis - 1));
  }

  /** The day of the last night that is due by this time. The clocks may move one past midnight. */
  private static LocalDate dayOf(NightlySchedule schedule, long millis) {
    LocalDate day = local(schedule, millis).toLocalDate();
    while (on(schedule, day) > millis) {
      day = day.minusDays(1);
    }
    return day;
  }

  /** The day from which a night counts its windows and its feed. */
  private static LocalDate laggedDay(NightlySchedule schedule, long due) {
    return dayOf(schedule, due).minusDays(schedule.getLagDays());
  }

  private static long on(NightlySchedule schedule, LocalDate day) {
    return millis(ZonedDateTime.of(day, time(schedule.getTime()), zone(schedule)));
  }

  /** The named questions, with the windows of the night that is due at this time. */
  private static List<StandingQuestion> questionsAt(NightlySchedule schedule, long due) {
    LocalDate today = laggedDay(schedule, due);
    return schedule.getQuestionsList().stream()
        .map(
            rule ->
                StandingQuestions.rolls(rule)
                    ? StandingQuestions.in(rule, window(schedule, rule, today))
                    : rule.toBuilder().clearWindow().build())
        .toList();
  }

  /**
   * Whole days are counted by the clock on the wall, so that one night's end is the next's start.
   */
  private static TimeWindow window(NightlySchedule schedule, StandingQuestion rule, LocalDate day) {
    long days = StandingQuestions.length(rule).toDays();
    long since = allowed(schedule, end(schedule, rule, day.minusDays(days)) - partOfDay(rule));
    // The schedule's time or zone may have changed since the last night.
    if (days > 0 && rule.hasWindow()) {
      since = Math.min(since, rule.getWindow().getUntil());
    }
    long end = end(schedule, rule, day);
    long until = allowed(schedule, end);
    // A window of minutes can lie wholly between an edge and its midnight.
    return TimeWindow.newBuilder().setSince(since).setUntil(until > since ? until : end).build();
  }

  private static long partOfDay(StandingQuestion rule) {
    return StandingQuestions.length(rule).toMillis() % DAY.toMillis();
  }

  /**
   * When the clocks go forward, two nights' edges can lie at both ends of one day in UTC. If banks
   * would decline a night only for that, one of the two moves out to midnight, which is always
   * allowed. This goes by the edge alone, so windows that share it still meet.
   *
   * <p>Banks judge a night's window by its question's length, so a move must not stretch it. An end
   * moves back, and a beginning forward. Only a window that would then be empty begins earlier,
   * which keeps it within the hour, and banks agree to whole hours.
   */
  private static long allowed(NightlySchedule schedule, long edge) {
    long midnight = edge - Math.floorMod(edge, DAY.toMillis());
    long nextMidnight = midnight + DAY.toMillis();
    LocalDate day = local(schedule, edge).toLocalDate();
    Set<Long> all = new HashSet<>();
    Map<Long, Long> moves = new TreeMap<>();
    for (StandingQuestion rule : filter(schedule.getQuestionsList(), StandingQuestions::rolls)) {
      for (long beforeEnd : List.of(0L, partOfDay(rule))) {
        List<Long> inDay =
            day.minusDays(2)
                .datesUntil(day.plusDays(3))
                .map(night -> end(schedule, rule, night) - beforeEnd)
                .filter(at -> at > midnight && at < nextMidnight)
                .toList();
        all.addAll(inDay);
        if (inDay.size() > 1) {
          if (inDay.getLast() + beforeEnd > nextMidnight) {
            moves.put(inDay.getLast(), nextMidnight);
          } else {
            moves.put(inDay.getFirst(), midnight);
          }
        }
      }
    }
    int excess = Math.max(0, all.size() - Limits.SCHEDULES_EDGES);
    return excess <= moves.size() && moves.keySet().stream().limit(excess).toList().contains(edge)
        ? moves.getOrDefault(edge, edge)
        : edge;
  }

  /** Hours after the feed's day would be listed before they are loaded, and never again. */
  private static long end(NightlySchedule schedule, StandingQuestion rule, LocalDate day) {
    boolean byFeeds = !schedule.getWaitUntil().isEmpty() && feedDay(schedule, day).isBefore(day);
    return rule.hasDays() || byFeeds ? millis(day.atStartOfDay(zone(schedule))) : on(schedule, day);
  }

  /**
   * The day before, unless the night begins after noon and none of its windows ends at midnight.
   */
  private static LocalDate feedDay(NightlySchedule schedule, LocalDate day) {
    return time(schedule.getTime()).isBefore(LocalTime.NOON)
            || schedule.getQuestionsList().stream().anyMatch(StandingQuestion::hasDays)
        ? day.minusDays(1)
        : day;
  }

  /** Such a question's window in the old schedule or, if that lacks it, in a recent night. */
  private static Optional<TimeWindow> lastWindow(
      StandingQuestion rule, NightlySchedule old, History history, long now) {
    List<RunRecord> recent = new ArrayList<>();
    history.walkRuns(run -> run.getRequestedAt() > now - 2 * DAY.toMillis() && recent.add(run));
    Map<Long, List<StandingQuestion>> nights = new LinkedHashMap<>();
    recent.stream()
        .filter(run -> run.getRequestedBy().equals(Ledger.SCHEDULE))
        .forEach(
            run ->
                nights
                    .computeIfAbsent(run.getQuestion().getSnapshot(), _ -> new ArrayList<>())
                    .add(run.getStanding()));
    return Stream.concat(Stream.of(old.getQuestionsList()), nights.values().stream())
        .flatMap(night -> lastWindow(rule, night).stream())
        .findFirst();
  }

  /** If the question is not there unchanged, the window that ends first skips no hour. */
  private static Optional<TimeWindow> lastWindow(
      StandingQuestion rule, List<StandingQuestion> night) {
    return windowOfLike(
            rule, night.stream().filter(asked -> asked.getName().equals(rule.getName())))
        .or(
            () ->
                night.stream()
                    .filter(asked -> asked.hasWindow() && continues(rule, asked))
                    .map(asked -> withLengthOf(rule, asked))
                    .min(Comparator.comparingLong(TimeWindow::getUntil)));
  }

  /** Runs by hand ask this window, and banks judge it by the question's length. */
  private static TimeWindow withLengthOf(StandingQuestion rule, StandingQuestion earlier) {
    Duration length = StandingQuestions.length(rule);
    TimeWindow window = earlier.getWindow();
    return length.equals(StandingQuestions.length(earlier))
        ? window
        : window.toBuilder().setSince(window.getUntil() - length.toMillis()).build();
  }

  /** Whether one rolling question goes on from another, whose name or length it has. */
  static boolean continues(StandingQuestion rule, StandingQuestion earlier) {
    Duration length = StandingQuestions.length(rule);
    return StandingQuestions.rolls(rule)
        && StandingQuestions.rolls(earlier)
        && (length.equals(StandingQuestions.length(earlier))
            || (length.toDays() > 0 && rule.getName().equals(earlier.getName())));
  }

  private static Optional<TimeWindow> windowOfLike(
      StandingQuestion rule, Stream<StandingQuestion> others) {
    return others
        .filter(asked -> asked.hasWindow() && asked.getDays() == rule.getDays())
        .filter(asked -> asked.getLastMillis() == rule.getLastMillis())
        .map(StandingQuestion::getWindow)
        .findFirst();
  }

  /** By the clock on the wall, and perhaps past midnight. */
  static Duration waitOf(NightlySchedule schedule) {
    if (schedule.getWaitUntil().isEmpty()) {
      return Duration.ZERO;
    }
    Duration wait = Duration.between(time(schedule.getTime()), time(schedule.getWaitUntil()));
    return wait.isNegative() ? wait.plusDays(1) : wait;
  }

  private static ZonedDateTime local(NightlySchedule schedule, long millis) {
    return Instant.ofEpochMilli(millis).atZone(zone(schedule));
  }

  private static long millis(ZonedDateTime time) {
    return time.toInstant().toEpochMilli();
  }

  private static LocalTime time(String text) {
    return parse(LocalTime::parse, "a time such as 02:00", text);
  }

  private static ZoneId zone(NightlySchedule schedule) {
    return parse(ZoneId::of, "a time zone such as Europe/Berlin", schedule.getZone());
  }

  private static <T> T parse(Function<String, T> parser, String wanted, String text) {
    try {
      return parser.apply(text);
    } catch (DateTimeException e) {
      throw new Refusal("'" + text + "' is not " + wanted + ".");
    }
  }
}
