package aloof.storage.catalog;

import aloof.model.Refusal;
import aloof.proto.BankLayout;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogHeadOrBuilder;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogResult;
import aloof.proto.CatalogUpdate;
import aloof.proto.Changes;
import aloof.proto.ChangesQuery;
import aloof.proto.LoadNote;
import aloof.proto.LoadReceipt;
import aloof.proto.PartitionPieces;
import aloof.proto.PositionMark;
import aloof.proto.RowExpiry;
import aloof.proto.SavedCatalog;
import aloof.proto.SeenRecords;
import aloof.proto.SnapshotPin;
import aloof.proto.WriteTicket;
import aloof.raft.StateMachine;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A bank's replicated catalog: which pieces make up each partition, where they belong, and which
 * positions snapshots have pinned. Only pinned positions and the newest can be read.
 *
 * <p>Pieces are written under a ticket, which ends by a commit or an abort and never reopens. So a
 * node may delete an unlisted file whose ticket has ended, however old its view of the catalog is.
 */
public final class Catalog implements StateMachine {
  public static final String NAME = "catalog";
  public static final String ABORTED = "The load was aborted and stored nothing. Start it again.";

  private static final int FORMAT = 4;
  private static final int KEPT_EXPIRY_KEYS = 64;
  private static final String RULE_EXPIRY = "snapshot ";

  static final Duration LOAD_LIFE = Duration.ofHours(24);
  static final Duration COMPACTION_LIFE = Duration.ofMinutes(10);

  /** Written under the lock. It is read without, so that no heartbeat waits for a commit. */
  private volatile CatalogHead head = CatalogHead.getDefaultInstance();

  private final PieceTable partitions = new PieceTable();
  private final LoadBook loads = new LoadBook();
  private final PastLives lives = new PastLives();

