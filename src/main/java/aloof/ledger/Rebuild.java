package aloof.ledger;

import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankRecord;
import aloof.proto.ConsortiumStatus;
import aloof.proto.HistoryPage;
import aloof.proto.LedgerSettings;
import aloof.proto.LedgerState;
import aloof.proto.LinkHello;
import aloof.proto.PackedList;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StoredList;
import aloof.raft.BulkFiles;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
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
    history.merge(whole());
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

  /** Configs still name the banks that were removed, so the last snapshot says who is a member. */
  private List<BankRecord> members(List<BankRecord> known) {
    Set<String> members = new TreeSet<>(hellos.keySet());
    if (!snapshots.isEmpty()) {
      SnapshotRecord last = snapshots.lastEntry().getValue();
      members = Sets.newTreeSet(Iterables.concat(last.getBanksList(), last.getWithoutList()));
    }
    List<BankRecord> records = new ArrayList<>();
    for (BankRecord bank : known) {
      var record =
          bank.toBuilder()
              .clearProgress()
              .setLeft(!members.remove(bank.getName()) || bank.getLeft());
      LinkHello hello = hellos.getOrDefault(bank.getName(), LinkHello.getDefaultInstance());
      if (hello.getWasLinked()) {
        record.getProgressBuilder().getIncarnationsBuilder().setCopy(hello.getCopy());
        // It has had the operator's word already, and would else be closed until it gets that
        // again.
        if (hello.getRestored()) {
          record
              .getProgressBuilder()
              .getIncarnationsBuilder()
              .setLive(hello.getIncarnation())
              .setLinked(hello.getIncarnation());
        }
      }
      record.getProgressBuilder().setHighest(highest(bank.getName()));
      records.add(record.build());
    }
    if (!members.isEmpty()) {
      throw new Refusal(
          "The last snapshot also holds %s, which these coordinators don't know. Admit each with aloof banks --add, and repeat this."
              .formatted(String.join(", ", members)));
    }
    return records;
  }

  private long highest(String bank) {
    return snapshots.values().stream()
        .filter(cut -> cut.getPositionsCount() > 0 && cut.getBanksList().contains(bank))
        .mapToLong(cut -> cut.getPositions(cut.getBanksList().indexOf(bank)))
        .max()
        .orElse(0);
  }
}
