package aloof.ledger;

import aloof.model.Refusal;
import aloof.proto.AdmitBank;
import aloof.proto.BankProgress;
import aloof.proto.BankRecord;
import aloof.proto.BankReport;
import aloof.proto.Feeds;
import aloof.proto.Incarnations;
import aloof.proto.LedgerCommand;
import aloof.proto.LiveMember;
import aloof.proto.PositionMark;
import aloof.proto.Safeguards;
import aloof.proto.SnapshotRecord;
import aloof.proto.TakeOver;
import aloof.rpc.CopyId;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The banks that are or were members: the authority that speaks for each, and how far it has got.
 * Only the {@link Ledger} changes them. Any thread may read.
 *
 * <p>A bank is behind while it lacks a position that it has reported. Each mark stands for the
 * whole history up to it, so the last one is enough, besides those that are already lost.
 *
 * <p>One copy of a bank is live: the first, until the operator lets another take over. Of its
 * {@link Incarnations} one is live too, and one that has been replaced never returns.
 *
 * <p>A restored ledger has lost the last marks. It awaits them from each bank's live incarnation,
 * and any other is behind. So is the live one if its folders may have gone back meanwhile, until
 * its administrator has vouched for it.
 */
public final class Members {
  private static final int SETTLED_MARKS_KEPT = 32;

  /** In place of the awaited copy, where only the operator can end the doubt. */
  private static final long NOBODY = Long.MIN_VALUE;

  /** The same, where the bank's administrator can too. */
  private static final long ADMINISTRATOR = Long.MIN_VALUE + 2;

  private volatile ImmutableSortedMap<String, BankRecord> byName = ImmutableSortedMap.of();

  /** The present members, in name order. */
  public List<String> names() {
    return all().stream().filter(bank -> !bank.getLeft()).map(BankRecord::getName).toList();
  }

  /** In name order, with those that have left. */
  public List<BankRecord> all() {
    return byName.values().asList();
  }

  /** What every bank keeps of the present members, for a {@link Rebuild}. */
  List<LiveMember> live() {
    return all().stream().filter(bank -> !bank.getLeft()).map(Members::live).toList();
  }

  private static LiveMember live(BankRecord bank) {
    Incarnations known = bank.getProgress().getIncarnations();
    var member =
        LiveMember.newBuilder()
            .setName(bank.getName())
            .setLive(known.getLive())
            .addAllFormer(known.getFormerList());
    return (known.hasCopy() ? member.setCopy(known.getCopy()) : member).build();
  }

  /** The PEM text of each bank that has one. A bank that has left must still learn that it has. */
  public Map<String, String> authorities() {
    return all().stream()
        .filter(bank -> !bank.getAuthority().isEmpty())
        .collect(Collectors.toMap(BankRecord::getName, BankRecord::getAuthority));
  }

  public Optional<BankRecord> find(String bank) {
    return Optional.ofNullable(byName.get(bank));
  }

  public BankRecord member(String bank) {
    return find(bank)
        .filter(record -> !record.getLeft())
        .orElseThrow(
            () ->
                new Refusal(
                    "'%s' is not a member. The members are %s."
                        .formatted(bank, String.join(", ", names()))));
  }