  private final List<Runnable> moveListeners = new CopyOnWriteArrayList<>();

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public synchronized ByteString apply(long index, ByteString bytes) {
    CatalogCommand command;
    try {
      command = CatalogCommand.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
    if (!command.hasBatch()) {
      return apply(command).toByteString();
    }
    var results = CatalogResult.newBuilder();
    for (CatalogCommand each : command.getBatch().getCommandsList()) {
      try {
        results.addBatch(apply(each));
      } catch (Refusal e) {
        results.addBatchBuilder().setRefusal(String.valueOf(e.getMessage()));
      }
    }
    return results.build().toByteString();
  }

  private CatalogResult apply(CatalogCommand command) {
    if (head.getRevision() == 0 && !command.hasFound()) {
      throw new Refusal("The bank's catalog is not founded yet.");
    }
    // Changes go to a copy, which a refusal discards.
    CatalogHead.Builder next = head.toBuilder().setRevision(head.getRevision() + 1);
    CatalogResult.Builder result = CatalogResult.newBuilder().setPosition(head.getPosition());
    BankLayout layout = head.getLayout();
    long now = command.getTimeMillis();
    if (command.hasMemberStart()) {
      next.setMemberStart(command.getMemberStart());
    }
    switch (command.getKindCase()) {
      case FOUND -> found(command.getFound(), next);
      case BEGIN -> begin(command, now, next, result);
      case BEGIN_COMPACTION ->
          result.setTicket(
              beginCompaction(
                  WriteTicket.newBuilder().setPartition(command.getBeginCompaction()), now, next));
      case BEGIN_COMPACTIONS -> {
        if (CompactionQuota.admits(head, command.getMostCompactions(), now)) {
          result.setTicket(
              beginCompaction(
                  WriteTicket.newBuilder()
                      .addAllPartitions(command.getBeginCompactions().getPartitionsList()),
                  now,
                  next));
        }
      }
      case COMMIT -> commit(command.getCommit(), now, next, result);
      case ABORT_TICKET -> abort(command, next);
      case SWAP ->
          swap(
              CatalogCommand.Swaps.newBuilder()
                  .setWritten(command.getSwap().getWritten())
                  .addSwaps(command.getSwap())
                  .build(),
              next);
      case SWAPS -> {
        // Tickets and counts of compactions repeat in a new history, so they prove nothing there.
        if (isOfAnotherLife(command, next)) {
          // A refusal would also discard the member's start, and so come again each time.
          result.setOvertaken(true);
        } else {
          swap(command.getSwaps(), next);
        }
      }
      case END_UNDO ->
          next.setUndoableFrom(
              Math.max(
                  head.getUndoableFrom(), Math.min(command.getEndUndo(), head.getPosition() + 1)));
      case PIN_SNAPSHOT -> result.setPosition(pin(command.getPinSnapshot(), now, next));
      case RETIRE_SNAPSHOT -> retire(command.getRetireSnapshot(), next);
      case EXPIRE -> expireOnce(command, next, result);
      case KEEP_MILLIS, RETIRE_MACHINE, READMIT_MACHINE, MOVE_MACHINE ->
          result.setOvertaken(!BankSettings.apply(command, head, loads, next));
      case AGES -> next.setAges(command.getAges());
      case PRESENT -> next.setLayout(MachineAddresses.present(layout, command.getPresent()));
      case AWAY -> next.setLayout(PartitionLayouts.away(layout, command.getAway()));
      case SPARE -> next.setLayout(PartitionLayouts.spare(layout, command.getSpare()));
      case SKIP_TO -> {
        if (command.getSkipTo() > head.getPosition()) {
          next.setPosition(command.getSkipTo()).setHistory(head.getHistory() + command.getSkipTo());
        }
      }
      case NEW_HISTORY -> next.setHistory(command.getNewHistory());
      case ID_SALT ->
          next.setIdSalt(head.getIdSalt() == 0 ? command.getIdSalt() : head.getIdSalt());
      case BEGIN_RESTORE -> {
        CatalogRestore.begin(head, command.getBeginRestore(), next);
        partitions.found(command.getBeginRestore());
      }
      case SCHEMA -> BankSchemas.apply(command.getSchema(), head, next);
      case BATCH, KIND_NOT_SET -> throw StateMachine.unknownCommand();
    }
    boolean moves = next.getPosition() != head.getPosition();
    if (command.getNotesLife()) {
      lives.note(head, next);
    }
    head = next.build();
    if (moves) {
      moveListeners.forEach(Runnable::run);
    }
    return result.setRevision(head.getRevision()).build();
  }

  private void found(CatalogCommand.Found found, CatalogHead.Builder next) {
    if (head.getRevision() == 0) {
      next.setSchema(found.getSchema())
          .setHistory(found.getHistory())
          .setOrigin(found.getHistory())
          .setLayout(
              PartitionLayouts.found(
                  found.getMachinesList(),
                  found.getSparedList(),
                  Math.max(PartitionLayouts.LEAST_A_MACHINE, found.getPartitionsAMachine())));
      partitions.found(next.getLayout().getPartitions());
    }
  }

  private void begin(
      CatalogCommand command, long now, CatalogHead.Builder next, CatalogResult.Builder result) {
    String key = command.getBegin();
    if (key.isEmpty() || key.length() > 200) {
      throw new Refusal("A load's key has 1 to 200 characters.");
    }
    if (head.getRestoring()) {
      throw new Refusal(
          "This bank is being restored, and takes no load until aloof restore has finished.");
    }
    Optional<LoadReceipt> receipt = loads.receipt(key);
    if (receipt.isPresent()) {
      if (command.getNotesRepeat()) {
        loads.repeated(receipt.get(), next.getRevision());
        // Like a new expiry, it says that no old record is left, so no failed load may bring one.
        if (receipt.get().getExpiry()) {
          next.setNewestBegun(next.getRevision());
        }
      }
      result.setReceipt(receipt.get());
      return;
    }
    Optional<WriteTicket> open = ticket(ticket -> ticket.getKey().equals(key));
    long number = open.map(WriteTicket::getNumber).orElse(head.getLastTicket() + 1);
    long expires = now + LOAD_LIFE.toMillis();
    long salt = open.map(WriteTicket::getSalt).filter(kept -> kept != 0).orElse(command.getSalt());
    close(number, next);
    next.setLastTicket(Math.max(number, head.getLastTicket()))
        .addOpenTickets(
            WriteTicket.newBuilder()
                .setNumber(number)
                .setKey(key)
                .setSalt(salt)
                .setExpiresMillis(expires)
                .setRepeatedRevision(
                    open.isPresent() && command.getNotesRepeat() ? next.getRevision() : 0));
    result.setTicket(number).setSalt(salt).setResumed(open.isPresent());
  }

  private long beginCompaction(WriteTicket.Builder ticket, long now, CatalogHead.Builder next) {
    next.setLastTicket(head.getLastTicket() + 1)
        .addOpenTickets(
            ticket
                .setNumber(next.getLastTicket())
                .setExpiresMillis(now + COMPACTION_LIFE.toMillis()));
    return next.getLastTicket();
  }

  private void commit(
      CatalogCommand.Commit commit,
      long now,
      CatalogHead.Builder next,
      CatalogResult.Builder result) {
    LoadReceipt claim = commit.getReceipt();
    Optional<LoadReceipt> earlier = loads.receipt(claim.getKey());
    if (earlier.isPresent()) {
      result.setReceipt(repeat(earlier.get(), claim.getDigest()));
      return;
    }
    CatalogCommand.Written written = commit.getWritten();
    WriteTicket ticket = requireOpen(written, claim.getKey());
    // Compaction may have erased what an undo was to restore, even while it was being made.
    if (claim.getUndoes() > 0 && claim.getUndoes() < undoableFrom(head)) {
      throw tooLateToUndo();
    }
    if (isOvertaken(commit) || needsNewReview(commit, next)) {
      result.setOvertaken(true);
      return;
    }
    if (!commit.getIfNotesList().stream().allMatch(loads::stands)) {
      result.setNoteReplaced(true);
      return;
    }
    CatalogCommand.Commit admitted = BankSchemas.admit(commit, head, next);
    close(written.getTicket(), next.setPosition(head.getPosition() + 1));
    long begun = Math.min(commit.getBegunRevision(), head.getRevision());
    next.setNewestBegun(Math.max(begun, head.getNewestBegun()));
    partitions.add(admitted.getWritten(), next);
    if (claim.hasIds() && head.getUndoableFrom() == 0) {
      next.setUndoableFrom(next.getPosition());
    }
    result.setReceipt(
        admitted.getReceipt().toBuilder()
            .setPosition(next.getPosition())
            .setTimeMillis(now)
            .setBegunRevision(begun));
    loads.add(result.getReceipt(), commit, undoableFrom(next));
    // A repeat that is still under way will get this receipt too.
    if (ticket.getRepeatedRevision() > 0) {
      loads.repeated(result.getReceipt(), ticket.getRepeatedRevision());
    }
  }

  /**
   * A change that began after a load's sender had ended also began after the last revision that the
   * sender saw, so the load can't commit over it. Loads that overlap don't hinder each other.
   */
  private boolean isOvertaken(CatalogCommand.Commit commit) {
    return (commit.hasIfPosition() && commit.getIfPosition() != head.getPosition())
        || (commit.hasIfHistory() && commit.getIfHistory() != head.getHistory())
        || (commit.hasSeenRevision() && commit.getSeenRevision() < head.getNewestBegun())
        || (commit.hasArrival() && loads.anyBegunAfter(commit.getArrival()))
        || (commit.hasUnrepeatedSince()
            && commit.getUnrepeatedSince() < loads.lastRepeat(commit.getReceipt().getUndoes()));
  }

  /** Whether the machines that confirmed a commit's pieces may have left, or been put back. */
  public static boolean needsNewReview(
      CatalogCommand.CommitOrBuilder commit, CatalogHeadOrBuilder head) {
    return (commit.hasLayoutEpoch() && commit.getLayoutEpoch() < head.getRetiredEpoch())
        || (commit.hasIfLife() && commit.getIfLife() != life(head));
  }

  private static boolean isOfAnotherLife(CatalogCommand command, CatalogHeadOrBuilder head) {
    return command.hasIfLife() && command.getIfLife() != life(head);
  }

  /**
   * Differs before a bank that was put back takes any load, expiry or swap. The history alone may
   * change too late: the last member to start leaves that to the others, and can be quicker.
   */
  public static long life(CatalogHeadOrBuilder head) {
    return head.getHistory() ^ head.getMemberStart();
  }

  /** The last position that the catalog had in this life, or 0 if it doesn't know the life. */
  synchronized long lastPositionIn(long life, long history) {
    return lives.end(life, history, head);
  }

  /** The first position whose load can be undone. */
  public static long undoableFrom(CatalogHeadOrBuilder head) {
    return head.getUndoableFrom() == 0 ? Long.MAX_VALUE : head.getUndoableFrom();
  }

  public static Refusal tooLateToUndo() {
    return new Refusal(
        "The load can no longer be undone. That ends after a day, or with aloof compact --end-undo.");
  }

  /** The answer to a load whose key is already committed. */
  public static LoadReceipt repeat(LoadReceipt earlier, String digest) {
    if (!earlier.getDigest().equals(digest)) {
      throw new Refusal("The key '" + earlier.getKey() + "' was already used for other rows.");
    }
    return earlier;
  }

  private void swap(CatalogCommand.Swaps swaps, CatalogHead.Builder next) {
    requireOpen(swaps.getWritten(), "");
    partitions.swap(swaps, next);
    // The partitions' other compactions, such as a dead machine's, can no longer succeed.
    List<Integer> swapped =
        Lists.transform(swaps.getSwapsList(), CatalogCommand.Swap::getPartition);
    next.clearOpenTickets()
        .addAllOpenTickets(
            keep(
                head.getOpenTicketsList(), open -> Collections.disjoint(compacted(open), swapped)));
  }

  private static List<Integer> compacted(WriteTicket ticket) {
    return ticket.getKey().isEmpty() && ticket.getPartitionsCount() == 0
        ? List.of(ticket.getPartition())
        : ticket.getPartitionsList();
  }

  private WriteTicket requireOpen(CatalogCommand.Written written, String key) {
    WriteTicket open =
        ticket(t -> t.getNumber() == written.getTicket() && t.getKey().equals(key))
            .orElseThrow(() -> new Refusal(ABORTED));
    partitions.check(written);
    return open;
  }

  private Optional<WriteTicket> ticket(Predicate<WriteTicket> wanted) {
    return head.getOpenTicketsList().stream().filter(wanted).findFirst();
  }

  private void abort(CatalogCommand command, CatalogHead.Builder next) {
    long number = command.getAbortTicket();
    boolean shared =
        ticket(open -> open.getNumber() == number && open.getRepeatedRevision() > 0).isPresent();
    if (!(shared && command.getUnlessShared())) {
      close(number, next);
    }
  }

  private void close(long ticket, CatalogHead.Builder next) {
    next.clearOpenTickets()
        .addAllOpenTickets(keep(head.getOpenTicketsList(), open -> open.getNumber() != ticket));
  }

  private long pin(long snapshot, long now, CatalogHead.Builder next) {
    Optional<Long> pinned = pinned(head, snapshot);
    if (pinned.isPresent()) {
      return pinned.get();
    }
    if (snapshot <= head.getLastSnapshot()) {
      throw new Refusal("Snapshot " + snapshot + " is retired, or a later one was cut first.");
    }
    if (head.getKeepMillis() > 0) {
      var key = RowExpiry.newBuilder().setKey(RULE_EXPIRY + snapshot);
      expire(key.setBeforeMillis(now - head.getKeepMillis()).build(), next);
    }
    next.setLastSnapshot(snapshot)
        .addPins(
            SnapshotPin.newBuilder()
                .setSnapshot(snapshot)
                .setPosition(next.getPosition())
                .setStamp(stamp(next, next.getPosition())));
    return next.getPosition();
  }

  /** The position that a snapshot has pinned. */
  public static long position(CatalogHead head, long snapshot) {
    return pinned(head, snapshot)
        .orElseThrow(() -> new Refusal("Snapshot " + snapshot + " is unknown or retired."));
  }

  static Optional<Long> pinned(CatalogHead head, long snapshot) {
    return head.getPinsList().stream()
        .filter(pin -> pin.getSnapshot() == snapshot)
        .map(SnapshotPin::getPosition)
        .findFirst();
  }

  private void retire(long snapshot, CatalogHead.Builder next) {
    next.setLastSnapshot(Math.max(snapshot, head.getLastSnapshot()))
        .clearPins()
        .addAllPins(keep(head.getPinsList(), pin -> pin.getSnapshot() != snapshot));
  }

  private void expireOnce(
      CatalogCommand command, CatalogHead.Builder next, CatalogResult.Builder result) {
    RowExpiry expiry = command.getExpire();
    Optional<LoadReceipt> earlier = loads.receipt(expiry.getKey());
    if (earlier.isPresent()) {
      result.setReceipt(earlier.get()).setPosition(earlier.get().getPosition());
      return;
    }
    long begun =
        command.getBegunRevision() == 0
            ? next.getRevision()
            : Math.min(command.getBegunRevision(), next.getRevision());
    if (command.hasIfPosition()) {
      if (!isCountTrue(command) || isOfAnotherLife(command, next)) {
        result.setOvertaken(true);
        return;
      }
      close(command.getTicket(), next.setNewestBegun(Math.max(begun, head.getNewestBegun())));
    }
    if (expiry.hasRecords() && head.getUndoableFrom() == 0) {
      next.setUndoableFrom(head.getPosition() + 1);
    }
    result.setPosition(expire(expiry, next));
    if (expiry.hasRecords()) {
      result.setReceipt(
          LoadReceipt.newBuilder()
              .setKey(expiry.getKey())
              .setSource("before " + Instant.ofEpochMilli(expiry.getBeforeMillis()))
              .setBy(expiry.getBy())
              .setDeletion(true)
              .setExpiry(true)
              .setKeepsPast(true)
              .setRows(expiry.getRecords())
              .setReplaced(expiry.getRecords())
              .setPosition(result.getPosition())
              .setBegunRevision(command.hasIfPosition() ? begun : 0)
              .setTimeMillis(command.getTimeMillis()));
      loads.add(
          result.getReceipt(), CatalogCommand.Commit.getDefaultInstance(), undoableFrom(next));
    }
  }

  private boolean isCountTrue(CatalogCommand expiry) {
    return expiry.getIfPosition() == head.getPosition()
        || (expiry.hasSeenRevision()
            && expiry.getSeenRevision() >= head.getNewestBegun()
            && loads.spare(
                expiry.getExpire().getBeforeMillis(), expiry.getIfPosition(), head.getPosition()));
  }

  public static boolean isUndoable(RowExpiry expiry, CatalogHeadOrBuilder head) {
    return expiry.hasRecords() && expiry.getPosition() >= undoableFrom(head);
  }

  private long expire(RowExpiry expiry, CatalogHead.Builder next) {
    for (RowExpiry earlier : head.getExpiriesList()) {
      if (earlier.getKey().equals(expiry.getKey())) {
        return earlier.getPosition();
      }
    }
    next.setPosition(head.getPosition() + 1)
        .addExpiries(expiry.toBuilder().setPosition(next.getPosition()));
    // An old expiry can go once a later one covers it at every position that can still be read.
    long oldestPin = head.getPinsCount() == 0 ? Long.MAX_VALUE : head.getPins(0).getPosition();
    List<RowExpiry> all = next.getExpiriesList();
    List<RowExpiry> kept = new ArrayList<>();
    long covered = Long.MIN_VALUE;
    for (int i = all.size() - 1; i >= 0; i--) {
      boolean undoable = isUndoable(all.get(i), next);
      if (undoable
          || i >= all.size() - KEPT_EXPIRY_KEYS
          || all.get(i).getBeforeMillis() > covered) {
        kept.addFirst(all.get(i));
      }
      if (!undoable && all.get(i).getPosition() <= oldestPin) {
        covered = Math.max(covered, all.get(i).getBeforeMillis());
      }
    }
    next.clearExpiries().addAllExpiries(kept);
    return next.getPosition();
  }

  private static <T> List<T> keep(List<T> list, Predicate<T> wanted) {
    return list.stream().filter(wanted).toList();
  }

  CatalogHead head() {
    return head;
  }

  synchronized List<PartitionPieces> partitions() {
    return List.copyOf(partitions.all());
  }

  /** The head, and those of the asked partitions that differ from the caller's, at one revision. */
  synchronized CatalogUpdate.Builder update(CatalogQuery query) {
    var update = CatalogUpdate.newBuilder().setHead(head).setSeen(seen());
    List<PartitionPieces> all = partitions.all();
    for (PartitionPieces known : query.getKnownList()) {
      if (known.getPartition() < all.size()
          && all.get(known.getPartition()).getRevision() != known.getRevision()) {
        update.addPartitions(all.get(known.getPartition()));
      }
    }
    return update;
  }

  /** Newest first. */
  synchronized List<LoadReceipt> receipts(int limit) {
    return loads.newest(limit);
  }

  synchronized Optional<LoadReceipt> receipt(String key) {
    return loads.receipt(key);
  }

  /** Oldest first. */
  synchronized List<LoadReceipt> undosAfter(long position, List<Integer> orRestamped) {
    return loads.undosAfter(position, Set.copyOf(orRestamped));
  }

  synchronized Optional<LoadReceipt> receiptAt(long position) {
    return loads.receiptAt(position);
  }

  synchronized List<LoadReceipt> restingOn(List<Long> positions) {
    return loads.restingOn(positions);
  }

  synchronized List<LoadReceipt> versionedExcept(long query) {
    return loads.versionedExcept(query, undoableFrom(head));
  }

  synchronized SeenRecords seen() {
    return loads.seen();
  }

  synchronized Changes changes(ChangesQuery query, Instant now) {
    return loads.changes(query, head, now);
  }

  void onMove(Runnable listener) {
    moveListeners.add(listener);
  }

  /**
   * The last change that must not be lost unnoticed, or position 0. The keep rule's expiries are
   * none: a bank that has lost one makes it again with its next snapshot.
   */
  synchronized PositionMark lastMark() {
    long load = loads.newest(1).stream().mapToLong(LoadReceipt::getPosition).sum();
    long position =
        head.getExpiriesList().stream()
            .filter(expiry -> !expiry.getKey().startsWith(RULE_EXPIRY))
            .mapToLong(RowExpiry::getPosition)
            .reduce(load, Math::max);
    return mark(position).toBuilder().setRule(rule(position)).build();
  }

  /** Whether the history that this mark stands for is the start of this one. */
  synchronized boolean has(PositionMark mark) {
    long stamp = stamp(head, mark.getPosition());
    long rule = rule(mark.getPosition());
    return stamp != 0
        && (mark.getStamp() == 0 || mark.getStamp() == stamp)
        && (mark.getRule() == 0 || rule == 0 || mark.getRule() == rule);
  }

  /**
   * A digest of the keep rule at this position, or 0 if that isn't known. Before 0.4.0 a change of
   * the rule made no position, so only this tells the states before and after it apart. The salt is
   * a checksum of records, which every copy with this position has, and no other site can guess.
   * The position keeps two digests from showing that the rule is the same.
   */
  private long rule(long position) {
    return loads.from(position + 1).stream().anyMatch(LoadReceipt::getKeepRule)
        ? 0
        : loads
            .lastWithRecords(position)
            .map(load -> digest(describe(load) + " " + position + " " + head.getKeepMillis()))
            .orElse(0L);
  }

  private static String describe(LoadReceipt load) {
    return load.getKey() + " " + load.getDigest() + " " + load.getTimeMillis();
  }

  private static long digest(String text) {
    return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).asLong() | 1;
  }

