package aloof.ledger;

import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankProgress;
import aloof.proto.BankRecord;
import aloof.proto.ConsortiumStatus;
import aloof.proto.HistoryPage;
import aloof.proto.Incarnations;
import aloof.proto.LedgerSettings;
import aloof.proto.LedgerState;
import aloof.proto.LinkHello;
import aloof.proto.LiveMember;
import aloof.proto.PackedList;
import aloof.proto.PositionMark;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StoredList;
import aloof.raft.BulkFiles;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Makes the state of a lost ledger from the banks' copies of its history. It is then restored like
 * a backup, which covers what no copy has: the ledger doubts each bank's last loads, and starts no
 * night until its operator has looked at the settings.
 */
public final class Rebuild {
  private final Map<Long, RunRecord> runs = new TreeMap<>();
  private final NavigableMap<Long, SnapshotRecord> snapshots = new TreeMap<>();
  private final Map<String, StoredList> lists = new TreeMap<>();
  private final Map<String, LinkHello> hellos = new TreeMap<>();
  private ConsortiumStatus status = ConsortiumStatus.getDefaultInstance();
  private long ledgerId;
  private long revision;

  /** Takes a page of a bank's copy. */
  public void add(String bank, LinkHello hello, HistoryPage page) {
    if (ledgerId != 0 && page.getLedgerId() != ledgerId) {
      throw new Refusal(
          "%s holds the history of another ledger than %s. Leave the wrong ones out with aloof banks --remove."
              .formatted(bank, String.join(", ", hellos.keySet())));
    }
    hellos.put(bank, hello);
    ledgerId = page.getLedgerId();
    revision = Longs.max(revision, page.getRevision(), hello.getRevision());
    status = page.getStatus().getRevision() > status.getRevision() ? page.getStatus() : status;
    page.getSnapshotsList().forEach(cut -> snapshots.merge(cut.getVersion(), cut, Rebuild::later));
    page.getRunsList()
        .forEach(run -> runs.merge(run.getQuestion().getRun(), run, (a, b) -> better(a, b, bank)));
    for (StoredList list : page.getListsList()) {
      if (!Entry.digest(Stored.unpack(Stored.parse(PackedList.parser(), list.getPacked())))
          .equals(list.getDigest())) {
        throw new Refusal(
            bank
                + " holds a list that doesn't match its digest. Leave it out with aloof banks --remove.");
      }
      lists.put(list.getDigest(), list);
    }
  }

  private static <R extends Message> R later(R a, R b) {
    return Records.revisionOf(b) > Records.revisionOf(a) ? b : a;
  }

  /** The restore of an older backup may have ended a run whose list some bank had received. */
  private static RunRecord better(RunRecord held, RunRecord run, String bank) {
    if (held.getDigest().equals(run.getDigest())) {
      return later(held, run);
    }
    if (!held.getDigest().isEmpty() && !run.getDigest().isEmpty()) {
      throw new Refusal(
          "%s holds another list for run %d than the banks before it. Leave the wrong ones out with aloof banks --remove."
              .formatted(bank, run.getQuestion().getRun()));
    }
    return held.getDigest().isEmpty() ? run : held;
  }

  /**
   * Writes the lists and the archive to the files, and returns the rest.
   *
   * @param emptied the ledger that has taken the lost one's place, for its members' authorities
   */
  public LedgerState finish(LedgerState emptied, BulkFiles files) {
    if (hellos.isEmpty()) {
      throw new Unavailable(
          "The coordinators know no member yet, so nothing was restored. Repeat this once aloof status lists the banks.");
    }
    History history = new History(files);
    history.merge(whole(), ForgottenSnapshots::unrunnable);
    return LedgerState.newBuilder()
        .setFormat(Ledger.FORMAT)
        .setSchema(
            Schemas.orFirst(status.getSchemasList(), emptied.getSchema()).getFirst().getSchema())
        .setSettings(
            LedgerSettings.newBuilder().setRetentionMillis(Ledger.DEFAULT_RETENTION.toMillis()))
        .addAllMembers(members(emptied.getMembersList()))
        .setHistory(history.saveRecent())
        .setIndex(history.saveIndex())
        .build();
  }

  private HistoryPage whole() {
    var page =
        HistoryPage.newBuilder()
            .setLedgerId(ledgerId)
            .setStatus(status)
            .addAllLists(lists.values());
    // The newest status may be that of a restored ledger, which had forgotten this list.
    if (runs.values().stream().anyMatch(StandingQuestions::listsUsual)) {
      page.getStatusBuilder().setUsualListed(true);
    }
    // Copies that have met different restores of the ledger may use one revision for two records.
    NavigableSet<Long> used = new TreeSet<>(List.of(status.getRevision()));
    LongUnaryOperator free =
        wanted ->
            LongStream.iterate(wanted, r -> r + 1).filter(used::add).findFirst().orElseThrow();
    runs.values()
        .forEach(
            run -> page.addRuns(run.toBuilder().setRevision(free.applyAsLong(run.getRevision()))));
    snapshots
        .values()
        .forEach(
            cut ->
                page.addSnapshots(
                    cut.toBuilder().setRevision(free.applyAsLong(cut.getRevision()))));
    return page.setRevision(Math.max(revision, used.last())).build();
  }

