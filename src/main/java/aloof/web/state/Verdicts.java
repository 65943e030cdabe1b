package aloof.web.state;

import aloof.ledger.Stored;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.StoredVerdict;
import aloof.proto.VerdictChange;
import aloof.proto.VerdictCommand;
import aloof.proto.VerdictsState;
import aloof.raft.LogRetention;
import aloof.raft.StateMachine;
import com.google.common.collect.LinkedListMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The analysts' verdicts on the bank's own records, with those that they replaced. A verdict
 * belongs to a record and not to a run, so it is still there the next morning.
 */
public final class Verdicts implements StateMachine {
  /** The refusal of a change that another has overtaken since its arrival. */
  public static final String OVERTAKEN =
      "Nothing was changed, since another change to this verdict came while this request waited."
          + " Repeat it if it is still wanted.";

  static final int MAX_VERDICTS = 200_000;

  /** Past this many replaced verdicts and removals, the oldest are forgotten. */
  static final int MAX_PAST = 100_000;

  /** After an erasure: one of a segment's size, then empty ones. */
  static final int FILLERS = 1 + LogRetention.TURNOVER_ENTRIES;

  private final Map<RecordId, StoredVerdict> verdicts = new TreeMap<>();
  private final LinkedListMultimap<RecordId, StoredVerdict> past = LinkedListMultimap.create();
  private final RecentKeys recentKeys = new RecentKeys();
  private final Touches touches = new Touches();
  private volatile long version;
  private int fillersDue;

  public synchronized Optional<StoredVerdict> of(RecordId id) {
    return Optional.ofNullable(verdicts.get(id));
  }

  /** Newest first, from the one in force. */
  public synchronized List<StoredVerdict> history(RecordId id) {
    List<StoredVerdict> all = new ArrayList<>(past.get(id));
    of(id).ifPresent(all::add);
    return all.reversed();
  }

  /** In id order. */
  public synchronized List<StoredVerdict> all() {
    return List.copyOf(verdicts.values());
  }

  /** Rises with every change that this member sees. */
  public long version() {
    return version;
  }

  /** What a change names as its arrival, if its request arrives now. */
  public synchronized long arrival() {
    return touches.count();
  }

  synchronized int fillersDue() {
    return fillersDue;
  }

  public static long revision(StoredVerdict verdict) {
    return verdict.getEarlier() + 1;
  }

  @Override
  public String name() {
    return "verdicts";
  }

  /** Answers with the verdict or removal that stood in a change's way, or with nothing. */
  @Override
  public synchronized ByteString apply(long index, ByteString bytes) {
    VerdictCommand command = Stored.parse(VerdictCommand.parser(), bytes);

    if (recentKeys.contains(command.getKey())) {
      return ByteString.EMPTY;
    }
    switch (command.getKindCase()) {
      case VERDICT -> put(command.getVerdict());
      case CHANGE -> {
        Optional<StoredVerdict> obstacle = obstacle(command.getChange());
        if (obstacle.isPresent()) {
          return obstacle.get().toByteString();
        }
        change(command.getChange());
      }
      case FILLER -> {
        boolean closesSegment = command.getFiller().size() >= LogRetention.SEGMENT_BYTES;
        if (fillersDue > 0 && (fillersDue < FILLERS || closesSegment)) {
          fillersDue--;
        }
        return ByteString.EMPTY;
      }
      case KIND_NOT_SET -> throw StateMachine.unknownCommand();
    }
    recentKeys.add(command.getKey());
    version = version + 1;
    return ByteString.EMPTY;
  }

  private Optional<StoredVerdict> obstacle(VerdictChange change) {
    StoredVerdict wanted = change.getVerdict();
    List<StoredVerdict> before = past.get(idOf(wanted));
    if (change.getHeedsRemovals() && of(idOf(wanted)).isEmpty() && !before.isEmpty()) {
      return Optional.of(before.getLast()).filter(_ -> predatesRemoval(change, before));
    }
    return of(idOf(wanted))
        .filter(standing -> !same(standing, wanted))
        .filter(
            standing ->
                change.hasReplaces()
                    ? change.getReplaces() != revision(standing)
                    : !sameAuthor(wanted, standing));
  }

  /**
   * Whether the change would undo or erase what its author can't have seen.
   *
   * @param before the record's history, which ends with a removal
   */
  private static boolean predatesRemoval(VerdictChange change, List<StoredVerdict> before) {
    StoredVerdict wanted = change.getVerdict();
    StoredVerdict removal = before.getLast();
    long seen = change.getReplaces();
    if (wanted.getVerdict().isEmpty()) {
      return seen != 0
          && change.getEraseNotes()
          && before.stream().anyMatch(each -> revision(each) > seen && !each.getNote().isEmpty());
    }
    if (seen != 0) {
      return seen != revision(removal);
    }
    if (change.hasReplaces()
        && before.reversed().stream()
            .takeWhile(each -> each.getVerdict().isEmpty())
            .anyMatch(each -> each.getRemovedNothing() && sameAuthor(wanted, each))) {
      return true;
    }
    // "I saw none" is also what a request says that was first sent before the removed verdict.
    // Its author may change her mind again, but an erased note must not come back that way.
    boolean saysSo = change.hasReplaces() && !wanted.getNote().isEmpty();
    return before.stream()
        .filter(each -> !sameAuthor(wanted, removal) || (saysSo && each.getNoteErased()))
        .anyMatch(each -> mayRepeat(wanted, each));
  }

