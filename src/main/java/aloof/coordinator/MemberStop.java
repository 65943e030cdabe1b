package aloof.coordinator;

import aloof.proto.SnapshotRecord;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Why a run can have no list: some of its banks have left, or lack data that they had reported. */
record MemberStop(List<String> banks, String reason) {
  static Optional<MemberStop> find(SnapshotRecord snapshot, Collection<BankSession> lines) {
    return snapshot.getReason().isEmpty()
        ? behind(lines)
        : Optional.of(new MemberStop(snapshot.getWaitingForList(), snapshot.getReason()));
  }

  static Optional<MemberStop> behind(Collection<BankSession> lines) {
    Map<String, String> behind = new TreeMap<>();
    lines.forEach(line -> line.behind().ifPresent(why -> behind.put(line.bank(), why)));
    return behind.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new MemberStop(List.copyOf(behind.keySet()), String.join(" ", behind.values())));
  }
}
