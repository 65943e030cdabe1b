package aloof.gateway.privacy;

import aloof.ledger.Stored;
import aloof.proto.BankPolicy;
import aloof.proto.BankSpending;
import aloof.proto.CapChange;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureCommand;
import aloof.proto.DisclosureState;
import aloof.proto.NightAccounts;
import aloof.proto.PointCharge;
import aloof.proto.PolicyChange;
import aloof.proto.PolicyEdit;
import aloof.proto.RunSpending;
import aloof.raft.FeatureLevel;
import aloof.raft.GroupClock;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.task.Scheduler;
import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A bank's policy with every change to it, its nights' accounts, the records that were cleared to
 * leave, and the foreign points that it answered. All live in the bank's own Raft log, which no
 * other site can write to.
 *
 * <p>The limits are worked out by {@link RunLimits}, not here. A batch names the version of this
 * state that it was cleared against and is logged only at that version, so two gateways can't spend
 * the same room, and a lowered limit stops a batch that is on its way.
 */
final class Disclosures {
  static final int FIRST_FORMAT = 1;
  private static final int ACCOUNTS_FORMAT = 5;
  private static final int LATE_FORMAT = 6;
  private static final int FORMAT = 6;
  private static final String NAME = "disclosures";
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final ByteString LOGGED = ByteString.copyFromUtf8("logged");

  /** Twice the time for which a charge counts, since members' clocks differ. */
  private static final Duration CHARGES_KEPT = Duration.ofDays(2);

  private final ReplicatedLog log;
  private final DisclosureArchive archive;
  private final BankClock clock;
  private final Machine machine = new Machine();

  // Guarded by this.
  private final List<PolicyChange> changes = new ArrayList<>();
  private final Map<Long, PointCharge> charges = new TreeMap<>();
  private final Map<Long, RunSpending> lost = new TreeMap<>();
  private NightAccounts accounts = NightAccounts.getDefaultInstance();
  private boolean granted;

  /** The entries that named a version, besides batches. */
  private long checked;

  /** Whether a release without the spare night has written here. */
  private boolean upgraded;

  /** The same for one without late records. */
  private boolean beforeLate;

  /** Registers its state machine with the log. */
  Disclosures(ReplicatedLog log, GroupClock gateways, Scheduler scheduler) {
    this.log = log;
    archive = new DisclosureArchive(log.files(NAME));
    clock = new BankClock(gateways, this::lastEntryAt, scheduler);
    log.register(machine);
  }

  private long lastEntryAt() {
    return archive.runs().stream().findFirst().map(DisclosureState.Run::getLastAt).orElse(0L);
  }

  BankClock clock() {
    return clock;
  }

  synchronized NightAccounts accounts() {
    return accounts;
  }

  /** Whether the auditors have granted a night that has not come yet. */
  synchronized boolean isGranted() {
    return granted;
  }

  /** What the log had lost when the ledger gave its counts back. */
  synchronized List<RunSpending> lost() {
    return List.copyOf(lost.values());
  }

  synchronized RunSpending lost(long run) {
    return lost.getOrDefault(run, RunSpending.getDefaultInstance());
  }

  DisclosureArchive archive() {
    return archive;
  }

  synchronized BankPolicy policy() {
    return changes.isEmpty()
        ? BankPolicy.newBuilder().setNewDefaults(!upgraded).setLateDefaults(!beforeLate).build()
        : changes.getLast().getAfter();
  }

  /** Oldest first. */
  synchronized List<PolicyChange> changes() {
    return List.copyOf(changes);
  }

  synchronized List<PointCharge> charges() {
    return List.copyOf(charges.values());
  }

  /** Rises with each entry that can leave a run less room. */
  synchronized long version() {
    return archive.size() + changes.size() + checked;
  }

  /** False if the state is no longer at that version. The entry may then be logged or not. */
  boolean append(DisclosureCommand.Builder command, long version) {
    return submit(command.setVersion(version)).equals(LOGGED);
  }

  /**
   * Takes effect at once, also in a running run. False if it is void, as a later one came first.
   */
  boolean edit(PolicyEdit edit) {
    return submit(DisclosureCommand.newBuilder().setEdit(edit)).equals(LOGGED);
  }

