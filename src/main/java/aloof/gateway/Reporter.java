package aloof.gateway;

import aloof.gateway.privacy.Privacy;
import aloof.ledger.Members;
import aloof.model.Pseudonyms;
import aloof.proto.BankProgress;
import aloof.proto.BankReport;
import aloof.proto.BankSpending;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogSchemas;
import aloof.proto.ConfirmLoad;
import aloof.proto.IncarnationState;
import aloof.proto.LinkHello;
import aloof.proto.PositionMark;
import aloof.proto.PositionMarks;
import aloof.proto.Safeguards;
import aloof.proto.SchemaChange;
import aloof.raft.ReplicatedLog;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankSchemas;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * Compares a bank with what the ledger knows of it, and says how far it has got. A bank can't tell
 * by itself that its folders were emptied or put back from a backup.
 */
final class Reporter {
  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ReplicatedLog log;
  private final Bank bank;
  private final Privacy privacy;
  private final RevokedTokens revoked;
  private final Feed feed;

  Reporter(ReplicatedLog log, Bank bank, Privacy privacy, RevokedTokens revoked, Feed feed) {
    this.log = log;
    this.bank = bank;
    this.privacy = privacy;
    this.revoked = revoked;
    this.feed = feed;
  }

  /**
   * Takes back the safeguards that the bank has lost, and returns the marks that it lacks.
   *
   * @param restored whether it holds nothing but a backup
   */
  List<PositionMark> check(BankProgress known, BankSpending spent, boolean restored) {
    bank.open();
    // A deposed leader would find that it lacks its successor's loads.
    log.catchUp(TIMEOUT);
    List<PositionMark> lacking = Members.marks(known).filter(mark -> !bank.has(mark)).toList();
    List<Long> lostRevocations = new ArrayList<>(known.getSafeguards().getRevokedTokensList());
    lostRevocations.removeAll(new HashSet<>(revoked.ids()));
    if (!lostRevocations.isEmpty()) {
      LOG.log(
          Level.WARNING,
          "Revoking " + lostRevocations.size() + " tokens again, whose revocation was lost.");
      revoked.recover(lostRevocations);
    }
    privacy.recover(known.getSafeguards(), spent);
    if (known.getSafeguards().getPseudonyms()
        && !usesPseudonyms()
        && !Members.endsPseudonyms(known, restored, bank.lastMark(), lacking)
        && !BankSchemas.hasLostPseudonyms(bank.head())) {
      bank.change(SchemaChange.newBuilder().setHadPseudonyms(true));
    }
    if (bank.position() < known.getHighest() + (lacking.isEmpty() ? 0 : 1)) {
      bank.skipTo(known.getHighest() + Bank.SKIPPED_POSITIONS);
    }
    if (!lacking.isEmpty()) {
      LOG.log(
          Level.ERROR,
          "This bank has lost data: it lacks position "
              + lacking.getLast().getPosition()
              + ", which it had reported.");
    }
    return lacking;
  }

  /**
   * Emptied machines may have got their key before they heard of the positions that they lack.
   * Folders from before the bank's first link look the same, but have the key that the ledger
   * knows.
   */
  void dateKey(BankProgress known, List<PositionMark> lacking) {
    Safeguards kept = known.getSafeguards();
    boolean same = kept.getKeyDigest() == BankSchemas.pseudonyms(bank.head()).digest();
    long last = same ? kept.getKeyMadeAt() : lastLost(known, lacking);
    if (usesPseudonyms() && last > 0) {
      if (bank.position() <= last) {
        bank.skipTo(last + Bank.SKIPPED_POSITIONS);
      }
      bank.change(SchemaChange.newBuilder().setKeyMadeAt(last));
      if (!same && kept.getPseudonyms() && !kept.getPseudonymsUnused()) {
        bank.change(SchemaChange.newBuilder().setHadPseudonyms(true));
      }
    }
  }

  /** A ledger that was rebuilt without the bank has no mark, and only its snapshots' positions. */
  private static long lastLost(BankProgress known, List<PositionMark> lacking) {
    return Members.marks(known).findAny().isEmpty()
        ? known.getHighest()
        : lacking.stream().mapToLong(PositionMark::getPosition).max().orElse(0);
  }

  Optional<BankSpending> unreported(BankSpending kept) {
    return privacy.limits().unreported(kept);
  }

  boolean holds(ConfirmLoad load) {
    return bank.hasLoad(load.getKey(), load.getPosition());
  }

  List<Long> revokedTokens() {
    return revoked.ids();
  }

  PositionMarks held(List<PositionMark> marks) {
    log.catchUp(TIMEOUT);
    return PositionMarks.newBuilder()
        .addAllMarks(marks.stream().filter(bank::has).toList())
        .setLacksPieces(bank.lacksPieces())
        .build();
  }

  /** By the end of a {@link #check}, its history has changed if the folders may have gone back. */
  CatalogHead head() {
    return bank.head();
  }

  /** Any later load may have been stored after the folders were put back, unknown to any ledger. */
  long surePosition(IncarnationState self) {
    return bank.lastPositionIn(self.getWholeLife(), self.getWholeHistory());
  }

  LinkHello.Builder introduce(Incarnation incarnation, IncarnationState self) {
    if (!self.getAdmitted()) {
      // A restore shows before it has replaced the state, which the hello must describe.
      log.catchUp(TIMEOUT);
    }
    return incarnation.introduce(self, bank);
  }

  /** Never blocks. */
  BankReport.Builder report(List<PositionMark> lacking) {
    BankReport.Builder report = BankReport.newBuilder();
    // First, so that the rest is no older than the load that it names.
    PositionMark mark = bank.lastMark();
    CatalogHead head = bank.head();
    Pseudonyms pseudonyms = BankSchemas.pseudonyms(head);
    CatalogSchemas schemas = head.getSchemas();
    if (schemas.hasAgreed()) {
      report
          .getSchemaBuilder()
          .setVersion(schemas.getAgreed().getVersion())
          .setEra(schemas.getEra())
          .setReady(schemas.getReady());
    }
    return report
        .setMark(mark)
        .addAllLacking(lacking)
        .setFeedDay(feed.known())
        .setSafeguards(
            privacy
                .safeguards()
                .addAllRevokedTokens(revoked.ids())
                .setPseudonyms(pseudonyms.areOn())
                .setPseudonymsUnused(pseudonyms.areOn() && head.getNewestBegun() == 0)
                .setKeyDigest(pseudonyms.digest())
                .setKeyMadeAt(schemas.getKeyMadeAt()));
  }

  private boolean usesPseudonyms() {
    return BankSchemas.pseudonyms(bank.head()).areOn();
  }
}