  /** The stamp is 0 if no load or expiry made this position, or it has aged out unpinned. */
  synchronized PositionMark mark(long position) {
    return PositionMark.newBuilder().setPosition(position).setStamp(stamp(head, position)).build();
  }

  static long stamp(LoadReceipt load) {
    return digest(describe(load));
  }

  private long stamp(CatalogHeadOrBuilder state, long position) {
    for (SnapshotPin pin : state.getPinsList()) {
      if (pin.getPosition() == position && pin.getStamp() != 0) {
        return pin.getStamp();
      }
    }
    Stream<String> load =
        loads.from(position).stream()
            .limit(1)
            .filter(receipt -> receipt.getPosition() == position)
            .map(Catalog::describe);
    Stream<String> expiry =
        state.getExpiriesList().stream()
            .filter(each -> each.getPosition() == position)
            .map(each -> each.getKey() + " " + each.getBeforeMillis());
    return Stream.concat(load, expiry).findFirst().map(Catalog::digest).orElse(0L);
  }

  synchronized List<String> noteNames(String prefix) {
    return loads.noteNames(prefix);
  }

  /** Without a name if there is none. Its position is what a commit's {@code if_notes} gives. */
  synchronized LoadNote note(String name) {
    LoadNote note = loads.note(name);
    return note.toBuilder().setPosition(LoadBook.version(note)).build();
  }