  private static BankProgress after(BankProgress before, BankReport report) {
    BankProgress.Builder next =
        before.toBuilder()
            .setMark(report.getMark())
            .setFeedDay(report.getFeedDay())
            .setHighest(Math.max(before.getHighest(), report.getMark().getPosition()))
            .clearLost();
    next.clearSchema();
    if (before.hasIncarnations()) {
      next.getIncarnationsBuilder().clearClaimed();
    }
    if (report.hasSchema()) {
      next.setSchema(report.getSchema());
    }
    marks(before).filter(report.getLackingList()::contains).forEach(next::addLost);
    if (next.getLostCount() > 0) {
      // Its keep rule may be an older one at the same position, which a whole copy would lack.
      next.getMarkBuilder().clearRule();
    }
    Safeguards reported = report.getSafeguards();
    Safeguards.Builder kept = next.getSafeguardsBuilder();
    if (reported.getPseudonyms()) {
      boolean used = kept.getPseudonyms() && !kept.getPseudonymsUnused();
      kept.setPseudonyms(true).setPseudonymsUnused(!used && reported.getPseudonymsUnused());
      kept.setKeyDigest(reported.getKeyDigest()).setKeyMadeAt(reported.getKeyMadeAt());
    }
    // Under the same key, the bank may hold a stricter policy that it made of this one.
    if (reported.getPolicyChange() != 0 && reported.getPolicyChange() != kept.getPolicyChange()) {
      kept.setPolicyChange(reported.getPolicyChange()).setPolicy(reported.getPolicy());
    }
    if (report.hasSafeguards()) {
      kept.clearRevokedTokens().addAllRevokedTokens(reported.getRevokedTokensList());
    }
    return next.build();
  }

  /** The members that have not called this day's feed complete. */
  public Feeds feeds(String day) {
    Feeds.Builder feeds = Feeds.newBuilder().setDay(day);
    all().stream()
        .filter(bank -> !bank.getLeft() && bank.getProgress().getFeedDay().compareTo(day) < 0)
        .forEach(bank -> feeds.addLate(bank.getName()));
    return feeds.build();
  }

  /** The marks that a whole bank has. */
  public static Stream<PositionMark> marks(BankProgress progress) {
    return Stream.of(
            progress.getLostList(),
            List.of(progress.getMark()),
            progress.getIncarnations().getClaimedList())
        .flatMap(List::stream)
        .filter(mark -> mark.getPosition() > 0);
  }

  /** The progress after a report of this incarnation, with the same version. */
  public static BankProgress after(BankProgress before, LedgerCommand.ReportOrBuilder report) {
    BankProgress.Builder next = after(before, report.getReport()).toBuilder();
    BankReport said = report.getReport();
    if (said.hasSafeguards()
        && !said.getSafeguards().getPseudonyms()
        && endsPseudonyms(before, report.getRestored(), said.getMark(), said.getLackingList())) {
      next.getSafeguardsBuilder().clearPseudonyms().clearPseudonymsUnused();
    }
    if (report.getIncarnation() != 0) {
      next.getIncarnationsBuilder().setLinked(report.getIncarnation());
      boolean awaited = isAwaited(before.getIncarnations(), report);
      if (report.getWasBehind()
          && before.getIncarnations().hasAwaited()
          && (awaited || report.getKnewLostLedger())) {
        // It can't name the marks that it lacked, so no copy can show that it has them.
        next.getIncarnationsBuilder().setAwaited(NOBODY);
      } else if (awaited && report.getReport().getRestarted()) {
        next.getIncarnationsBuilder().setAwaited(ADMINISTRATOR);
      } else if (awaited) {
        next.getIncarnationsBuilder().clearAwaited();
      }
      noteSender(next.getIncarnationsBuilder(), report.getReport());
      if (report.getRestored() || !isBehind(next.build())) {
        makeLive(next, report.getIncarnation());
      }
    }
    return next.build();
  }

  /**
   * Whether a copy without pseudonyms takes the place of machines that had turned them on: a backup
   * with records, or folders with a load that those machines lacked. Its records can get none, and
   * no other record has had one.
   */
  public static boolean endsPseudonyms(
      BankProgress known, boolean restored, PositionMark last, List<PositionMark> lacking) {
    return known.getSafeguards().getPseudonymsUnused()
        && ((restored && last.getPosition() > 0) || !lacking.containsAll(known.getLostList()));
  }

  private static void noteSender(Incarnations.Builder known, BankReport report) {
    if (report.getVouched() && known.getAwaited() == ADMINISTRATOR) {
      known.clearAwaited();
    }
    if (report.hasCopy()) {
      boolean upgraded = known.getLive() != 0 && !known.hasCopy();
      known.setMayBeEmpty(known.getMayBeEmpty() || upgraded || !report.getBlank());
      known.setCopy(report.getCopy());
    }
  }

