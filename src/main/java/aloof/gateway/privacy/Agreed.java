package aloof.gateway.privacy;

import aloof.ledger.Coverage;
import aloof.ledger.StandingQuestions;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Spans;
import aloof.proto.AgreedList;
import aloof.proto.AgreedQuestion;
import aloof.proto.BankPolicy;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.TimeWindow;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A question that a bank has agreed to, so that its runs may draw on the cap. */
public record Agreed(
    @JsonPropertyDescription("The longest list.") int top,
    int neighbors,
    @JsonPropertyDescription("The longest window. Absent for a list of all records.")
        @Nullable Integer windowHours,
    @JsonPropertyDescription("ladder, the default, or classic.") @Nullable String method,
    @JsonPropertyDescription("The longest list of each bank's own.") @Nullable Integer perBank,
    @JsonPropertyDescription(
            "If only older records are neighbors: how long before the window they may end.")
        @Nullable Integer neighborsBeforeHours,
    @JsonPropertyDescription("How long before the window a record that was loaded late may lie.")
        @Nullable Integer lateHours) {
  public static final int USUAL_TOP = 1000;

  public static final BankPolicy NEW_BANKS_POLICY =
      BankPolicy.newBuilder().setNewDefaults(true).setLateDefaults(true).build();

  /** Edits in a log build on these, so other defaults need a new feature level. */
  private static final List<Agreed> DEFAULTS =
      List.of(
          new Agreed(USUAL_TOP, Limits.USUAL_NEIGHBORS, null, "ladder", null, null, null),
          // A day has 25 hours when the clocks go back.
          new Agreed(USUAL_TOP, Limits.USUAL_NEIGHBORS, 25, "ladder", null, null, null));

  /** Those of a bank that no release before 0.5.0 has run. */
  private static final List<Agreed> NEW_DEFAULTS =
      List.of(DEFAULTS.getFirst(), DEFAULTS.getLast().withPerBank(Limits.USUAL_PER_BANK));

  /** Those of a bank that no release before 0.7.0 has run. */
  private static final List<Agreed> LATE_DEFAULTS =
      List.of(
          NEW_DEFAULTS.getFirst(),
          NEW_DEFAULTS.getLast().withLate((int) Limits.USUAL_LATE.toHours()));

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  static final Comparator<Agreed> NARROWEST_FIRST =
      Comparator.comparingInt(Agreed::hours).thenComparingInt(Agreed::top);

  static List<Agreed> allOf(BankPolicy policy) {
    if (policy.hasAgreed()) {
      return policy.getAgreed().getQuestionsList().stream().map(Agreed::of).toList();
    }
    if (policy.getLateDefaults()) {
      return LATE_DEFAULTS;
    }
    return policy.getNewDefaults() ? NEW_DEFAULTS : DEFAULTS;
  }

  /** Whether a policy agrees to all that a new bank's does, but perhaps for late records. */
  public static boolean hasNewDefaults(BankPolicy policy) {
    return NEW_DEFAULTS.stream()
        .allMatch(usual -> allOf(policy).stream().anyMatch(one -> one.covers(usual)));
  }

  /** Whether a policy agrees to a question of the schedule, but not to its late records. */
  public static boolean lacksOnlyLate(BankPolicy policy, StandingQuestion rule, Question how) {
    var usual =
        TimeWindow.newBuilder().setSince(0).setUntil(StandingQuestions.length(rule).toMillis());
    Predicate<Agreed> isAgreed = asked -> allOf(policy).stream().anyMatch(one -> one.covers(asked));
    return toFit(StandingQuestions.ask(StandingQuestions.in(rule, usual.build()), how))
        .filter(isAgreed)
        .map(plain -> plain.withLate(inHours(rule.getLateMillis())))
        .filter(isAgreed.negate())
        .isPresent();
  }

  private static int inHours(long millis) {
    return Ints.saturatedCast(Math.ceilDiv(millis, HOUR_MILLIS));
  }

  static Agreed of(AgreedQuestion stored) {
    return new Agreed(
        stored.getTop(),
        stored.getNeighbors(),
        stored.getWindowHours() == 0 ? null : stored.getWindowHours(),
        stored.getClassic() ? "classic" : "ladder",
        stored.getPerBank() == 0 ? null : stored.getPerBank(),
        stored.hasNeighborsBeforeHours() ? stored.getNeighborsBeforeHours() : null,
        stored.getLateHours() == 0 ? null : stored.getLateHours());
  }

  /**
   * The narrowest one that a run's question fits. None has a window with an open end, older
   * neighbors without a window, or leaves a bank out.
   */
  public static Optional<Agreed> toFit(Question question) {
    TimeWindow window = question.getWindow();
    if (Coverage.isPartial(question)
        || (question.hasNeighborsBefore() && !question.hasWindow())
        || (question.hasWindow() && !(window.hasSince() && window.hasUntil()))) {
      return Optional.empty();
    }
    long hours = Math.ceilDiv(window.getUntil() - window.getSince(), HOUR_MILLIS);
    long lag =
        Math.ceilDiv(
            LongMath.saturatedSubtract(window.getSince(), question.getNeighborsBefore()),
            HOUR_MILLIS);
    return Optional.of(
        new Agreed(
            question.getTop(),
            question.getNeighbors(),
            question.hasWindow() ? Ints.saturatedCast(hours) : null,
            question.getMethod() == Question.Method.CLASSIC ? "classic" : "ladder",
            question.getPerBank() == 0 ? null : question.getPerBank(),
            question.hasNeighborsBefore() ? Ints.saturatedCast(Math.max(0, lag)) : null,
            window.getLateMillis() == 0 ? null : inHours(window.getLateMillis())));
  }

  /**
   * What two policies both agree to: the narrower of each pair of like questions. None is in two
   * pairs, since each gives one list a night.
   */
  static List<Agreed> byBoth(List<Agreed> own, List<Agreed> others) {
    List<Agreed> unpaired = new ArrayList<>(others);
    unpaired.removeIf(other -> own.stream().anyMatch(other::isSameQuestion));
    Set<Agreed> both = new LinkedHashSet<>();
    for (Agreed one : own) {
      others.stream()
          .filter(one::isSameQuestion)
          .findFirst()
          .or(() -> unpaired.stream().filter(o -> one.widens(o) || o.widens(one)).findFirst())
          .ifPresent(
              other -> {
                unpaired.remove(other);
                int length = Math.min(one.ownLength(), other.ownLength());
                int late = Math.min(one.late(), other.late());
                both.add((one.widens(other) ? other : one).withPerBank(length).withLate(late));
              });
    }
    return List.copyOf(both);
  }

  private boolean widens(Agreed other) {
    return covers(other.bare());
  }

  /** Whether every list of the other is one of this, by whichever method. */
  boolean coversListsOf(Agreed other) {
    return other.top <= top
        && other.neighbors == neighbors
        && other.ownLength() <= ownLength()
        && other.late() <= late()
        && isWithin(other.windowHours, windowHours)
        && isWithin(other.neighborsBeforeHours, neighborsBeforeHours);
  }

  private static boolean isWithin(@Nullable Integer hours, @Nullable Integer most) {
    return hours == null ? most == null : most != null && hours <= most;
  }

  /** Own lists and late records come with a list, so they don't make it another question. */
  boolean isSameQuestion(Agreed other) {
    return bare().equals(other.bare());
  }

  /** Without own lists and late records. */
  Agreed bare() {
    return withPerBank(0).withLate(0);
  }

  /** With the own lists and the late records that the same question had, where they were more. */
  Agreed keeping(Agreed old) {
    return withPerBank(Math.max(ownLength(), old.ownLength()))
        .withLate(Math.max(late(), old.late()));
  }

  private int late() {
    return lateHours == null ? 0 : lateHours;
  }

  private Agreed withLate(int hours) {
    return new Agreed(
        top,
        neighbors,
        windowHours,
        method,
        perBank,
        neighborsBeforeHours,
        hours == 0 ? null : hours);
  }

  int ownLength() {
    return perBank == null ? 0 : perBank;
  }

  Agreed withPerBank(int length) {
    return new Agreed(
        top,
        neighbors,
        windowHours,
        method,
        length == 0 ? null : length,
        neighborsBeforeHours,
        lateHours);
  }

  public Agreed withWindow(int hours) {
    return new Agreed(top, neighbors, hours, method, perBank, neighborsBeforeHours, lateHours);
  }

  boolean covers(Agreed other) {
    return coversListsOf(other) && isClassic() == other.isClassic();
  }

  /** With the window of the night's standing question, which a move of the schedule stretches. */
  Agreed inUsualNight(RunRecord night) {
    long usual =
        Math.ceilDiv(StandingQuestions.length(night.getStanding()).toMillis(), HOUR_MILLIS);
    return usual > 0 && usual < hours() ? withWindow((int) usual) : this;
  }

  /** Whether it is one of those that a bank agrees to without a word of its auditors. */
  boolean needsNoAuditor() {
    return DEFAULTS.stream().anyMatch(this::isSameQuestion);
  }

  private int hours() {
    return windowHours == null ? 0 : windowHours;
  }

  private boolean isClassic() {
    return method != null && Limits.method(method) == Question.Method.CLASSIC;
  }

  AgreedQuestion toMessage() {
    Limits.checkQuestion(top, neighbors);
    if (windowHours != null && windowHours < 1) {
      throw new Refusal("An agreed question's window is at least an hour.");
    }
    if (late() < 0 || (late() > 0 && windowHours == null)) {
      throw new Refusal(
          "An agreed question's late is a span before its window, so it needs a window and can't be negative.");
    }
    AgreedQuestion.Builder message = AgreedQuestion.newBuilder().setLateHours(late());
    if (neighborsBeforeHours != null) {
      if (neighborsBeforeHours < 0 || windowHours == null) {
        throw new Refusal(
            "An agreed question's neighbors-before is a span before its window, so it needs a window and can't be negative.");
      }
      message.setNeighborsBeforeHours(neighborsBeforeHours);
    }
    return message
        .setPerBank(perBank == null ? 0 : Limits.perBank(perBank))
        .setTop(top)
        .setNeighbors(neighbors)
        .setWindowHours(hours())
        .setClassic(isClassic())
        .build();
  }

  static AgreedList toMessage(List<Agreed> all) {
    return AgreedList.newBuilder()
        .addAllQuestions(all.stream().map(Agreed::toMessage).toList())
        .build();
  }

  /** As {@code aloof policy --agree} takes it. */
  public String settings() {
    return "top=%d,neighbors=%d".formatted(top, neighbors)
        + (windowHours == null ? "" : ",window=" + windowHours + "h")
        + (perBank == null ? "" : ",per-bank=" + perBank)
        + (neighborsBeforeHours == null ? "" : ",neighbors-before=" + neighborsBeforeHours + "h")
        + (lateHours == null ? "" : ",late=" + Spans.format(lateHours * HOUR_MILLIS))
        + (isClassic() ? ",method=classic" : "");
  }
}
