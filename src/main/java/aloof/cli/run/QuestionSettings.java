package aloof.cli.run;

import aloof.cli.common.Span;
import aloof.ledger.StandingQuestions;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.Question;
import aloof.proto.StandingQuestion;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.TypeConversionException;

/** A question as it is written on the command line: {@code NAME[:SETTING=VALUE,...]}. */
final class QuestionSettings {
  private QuestionSettings() {}

  static boolean isBare(String text) {
    return !text.contains(":");
  }

  /** What the text doesn't set is as in {@code usual}. A rolling window has no times yet. */
  static StandingQuestion parse(String text, Question usual) {
    List<String> parts = Splitter.on(':').limit(2).splitToList(text);
    var question = StandingQuestions.whole(usual).toBuilder().setName(parts.getFirst());
    try {
      Map<String, String> settings =
          isBare(text)
              ? Map.of()
              : Splitter.on(',').withKeyValueSeparator('=').split(parts.getLast());
      Preconditions.checkArgument(!settings.keySet().containsAll(List.of("last", "days")));
      settings.forEach((name, value) -> set(question, name, value));
      if (settings.containsKey("after") && !settings.containsKey("late")) {
        throw new Refusal(TimeWindows.LATE_NEEDS);
      }
      Preconditions.checkArgument(
          !question.hasWindow() || !StandingQuestions.rolls(question.build()));
    } catch (IllegalArgumentException | TypeConversionException _) {
      throw new Refusal(
          "'"
              + text
              + "' is not a question such as recent:last=24h,top=100. Its settings are top, neighbors, per-bank, neighbors-before, late with after, and for a window one of last, days, or since and until.");
    }
    if (question.hasWindow()) {
      question.getWindowBuilder().setLateMillis(question.getLateMillis());
      question.clearLateMillis();
    }
    return question.hasWindow()
        ? StandingQuestions.in(question.build(), question.getWindow())
        : question.build();
  }

  private static void set(StandingQuestion.Builder question, String name, String value) {
    switch (name) {
      case "top" -> question.setTop(Integer.parseInt(value));
      case "neighbors" -> question.setNeighbors(Integer.parseInt(value));
      case "per-bank" -> question.setPerBank(Limits.perBank(Integer.parseInt(value)));
      case "last" -> question.setLastMillis(new Span().convert(value).toMillis());
      case "days" -> question.setDays(Integer.parseInt(value));
      case "since" -> question.getWindowBuilder().setSince(TimeWindows.edge(value));
      case "until" -> question.getWindowBuilder().setUntil(TimeWindows.edge(value));
      case "late" -> question.setLateMillis(Span.orZero(value).toMillis());
      case "after" -> question.getWindowBuilder().setAfter(Long.parseLong(value));
      case "neighbors-before" -> {
        if (value.contains("-")) {
          question.setNeighborsBefore(TimeWindows.edge(value));
        } else {
          question.setNeighborsLagMillis(Span.orZero(value).toMillis());
        }
      }
      default -> throw new IllegalArgumentException(name);
    }
  }
}
