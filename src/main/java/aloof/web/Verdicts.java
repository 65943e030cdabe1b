package aloof.web;

import aloof.ledger.Stored;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.StoredVerdict;
import aloof.proto.VerdictCommand;
import aloof.proto.VerdictsState;
import aloof.raft.StateMachine;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * The analysts' latest verdict on each of the bank's own records. A verdict belongs to a record and
 * not to a run, so it is still there the next morning.
 */
final class Verdicts implements StateMachine {
  static final int MAX_VERDICTS = 200_000;

  /** Far more than can be committed while one command is being retried. */
  private static final int KEYS_KEPT = 4096;

  private final Map<RecordId, StoredVerdict> verdicts = new TreeMap<>();
  private final SequencedSet<Long> recentKeys = new LinkedHashSet<>();

  synchronized Optional<StoredVerdict> of(RecordId id) {
    return Optional.ofNullable(verdicts.get(id));
  }

  /** In id order. */
  synchronized List<StoredVerdict> all() {
    return List.copyOf(verdicts.values());
  }

  @Override
  public String name() {
    return "verdicts";
  }

  @Override
  public synchronized ByteString apply(long index, ByteString bytes) {
    VerdictCommand command = Stored.parse(VerdictCommand.parser(), bytes);
    if (!command.hasVerdict()) {
      throw StateMachine.unknownCommand();
    }
    if (recentKeys.contains(command.getKey())) {
      return ByteString.EMPTY;
    }
    StoredVerdict verdict = command.getVerdict();
    RecordId id = new RecordId(verdict.getId());
    if (verdict.getVerdict().isEmpty()) {
      verdicts.remove(id);
    } else if (verdicts.size() < MAX_VERDICTS || verdicts.containsKey(id)) {
      verdicts.put(id, verdict);
    } else {
      throw new Refusal("A bank keeps at most 200,000 verdicts. Remove old ones first.");
    }
    recentKeys.add(command.getKey());
    if (recentKeys.size() > KEYS_KEPT) {
      recentKeys.removeFirst();
    }
    return ByteString.EMPTY;
  }

  @Override
  public synchronized ByteString save() {
    return VerdictsState.newBuilder()
        .setVersion(Stored.FORMAT)
        .addAllVerdicts(verdicts.values())
        .addAllRecentKeys(recentKeys)
        .build()
        .toByteString();
  }

  @Override
  public synchronized void restore(ByteString saved) {
    VerdictsState state = Stored.parse(VerdictsState.parser(), saved);
    Stored.checkFormat(state.getVersion());
    verdicts.clear();
    recentKeys.clear();
    state.getVerdictsList().forEach(each -> verdicts.put(new RecordId(each.getId()), each));
    recentKeys.addAll(state.getRecentKeysList());
  }
}
