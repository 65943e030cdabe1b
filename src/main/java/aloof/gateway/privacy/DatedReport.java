package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.TimeWindows;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.proto.DisclosureReport.Part;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.TimeWindow;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes one page of what left in a period, in the order of the log. It stops before a running run,
 * whose ids may yet leave, so that what a cursor has passed never changes.
 */
final class DatedReport {
  /** A page ends with the batch that reaches this many records. */
  private static final int PAGE = 50_000;

  private record Known(RunRecord run, DepartedIds ids) {}

  private final Privacy privacy;
  private final String bank;
  private final DisclosureArchive archive;
  private final History history;
  private final Schema schema;
  private final Set<Long> lacking;
  private final Map<Long, Known> runs = new HashMap<>();

  DatedReport(Privacy privacy, History history, Schema schema) {
    this.privacy = privacy;
    bank = privacy.lost().bank();
    archive = privacy.archive();
    this.history = history;
    this.schema = schema;
    lacking = privacy.lost().byRun().keySet();
  }

  DisclosureReport.Builder page(DisclosureQuery.Period period, DisclosureReport.Builder report) {
    TimeWindow times = period.getTimes();
    report.setCursor(period.getAfter());
    long records = 0;
    for (long next = start(period.getAfter()); next < archive.size(); ) {
      long end = next < archive.sealed() ? archive.endOfVolume(next) : archive.size();
      for (DisclosureBatch batch : archive.between(next, end)) {
        String cursor = cursor(++next, batch);
        if (batch.getAt() >= TimeWindows.end(times)) {
          continue;
        }
        if (batch.getAt() >= TimeWindows.first(times) && batch.getIdsCount() > 0) {
          if (privacy.mayGoOn(batch)) {
            return report.setRunning(batch.getRun());
          }
          if (records >= PAGE) {
            return report.setMore(true);
          }
          report.addParts(part(batch).setCursor(cursor));
          records += batch.getIdsCount();
        }
        report.setCursor(cursor);
      }
    }
    return report;
  }

  /** A restored log uses its numbers again, so a cursor also names its batch's time. */
  private static String cursor(long batches, DisclosureBatch last) {
    return batches + "x" + Long.toString(last.getAt(), Character.MAX_RADIX);
  }

  private long start(String after) {
    if (after.isEmpty()) {
      return 0;
    }
    Long batches = Longs.tryParse(after.replaceFirst("x.*", ""));
    if (batches == null
        || batches < 1
        || archive.between(batches - 1, batches).stream()
            .noneMatch(b -> cursor(batches, b).equals(after))) {
      throw new Refusal(
          "The log has no such cursor. If the bank was restored from a backup, ask for the period since that backup.");
    }
    return batches;
  }

  private Part.Builder part(DisclosureBatch batch) {
    Known known = runs.computeIfAbsent(batch.getRun(), _ -> know(batch));
    boolean complete = batch.getRecipientsCount() > 0;
    Part.Builder part = Part.newBuilder().setAt(batch.getAt()).setRun(known.run());
    List<String> members =
        complete
            ? batch.getRecipientsList()
            : history
                .snapshot(batch.getSnapshot())
                .map(SnapshotRecord::getBanksList)
                .map(List::copyOf)
                .orElse(List.of());
    members.stream().filter(member -> !member.equals(bank)).forEach(part::addRecipients);
    Set<Integer> newPlaces = Set.copyOf(batch.getNewPlacesList());
    for (int place = 0; place < batch.getIdsCount(); place++) {
      ByteString id = batch.getIds(place);
      Part.Item.Builder item = part.addItemsBuilder().setId(schema.format(new RecordId(id)));
      if (complete) {
        item.setIsNew(newPlaces.contains(place));
      }
      known.ids().left(id).ifPresent(item::setIdLeft);
    }
    return part;
  }

  private Known know(DisclosureBatch batch) {
    var brief = RunRecord.newBuilder().setRequestedBy("unknown");
    brief.setQuestion(
        Question.newBuilder().setRun(batch.getRun()).setSnapshot(batch.getSnapshot()));
    history
        .run(batch.getRun())
        .ifPresent(
            run ->
                brief
                    .setQuestion(History.brief(run.getQuestion()))
                    .setRequestedBy(run.getRequestedBy())
                    .setStanding(run.getStanding()));
    return new Known(brief.build(), new DepartedIds(privacy, history, batch.getRun(), lacking));
  }
}