  /** An earlier release's ledger knows only the live incarnation, and takes that one's copy. */
  public static boolean isLiveCopy(Incarnations known, long copy, long incarnation) {
    return known.hasCopy()
        ? copy == known.getCopy()
        : copy == CopyId.FIRST.value() || incarnation == known.getLive();
  }

  /**
   * Why no snapshot may hold a bank yet, though it isn't behind. Empty machines with its configs
   * may have linked while its own, with its records, are cut off.
   */
  public static Optional<String> whyNotStarted(String bank, BankProgress progress) {
    Incarnations known = progress.getIncarnations();
    return known.hasCopy() && !known.getMayBeEmpty() && marks(progress).findAny().isEmpty()
        ? Optional.of(
            "%s has had no load yet. If it is meant to be empty, have the operator run aloof accept-loss --bank %s."
                .formatted(bank, bank))
        : Optional.empty();
  }

  /** If the backup names no copy, it is one that comes straight from the ledger that is lost. */
  private static boolean isAwaited(Incarnations known, LedgerCommand.ReportOrBuilder report) {
    return known.getAwaited() != 0
        ? known.getAwaited() == report.getIncarnation()
        : known.hasAwaited() && report.getKnewLostLedger() && !report.getRestored();
  }

  private static boolean isInDoubt(Incarnations known) {
    return known.hasAwaited() && known.getLinked() != known.getAwaited();
  }

  public static boolean isBehind(BankProgress progress) {
    return progress.getLostCount() > 0 || isInDoubt(progress.getIncarnations());
  }

  private static void makeLive(BankProgress.Builder progress, long incarnation) {
    Incarnations.Builder known = progress.getIncarnationsBuilder();
    if (known.getLive() != 0 && known.getLive() != incarnation) {
      known.addFormer(known.getLive());
    }
    known.setLive(incarnation).setLinked(incarnation);
  }

  /**
   * Whether a restored copy needs the operator's word, as it does before the bank's first link too.
   * Unless one is awaited, only release 0.2.0 has left marks without a live copy, and its bank may
   * have been restored.
   */
  public static boolean awaitsWordOnRestores(BankProgress progress) {
    Incarnations known = progress.getIncarnations();
    return known.getLive() != 0 || known.hasAwaited() || !progress.hasMark();
  }

  /** Whether a copy with this last mark may hold a load that the ledger has not heard of. */
  public static boolean isNews(BankProgress progress, PositionMark mark) {
    return mark.getPosition() > 0
        && Stream.concat(marks(progress), progress.getIncarnations().getSettledList().stream())
            .noneMatch(known -> known.toBuilder().clearRule().build().equals(mark));
  }

  private static void settle(BankProgress.Builder progress, List<PositionMark> marks) {
    Incarnations.Builder known = progress.getIncarnationsBuilder().addAllSettled(marks);
    while (known.getSettledCount() > SETTLED_MARKS_KEPT) {
      known.removeSettled(0);
    }
  }

  /** A digest of all that {@link #acceptLoss} would accept now, or 0 if nothing is lost. */
  long losses() {
    SortedMap<String, String> behind = behind();
    Hasher digest = Hashing.sha256().newHasher();
    for (String bank : behind.keySet()) {
      BankProgress progress = member(bank).getProgress();
      digest.putUnencodedChars(bank).putLong(progress.getIncarnations().getLinked());
      progress
          .getLostList()
          .forEach(mark -> digest.putLong(mark.getPosition()).putLong(mark.getStamp()));
    }
    return behind.isEmpty() ? 0 : digest.hash().asLong();
  }

  /** A sentence for each member that is behind. */
  SortedMap<String, String> behind() {
    SortedMap<String, String> behind = new TreeMap<>();
    for (BankRecord bank : all()) {
      if (!bank.getLeft() && isBehind(bank.getProgress())) {
        behind.put(bank.getName(), whyBehind(bank.getName(), bank.getProgress()));
      }
    }
    return behind;
  }

