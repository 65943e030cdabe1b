package aloof.ledger;

import aloof.model.Entry;
import aloof.model.Neighborhood;
import aloof.model.Refusal;
import aloof.model.Score;
import aloof.model.Spans;
import aloof.model.TimeWindows;
import aloof.proto.BankTally;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RungCount;
import aloof.proto.SnapshotRecord;
import aloof.proto.TimeWindow;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.Strings;
import java.io.StringWriter;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Runs and snapshots as JSON, for the command line and the HTTP API. The API's description is made
 * from these records. A null field is left out.
 */
public final class RunJson {
  private static final JsonFactory JSON = new JsonFactory();

  public record Run(
      String run,
      RunRecord.Status status,
      @JsonPropertyDescription("The members that the run was asked to leave out.")
          @Nullable List<String> without,
      @JsonPropertyDescription(
              "Any banks that it doesn't cover: those, and any that left lately or joined since.")
          @Nullable List<String> absentBanks,
      long snapshot,
      @JsonPropertyDescription("The night that it belongs to, by the snapshot that began it.")
          @Nullable Long night,
      long records,
      @JsonPropertyDescription("The name of the schedule's question that the run asks.")
          @Nullable String question,
      @JsonPropertyDescription("If it was asked together with others: the first of their runs.")
          @Nullable String group,
      int top,
      @JsonPropertyDescription("The length of each bank's own list.") @Nullable Integer perBank,
      int neighbors,
      @JsonPropertyDescription("Only records with an event time before this are neighbors.")
          @Nullable Instant neighborsBefore,
      @JsonPropertyDescription("Only records with an event time at or after this are listed.")
          @Nullable Instant since,
      @JsonPropertyDescription("Only records with an event time before this are listed.")
          @Nullable Instant until,
      @JsonPropertyDescription(
              "Late records from up to so long before since are listed too, such as 7d.")
          @Nullable String late,
      @JsonPropertyDescription("That is, from this event time on.") @Nullable Instant lateSince,
      @JsonPropertyDescription(
              "A record is late if this snapshot lacked it, or held it with other values or another time.")
          @Nullable Long after,
      @JsonPropertyDescription("Why the schedule asked its question without late records.")
          @Nullable String lateSkipped,
      @JsonPropertyDescription(
              "The records between those times and the late ones, once the list is committed.")
          @Nullable Long recordsInWindow,
      @JsonPropertyDescription("Those of them that are late.") @Nullable Long lateRecords,
      @JsonPropertyDescription("The records that would be late, but are from before lateSince.")
          @Nullable Long laterRecords,
      Question.Method method,
      boolean cold,
      @JsonPropertyDescription("From the request to the end.") double seconds,
      int rounds,
      @JsonPropertyDescription("The pairs of a candidate and a bank that it was sent to.")
          long copies,
      @JsonPropertyDescription("SHA-256 of the list.") @Nullable String digest,
      @JsonPropertyDescription("Why there is no list.") @Nullable String reason,
      @JsonPropertyDescription("The unreachable banks or, if there are none, the busy ones.")
          @Nullable List<String> waitingFor,
      @JsonPropertyDescription("What an audit checks. It ends as passed or failed, with no list.")
          @Nullable Audited audit,
      @JsonPropertyDescription("The day whose feeds the schedule waited for.")
          @Nullable String feedDay,
      @JsonPropertyDescription("The banks that had not called that day's feed complete in time.")
          @Nullable List<String> lateFeeds,
      @JsonPropertyDescription(
              "Present if the schedule has no list of the time from here up to since.")
          @Nullable Instant unlistedSince,
      @JsonPropertyDescription("Any banks with under half the records of the list before.")
          @Nullable List<String> shrunkBanks,
      @JsonPropertyDescription(
              "Any banks whose share of the list has jumped since the list before.")
          @Nullable List<String> surgedBanks,
      String requestedBy,
      Instant requestedAt,
      Instant deadline,
      @Nullable Instant endedAt,
      @JsonPropertyDescription(
              "The commit and the banks' copies of the list count by their contents.")
          long crossSiteBytes,
      @JsonPropertyDescription("Present if a failure may have kept bytes from being counted.")
          @Nullable Boolean bytesAtLeast,
      @JsonPropertyDescription(
              "The part of crossSiteBytes between the leading coordinator and the others.")
          long replicationBytes,
      long disclosedRecords,
      @JsonPropertyDescription("Those that had not left before, with these values, to all members.")
          long newlyDisclosedRecords,
      List<BankShare> banks,
      @JsonPropertyDescription("The cut-off after each round that had one.") List<Double> cutoffs,
      List<Rung> rungs,
      @JsonPropertyDescription("They add up to seconds, if a coordinator has timed all of the run.")
          List<Phase> phases,
      @Nullable Instant snapshotAt,
      @JsonPropertyDescription("The banks that the run covers.") @Nullable List<String> members,
      @JsonPropertyDescription("That of the snapshot.") @Nullable Integer schemaVersion,
      @JsonPropertyDescription("Present if the bank has lost the key to its own ids on this list.")
          @Nullable String lacks,
      @JsonPropertyDescription("Only in a committed or provisional result.")
          @Nullable List<Outlier> outliers) {}

