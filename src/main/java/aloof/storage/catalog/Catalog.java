package aloof.storage.catalog;

import aloof.model.Refusal;
import aloof.proto.BankLayout;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogResult;
import aloof.proto.CatalogUpdate;
import aloof.proto.Detour;
import aloof.proto.LoadNote;
import aloof.proto.LoadReceipt;
import aloof.proto.PartitionPieces;
import aloof.proto.PieceRef;
import aloof.proto.RowExpiry;
import aloof.proto.SavedCatalog;
import aloof.proto.SnapshotPin;
import aloof.proto.WriteTicket;
import aloof.raft.StateMachine;
import aloof.storage.piece.PieceName;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A bank's replicated catalog: which pieces make up each partition, where they belong, and which
 * positions snapshots have pinned. Only pinned positions and the newest can be read.
 *
 * <p>Pieces are written under a ticket, which ends by a commit or an abort and never reopens. So a
 * node may delete an unlisted file whose ticket has ended, however old its view of the catalog is.
 */
public final class Catalog implements StateMachine {
  private static final int FORMAT = 1;
  private static final int KEPT_RECEIPTS = 50_000;

  /** A detour matters only until the nodes' next reports. */
  private static final int KEPT_DETOURS = 8;

  private static final int KEPT_EXPIRY_KEYS = 64;
  private static final Duration LOAD_LIFE = Duration.ofHours(24);
  private static final Duration COMPACTION_LIFE = Duration.ofMinutes(10);

  private CatalogHead head = CatalogHead.getDefaultInstance();
  private final List<PartitionPieces> partitions = new ArrayList<>();
  private final SequencedMap<String, LoadReceipt> receipts = new LinkedHashMap<>();
  private final Map<String, LoadNote> notes = new TreeMap<>();

  @Override
  public String name() {
    return "catalog";
  }