  /** The first sentence of why a bank is behind names the loss, and the rest is advice. */
  public static String loss(String whyBehind) {
    return whyBehind.substring(0, whyBehind.indexOf(". ") + 1);
  }

  private static String whyBehind(String bank, BankProgress progress) {
    long lost =
        progress.getLostList().stream().mapToLong(PositionMark::getPosition).max().orElse(0);
    if (progress.getIncarnations().getAwaited() == ADMINISTRATOR && lost == 0) {
      return "%s may have lost acknowledged data: it has restarted, and the restored ledger knows no load after its backup. Have its administrator run aloof confirm with the receipt of its last load. Without one, the operator runs aloof accept-loss."
          .formatted(bank);
    }
    return isInDoubt(progress.getIncarnations())
        ? "%s may have lost acknowledged data: the ledger was restored too, and knows no load after its backup. Load again what is missing, then have the operator run aloof accept-loss."
            .formatted(bank)
        : "%s has lost acknowledged data: it no longer has position %d, which it had reported. Restore its data, or have the operator run aloof accept-loss."
            .formatted(bank, lost);
  }

  /** Takes in a bank of a coordinator's config, which never overrules the ledger. */
  void seed(String bank, String authority) {
    BankRecord.Builder record = builder(bank);
    put(record.getAuthority().isEmpty() ? record.setAuthority(authority) : record);
  }

  /** Release 0.1.0 took no reports, but a snapshot shows how far each of its banks had got. */
  void seed(SnapshotRecord snapshot) {
    for (int i = 0; i < snapshot.getPositionsCount(); i++) {
      BankRecord.Builder record = builder(snapshot.getBanks(i));
      long position = snapshot.getPositions(i);
      record.getProgressBuilder().setHighest(position).getMarkBuilder().setPosition(position);
      put(record);
    }
  }

  /** A bank that returns keeps its progress, so that leaving is no way around a loss. */
  void admit(AdmitBank admit, int format) {
    String bank = admit.getName();
    if (List.of("", Ledger.OPERATOR, Ledger.SCHEDULE).contains(bank)) {
      throw new Refusal("A bank can't be called '" + bank + "'.");
    }
    BankRecord.Builder record = builder(bank);
    if (names().contains(bank)
        && !record.getAuthority().equals(admit.getAuthority())
        && !admit.getReplace()) {
      throw new Refusal(
          bank
              + " is a member already, with another authority. Give --replace to trust this one in its place.");
    }

    put(record.setAuthority(admit.getAuthority()).setLeft(false).setByOperator(format > 5));
  }

  void remove(String bank) {
    if (find(bank).filter(BankRecord::getLeft).isPresent()) {
      return;
    }
    BankRecord record = member(bank);
    if (names().size() == 1) {
      throw new Refusal(bank + " is the last member, and can't be removed.");
    }
    put(record.toBuilder().setLeft(true));
  }

  void acceptLoss(String bank) {
    BankRecord.Builder record = member(bank).toBuilder();
    BankProgress.Builder progress = record.getProgressBuilder();
    // Release 0.2.0 knew no incarnations, and its entries must replay to the same state.
    if (progress.hasIncarnations()) {
      if (isInDoubt(progress.getIncarnations())) {
        progress.getIncarnationsBuilder().clearAwaited();
      }
      settle(progress, progress.getLostList());
      progress.getIncarnationsBuilder().setMayBeEmpty(progress.getIncarnations().hasCopy());
      makeLive(progress, progress.getIncarnations().getLinked());
    }
    progress.clearLost();
    put(record);
  }