  /**
   * The members are those of the emptied coordinators. Their configs may lack a bank or still name
   * one that was removed, and the operator may have missed a change. So they must agree with the
   * history. The operator's word counts only for a bank of which that shows nothing.
   */
  private List<BankRecord> members(List<BankRecord> known) {
    Set<String> last = lastMembers();
    for (BankRecord bank : known) {
      if (last.remove(bank.getName()) || bank.getLeft()) {
        continue;
      }
      if (bank.getByOperator() && hasBeenMember(bank.getName())) {
        throw new Refusal(
            "%1$s was removed from the lost ledger, or a restore made that forget it. Run aloof banks --remove %1$s, and repeat this. If it is a member, add it again before aloof schedule --resume."
                .formatted(bank.getName()));
      }
      if (!bank.getByOperator()) {
        throw new Refusal(
            "The coordinators' configs name %s, which the banks don't know as a member. Run aloof banks with --remove for it, or with --add if it is one, and repeat this."
                .formatted(bank.getName()));
      }
    }
    if (!last.isEmpty()) {
      throw new Refusal(
          "The lost ledger also holds %s, which these coordinators don't know. Admit each with aloof banks --add, and repeat this."
              .formatted(String.join(", ", last)));
    }
    return known.stream()
        .map(bank -> bank.toBuilder().setProgress(progress(bank.getName())).build())
        .toList();
  }

  /** Only members get history. But an earlier release named none that no snapshot holds. */
  private boolean hasBeenMember(String bank) {
    return (status.getMembersCount() > 0 && hellos.containsKey(bank))
        || snapshots.values().stream().anyMatch(cut -> cut.getBanksList().contains(bank));
  }

  /** Before format 6, only snapshots named them. */
  private Set<String> lastMembers() {
    if (status.getMembersCount() > 0) {
      return new TreeSet<>(Lists.transform(status.getMembersList(), LiveMember::getName));
    }
    if (snapshots.isEmpty()) {
      return new TreeSet<>(hellos.keySet());
    }
    SnapshotRecord last = snapshots.lastEntry().getValue();
    return Sets.newTreeSet(Iterables.concat(last.getBanksList(), last.getWithoutList()));
  }

  private BankProgress progress(String bank) {
    var progress = BankProgress.newBuilder().setHighest(highest(bank));
    if (hellos.containsKey(bank)) {
      lastPin(bank).ifPresent(progress::setMark);
    }
    LinkHello hello = hellos.getOrDefault(bank, LinkHello.getDefaultInstance());
    Optional<LiveMember> named =
        status.getMembersList().stream()
            .filter(member -> member.getName().equals(bank) && member.getLive() != 0)
            .findFirst();
    if (named.isPresent()) {
      progress.setIncarnations(incarnations(named.get(), hello));
    } else if (hello.getWasLinked()) {
      var known = progress.getIncarnationsBuilder().setCopy(hello.getCopy());
      // It has had the operator's word already, and would else be closed until it gets that again.
      if (hello.getRestored()) {
        known.setLive(hello.getIncarnation()).setLinked(hello.getIncarnation());
      }
    }
    return progress.build();
  }

  private static Incarnations incarnations(LiveMember member, LinkHello dialed) {
    if (member.getFormerList().contains(dialed.getIncarnation())) {
      throw new Unavailable(
          "Only replaced machines of %1$s have dialed, so nothing was restored. Stop them, start its live ones, and repeat this. To do without it, run aloof banks --remove %1$s first."
              .formatted(member.getName()));
    }
    var known =
        Incarnations.newBuilder()
            .setLive(member.getLive())
            .setLinked(member.getLive())
            .addAllFormer(member.getFormerList());
    return (member.hasCopy() ? known.setCopy(member.getCopy()) : known).build();
  }

  /** The other banks' copies may show a load that this one has lost, whatever its loaders say. */
  private Optional<PositionMark> lastPin(String bank) {
    return snapshots.descendingMap().values().stream()
        .filter(cut -> cut.getState() == SnapshotRecord.State.READY)
        .filter(cut -> cut.getBanksList().contains(bank) && !cut.getLackedByList().contains(bank))
        .map(cut -> Records.pin(cut, bank))
        .filter(pin -> pin.getStamp() != 0)
        .findFirst();
  }

  private long highest(String bank) {
    return snapshots.values().stream()
        .filter(cut -> cut.getPositionsCount() > 0 && cut.getBanksList().contains(bank))
        .mapToLong(cut -> cut.getPositions(cut.getBanksList().indexOf(bank)))
        .max()
        .orElse(0);
  }
}
