package aloof.web.review;

import aloof.proto.BankTally;
import aloof.web.http.Call;
import aloof.web.http.Json;
import aloof.web.http.Route.Parameter;
import aloof.web.review.Comparison.Change;
import aloof.web.review.Comparison.Line;
import aloof.web.review.Reviews.Compared;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Which of a list's rows an analyst asks for. */
record ReviewFilter(Optional<String> bank, Selection change, Optional<String> verdict) {
  static final Parameter BANK = Parameter.optional("bank", "string", "Only this bank's records.");
  static final Parameter CHANGE =
      Parameter.optional("change", "string", "listed (the default), new, still, dropped or all.");
  static final Parameter VERDICT =
      Parameter.optional(
          "verdict", "string", "Only own records marked fraud, benign or bad-data, or with none.");

  private static final String NONE = "none";
  private static final List<String> VERDICTS =
      Stream.concat(Stream.of(NONE), Stream.of(Verdict.Kind.values()).map(Json::word)).toList();

  enum Selection {
    LISTED,
    NEW,
    STILL,
    DROPPED,
    ALL;

    boolean holds(Line line) {
      return switch (this) {
        case LISTED -> line.rank() != null;
        case NEW -> line.change() == Change.NEW;
        case STILL -> line.change() == Change.STILL;
        case DROPPED -> line.change() == Change.DROPPED;
        case ALL -> true;
      };
    }

    int count(List<Line> lines) {
      return (int) lines.stream().filter(this::holds).count();
    }
  }

  static ReviewFilter of(Call call, Compared list) {
    List<String> banks =
        list.run().getTally().getBanksList().stream().map(BankTally::getBank).toList();
    return new ReviewFilter(
        call.choice(BANK, banks),
        call.choice(CHANGE, Selection.class).orElse(Selection.LISTED),
        call.choice(VERDICT, VERDICTS));
  }

  /** Whether a line passes the filters other than {@link #change}. */
  boolean counts(Line line, Reviews reviews) {
    return (bank.isEmpty() || bank.get().equals(line.entry().bank()))
        && (verdict.isEmpty()
            || (reviews.own(line.entry())
                && verdict.get().equals(reviews.verdictWord(line.entry()).orElse(NONE))));
  }
}
