package aloof.ledger;

import aloof.model.Entry;
import aloof.proto.BankTally;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RungCount;
import aloof.proto.SnapshotRecord;
import java.io.StringWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Runs and snapshots as JSON, for the command line and the HTTP API. Callers may add fields. */
public final class RunJson {
  private static final JsonFactory JSON = new JsonFactory();

  private RunJson() {}

  /** Only a committed run has {@code outliers}. */
  public static Map<String, Object> of(RunResult result) {
    Map<String, Object> json = summary(result.run());
    if (result.committed()) {
      List<Object> outliers = new ArrayList<>();
      for (Entry entry : result.list()) {
        outliers.add(
            object(
                "rank", outliers.size() + 1,
                "bank", entry.bank(),
                "id", result.id(entry),
                "score", entry.score()));
      }
      json.put("outliers", outliers);
    }
    return json;
  }

  public static Map<String, Object> summary(RunRecord run) {
    Question question = run.getQuestion();
    Progress progress = run.getTally().getProgress();
    Map<String, Object> json =
        object(
            "run", Long.toString(question.getRun()),
            "status", word(run.getStatus()),
            "snapshot", question.getSnapshot(),
            "records", RunResult.records(run),
            "top", question.getTop(),
            "neighbors", question.getNeighbors(),
            "method", word(question.getMethod()),
            "cold", question.getCold(),
            "seconds", RunResult.seconds(run),
            "rounds", progress.getRound());
    if (run.getStatus() == RunRecord.Status.COMMITTED) {
      json.put("digest", run.getDigest());
    } else {
      if (!run.getReason().isEmpty()) {
        json.put("reason", run.getReason());
      }
      json.put("waitingFor", run.getWaitingForList());
    }
    if (question.hasAudit()) {
      json.put(
          "audit",
          object(
              "run",
              Long.toString(question.getAudit().getRun()),
              "sample",
              question.getAudit().getSample()));
    }
    json.put("requestedBy", run.getRequestedBy());
    json.put("requestedAt", time(run.getRequestedAt()));
    json.put("deadline", time(run.getDeadline()));
    if (run.getStatus() != RunRecord.Status.RUNNING) {
      json.put("endedAt", time(run.getEndedAt()));
    }
    json.put("crossSiteBytes", RunResult.crossSiteBytes(run));
    json.put("replicationBytes", run.getTally().getReplicationBytes());
    json.put("disclosedRecords", RunResult.disclosedRecords(run));
    json.put("banks", run.getTally().getBanksList().stream().map(RunJson::bank).toList());
    json.put("cutoffs", progress.getCutoffsList());
    json.put("rungs", progress.getRungsList().stream().map(RunJson::rung).toList());
    json.put(
        "phases",
        progress.getPhasesList().stream()
            .map(phase -> object("name", phase.getName(), "seconds", phase.getSeconds()))
            .toList());
    return json;
  }

  public static Map<String, Object> of(SnapshotRecord snapshot) {
    List<Object> banks = new ArrayList<>();
    for (int i = 0; i < snapshot.getPositionsCount(); i++) {
      banks.add(object("bank", snapshot.getBanks(i), "position", snapshot.getPositions(i)));
    }
    return object(
        "snapshot", snapshot.getVersion(),
        "status", word(snapshot.getState()),
        "requestedAt", time(snapshot.getRequestedAt()),
        "banks", banks,
        "waitingFor", snapshot.getWaitingForList());
  }

  private static Map<String, Object> bank(BankTally bank) {
    return object(
        "bank", bank.getBank(),
        "records", bank.getRecords(),
        "bytesSent", bank.getBytesSent(),
        "bytesReceived", bank.getBytesReceived(),
        "disclosedRecords", bank.getDisclosedRecords());
  }

  private static Map<String, Object> rung(RungCount rung) {
    return object(
        "name", rung.getName(),
        "settled", rung.getSettled(),
        "open", rung.getOpen(),
        "seconds", rung.getSeconds());
  }

  public static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }

  private static Map<String, Object> object(Object... namesAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put((String) namesAndValues[i], namesAndValues[i + 1]);
    }
    return object;
  }

  /** Writes maps, lists and plain values. Jackson's mapper would double a command's start-up. */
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
      case Double number -> out.writeNumber(number);
      case Number number -> out.writeNumber(number.longValue());
      case Boolean flag -> out.writeBoolean(flag);
      default -> out.writeString(value.toString());
    }
  }
}