  @Override
  public ByteString save() {
    return saved().toByteString();
  }

  private synchronized SavedCatalog saved() {
    var saved =
        SavedCatalog.newBuilder()
            .setFormat(FORMAT)
            .setHead(head)
            .addAllPastLives(lives.all())
            .addAllPartitions(partitions.all());
    loads.save(saved);
    return saved.build();
  }

  @Override
  public synchronized void requireEmpty() {
    CatalogRestore.requireEmpty(head);
  }

  @Override
  public synchronized ByteString merge(ByteString backup) {
    SavedCatalog saved = parse(backup);
    if (!saved.getHead().getSchema().equals(head.getSchema())) {
      throw new Refusal(
          "The backup's schema differs from the one that these machines were set up with.");
    }
    return CatalogRestore.finish(head, saved).toByteString();
  }

  private static SavedCatalog parse(ByteString bytes) {
    SavedCatalog saved;
    try {
      saved = SavedCatalog.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The saved catalog is damaged.", e);
    }
    if (saved.getFormat() < 1 || saved.getFormat() > FORMAT) {
      throw new IllegalStateException(
          "The saved catalog has format " + saved.getFormat() + ", not 1 to " + FORMAT + ".");
    }
    return saved;
  }

  @Override
  public synchronized void restore(ByteString bytes) {
    SavedCatalog saved = parse(bytes);
    head = saved.getHead();
    partitions.restore(saved.getPartitionsList());
    loads.restore(saved);
    lives.restore(saved.getPastLivesList());
  }
}
