package aloof.cli;

import aloof.model.Refusal;
import aloof.proto.Question;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One timed run of a benchmark. A batch of 0 is the method's own. */
record BenchStep(String name, int batch) {
  private static final Pattern FORM =
      Pattern.compile("cold|warm|next|audit|classic(?::([1-9][0-9]{0,4}))?");

  static BenchStep parse(String name) {
    Matcher parts = FORM.matcher(name);
    if (!parts.matches()) {
      throw new Refusal(
          "A step is cold, warm, next, audit, classic or classic:BATCH, not '" + name + "'.");
    }
    return new BenchStep(name, parts.group(1) == null ? 0 : Integer.parseInt(parts.group(1)));
  }

  boolean startsNextNight() {
    return name.equals("next");
  }

  boolean audits() {
    return name.equals("audit");
  }

  Question.Builder question() {
    boolean classic = name.startsWith("classic");
    return Question.newBuilder()
        .setMethod(classic ? Question.Method.CLASSIC : Question.Method.LADDER)
        .setCold(classic || name.equals("cold"))
        .setBatch(batch);
  }
}
