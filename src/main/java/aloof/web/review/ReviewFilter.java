package aloof.web.review;

import aloof.model.Attributes;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.BankTally;
import aloof.web.http.Call;
import aloof.web.http.Json;
import aloof.web.http.Route.Parameter;
import aloof.web.review.Comparison.Change;
import aloof.web.review.Comparison.Line;
import aloof.web.review.ListedRecords.Details;
import aloof.web.review.Reviews.Compared;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a list's rows an analyst asks for.
 *
 * @param ownList whether the rest of the bank's own list follows the shared one
 */
record ReviewFilter(
    Optional<String> bank,
    Selection change,
    Optional<String> verdict,
    Optional<Match> match,
    boolean ownList) {
  static final Parameter ATTRIBUTE =
      Parameter.optional(
          "attribute", "string", "Only own records in which this attribute has the value.");
  static final Parameter VALUE =
      Parameter.optional("value", "string", "That attribute's whole text.");
  static final Parameter BANK =
      Parameter.optional(
          "bank",
          "string",
          "Only this bank's records. For your bank, also the rest of its own list.");
  static final Parameter CHANGE =
      Parameter.optional("change", "string", "listed (the default), new, still, dropped or all.");
  static final Parameter VERDICT =
      Parameter.optional(
          "verdict", "string", "Only own records marked fraud, benign or bad-data, or with none.");

  private static final String NONE = "none";
  private static final List<String> VERDICTS =
      Stream.concat(Stream.of(NONE), Stream.of(AnalystVerdict.Kind.values()).map(Json::word))
          .toList();

  /** An attribute's value, which makes its records a case. */
  record Match(String attribute, String value) {
    static Optional<Match> of(Call call, Compared list, Reviews reviews) {
      if (call.text(ATTRIBUTE).isPresent() != call.text(VALUE).isPresent()) {
        throw new Refusal("Give attribute and value together.");
      }
      return call.text(VALUE)
          .map(value -> new Match(attributeIn(call, ATTRIBUTE, reviews.schema(list)), value));
    }

    /** The same for all values of one case. */
    static String caseOf(String value) {
      return Attributes.spellings(value).getFirst();
    }

    boolean holds(@Nullable Details details) {
      String own = details == null ? null : details.attributes().get(attribute);
      return own != null && caseOf(own).equals(caseOf(value));
    }
  }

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

  static String attributeIn(Call call, Parameter given, Schema schema) {
    if (schema.attributes().isEmpty()) {
      throw new Refusal("The schema of this list has no attributes.");
    }
    return call.choice(given, schema.attributes()).orElseThrow();
  }

  static ReviewFilter of(Call call, Compared list, Reviews reviews) {
    List<String> banks =
        list.run().getTally().getBanksList().stream().map(BankTally::getBank).toList();
    Optional<String> bank = call.choice(BANK, banks);
    Selection change = call.choice(CHANGE, Selection.class).orElse(Selection.LISTED);
    Optional<String> verdict = call.choice(VERDICT, VERDICTS);
    Optional<Match> match = Match.of(call, list, reviews);
    boolean ofOneBank = bank.isPresent() || verdict.isPresent() || match.isPresent();
    return new ReviewFilter(bank, change, verdict, match, ofOneBank);
  }

  /** How a file's name ends. A case's value is left out, since it may be a card's number. */
  String inName(String ownBank) {
    return Stream.of(
            bank.filter(name -> !name.equals(ownBank)),
            Optional.of(change).filter(chosen -> chosen != Selection.LISTED).map(Json::word),
            verdict.map(word -> word.equals(NONE) ? "unjudged" : word),
            match.map(_ -> "case"))
        .flatMap(Optional::stream)
        .map(word -> "-" + word)
        .collect(Collectors.joining());
  }

  ReviewFilter withOwnList() {
    return new ReviewFilter(bank, change, verdict, match, true);
  }

  /** The lines that it chooses from. */
  List<Line> lines(Compared list) {
    return ownList ? list.lines() : list.sharedLines();
  }

  /** The lines that pass the filters other than {@link #change}. */
  List<Line> counted(Compared list, Reviews reviews) {
    Map<RecordId, Details> stored = match.isEmpty() ? Map.of() : reviews.requireDetails(list);
    return lines(list).stream()
        .filter(line -> counts(line, reviews))
        .filter(
            line ->
                match.isEmpty()
                    || (reviews.own(line.entry())
                        && match.get().holds(stored.get(line.entry().id()))))
        .toList();
  }

  List<Line> passing(Compared list, Reviews reviews) {
    return counted(list, reviews).stream().filter(change::holds).toList();
  }

  private boolean counts(Line line, Reviews reviews) {
    return (bank.isEmpty() || bank.get().equals(line.entry().bank()))
        && (verdict.isEmpty()
            || (reviews.own(line.entry())
                && verdict.get().equals(reviews.verdictWord(line.entry()).orElse(NONE))));
  }
}