  @Override
  public synchronized ByteString apply(long index, ByteString bytes) {
    CatalogCommand command;
    try {
      command = CatalogCommand.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
    if (head.getRevision() == 0 && !command.hasFound()) {
      throw new Refusal("The bank's catalog is not founded yet.");
    }
    // Changes go to a copy, which a refusal discards.
    CatalogHead.Builder next = head.toBuilder().setRevision(head.getRevision() + 1);
    CatalogResult.Builder result = CatalogResult.newBuilder().setPosition(head.getPosition());
    BankLayout layout = head.getLayout();
    long now = command.getTimeMillis();
    switch (command.getKindCase()) {
      case FOUND -> found(command.getFound(), next);
      case BEGIN -> begin(command.getBegin(), now, next, result);
      case BEGIN_COMPACTION ->
          result.setTicket(beginCompaction(command.getBeginCompaction(), now, next));
      case COMMIT -> result.setReceipt(commit(command.getCommit(), now, next));
      case ABORT_TICKET -> close(command.getAbortTicket(), next);
      case SWAP -> swap(command.getSwap(), next);
      case PIN_SNAPSHOT -> result.setPosition(pin(command.getPinSnapshot(), now, next));
      case RETIRE_SNAPSHOT -> retire(command.getRetireSnapshot(), next);
      case EXPIRE -> result.setPosition(expire(command.getExpire(), next));
      case KEEP_MILLIS -> next.setKeepMillis(command.getKeepMillis());
      case PRESENT -> next.setLayout(PartitionLayouts.present(layout, command.getPresent()));
      case AWAY -> next.setLayout(PartitionLayouts.away(layout, command.getAway()));
      case RETIRE_MACHINE ->
          next.setLayout(PartitionLayouts.retire(layout, command.getRetireMachine()));
      case READMIT_MACHINE ->
          next.setLayout(PartitionLayouts.readmit(layout, command.getReadmitMachine()));
      case KIND_NOT_SET -> throw StateMachine.unknownCommand();
    }
    head = next.build();
    return result.build().toByteString();
  }

  private void found(CatalogCommand.Found found, CatalogHead.Builder next) {
    if (head.getRevision() == 0) {
      next.setSchema(found.getSchema()).setLayout(PartitionLayouts.found(found.getMachinesList()));
      for (int p = 0; p < next.getLayout().getPartitions(); p++) {
        partitions.add(PartitionPieces.newBuilder().setPartition(p).setRevision(1).build());
      }
    }
  }

  private void begin(String key, long now, CatalogHead.Builder next, CatalogResult.Builder result) {
    if (key.isEmpty() || key.length() > 200) {
      throw new Refusal("A load's key has 1 to 200 characters.");
    }
    LoadReceipt receipt = receipts.get(key);
    if (receipt != null) {
      result.setReceipt(receipt);
      return;
    }
    Optional<WriteTicket> open = ticket(ticket -> ticket.getKey().equals(key));
    long number = open.map(WriteTicket::getNumber).orElse(head.getLastTicket() + 1);
    long expires = now + LOAD_LIFE.toMillis();
    close(number, next);
    next.setLastTicket(Math.max(number, head.getLastTicket()))
        .addOpenTickets(
            WriteTicket.newBuilder().setNumber(number).setKey(key).setExpiresMillis(expires));
    result.setTicket(number).setResumed(open.isPresent());
  }

  private long beginCompaction(int partition, long now, CatalogHead.Builder next) {
    next.setLastTicket(head.getLastTicket() + 1)
        .addOpenTickets(
            WriteTicket.newBuilder()
                .setNumber(next.getLastTicket())
                .setPartition(partition)
                .setExpiresMillis(now + COMPACTION_LIFE.toMillis()));
    return next.getLastTicket();
  }

  private LoadReceipt commit(CatalogCommand.Commit commit, long now, CatalogHead.Builder next) {
    String key = commit.getReceipt().getKey();
    LoadReceipt earlier = receipts.get(key);
    if (earlier != null) {
      return repeat(earlier, commit.getReceipt().getDigest());
    }
    CatalogCommand.Written written = commit.getWritten();
    requireOpen(written, key);
    long position = head.getPosition() + 1;
    PieceLists.byPartition(written.getPiecesList())
        .forEach((p, pieces) -> list(partitions.get(p).toBuilder(), pieces, position, written));
    close(written.getTicket(), next.setPosition(position));
    commit.getNotesList().forEach(note -> notes.put(note.getName(), note));
    LoadReceipt receipt =
        commit.getReceipt().toBuilder().setPosition(position).setTimeMillis(now).build();
    receipts.put(key, receipt);
    if (receipts.size() > KEPT_RECEIPTS) {
      receipts.pollFirstEntry();
    }
    return receipt;
  }

  /** The answer to a load whose key is already committed. */
  public static LoadReceipt repeat(LoadReceipt earlier, String digest) {
    if (!earlier.getDigest().equals(digest)) {
      throw new Refusal("The key '" + earlier.getKey() + "' was already used for other rows.");
    }
    return earlier;
  }

  private void swap(CatalogCommand.Swap swap, CatalogHead.Builder next) {
    requireOpen(swap.getWritten(), "");
    PartitionPieces partition = partitions.get(swap.getPartition());
    long first = swap.getInputsList().stream().mapToLong(PieceRef::getPosition).min().orElse(0);
    // A pin from the first input on, but before the output, would lose rows that it sees.
    if (partition.getCompactions() != swap.getCompactions()
        || head.getPinsList().stream()
            .anyMatch(
                pin -> pin.getPosition() >= first && pin.getPosition() < swap.getPosition())) {
      throw new Refusal("The partition changed during its compaction.");
    }
    Set<PieceName> inputs =
        swap.getInputsList().stream().map(PieceName::of).collect(Collectors.toSet());
    var kept =
        partition.toBuilder()
            .setCompactions(partition.getCompactions() + 1)
            .clearPieces()
            .addAllPieces(keep(partition.getPiecesList(), p -> !inputs.contains(PieceName.of(p))));
    list(kept, swap.getWritten().getPiecesList(), swap.getPosition(), swap.getWritten());
    // The partition's other compactions, such as a dead machine's, can no longer succeed.
    next.clearOpenTickets()
        .addAllOpenTickets(
            keep(
                head.getOpenTicketsList(),
                open -> !open.getKey().isEmpty() || open.getPartition() != swap.getPartition()));
  }

  private void list(
      PartitionPieces.Builder partition,
      List<PieceRef> pieces,
      long position,
      CatalogCommand.Written written) {
    pieces.forEach(piece -> partition.addPieces(piece.toBuilder().setPosition(position).build()));
    partition.setRevision(head.getRevision() + 1);
    for (Detour detour : written.getDetoursList()) {
      if (detour.getPartition() == partition.getPartition()) {
        partition.addDetours(detour.toBuilder().setRevision(partition.getRevision()));
      }
      if (partition.getDetoursCount() > KEPT_DETOURS) {
        partition.removeDetours(0);
      }
    }
    partitions.set(partition.getPartition(), partition.build());
  }

  private void requireOpen(CatalogCommand.Written written, String key) {
    if (ticket(t -> t.getNumber() == written.getTicket() && t.getKey().equals(key)).isEmpty()) {
      throw new Refusal("The load was aborted and stored nothing. Start it again.");
    }
    for (PieceRef piece : written.getPiecesList()) {
      if (piece.getTicket() != written.getTicket()
          || piece.getDigest().size() != PieceName.DIGEST_BYTES
          || piece.getPartition() < 0
          || piece.getPartition() >= partitions.size()) {
        throw new Refusal("The piece " + PieceName.of(piece) + " is not part of this load.");
      }
    }
  }

  private Optional<WriteTicket> ticket(Predicate<WriteTicket> wanted) {
    return head.getOpenTicketsList().stream().filter(wanted).findFirst();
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
      var key = RowExpiry.newBuilder().setKey("snapshot " + snapshot);
      expire(key.setBeforeMillis(now - head.getKeepMillis()).build(), next);
    }
    next.setLastSnapshot(snapshot)
        .addPins(SnapshotPin.newBuilder().setSnapshot(snapshot).setPosition(next.getPosition()));
    return next.getPosition();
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
      if (i >= all.size() - KEPT_EXPIRY_KEYS || all.get(i).getBeforeMillis() > covered) {
        kept.addFirst(all.get(i));
      }
      if (all.get(i).getPosition() <= oldestPin) {
        covered = Math.max(covered, all.get(i).getBeforeMillis());
      }
    }
    next.clearExpiries().addAllExpiries(kept);
    return next.getPosition();
  }

  private static <T> List<T> keep(List<T> list, Predicate<T> wanted) {
    return list.stream().filter(wanted).toList();
  }

  synchronized CatalogHead head() {
    return head;
  }

  synchronized List<PartitionPieces> partitions() {
    return List.copyOf(partitions);
  }

  /** The head, and those of the asked partitions that differ from the caller's, at one revision. */
  synchronized CatalogUpdate.Builder update(CatalogQuery query) {
    var update = CatalogUpdate.newBuilder().setHead(head);
    for (PartitionPieces known : query.getKnownList()) {
      if (known.getPartition() < partitions.size()
          && partitions.get(known.getPartition()).getRevision() != known.getRevision()) {
        update.addPartitions(partitions.get(known.getPartition()));
      }
    }
    return update;
  }

  /** Newest first. */
  synchronized List<LoadReceipt> receipts(int limit) {
    return receipts.sequencedValues().reversed().stream().limit(Math.max(0, limit)).toList();
  }

  synchronized LoadNote note(String name) {
    return notes.getOrDefault(name, LoadNote.getDefaultInstance());
  }

  @Override
  public synchronized ByteString save() {
    return SavedCatalog.newBuilder()
        .setFormat(FORMAT)
        .setHead(head)
        .addAllPartitions(partitions)
        .addAllReceipts(receipts.values())
        .addAllNotes(notes.values())
        .build()
        .toByteString();
  }

  @Override
  public synchronized void restore(ByteString bytes) {
    SavedCatalog saved;
    try {
      saved = SavedCatalog.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The saved catalog is damaged.", e);
    }
    if (saved.getFormat() != FORMAT) {
      throw new IllegalStateException(
          "The saved catalog has format " + saved.getFormat() + ", not " + FORMAT + ".");
    }
    head = saved.getHead();
    partitions.clear();
    partitions.addAll(saved.getPartitionsList());
    receipts.clear();
    saved.getReceiptsList().forEach(receipt -> receipts.put(receipt.getKey(), receipt));
    notes.clear();
    saved.getNotesList().forEach(note -> notes.put(note.getName(), note));
  }
}
