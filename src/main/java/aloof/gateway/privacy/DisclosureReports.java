package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.model.Limits;
import aloof.model.PastedId;
import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.proto.DisclosureState;
import aloof.proto.PolicyReport;
import aloof.proto.RunRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a bank's staff can learn from its disclosure log. Catch up with the Raft log first: a
 * lagging member would say "never left" of a record that has.
 *
 * @param stored whether the bank holds a record now
 * @param size how many it holds, if its machines can tell soon
 */
public record DisclosureReports(
    Privacy privacy,
    History history,
    Supplier<Schema> ids,
    Predicate<RecordId> stored,
    Supplier<OptionalLong> size) {
  private Schema schema() {
    return ids.get();
  }

  /** The policy and its use, with the default cap as a number. */
  public PolicyReport policy() {
    PolicyReport.Builder report = privacy.report().toBuilder();
    if (Policy.of(report.getPolicy()).cap() == null) {
      size.get().ifPresent(records -> report.setDefaultCap(Limits.defaultDisclosureCap(records)));
    }
    return report.build();
  }

  /** The runs in which something left, newest first, and the distinct records of all. */
  public DisclosureReport totals() {
    var report = report().setDistinctRecords(privacy.search().distinct());
    Map<Long, Long> lost = privacy.lost().byRun();
    List<DisclosureReport.Total> totals = new ArrayList<>();
    for (DisclosureState.Run run : privacy.archive().runs()) {
      totals.add(
          DisclosureReport.Total.newBuilder()
              .setRun(run.getRun())
              .setSnapshot(run.getSnapshot())
              .setRecords(
                  run.getRecords() + Objects.requireNonNullElse(lost.remove(run.getRun()), 0L))
              .setFirstAt(run.getFirstAt())
              .setLastAt(run.getLastAt())
              .setAskedBy(askedBy(run.getRun()))
              .build());
    }
    lost.forEach(
        (id, records) -> {
          RunRecord run = history.run(id).orElseThrow();
          totals.add(
              DisclosureReport.Total.newBuilder()
                  .setRun(id)
                  .setSnapshot(run.getQuestion().getSnapshot())
                  .setRecords(records)
                  .setFirstAt(run.getRequestedAt())
                  .setLastAt(run.getEndedAt())
                  .setAskedBy(run.getRequestedBy())
                  .build());
        });
    totals.sort(Comparator.comparingLong(DisclosureReport.Total::getRun).reversed());
    return report.addAllTotals(totals).build();
  }

  /** What left in a run, in that order. */
  public DisclosureReport ofRun(long run) {
    var report = report();
    Schema own = schema();
    Set<Long> lacking = privacy.lost().byRun().keySet();
    var ids = new DepartedIds(privacy, history, run, lacking);
    for (DisclosureBatch batch : privacy.archive().batches(run)) {
      DisclosureReport.Line.Builder line = line(batch);
      for (ByteString id : batch.getIdsList()) {
        ids.left(id).ifPresentOrElse(line::setIdLeft, line::clearIdLeft);
        report.addLines(line.setId(own.format(new RecordId(id))));
      }
    }
    if (lacking.contains(run)) {
      addListed(report, run, _ -> true);
    }
    return report.build();
  }

  /** The first page of what left in a period. */
  public DisclosureReport dated(DisclosureQuery.Period period) {
    return new DatedReport(privacy, history, schema()).page(period, report()).build();
  }

  /**
   * Each time that a record left. Of the ids that the text may mean, it is the first known one.
   * Other sites name a record by its pseudonym, so the text may be that too.
   */
  public DisclosureReport ofId(String pasted) {
    Schema own = schema();
    if (!own.pseudonyms().areOn()) {
      return ofFirstKnown(PastedId.readings(pasted, own));
    }
    DisclosureReport asPseudonym =
        ofFirstKnown(PastedId.readings(pasted, own.with(Pseudonyms.NONE)));
    return isKnown(asPseudonym) ? asPseudonym : ofFirstKnown(PastedId.readings(pasted, own));
  }

  private DisclosureReport ofFirstKnown(List<RecordId> readings) {
    DisclosureReport report = DisclosureReport.getDefaultInstance();
    for (RecordId id : readings) {
      report = ofId(id);
      if (isKnown(report)) {
        break;
      }
    }
    return report;
  }

  private static boolean isKnown(DisclosureReport report) {
    return report.getLinesCount() > 0 || report.getStored();
  }

  private DisclosureReport ofId(RecordId id) {
    var report = report().setId(schema().format(id));
    Set<Long> lacking = privacy.lost().byRun().keySet();
    for (DisclosureBatch batch : privacy.search().find(id)) {
      DisclosureReport.Line.Builder line = line(batch).setId(report.getId());
      new DepartedIds(privacy, history, batch.getRun(), lacking)
          .left(id.bytes())
          .ifPresent(line::setIdLeft);
      report.addLines(line);
    }
    lacking.forEach(run -> addListed(report, run, id::equals));
    try {
      report.setStored(stored.test(id));
    } catch (Unavailable _) {
      // The log's answer stands without the nodes.
    }
    return report.build();
  }

  /** Makes up for a run's lost entries as far as its list can. */
  private void addListed(DisclosureReport.Builder report, long id, Predicate<RecordId> wanted) {
    RunRecord run = history.run(id).orElseThrow();
    var line =
        line(
            DisclosureBatch.newBuilder()
                .setRun(id)
                .setSnapshot(run.getQuestion().getSnapshot())
                .setAt(run.getEndedAt())
                .build());
    Set<String> logged =
        report.getLinesList().stream()
            .filter(each -> each.getRun() == id)
            .map(DisclosureReport.Line::getId)
            .collect(Collectors.toSet());
    privacy.lost().listedToday(run, schema()).stream()
        .filter(wanted)
        .map(schema()::format)
        .filter(listed -> !logged.contains(listed))
        .forEach(listed -> report.addLines(line.setId(listed).setIdLeft(true)));
  }

  private DisclosureReport.Line.Builder line(DisclosureBatch batch) {
    return DisclosureReport.Line.newBuilder()
        .setRun(batch.getRun())
        .setSnapshot(batch.getSnapshot())
        .setAt(batch.getAt())
        .setAskedBy(askedBy(batch.getRun()));
  }

  /** The bank's copy of the history holds each run before anything leaves in it. */
  private String askedBy(long run) {
    return history.run(run).map(RunRecord::getRequestedBy).orElse("unknown");
  }

  private DisclosureReport.Builder report() {
    return DisclosureReport.newBuilder().setLostEntries(privacy.lost().total());
  }

  /** Null while the log is whole. */
  public static @Nullable Long lostEntries(DisclosureReport report) {
    return report.getLostEntries() == 0 ? null : report.getLostEntries();
  }
}