  void charge(PointCharge charge) {
    submit(DisclosureCommand.newBuilder().setCharge(charge));
  }

  /** Saves the running time, now and then. */
  void keepTime() {
    clock.unsaved().ifPresent(time -> submit(DisclosureCommand.newBuilder().setRan(time)));
  }

  private ByteString submit(DisclosureCommand.Builder command) {
    return log.submit(
        machine,
        FeatureLevel.FIFTH,
        command.setFormat(FORMAT).build().toByteString(),
        WRITE_TIMEOUT);
  }

  private synchronized ByteString apply(DisclosureCommand command) {
    upgraded |= command.getFormat() < ACCOUNTS_FORMAT;
    beforeLate |= command.getFormat() < LATE_FORMAT;
    switch (command.getKindCase()) {
      case BATCH, CHECKED_CHARGE, RECOVERED -> {
        if (command.getVersion() == version()) {
          spend(command);
          return LOGGED;
        }
      }
      case RAN -> clock.advanceTo(command.getRan());
      case EDIT -> {
        if (applyEdit(command.getEdit())) {
          return LOGGED;
        }
      }
      case CHARGE -> applyCharge(command.getCharge());
      case CAPPED_BATCH -> replay(command.getCappedBatch(), command.getCap());
      case CAP_CHANGE -> replay(command.getCapChange());
      case KIND_NOT_SET -> throw StateMachine.unknownCommand();
    }
    return ByteString.EMPTY;
  }

  private void spend(DisclosureCommand command) {
    clock.advanceTo(command.getTime());
    if (command.hasAccounts()) {
      adopt(command.getAccounts());
    }
    if (command.hasBatch()) {
      archive.add(command.getBatch());
      archive.seal();
      return;
    }
    checked++;
    if (command.hasCheckedCharge()) {
      applyCharge(command.getCheckedCharge());
    } else {
      recover(command.getRecovered());
    }
  }

  /** The next account that opens is the granted one. */
  private void adopt(NightAccounts next) {
    granted &= newest(next) == newest(accounts);
    accounts = next;
  }

  private static long newest(NightAccounts all) {
    return all.getOpenCount() == 0 ? 0 : all.getOpenList().getLast().getNumber();
  }

  private void recover(BankSpending lacking) {
    if (lacking.hasAccounts()) {
      adopt(lacking.getAccounts());
    }
    for (RunSpending run : lacking.getRunsList()) {
      if (run.getRecords() > 0) {
        lost.merge(run.getRun(), run, Spending::plus);
      }
      var charge =
          PointCharge.newBuilder()
              .setRun(run.getRun())
              .setPoints(run.getPoints())
              .setAt(run.getAt());
      applyCharge((run.hasAccount() ? charge.setAccount(run.getAccount()) : charge).build());
    }
  }

  private boolean applyEdit(PolicyEdit edit) {
    if (changes.stream().anyMatch(change -> change.getKey() == edit.getKey())) {
      return true;
    }
    BankPolicy after = Policy.edited(policy(), edit);
    Set<String> named = edit.hasSeen() ? Policy.named(edit) : Set.of();
    if (edit.hasSeen()
        && isNamedAfter(edit.getSeen(), named)
        && ((edit.hasGrant() && edit.getGrant() != granted) || !after.equals(policy()))) {
      return false;
    }
    changes.add(
        PolicyChange.newBuilder()
            .setKey(edit.getKey())
            .setAt(edit.getAt())
            .setBy(edit.getBy())
            .setBefore(policy())
            .setAfter(after)
            .addAllNamed(named)
            .setSkipped(revision(changes) + edit.getGap() - changes.size())
            .setGrantedBefore(granted)
            .setGrantedAfter(edit.hasGrant() ? edit.getGrant() : granted)
            .build());
    granted = changes.getLast().getGrantedAfter();
    return true;
  }

