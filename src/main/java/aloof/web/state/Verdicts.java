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
  static final int MAX_VERDICTS = 200_000;

  /** Past this many replaced verdicts and removals, the oldest are forgotten. */
  static final int MAX_PAST = 100_000;

  /** After an erasure: one of a segment's size, then empty ones. */
  static final int FILLERS = 1 + LogRetention.TURNOVER_ENTRIES;

  private final Map<RecordId, StoredVerdict> verdicts = new TreeMap<>();
  private final LinkedListMultimap<RecordId, StoredVerdict> past = LinkedListMultimap.create();
  private final RecentKeys recentKeys = new RecentKeys();
  private final OldVerdictRules oldRules = new OldVerdictRules();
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

  synchronized int fillersDue() {
    return fillersDue;
  }

  /** That of {@link #last}, or 0. */
  public synchronized long revision(RecordId id) {
    return last(id).map(Verdicts::revision).orElse(0L);
  }

  /** The record's last verdict or removal. */
  public synchronized Optional<StoredVerdict> last(RecordId id) {
    List<StoredVerdict> before = past.get(id);
    return of(id).or(() -> before.isEmpty() ? Optional.empty() : Optional.of(before.getLast()));
  }

  /**
   * What a change that was taken has stored, or else what it repeated. It is never a colleague's
   * later verdict, whose revision would let the caller replace that unseen.
   */
  public synchronized StoredVerdict outcome(VerdictChange change) {
    StoredVerdict taken = change.getVerdict();
    List<StoredVerdict> history = history(idOf(taken));
    List<StoredVerdict> alike =
        history.stream()
            .filter(each -> isRemoval(taken) ? isRemoval(each) : same(each, taken))
            .toList();
    return history.stream()
        .filter(each -> each.getGap() == taken.getGap() && sameAuthor(each, taken))
        .findFirst()
        .or(() -> alike.stream().filter(each -> each.getEarlier() == change.getSeen()).findFirst())
        .or(() -> alike.stream().findFirst())
        .orElseGet(() -> none(idOf(taken)));
  }

  /** A blank verdict whose revision is 0. */
  public static StoredVerdict none(RecordId id) {
    return StoredVerdict.newBuilder().setId(id.bytes()).setEarlier(-1).build();
  }

  public static long revision(StoredVerdict verdict) {
    return verdict.getEarlier() + verdict.getGap() + 1;
  }

  @Override
  public String name() {
    return "verdicts";
  }

  /**
   * Answers with nothing if it took the command. Otherwise it gives the record's last verdict or
   * removal, or only its id if it has had none.
   */
  @Override
  public synchronized ByteString apply(long index, ByteString bytes) {
    VerdictCommand command = Stored.parse(VerdictCommand.parser(), bytes);

    if (recentKeys.contains(command.getKey())) {
      return ByteString.EMPTY;
    }
    switch (command.getKindCase()) {
      case VERDICT -> put(command.getVerdict());
      case CHANGE -> {
        VerdictChange change = command.getChange();
        if (!(change.hasSeen() ? change(change) : replayOld(change))) {
          return obstacle(change);
        }
      }
      case CHANGES -> {
        List<VerdictChange> changes = command.getChanges().getChangesList();
        Optional<VerdictChange> outdated = changes.stream().filter(this::isOutdated).findFirst();
        if (outdated.isPresent()) {
          return obstacle(outdated.get());
        }
        requireRoom(
            changes.stream().filter(change -> of(idOf(change.getVerdict())).isEmpty()).count());
        changes.forEach(this::change);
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

  /**
   * One that names the record's revision gets the next, even if it alters nothing, or a late
   * request that names it too would still pass. Any other passes only as a repeat.
   */
  private boolean change(VerdictChange change) {
    if (change.getSeen() != revision(idOf(change.getVerdict()))) {
      return !isOutdated(change);
    }
    if (erases(change)) {
      fillersDue = FILLERS;
    }
    append(change.getVerdict());
    eraseNotesIfAsked(change);
    return true;
  }

  private boolean isOutdated(VerdictChange change) {
    return change.getSeen() != revision(idOf(change.getVerdict()))
        && (alters(change) || erases(change));
  }

  private ByteString obstacle(VerdictChange change) {
    RecordId id = idOf(change.getVerdict());
    return last(id).orElse(StoredVerdict.newBuilder().setId(id.bytes()).build()).toByteString();
  }

  private boolean replayOld(VerdictChange change) {
    StoredVerdict wanted = change.getVerdict();
    RecordId id = idOf(wanted);
    long found = revision(id);
    boolean erasure = change.getHeedsRemovals() && erases(change);
    if (OldVerdictRules.conflicts(change, of(id), past.get(id))) {
      return false;
    }
    if ((erasure || alters(change)) && oldRules.wasOvertaken(change)) {
      throw new Refusal("Another change to this verdict came while the request waited.");
    }
    boolean confirms = !alters(change) && OldVerdictRules.confirms(change, found);
    if (erasure || alters(change) || confirms) {
      append(wanted.toBuilder().setRemovedNothing(confirms && isRemoval(wanted)).build());
    }
    oldRules.took(change, found);
    if (erasure) {
      fillersDue = FILLERS;
    }
    eraseNotesIfAsked(change);
    return true;
  }

  private boolean alters(VerdictChange change) {
    StoredVerdict wanted = change.getVerdict();
    return !of(idOf(wanted)).map(standing -> same(standing, wanted)).orElse(isRemoval(wanted));
  }

  private boolean erases(VerdictChange change) {
    return change.getEraseNotes()
        && history(idOf(change.getVerdict())).stream().anyMatch(each -> !each.getNote().isEmpty());
  }

  private void append(StoredVerdict wanted) {
    RecordId id = idOf(wanted);
    Optional<StoredVerdict> standing = of(id);
    StoredVerdict next = wanted.toBuilder().setEarlier(revision(id)).build();
    put(next);
    standing.ifPresent(this::retire);
    if (isRemoval(next)) {
      retire(next);
    }
  }

  private void eraseNotesIfAsked(VerdictChange change) {
    if (change.getEraseNotes()) {
      past.get(idOf(change.getVerdict()))
          .replaceAll(
              each ->
                  each.getNote().isEmpty()
                      ? each
                      : each.toBuilder().clearNote().setNoteErased(true).build());
    }
  }

  private static boolean isRemoval(StoredVerdict verdict) {
    return verdict.getVerdict().isEmpty();
  }

  private void put(StoredVerdict verdict) {
    RecordId id = idOf(verdict);
    if (isRemoval(verdict)) {
      verdicts.remove(id);
    } else {
      requireRoom(verdicts.containsKey(id) ? 0 : 1);
      verdicts.put(id, verdict);
    }
  }

  private void requireRoom(long added) {
    if (added > 0 && verdicts.size() + added > MAX_VERDICTS) {
      throw new Refusal("A bank keeps at most 200,000 verdicts. Remove old ones first.");
    }
  }

  private void retire(StoredVerdict verdict) {
    past.put(idOf(verdict), verdict);
    if (past.size() > MAX_PAST) {
      past.entries().removeFirst();
    }
  }

  static boolean same(StoredVerdict a, StoredVerdict b) {
    return a.getVerdict().equals(b.getVerdict())
        && a.getNote().equals(b.getNote())
        && sameAuthor(a, b);
  }

  static boolean sameAuthor(StoredVerdict a, StoredVerdict b) {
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
    oldRules.save(state);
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
    oldRules.restore(state.getTouches());
    recentKeys.restore(state.getRecentKeysList());
    version = version + 1;
  }
}
