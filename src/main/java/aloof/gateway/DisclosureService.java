package aloof.gateway;

import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Answers a bank's own staff about its disclosure log and cap. Any member of the bank can. */
public final class DisclosureService {
  static final Method<DisclosureQuery, DisclosureReport> QUERY =
      new Method<>(
          "gateway.Disclosures",
          DisclosureQuery.getDefaultInstance(),
          DisclosureReport.getDefaultInstance(),
          Set.of(Role.CLIENT));
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Disclosures disclosures;
  private final ReplicatedLog log;
  private final Schema schema;

  DisclosureService(Disclosures disclosures, ReplicatedLog log, Schema schema) {
    this.disclosures = disclosures;
    this.log = log;
    this.schema = schema;
  }

  /** The client's side: asks the members in turn. */
  public static DisclosureReport ask(
      DisclosureQuery query, List<String> members, Network network, Scheduler scheduler) {
    Unavailable last = null;
    for (String member : members) {
      try {
        return scheduler.join(network.call(member, QUERY, query, TIMEOUT.multipliedBy(3)));
      } catch (Unavailable e) {
        last = e;
      }
    }
    throw new Unavailable(
        "The bank's log can't be reached through " + String.join(", ", members) + ".",
        Objects.requireNonNull(last));
  }

  DisclosureReport answer(DisclosureQuery query) {
    if (query.hasChange()) {
      disclosures.change(query.getChange());
    }
    // A lagging member would say "never left" of a record that has.
    log.catchUp(TIMEOUT);
    DisclosureReport.Builder report =
        DisclosureReport.newBuilder().setDistinctRecords(disclosures.distinctTotal());
    disclosures.ownCap().ifPresent(report::setCap);
    switch (query.getKindCase()) {
      case RUN -> addLines(report, disclosures.inRun(query.getRun()));
      case ID -> addLines(report, disclosures.of(schema.parseId(query.getId())));
      case CHANGE, KIND_NOT_SET -> {
        for (Disclosures.RunTotal total : disclosures.runs()) {
          report
              .addTotalsBuilder()
              .setRun(total.run())
              .setSnapshot(total.snapshot())
              .setRecords(total.records())
              .setFirstAt(total.first().toEpochMilli());
        }
      }
    }
    return report.build();
  }

  private void addLines(DisclosureReport.Builder report, List<Disclosures.Disclosure> lines) {
    for (Disclosures.Disclosure line : lines) {
      report
          .addLinesBuilder()
          .setId(schema.format(line.id()))
          .setRun(line.run())
          .setSnapshot(line.snapshot())
          .setAt(line.at().toEpochMilli());
    }
  }
}