  /** One of a bank's own records, scored at that bank's request. */
  public record SingleScore(
      String run,
      RunRecord.Status status,
      String bank,
      String id,
      @JsonPropertyDescription("Exactly what a list of this snapshot would give it.") double score,
      long snapshot,
      long records,
      int neighbors,
      @Nullable Instant neighborsBefore,
      double seconds,
      long crossSiteBytes,
      long disclosedRecords) {}

  public record Audited(String run, long sample) {}

  public record BankShare(
      String bank,
      long records,
      long bytesSent,
      long bytesReceived,
      long disclosedRecords,
      long newlyDisclosedRecords,
      @JsonPropertyDescription("For how long the run waited for this bank and no other.")
          double awaitedSeconds,
      @Nullable Long lateRecords,
      @Nullable Long laterRecords) {}

  public record Rung(String name, long settled, long open, double seconds) {}

  public record Phase(String name, double seconds) {}

  public record Outlier(
      int rank,
      String bank,
      String id,
      double score,
      @JsonPropertyDescription("Present if the record is from before since.")
          @Nullable Boolean late) {}

  public enum SnapshotStatus {
    CUTTING,
    READY,
    UNAVAILABLE,
    ABANDONED,
    RETIRED
  }

  public record Snapshot(
      long snapshot,
      SnapshotStatus status,
      @JsonPropertyDescription("The members that it was cut without, for a provisional list.")
          @Nullable List<String> without,
      Instant requestedAt,
      int schemaVersion,
      List<BankPosition> banks,
      List<String> waitingFor,
      @JsonPropertyDescription("Why it can't be run, if a bank has left or lost data.")
          @Nullable String reason) {}

  public record BankPosition(String bank, long position) {}

  private RunJson() {}

  /** Only a committed or provisional run has {@code outliers}. */
  public static Run of(RunResult result) {
    return of(result, "");
  }

  /** The same at a bank, with its word on a lost key for pseudonyms, which may be empty. */
  public static Run of(RunResult result, String lacks) {
    List<Outlier> outliers = new ArrayList<>();
    for (Entry entry : result.list()) {
      Boolean late = result.late().contains(outliers.size()) ? true : null;
      outliers.add(
          new Outlier(outliers.size() + 1, entry.bank(), result.id(entry), entry.score(), late));
    }
    return describe(result.run(), null, lacks, result.hasList() ? outliers : null);
  }

  public static Run summary(RunRecord run) {
    return describe(run, null, "", null);
  }

  /** With the time and the banks of the run's snapshot, if that is known. */
  public static Run summary(RunRecord run, @Nullable SnapshotRecord snapshot) {
    return describe(run, snapshot, "", null);
  }

  private static Run describe(
      RunRecord run,
      @Nullable SnapshotRecord snapshot,
      String lacks,
      @Nullable List<Outlier> outliers) {
    Question question = run.getQuestion();
    Progress progress = run.getTally().getProgress();
    boolean listed = RunResult.hasList(run);
    TimeWindow window = question.getWindow();
    boolean late = TimeWindows.takesLate(window);
    List<String> shrunk = RunResult.shrunk(run).stream().map(BankTally::getBank).toList();
    return new Run(
        Long.toString(question.getRun()),
        run.getStatus(),
        ifAny(question.getWithoutList()),
        ifAny(run.getAbsentList()),
        question.getSnapshot(),
        run.getNight() == 0 ? null : run.getNight(),
        RunResult.records(run),
        run.hasStanding() ? run.getStanding().getName() : null,
        question.getGroup() == 0 ? null : Long.toString(question.getGroup()),
        question.getTop(),
        question.getPerBank() == 0 ? null : question.getPerBank(),
        question.getNeighbors(),
        Neighborhood.of(question).before(),
        TimeWindows.since(window),
        TimeWindows.until(window),
        late ? Spans.format(window.getLateMillis()) : null,
        TimeWindows.lateSince(window),
        late ? window.getAfter() : null,
        Strings.emptyToNull(run.getStanding().getLateSkipped()),
        listed && question.hasWindow() ? RunResult.recordsInWindow(run) : null,
        listed && late ? RunResult.lateRecords(run) : null,
        listed && late ? RunResult.laterRecords(run) : null,
        question.getMethod(),
        question.getCold(),
        RunResult.seconds(run),
        progress.getRound(),
        progress.getCopies(),
        listed ? run.getDigest() : null,
        listed || run.getReason().isEmpty() ? null : run.getReason(),
        listed ? null : run.getWaitingForList(),
        question.hasAudit()
            ? new Audited(
                Long.toString(question.getAudit().getRun()), question.getAudit().getSample())
            : null,
        run.hasFeeds() ? run.getFeeds().getDay() : null,
        run.hasFeeds() ? run.getFeeds().getLateList() : null,
        run.getTally().hasUnlistedSince()
            ? Instant.ofEpochMilli(run.getTally().getUnlistedSince())
            : null,
        ifAny(shrunk),
        ifAny(RunResult.surged(run)),
        run.getRequestedBy(),
        Instant.ofEpochMilli(run.getRequestedAt()),
        Instant.ofEpochMilli(run.getDeadline()),
        run.getStatus() == RunRecord.Status.RUNNING ? null : Instant.ofEpochMilli(run.getEndedAt()),
        RunResult.crossSiteBytes(run),
        RunResult.bytesAtLeast(run) ? true : null,
        run.getTally().getReplicationBytes(),
        RunResult.disclosedRecords(run),
        RunResult.newRecords(run),
        run.getTally().getBanksList().stream().map(RunJson::bank).toList(),
        progress.getCutoffsList(),
        progress.getRungsList().stream().map(RunJson::rung).toList(),
        progress.getPhasesList().stream().map(p -> new Phase(p.getName(), p.getSeconds())).toList(),
        snapshot == null ? null : Instant.ofEpochMilli(snapshot.getRequestedAt()),
        snapshot == null ? null : Coverage.banks(run),
        snapshot == null ? null : Schemas.versionOf(snapshot),
        Strings.emptyToNull(lacks),
        outliers);
  }

