package aloof.gateway.privacy;

import aloof.ledger.Coverage;
import aloof.ledger.StandingQuestions;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.AgreedList;
import aloof.proto.AgreedQuestion;
import aloof.proto.BankPolicy;
import aloof.proto.Question;
import aloof.proto.RunRecord;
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
        @Nullable Integer neighborsBeforeHours) {
  public static final int USUAL_TOP = 1000;

  /** Edits in a log build on these, so other defaults need a new feature level. */
  private static final List<Agreed> DEFAULTS =
      List.of(
          new Agreed(USUAL_TOP, Limits.USUAL_NEIGHBORS, null, "ladder", null, null),
          // A day has 25 hours when the clocks go back.
          new Agreed(USUAL_TOP, Limits.USUAL_NEIGHBORS, 25, "ladder", null, null));

  /** Those of a bank that no release before 0.5.0 has run. */
  private static final List<Agreed> NEW_DEFAULTS =
      List.of(DEFAULTS.getFirst(), DEFAULTS.getLast().withPerBank(Limits.USUAL_PER_BANK));

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  static final Comparator<Agreed> NARROWEST_FIRST =
      Comparator.comparingInt(Agreed::hours).thenComparingInt(Agreed::top);

  static List<Agreed> allOf(BankPolicy policy) {
    if (policy.hasAgreed()) {
      return policy.getAgreed().getQuestionsList().stream().map(Agreed::of).toList();
    }
    return policy.getNewDefaults() ? NEW_DEFAULTS : DEFAULTS;
  }

  /** Whether a policy agrees to all that a new bank's does. */
  public static boolean hasNewDefaults(BankPolicy policy) {
    return NEW_DEFAULTS.stream()
        .allMatch(usual -> allOf(policy).stream().anyMatch(one -> one.covers(usual)));
  }

  static Agreed of(AgreedQuestion stored) {
    return new Agreed(
        stored.getTop(),
        stored.getNeighbors(),
        stored.getWindowHours() == 0 ? null : stored.getWindowHours(),
        stored.getClassic() ? "classic" : "ladder",
        stored.getPerBank() == 0 ? null : stored.getPerBank(),
        stored.hasNeighborsBeforeHours() ? stored.getNeighborsBeforeHours() : null);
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
            question.hasNeighborsBefore() ? Ints.saturatedCast(Math.max(0, lag)) : null));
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
                both.add((one.widens(other) ? other : one).withPerBank(length));
              });
    }
    return List.copyOf(both);
  }

  private boolean widens(Agreed other) {
    return covers(other.withPerBank(0));
  }

  /** Whether every list of the other is one of this, by whichever method. */
  boolean coversListsOf(Agreed other) {
    return other.top <= top
        && other.neighbors == neighbors
        && other.ownLength() <= ownLength()
        && isWithin(other.windowHours, windowHours)
        && isWithin(other.neighborsBeforeHours, neighborsBeforeHours);
  }

  private static boolean isWithin(@Nullable Integer hours, @Nullable Integer most) {
    return hours == null ? most == null : most != null && hours <= most;
  }

  /** Own lists come with a question's list, so they don't make it another question. */
  boolean isSameQuestion(Agreed other) {
    return withPerBank(0).equals(other.withPerBank(0));
  }

  int ownLength() {
    return perBank == null ? 0 : perBank;
  }

  Agreed withPerBank(int length) {
    return new Agreed(
        top, neighbors, windowHours, method, length == 0 ? null : length, neighborsBeforeHours);
  }

  public Agreed withWindow(int hours) {
    return new Agreed(top, neighbors, hours, method, perBank, neighborsBeforeHours);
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
    AgreedQuestion.Builder message = AgreedQuestion.newBuilder();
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
        + (isClassic() ? ",method=classic" : "");
  }
}