  /** The bank may have acknowledged loads that this ledger has forgotten. */
  void awaitLiveCopy(String bank) {
    BankRecord.Builder record = builder(bank);
    Incarnations.Builder known = record.getProgressBuilder().getIncarnationsBuilder();
    if (!known.hasAwaited()) {
      known.setAwaited(known.getLive());
      put(record);
    } else if (known.getAwaited() == ADMINISTRATOR) {
      known.setAwaited(NOBODY);
      put(record);
    }
  }

  /**
   * A new version ends the link of the incarnation before.
   *
   * @param forgotten whether the bank may have had a live copy that this ledger never knew
   */
  void takeOver(TakeOver word, boolean forgotten) {
    BankRecord.Builder record = member(word.getBank()).toBuilder();
    BankProgress.Builder progress = record.getProgressBuilder();
    if (progress.getIncarnations().getFormerList().contains(word.getIncarnation())) {
      throw new Refusal("That copy of " + word.getBank() + " is shut out for good.");
    }
    if (word.hasCopy()) {
      giveUpMarks(progress, word);
      progress.getIncarnationsBuilder().setCopy(word.getCopy());
    }
    if (forgotten && !progress.getIncarnations().hasAwaited()) {
      progress.getIncarnationsBuilder().setAwaited(0);
    }
    makeLive(progress.setVersion(progress.getVersion() + 1), word.getIncarnation());
    put(record);
  }

  /**
   * The bank is behind at once if the new copy lacks any, and the operator must have meant that.
   */
  private static void giveUpMarks(BankProgress.Builder progress, TakeOver word) {
    List<PositionMark> lacking =
        marks(progress.build())
            .filter(mark -> !word.getHeldList().contains(mark))
            .filter(mark -> !progress.getLostList().contains(mark))
            .toList();
    long last = lacking.stream().mapToLong(PositionMark::getPosition).max().orElse(0);
    if (last > word.getGiveUp()) {
      throw new Refusal(
          "The copy '%s' of %s lacks position %d, which the live one has acknowledged. Stop the live one's loads, and make the copy from it again. If that can't be done, repeat this with --give-up %d."
              .formatted(new CopyId(word.getCopy()), word.getBank(), last, last));
    }
    if (lacking.contains(progress.getMark())) {
      progress.setMark(PositionMark.getDefaultInstance());
    }
    progress.addAllLost(lacking);
  }

  /** A new version makes the linked copy check itself again, and it is behind without this mark. */
  void claim(LedgerCommand.Claim claim) {
    BankRecord.Builder record = member(claim.getBank()).toBuilder();
    BankProgress.Builder progress = record.getProgressBuilder();
    PositionMark mark = claim.getMark();
    if (isNews(progress.build(), mark)) {
      settle(progress, List.of(mark));
      progress
          .setVersion(progress.getVersion() + 1)
          .setHighest(Math.max(progress.getHighest(), mark.getPosition()))
          .getIncarnationsBuilder()
          .addClaimed(mark);
      put(record);
    }
  }

  void report(LedgerCommand.Report report) {
    find(report.getBank())
        .filter(record -> record.getProgress().getVersion() == report.getAfter())
        .ifPresent(
            record ->
                put(
                    record.toBuilder()
                        .setProgress(
                            after(record.getProgress(), report).toBuilder()
                                .setVersion(report.getVersion()))));
  }

  void pinned(String bank, long position) {
    BankRecord.Builder record = builder(bank);
    record.getProgressBuilder().setHighest(Math.max(position, record.getProgress().getHighest()));
    put(record);
  }

  void restore(List<BankRecord> saved) {
    byName = ImmutableSortedMap.copyOf(Maps.uniqueIndex(saved, BankRecord::getName));
  }

  private BankRecord.Builder builder(String bank) {
    return find(bank)
        .map(BankRecord::toBuilder)
        .orElseGet(() -> BankRecord.newBuilder().setName(bank));
  }

  private void put(BankRecord.Builder record) {
    Map<String, BankRecord> next = new TreeMap<>(byName);
    next.put(record.getName(), record.build());
    byName = ImmutableSortedMap.copyOf(next);
  }
}