  /** Also true of a revision that this log doesn't have, as after a loss. */
  private boolean isNamedAfter(long seen, Set<String> settings) {
    for (int count = changes.size(); revision(changes.subList(0, count)) != seen; count--) {
      if (count == 0 || !Collections.disjoint(changes.get(count - 1).getNamedList(), settings)) {
        return true;
      }
    }
    return false;
  }

  /** The policy's, after these changes. */
  static long revision(List<PolicyChange> changes) {
    return changes.isEmpty() ? 0 : changes.size() + changes.getLast().getSkipped();
  }

  private void applyCharge(PointCharge charge) {
    charges.values().removeIf(old -> old.getAt() < charge.getAt() - CHARGES_KEPT.toMillis());
    charges.merge(charge.getRun(), charge, Disclosures::larger);
  }

  static PointCharge larger(PointCharge a, PointCharge b) {
    return (a.getPoints() < b.getPoints() ? a.toBuilder().mergeFrom(b) : b.toBuilder().mergeFrom(a))
        .build();
  }

  /** Format 1 held each run to the cap by itself. Nothing is sealed yet, so this reads no file. */
  private void replay(DisclosureBatch batch, long askedCap) {
    long cap = policy().hasCap() ? Math.min(askedCap, policy().getCap()) : askedCap;
    Set<ByteString> logged = new HashSet<>();
    archive.batches(batch.getRun()).forEach(earlier -> logged.addAll(earlier.getIdsList()));
    DisclosureBatch.Builder fresh = batch.toBuilder().clearIds();
    for (ByteString id : batch.getIdsList()) {
      if (logged.size() < cap && logged.add(id)) {
        fresh.addIds(id);
      }
    }
    if (fresh.getIdsCount() > 0) {
      archive.add(fresh.build());
    }
  }

  private void replay(CapChange change) {
    PolicyEdit.Builder edit = PolicyEdit.newBuilder().setKey(change.getKey()).addReset("cap");
    if (change.hasCap()) {
      edit.getSetBuilder().setCap(change.getCap());
    }
    var _ = applyEdit(edit.build());
  }

  private synchronized DisclosureState state() {
    var state =
        DisclosureState.newBuilder()
            .setFormat(FORMAT)
            .addAllChanges(changes)
            .setTime(clock.saved())
            .setAccounts(accounts)
            .addAllLost(lost.values())
            .setGranted(granted)
            .setChecked(checked)
            .setUpgraded(upgraded)
            .setBeforeLate(beforeLate)
            .addAllCharges(charges.values());
    archive.save(state);
    return state.build();
  }

  private synchronized void replace(DisclosureState state) {
    boolean written = state.toBuilder().clearFormat().build().getSerializedSize() > 0;
    upgraded = state.getFormat() < ACCOUNTS_FORMAT ? written : state.getUpgraded();
    beforeLate = state.getFormat() < LATE_FORMAT ? written : state.getBeforeLate();
    archive.restore(state);
    clock.restore(state.getTime());
    accounts = state.getAccounts();
    granted = state.getGranted();
    checked = state.getChecked();
    lost.clear();
    state.getLostList().forEach(run -> lost.put(run.getRun(), run));
    changes.clear();
    changes.addAll(state.getChangesList());
    state.getCapChangesList().forEach(this::replay);
    charges.clear();
    state.getChargesList().forEach(charge -> charges.put(charge.getRun(), charge));
  }

  private static void checkFormat(int format) {
    Preconditions.checkState(
        format >= FIRST_FORMAT && format <= FORMAT,
        "The disclosure log has format %s, which this release can't read.",
        format);
  }

  private final class Machine implements StateMachine {
    @Override
    public String name() {
      return NAME;
    }

    @Override
    public ByteString apply(long index, ByteString bytes) {
      DisclosureCommand command = Stored.parse(DisclosureCommand.parser(), bytes);
      checkFormat(command.getFormat());
      return Disclosures.this.apply(command);
    }

    @Override
    public ByteString save() {
      return state().toByteString();
    }

    @Override
    public void restore(ByteString saved) {
      DisclosureState state = Stored.parse(DisclosureState.parser(), saved);
      checkFormat(state.getFormat());
      replace(state);
    }
  }
}
