package aloof.cli.load;

import aloof.cli.common.Text;
import aloof.gateway.ConsortiumClient;
import aloof.gateway.SchemaKeeper;
import aloof.ingest.SchemaFile;
import aloof.ledger.Schemas;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.ChangeSettings;
import aloof.proto.ConsortiumOverview;
import aloof.proto.Misfits;
import aloof.proto.SchemaReport;
import aloof.proto.SchemaRequest;
import aloof.proto.SchemaVersion;
import aloof.proto.SchemaVersion.State;
import aloof.server.setup.ClusterFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads and changes the schema's versions, as far as a folder's keys allow. */
record SchemaClient(ClusterFolder folder, Consumer<String> notes) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(100);

  List<SchemaVersion> versions() {
    if (!folder.hasOperator() && !folder.banks().isEmpty()) {
      return ofBank(folder.banks().getFirst(), 0);
    }
    return versions(operator().overview());
  }

  private static List<SchemaVersion> versions(ConsortiumOverview overview) {
    return Schemas.orFirst(overview.getStatus().getSchemasList(), overview.getFoundingSchema());
  }

  /** The versions as a bank knows them, after it has agreed to the one given, unless that is 0. */
  List<SchemaVersion> ofBank(String bank, int agree) {
    return withOwnWord(bank, ask(bank, agree, 0));
  }

  /** The versions are the ledger's, which hears of the bank's agreement a moment later. */
  static List<SchemaVersion> withOwnWord(String bank, SchemaReport report) {
    SchemaVersion newest = report.getVersionsList().getLast();
    if (report.getAgreedBy().isEmpty() || !newest.getToAgreeList().contains(bank)) {
      return report.getVersionsList();
    }
    var known = newest.toBuilder().clearToAgree();
    newest.getToAgreeList().stream().filter(each -> !each.equals(bank)).forEach(known::addToAgree);
    if (!report.getMisfits().equals(Misfits.getDefaultInstance())) {
      known.addToLoad(bank);
    }
    return report.toBuilder().setVersions(report.getVersionsCount() - 1, known).getVersionsList();
  }

  /**
   * If only this folder's banks are awaited, and their records fit, it returns once it is in force.
   */
  List<SchemaVersion> set(Path file) {
    ConsortiumClient operator = operator();
    Schema schema = SchemaFile.read(file, folder.schema().textIds());
    ConsortiumOverview overview =
        operator.change(ChangeSettings.newBuilder().setSchema(schema.toMessage()).build());
    List<String> own = overview.getBanksList().stream().filter(folder::hasAuditorKey).toList();
    SchemaVersion announced = Schemas.find(versions(overview), State.ANNOUNCED).orElse(null);
    if (announced != null) {
      boolean fit = askAll(own, announced.getVersion(), overview);
      overview = awaitWord(operator, own, fit);
    }
    if (Schemas.find(versions(overview), State.ANNOUNCED).isEmpty()) {
      // So that the next load needs only the features in force.
      var _ = askAll(own, 0, overview);
    }
    return versions(overview);
  }

  /**
   * Whether all their records fit. A bank that is away doesn't keep the others from being asked.
   */
  private boolean askAll(List<String> banks, int agree, ConsortiumOverview overview) {
    long revision = overview.getStatus().getRevision();
    List<CompletableFuture<SchemaReport>> asked =
        banks.stream()
            .map(bank -> folder.scheduler().fork("ask " + bank, () -> ask(bank, agree, revision)))
            .toList();
    folder
        .scheduler()
        .await(
            CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null),
            PATIENCE);
    return asked.stream()
        .map(reply -> folder.scheduler().join(reply).getMisfits())
        .toList()
        .stream()
        .allMatch(Misfits.getDefaultInstance()::equals);
  }

  /** Waits until the ledger has the banks' agreement and, if their records fit, that too. */
  private ConsortiumOverview awaitWord(ConsortiumClient operator, List<String> banks, boolean fit) {
    long start = folder.scheduler().nanos();
    while (true) {
      ConsortiumOverview overview = operator.overview();
      SchemaVersion newest = versions(overview).getLast();
      if (Collections.disjoint(banks, newest.getToAgreeList())
          && (!fit || Collections.disjoint(banks, newest.getToLoadList()))) {
        return overview;
      }
      if (folder.scheduler().nanos() - start > PATIENCE.toNanos()) {
        throw new Unavailable(
            "Version %d is announced, but not every bank's word has reached the coordinators. aloof schema --cluster shows who is awaited."
                .formatted(newest.getVersion()));
      }
      folder.scheduler().sleep(POLL);
    }
  }

  private SchemaReport ask(String bank, int agree, long revision) {
    SchemaReport report =
        folder.askMembers(
            bank,
            folder.auditor(bank),
            SchemaKeeper.ASK,
            SchemaRequest.newBuilder().setAgree(agree).setRevision(revision).build());
    int newest =
        Schemas.find(report.getVersionsList(), State.ANNOUNCED)
            .or(() -> Schemas.find(report.getVersionsList(), State.IN_FORCE))
            .orElseThrow()
            .getVersion();
    if (report.getStays()) {
      notes.accept(
          "%s still loads under another schema than the one in force, which it has missed or a restore of the ledger has brought back. Its auditors go over to that with --agree %d."
              .formatted(
                  bank,
                  Schemas.find(report.getVersionsList(), State.IN_FORCE)
                      .orElseThrow()
                      .getVersion()));
    }
    if (!report.getAgreedBy().isEmpty()) {
      notes.accept(
          "%s has agreed to version %d, by %s.".formatted(bank, newest, report.getAgreedBy()));
    }
    if (report.getMisfits().getLacking() > 0) {
      notes.accept(
          Text.format(
              "%s has %,d records that lack a feature of version %d: load them again with it, or delete them.",
              bank, report.getMisfits().getLacking(), newest));
    }
    if (report.getMisfits().getEmpty() > 0) {
      notes.accept(
          Text.format(
              "%s has %,d records with an empty value for which version %d has no stand-in: replace or delete them.",
              bank, report.getMisfits().getEmpty(), newest));
    }
    if (report.getMisfits().getTooLarge() > 0) {
      notes.accept(
          Text.format(
              "%s has %,d records with a value over 1e30 in size under the scales of version %d.",
              bank, report.getMisfits().getTooLarge(), newest));
    }
    return report;
  }

  private ConsortiumClient operator() {
    return folder.consortium().withNotices(notes);
  }
}
