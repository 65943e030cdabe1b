package aloof.ledger;

import aloof.model.Refusal;
import aloof.proto.LedgerCommand;
import aloof.proto.Question;
import aloof.proto.SnapshotRecord;
import aloof.proto.SnapshotRecord.State;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * When a snapshot can be run. Which banks lack it is only kept to be shown: a member may have got
 * it back since it last linked, so a run asks the bank itself.
 */
public final class SnapshotRules {
  private static final String THE_OTHERS = " aloof run --without gives the others' list.";

  private SnapshotRules() {}

  static void checkRunnable(
      SnapshotRecord snapshot, Question question, String requestedBy, Members members) {
    String named = "Snapshot " + snapshot.getVersion();
    if (snapshot.getState() == State.RETIRED) {
      throw new Refusal(named + " was retired and can't be run again.");
    }
    if (!snapshot.getReason().isEmpty()) {
      throw new Refusal(named + " can't be run. " + snapshot.getReason());
    }
    if (snapshot.getState() == State.ABANDONED) {
      throw new Refusal(named + " was abandoned before every bank had cut it.");
    }
    Coverage.check(
        question,
        requestedBy,
        Stream.concat(snapshot.getBanksList().stream(), snapshot.getWithoutList().stream())
            .sorted()
            .toList());
    List<String> needed = Coverage.less(snapshot.getBanksList(), question.getWithoutList());
    if (snapshot.getState() == State.CUTTING && needed.size() < snapshot.getBanksCount()) {
      throw new Refusal(
          named + " still waits for all its banks to cut it. Name a ready one, or none.");
    }
    List<String> gone = Coverage.less(needed, members.names());
    if (!gone.isEmpty()) {
      throw new Refusal(named + " can't be run. " + left(gone) + THE_OTHERS);
    }
  }

  /** Refuses a question whose late records can't be told any more. Other questions pass. */
  static void checkAfter(Question question, History history) {
    long version = question.getWindow().getAfter();
    if (version == 0) {
      return;
    }
    SnapshotRecord after =
        history
            .snapshot(version)
            .orElseThrow(() -> new Refusal("There is no snapshot " + version + "."));
    if (question.getSnapshot() != 0 && question.getSnapshot() < version) {
      throw new Refusal("after must not be a later snapshot than the run's.");
    }
    if (after.getState() != State.READY || !after.getReason().isEmpty()) {
      throw new Refusal(
          "Snapshot %d is %s, so nothing tells which records came after it."
              .formatted(version, RunJson.word(RunJson.of(after).status())));
    }
  }

  public static String left(List<String> banks) {
    return banks.stream()
        .map(bank -> bank + " has left the consortium.")
        .collect(Collectors.joining(" "));
  }

  /** Why the snapshot can't be run with all its banks, if its state doesn't say. Or else empty. */
  static String obstacle(SnapshotRecord snapshot) {
    return snapshot.getReason().isEmpty()
            && snapshot.getState() == State.READY
            && snapshot.getLackedByCount() > 0
        ? String.join(", ", snapshot.getLackedByList()) + " lost it or left." + THE_OTHERS
        : snapshot.getReason();
  }

  static void noteLeft(String bank, History history) {
    history.kept(State.READY).forEach(snapshot -> note(bank, false, snapshot, history));
  }

  static void note(LedgerCommand.Holds holds, Members members, History history) {
    String bank = holds.getBank();
    if (!members.names().contains(bank)) {
      return;
    }
    ForgottenSnapshots.note(holds.getForgottenList(), history);
    for (long version : holds.getHeldList()) {
      history.snapshot(version).ifPresent(snapshot -> note(bank, true, snapshot, history));
    }
    for (long version : holds.getLackedList()) {
      history.snapshot(version).ifPresent(snapshot -> note(bank, false, snapshot, history));
    }
  }

  private static void note(String bank, boolean held, SnapshotRecord snapshot, History history) {
    SortedSet<String> lacking = new TreeSet<>(snapshot.getLackedByList());
    boolean news = held ? lacking.remove(bank) : lacking.add(bank);
    if (news && snapshot.getState() == State.READY && snapshot.getBanksList().contains(bank)) {
      history.change(snapshot.toBuilder().clearLackedBy().addAllLackedBy(lacking));
    }
  }
}