  private static boolean mayRepeat(StoredVerdict wanted, StoredVerdict earlier) {
    return same(
        wanted,
        earlier.getNoteErased() ? earlier.toBuilder().setNote(wanted.getNote()).build() : earlier);
  }

  private void change(VerdictChange change) {
    StoredVerdict wanted = change.getVerdict();
    RecordId id = idOf(wanted);
    Optional<StoredVerdict> standing = of(id);
    boolean removal = wanted.getVerdict().isEmpty();
    List<StoredVerdict> before = past.get(id);
    boolean erasure =
        change.getHeedsRemovals()
            && change.getEraseNotes()
            && history(id).stream().anyMatch(each -> !each.getNote().isEmpty());
    boolean alters = !standing.map(each -> same(each, wanted)).orElse(removal);
    if ((erasure || alters) && change.hasArrival() && touches.overtook(change)) {
      throw new Refusal(OVERTAKEN);
    }
    long earlier =
        standing
            .map(Verdicts::revision)
            .orElseGet(() -> before.isEmpty() ? 0 : revision(before.getLast()));
    // A repeat after a lost answer names an older revision, and adds nothing to the history. One
    // that names what stands uses that up, or a late request that names it too would still pass.
    boolean confirms =
        !alters
            && change.getHeedsRemovals()
            && change.hasReplaces()
            && (change.getReplaces() == earlier || (removal && change.getReplaces() == 0));
    if (erasure || alters || confirms) {
      StoredVerdict next =
          wanted.toBuilder().setEarlier(earlier).setRemovedNothing(confirms && removal).build();
      put(next);
      standing.ifPresent(this::retire);
      if (removal) {
        retire(next);
      }
    }
    if (change.hasArrival()) {
      touches.add(change, earlier);
    }
    if (erasure) {
      fillersDue = FILLERS;
    }
    if (change.getEraseNotes()) {
      past.get(id)
          .replaceAll(
              each ->
                  each.getNote().isEmpty()
                      ? each
                      : each.toBuilder().clearNote().setNoteErased(true).build());
    }
  }

  private void put(StoredVerdict verdict) {
    RecordId id = idOf(verdict);
    if (verdict.getVerdict().isEmpty()) {
      verdicts.remove(id);
    } else if (verdicts.size() < MAX_VERDICTS || verdicts.containsKey(id)) {
      verdicts.put(id, verdict);
    } else {
      throw new Refusal("A bank keeps at most 200,000 verdicts. Remove old ones first.");
    }
  }

  private void retire(StoredVerdict verdict) {
    past.put(idOf(verdict), verdict);
    if (past.size() > MAX_PAST) {
      past.entries().removeFirst();
    }
  }

  private static boolean same(StoredVerdict a, StoredVerdict b) {
    return a.getVerdict().equals(b.getVerdict())
        && a.getNote().equals(b.getNote())
        && sameAuthor(a, b);
  }

  private static boolean sameAuthor(StoredVerdict a, StoredVerdict b) {
    boolean onlyNames = a.getAuthorId().isEmpty() || b.getAuthorId().isEmpty();
    return onlyNames
        ? a.getAuthor().equals(b.getAuthor())
        : a.getAuthorId().equals(b.getAuthorId());
  }

  private static RecordId idOf(StoredVerdict verdict) {
    return new RecordId(verdict.getId());
  }

  @Override
  public synchronized ByteString save() {
    VerdictsState.Builder state = VerdictsState.newBuilder();
    touches.save(state);
    return state
        .setVersion(Stored.FORMAT)
        .addAllVerdicts(verdicts.values())
        .addAllRecentKeys(recentKeys.saved())
        .addAllPast(past.values())
        .setFillersDue(fillersDue)
        .build()
        .toByteString();
  }

  @Override
  public synchronized ByteString merge(ByteString backup) {
    VerdictsState.Builder merged = Stored.parse(VerdictsState.parser(), backup).toBuilder();
    merged.getVerdictsList().stream()
        .filter(old -> verdicts.containsKey(idOf(old)))
        .forEach(merged::addPast);
    return merged
        .addAllPast(past.values())
        .addAllVerdicts(verdicts.values())
        .setFillersDue(fillersDue)
        .build()
        .toByteString();
  }

  @Override
  public synchronized void restore(ByteString saved) {
    VerdictsState state = Stored.parse(VerdictsState.parser(), saved);
    Stored.checkFormat(state.getVersion());
    verdicts.clear();
    past.clear();
    state.getVerdictsList().forEach(each -> verdicts.put(idOf(each), each));
    state.getPastList().forEach(this::retire);
    fillersDue = state.getFillersDue();
    touches.restore(state.getTouches());
    recentKeys.restore(state.getRecentKeysList());
    version = version + 1;
  }
}