  private static @Nullable List<String> ifAny(List<String> banks) {
    return banks.isEmpty() ? null : List.copyOf(banks);
  }

  /** The ledger doesn't know the record's id, so the bank that asked gives it. */
  public static SingleScore score(RunRecord run, String id) {
    Question question = run.getQuestion();
    if (Double.isNaN(run.getScores(0))) {
      throw new Refusal(Score.NO_RECORD);
    }
    return new SingleScore(
        Long.toString(question.getRun()),
        run.getStatus(),
        run.getRequestedBy(),
        id,
        run.getScores(0),
        question.getSnapshot(),
        RunResult.records(run),
        question.getNeighbors(),
        Neighborhood.of(question).before(),
        RunResult.seconds(run),
        RunResult.crossSiteBytes(run),
        RunResult.disclosedRecords(run));
  }

  public static Snapshot of(SnapshotRecord snapshot) {
    String reason = SnapshotRules.obstacle(snapshot);
    return new Snapshot(
        snapshot.getVersion(),
        snapshot.getState() == SnapshotRecord.State.READY && !reason.isEmpty()
            ? SnapshotStatus.UNAVAILABLE
            : SnapshotStatus.valueOf(snapshot.getState().name()),
        ifAny(snapshot.getWithoutList()),
        Instant.ofEpochMilli(snapshot.getRequestedAt()),
        Schemas.versionOf(snapshot),
        IntStream.range(0, snapshot.getPositionsCount())
            .mapToObj(i -> new BankPosition(snapshot.getBanks(i), snapshot.getPositions(i)))
            .toList(),
        snapshot.getWaitingForList(),
        Strings.emptyToNull(reason));
  }

  private static BankShare bank(BankTally bank) {
    return new BankShare(
        bank.getBank(),
        bank.getRecords(),
        bank.getBytesSent(),
        bank.getBytesReceived(),
        bank.getDisclosedRecords(),
        RunResult.newRecords(bank),
        bank.getAwaitedMillis() / 1000.0,
        bank.hasLateness() ? bank.getLateness().getRecords() : null,
        bank.hasLateness() ? bank.getLateness().getLaterRecords() : null);
  }

  private static Rung rung(RungCount rung) {
    return new Rung(rung.getName(), rung.getSettled(), rung.getOpen(), rung.getSeconds());
  }

  public static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  /** A public record's fields that are not null, in order. Callers may add to them. */
  public static Map<String, Object> fields(Record record) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        Object value = component.getAccessor().invoke(record);
        if (value != null) {
          fields.put(component.getName(), value);
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(e);
      }
    }
    return fields;
  }

  /** Writes records, maps, lists and values. Jackson's mapper would double a command's start-up. */
  public static String text(Object tree) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      write(tree, out);
    }
    return text.toString();
  }

  private static void write(@Nullable Object value, JsonGenerator out) {
    switch (value) {
      case null -> out.writeNull();
      case Record record -> write(fields(record), out);
      case Map<?, ?> map -> {
        out.writeStartObject();
        map.forEach((name, field) -> write(field, out.writeName(String.valueOf(name))));
        out.writeEndObject();
      }
      case Collection<?> list -> {
        out.writeStartArray();
        list.forEach(element -> write(element, out));
        out.writeEndArray();
      }
      case Enum<?> constant -> out.writeString(word(constant));
      case Double number -> out.writeNumber(number);
      case Number number -> out.writeNumber(number.longValue());
      case Boolean flag -> out.writeBoolean(flag);
      default -> out.writeString(value.toString());
    }
  }
}
