package aloof.storage.load;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogReply;
import aloof.proto.CatalogResult;
import aloof.proto.HoldRequest;
import aloof.proto.LoadCheckReply;
import aloof.proto.LoadGrounds;
import aloof.proto.LoadNote;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadsQuery;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.RivalQuery;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.Etags;
import aloof.storage.catalog.Placement;
import aloof.storage.piece.Batch;
import aloof.storage.piece.Bundle;
import aloof.storage.piece.FirstFormat;
import aloof.storage.piece.Packing;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.PieceName;
import aloof.task.Scheduler;
import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One all-or-nothing load, for one thread. Rows become pieces, which are stored as they fill up,
 * but no snapshot sees them before {@link #commit}. After a failure, repeat the load with its key.
 */
public final class Load implements AutoCloseable {
  private static final int MAX_NOTE_BYTES = 64 << 10;

  private static final Duration RENEW_AFTER = Duration.ofHours(1);

  /** A repeat is overtaken only by a load that begins and commits within its round trip. */
  private static final int MOST_COMMITS = 100;

  /** A load of fewer pieces than this gains little from a bundle. */
  private static final int LEAST_BUNDLED = 4;

  /**
   * From this many partitions on, a night's load is bundled at any size. Pieces would have every
   * loader queue at the slowest machine, and a bundle meets only two.
   */
  static final int NIGHTS_BUNDLED = 128;

  /** A piece passes two machines and waits for three disks, so one core keeps many busy. */
  private static final int MOST_SENDING = 16;

  private static final int MAX_BUNDLE_BYTES = 16 << 20;

  /** One machine's ordinary day makes about so many. */
  private static final int USUAL_BUNDLES = 4;

  /** A smaller load would gain less than it costs to find out which machine is on this host. */
  private static final long LEAST_LOCAL_BYTES = 4 << 20;

  /**
   * Some pieces, by their content's digest, and the files that hold them: themselves, or a bundle.
   */
  private record Encoded(List<PieceRef> pieces, List<PieceFile> files) {}

  /** How pieces leave: by themselves, or as one bundle that is kept with the partition home. */
  private record Form(boolean packed, OptionalInt home) {
    static final Form PIECES = new Form(true, OptionalInt.empty());

    List<PieceFile> files(List<PieceFile> pieces) {
      return home.isEmpty() ? pieces : List.of(Bundle.pack(pieces, home.getAsInt()));
    }
  }

  private record Sent(List<PieceRef> pieces, List<PieceRef> files) {}

  private record Sending(CompletableFuture<Sent> task, long bytes) {}

  /** A note by which the rows were chosen, and the value to give it if that is another. */
  record Premise(BankClient.Note read, Optional<ByteString> next) {}

  private final String key;
  private final boolean deletion;
  private final Optional<Precondition> precondition;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final CatalogResult begun;
  private final CatalogHead begunAt;
  private final long begunInLife;
  private final String etagAtStart;
  private final long bundleUnderBytes;
  private final Supplier<Target> target;
  private final Uploader uploader;
  private final Schema schema;
  private final RowRouter router;
  private final long maxSendingBytes;
  private final List<Sending> sending = new ArrayList<>();
  private final List<PieceRef> pieces = new ArrayList<>();
  private final List<PieceRef> files = new ArrayList<>();
  private final Map<String, LoadNote> notes = new TreeMap<>();
  private LoadReceipt claim;
  private final List<LoadNote> requiredNotes = new ArrayList<>();
  private final Magnitudes magnitudes;
  private Lacks lacks = Lacks.NOTHING;
  private @Nullable Premise premise;
  private long renewedNanos;
  private long revision;
  private boolean ended;
  private boolean awaited;

  /**
   * Its rows or its etag were refused, which says nothing against another request under its key.
   */
  private boolean refused;

  /**
   * Begins the load.
   *
   * @param claim what is known of its receipt beforehand
   * @param columns chooses the rows' features, given the catalog
   * @param bundleUnderBytes a load whose pieces are smaller, on average, is stored as bundles
   */
  Load(
      LoadReceipt claim,
      Function<CatalogHead, Schema> columns,
      long bundleUnderBytes,
      Optional<Precondition> precondition,
      BankCaller peers,
      Scheduler scheduler) {
    this(
        claim,
        peers.awaitCatalog(
            BankCalls.COMMAND, CatalogCommand.newBuilder().setBegin(claim.getKey()).build()),
        columns,
        bundleUnderBytes,
        precondition,
        peers,
        scheduler);
  }

  /**
   * @param reply the catalog's to the load's beginning
   */
  Load(
      LoadReceipt claim,
      CatalogReply reply,
      Function<CatalogHead, Schema> columns,
      long bundleUnderBytes,
      Optional<Precondition> precondition,
      BankCaller peers,
      Scheduler scheduler) {
    this.claim = claim;
    this.key = claim.getKey();
    this.deletion = claim.getDeletion();
    this.peers = peers;
    this.scheduler = scheduler;
    this.revision = reply.getResult().getRevision();
    this.precondition = precondition.map(given -> given.begunAt(reply.getUpdate().getSeen()));
    var head = reply.getUpdate().getHead();
    this.begun = reply.getResult();
    this.etagAtStart = Etags.format(reply.getUpdate().getSeen());
    this.begunAt = head;
    this.begunInLife = Catalog.life(head);
    this.renewedNanos = scheduler.nanos();
    this.bundleUnderBytes = reply.getUpdate().getTakesBundles() ? bundleUnderBytes : 0;
    this.target = Target.following(reply.getUpdate(), peers, scheduler);
    this.uploader = new Uploader(begun.getTicket(), begun.getResumed(), target, peers, scheduler);
    this.schema =
        begun.hasReceipt()
            ? BankSchemas.columns(head, begun.getReceipt().getColumns())
            : columns.apply(head);
    this.magnitudes = new Magnitudes(schema);
    this.router =
        new RowRouter(
            schema,
            head.getLayout().getPartitions(),
            deletion,
            draft -> send(List.of(draft), Form.PIECES));
    if (begun.hasReceipt() && !begun.getReceipt().getSpooled()) {
      router.neverSpool();
    }
    this.maxSendingBytes =
        (long) PieceBuilder.MAX_BYTES * Math.clamp(scheduler.cores(), 4, MOST_SENDING);
  }

  /**
   * The receipt, if this key was committed before. The rows may be added all the same: nothing is
   * stored, and {@link #commit} refuses them if they differ from the first time.
   */
  public Optional<LoadReceipt> committed() {
    return begun.hasReceipt() ? Optional.of(begun.getReceipt()) : Optional.empty();
  }

  String etagAtStart() {
    return etagAtStart;
  }

  /** The bank's, when the load began. */
  public BankClient.Columns columns() {
    return BankClient.Columns.of(begunAt);
  }

  /** What a row holds. Under a key that was committed before, it is what the rows held then. */
  public Schema schema() {
    return schema;
  }

  /** Whether the key was begun before. Add all rows again: stored pieces aren't sent twice. */
  public boolean resumed() {
    return begun.getResumed();
  }

  /**
   * For a key that is known to be new. It looks resumed if a busy catalog was asked twice to begin
   * it, and asking three machines about each piece would then treble the loader's calls.
   */
  public void expectNothingStored() {
    uploader.expectNothingStored();
  }

  /** Says that lists wait for this load. If it is a day's, its third copies follow them. */
  public void awaitedByLists() {
    awaited = true;
    Target now = target.get();
    if (now.placement().partitions() >= NIGHTS_BUNDLED
        && now.ledFromHere(uploader.ticket(), peers).isEmpty()) {
      // Only the ticket says who keeps its bundles. Those handshakes can pass while it is read.
      IntStream.range(0, USUAL_BUNDLES)
          .mapToObj(turn -> now.placement().holders(farHome(turn, now.placement())).stream())
          .flatMap(holders -> holders.limit(now.leastCopies()))
          .forEach(holder -> peers.greet(holder.getAddress()));
    }
  }

  /** Loads take turns at keeping bundles, since tickets count up. */
  private int farHome(int turn, Placement placement) {
    return Math.floorMod(uploader.ticket() + turn, placement.partitions());
  }

  /** Names the folder for rows that have to wait on disk, in place of the temporary one. */
  public void spoolIn(Path folder) {
    router.spoolIn(folder);
  }

  /** Copies the rows. Blocks while the bank's machines are behind. */
  public void add(Batch batch) {
    guarded(
        () -> {
          router.add(batch);
          if (!deletion) {
            magnitudes.add(batch);
          }
          return batch;
        });
  }

  /** Adds a whole piece of tombstones or stamps. */
  void add(RowRouter.Draft draft) {
    guarded(
        () -> {
          send(List.of(draft), Form.PIECES);
          return draft;
        });
  }

  /** Adds what only the loader knows to the receipt. */
  public void describe(LoadReceipt part) {
    claim = claim.toBuilder().mergeFrom(part).build();
  }

  /** Says for which changes it has passed over rows, or with null that there are none. */
  void restOn(@Nullable LoadGrounds grounds) {
    var changed = claim.toBuilder();
    claim = (grounds == null ? changed.clearGrounds() : changed.setGrounds(grounds)).build();
  }

  /** Has the rows chosen anew if another load or an undo changes this note first. */
  void restOnNote(Premise chosenBy) {
    premise = chosenBy;
    notes.remove(chosenBy.read().name());
    chosenBy.next().ifPresent(value -> note(chosenBy.read().name(), value));
    notes.computeIfPresent(
        chosenBy.read().name(), (_, note) -> note.toBuilder().setNeverIdle(true).build());
  }

  /** Has the commit refused if it would strip any of this from a stored record. */
  public void refuseToStrip(Lacks lacking) {
    lacks = lacking;
  }

  /** Keeps a small value in the catalog, if and when this load commits. */
  public void note(String name, ByteString value) {
    if (name.isEmpty() || name.length() + value.size() > MAX_NOTE_BYTES) {
      throw new Refusal("A load's note needs a name and has at most 64 KiB.");
    }
    notes.put(name, LoadNote.newBuilder().setName(name).setValue(value).build());
  }

  /**
   * Makes the commit fail, with nothing stored, if another load or an undo has changed this note
   * since it was read.
   */
  public void require(BankClient.Note read) {
    requiredNotes.add(condition(read));
  }

  private static LoadNote condition(BankClient.Note read) {
    return LoadNote.newBuilder().setName(read.name()).setPosition(read.version()).build();
  }

  /** Returns once the load is durable and in every later snapshot. */
  public LoadReceipt commit() {
    return commitIfUntouched(null).orElseThrow();
  }

  /**
   * The same for rows that were chosen in this state of the bank. If a change since has touched one
   * of their ids, or undone one of the load's grounds, nothing is committed, and the load is empty
   * again.
   */
  Optional<LoadReceipt> commitIfUntouched(@Nullable CatalogHead chosenAt) {
    Optional<LoadReceipt> receipt = guarded(() -> finish(chosenAt));
    ended = receipt.isPresent();
    pieces.clear();
    files.clear();
    return receipt;
  }

  /** The catalog's when it last answered. See {@link Etags#after}. */
  public long revision() {
    return revision;
  }

  /** Gives the load up, which frees its pieces. It has no effect once the load is committed. */
  public void abort() {
    ended = true;
    if (begun.hasReceipt()) {
      return;
    }
    try {
      peers.askCatalog(
          BankCalls.COMMAND,
          CatalogCommand.newBuilder()
              .setAbortTicket(begun.getTicket())
              .setUnlessShared(refused)
              .build());
    } catch (Unavailable e) {
      // It can't commit by itself, and its ticket runs out within a day.
    }
  }

  /** The same after a refusal. The pieces stay if another request has come under this key. */
  public void abortRefused() {
    refused = true;
    abort();
  }

  /** Takes no more rows. A load that is neither committed nor aborted can be resumed for a day. */
  @Override
  public void close() {
    ended = true;
    router.close();
  }

  /** Any failure ends this object, so that a load with rows missing can never commit. */
  private <T> T guarded(Supplier<T> step) {
    if (ended) {
      throw new IllegalStateException("The load has ended.");
    }
    ended = true;
    try {
      T result = step.get();
      ended = false;
      return result;
    } catch (Refusal | Uploader.DisksFull e) {
      refused = e instanceof Refusal;
      abort();
      throw e;
    }
  }

  private Optional<LoadReceipt> finish(@Nullable CatalogHead chosenAt) {
    sendRest();
    while (!sending.isEmpty()) {
      awaitAnySent();
    }
    pieces.sort(Comparator.comparing(PieceName::of));
    Hasher hasher = Hashing.sha256().newHasher();
    pieces.forEach(piece -> hasher.putBytes(piece.getDigest().toByteArray()));
    String digest = claim.getDigest().isEmpty() ? hasher.hash().toString() : claim.getDigest();
    if (begun.hasReceipt()) {
      return Optional.of(Catalog.repeat(begun.getReceipt(), digest));
    }
    // A deletion may name the same ids twice, and so make the same piece twice.
    var written =
        uploader.written(
            (deletion ? files.stream().distinct() : files.stream())
                .sorted(Comparator.comparing(PieceName::of))
                .toList());
    long rows =
        written.getPiecesList().stream()
            .filter(piece -> !piece.getStamps())
            .mapToLong(PieceRef::getRows)
            .sum();
    Target before = target.get();
    var review = new LoadReview(written, new Fanout(target, peers, scheduler));
    LoadCheckReply checked = review.run(true);
    long removed = deletion ? 0 : checked.getRemoved();
    long replaced = checked.getReplaced() - removed;
    long routed = router.takeCount();
    var commit =
        CatalogCommand.Commit.newBuilder()
            .setWritten(written)
            .addAllNotes(notes.values())
            .addAllIfNotes(requiredNotes)
            .setBegunRevision(begun.getRevision())
            .setLayoutEpoch(before.placement().epoch())
            .setIfLife(begunInLife)
            .setReceipt(
                claim.toBuilder()
                    .setRows(chosenAt == null ? routed : rows)
                    .setRemoved(removed)
                    .setAdded(deletion ? 0 : routed - replaced)
                    .setReplaced(replaced)
                    .setIds(rows - checked.getRepeats())
                    .setReach(LoadReview.reach(checked, before.position()))
                    .setSpooled(router.hasSpooled())
                    .setPieceFormat(PieceBuilder.FORMAT)
                    .setDigest(digest));
    if (premise != null) {
      commit.addIfNotes(condition(premise.read()));
    }
    if (!deletion) {
      commit.setColumns(schema.toMessage()).putAllLargest(magnitudes.byName());
    }
    if (!guard(commit, chosenAt, target)) {
      return Optional.empty();
    }
    if (replaced > 0) {
      lacks.refuseStripping(schema, review);
    }
    try {
      return submit(commit, chosenAt);
    } catch (Refusal e) {
      if (isKeyUsedWithOtherColumns()) {
        throw new Unavailable(
            "An earlier attempt has just committed the key '%s', under another schema. Repeat the load to compare the rows."
                .formatted(key),
            e);
      }
      throw e;
    }
  }

  /** The same rows then have another digest. A repeat would read them with those columns. */
  private boolean isKeyUsedWithOtherColumns() {
    var receipts = peers.askCatalog(BankCalls.LOADS, LoadsQuery.newBuilder().setKey(key).build());
    if (deletion || receipts.getReceiptsCount() == 0 || receipts.getReceipts(0).getDeletion()) {
      return false;
    }
    var latest = CatalogQuery.newBuilder().setLatest(true).build();
    CatalogHead head = peers.askCatalog(BankCalls.QUERY, latest).getHead();
    return !BankSchemas.columns(head, receipts.getReceipts(0).getColumns()).equals(schema);
  }

  /** Binds the commit to the state in which its conditions hold. False if it must choose anew. */
  private boolean guard(
      CatalogCommand.Commit.Builder commit, @Nullable CatalogHead chosenAt, Supplier<Target> now) {
    var fanout = new Fanout(now, peers, scheduler);
    precondition.ifPresent(given -> given.guard(commit, fanout));
    if (chosenAt == null || (commit.getWritten().getPiecesCount() == 0 && !claim.hasGrounds())) {
      return true;
    }
    long seen = precondition.isPresent() ? commit.getIfPosition() : now.get().position();
    long position = Math.max(seen, chosenAt.getPosition());
    commit.setIfPosition(position).setIfHistory(chosenAt.getHistory());
    var since = RivalQuery.newBuilder().setFromPosition(chosenAt.getPosition() + 1).build();
    return position == chosenAt.getPosition()
        || !(lostGrounds(chosenAt)
            || new LoadReview(commit.getWritten(), fanout).isContested(since, position));
  }

  private boolean lostGrounds(CatalogHead chosenAt) {
    return claim.hasGrounds()
        && UndoChains.read(peers).touch(claim.getGrounds(), chosenAt.getPosition());
  }

  /** Sending the commit again shows the catalog that this loader has not given it up. */
  private Optional<LoadReceipt> submit(
      CatalogCommand.Commit.Builder commit, @Nullable CatalogHead chosenAt) {
    // Without this, all but the last of many loads that begin together would commit twice.
    commit.setSeenRevision(Math.max(begun.getRevision(), peers.revisionIn(begunInLife)));
    CatalogReply reply = command(CatalogCommand.newBuilder().setCommit(commit));
    for (int sent = 1; reply.getResult().getOvertaken(); sent++) {
      if (sent == MOST_COMMITS) {
        throw new Unavailable(
            "Other loads kept overtaking this one, which changed nothing. Repeat it.");
      }
      if (chosenAt != null && chosenAt.getHistory() != reply.getUpdate().getHead().getHistory()) {
        throw VersionedLoad.restoredMeanwhile();
      }
      LoadReview.renew(commit, reply.getUpdate(), peers, scheduler);
      if (commit.hasIfPosition()) {
        peers.tellMembers(
            BankCalls.HOLD, HoldRequest.newBuilder().setTicket(begun.getTicket()).build());
        Supplier<Target> now = Target.following(reply.getUpdate(), peers, scheduler);
        if (!guard(commit, chosenAt, now)) {
          return Optional.empty();
        }
      }
      commit.setSeenRevision(reply.getUpdate().getHead().getRevision());
      reply = command(CatalogCommand.newBuilder().setCommit(commit));
    }
    if (reply.getResult().getNoteReplaced()) {
      if (premise != null
          && !BankClient.readNote(premise.read().name(), peers).equals(premise.read())) {
        return Optional.empty();
      }
      abort();
      throw new Unavailable(
          "Another load or an undo has moved the watermark meanwhile. Nothing was stored: load again.");
    }
    return Optional.of(reply.getResult().getReceipt());
  }

  private void sendRest() {
    router.finishSpooled(scheduler::randomLong);
    List<RowRouter.Draft> rest = router.drain();
    // Then there is at most one piece for each partition.
    boolean whole = pieces.isEmpty() && sending.isEmpty();
    boolean wide = awaited && bundleUnderBytes > 0 && rest.size() >= NIGHTS_BUNDLED;
    boolean small = rest.size() >= LEAST_BUNDLED && bytes(rest) < bundleUnderBytes * rest.size();
    boolean bundled = whole && (small || wide);
    boolean local = whole && bytes(rest) >= LEAST_LOCAL_BYTES;
    if (whole) {
      uploader.hurry();
    }
    if (local) {
      uploader.preferLocal();
    }
    if (local && awaited) {
      uploader.putOffThirdCopies();
    }
    // So that a request or a bundle concerns few machines.
    Placement placement = target.get().placement();
    rest.sort(
        Comparator.comparing(draft -> placement.holders(draft.partition()).getFirst().getName()));
    List<List<RowRouter.Draft>> groups =
        groups(rest, bundled ? MAX_BUNDLE_BYTES : PieceBuilder.MAX_BYTES / 4);
    rest.clear();
    if (!bundled) {
      // Loaders that finish together would otherwise all turn to the same machines.
      Collections.rotate(groups, Math.floorMod(scheduler.randomLong(), groups.size() + 1));
    }
    List<Integer> near =
        bundled && local ? target.get().ledFromHere(uploader.ticket(), peers) : List.of();
    while (!groups.isEmpty()) {
      // Machines' nth partitions have different second holders, so their copies spread evenly.
      int turn = groups.size() - 1;
      int home = near.isEmpty() ? farHome(turn, placement) : near.get(turn % near.size());
      // The slices of a smaller load have too few rows to gain from packing.
      send(groups.removeLast(), bundled ? new Form(local, OptionalInt.of(home)) : Form.PIECES);
    }
  }

  /** Each group ends with the piece that brings it to this size. */
  private static List<List<RowRouter.Draft>> groups(List<RowRouter.Draft> drafts, long size) {
    List<List<RowRouter.Draft>> groups = new ArrayList<>();
    long bytes = size;
    for (RowRouter.Draft draft : drafts) {
      if (bytes >= size) {
        groups.add(new ArrayList<>());
        bytes = 0;
      }
      groups.getLast().add(draft);
      bytes += draft.rows().bytes();
    }
    return groups;
  }

  private void send(List<RowRouter.Draft> drafts, Form form) {
    while (sending.size() >= MOST_SENDING
        || sending.stream().mapToLong(Sending::bytes).sum() >= maxSendingBytes) {
      awaitAnySent();
    }
    if (!begun.hasReceipt() && scheduler.nanos() - renewedNanos > RENEW_AFTER.toNanos()) {
      command(CatalogCommand.newBuilder().setBegin(key));
      renewedNanos = scheduler.nanos();
    }
    long bytes = bytes(drafts);
    Supplier<Encoded> encoding = Suppliers.memoize(() -> encode(drafts, form));
    if (scheduler.cores() == 1) {
      // More threads would gain nothing, and would each take a share of the core from its node.
      var _ = encoding.get();
    }
    var task =
        scheduler.fork(
            "load",
            () -> {
              Encoded encoded = encoding.get();
              if (!begun.hasReceipt()) {
                uploader.store(encoded.files());
              }
              return new Sent(encoded.pieces(), refs(encoded.files()));
            });
    sending.add(new Sending(task, bytes));
  }

  private Encoded encode(List<RowRouter.Draft> drafts, Form form) {
    boolean oldRepeat =
        begun.hasReceipt()
            && begun.getReceipt().getPieceFormat() == 0
            && claim.getDigest().isEmpty();
    List<PieceFile> encoded = new ArrayList<>();
    List<PieceRef> contents = new ArrayList<>();
    for (RowRouter.Draft draft : drafts) {
      PieceFile file = draft.rows().encode(draft.partition(), uploader.ticket(), begun.getSalt());
      ByteString digest = oldRepeat ? FirstFormat.digest(file) : draft.rows().contentDigest();
      // At once, while it is in the processor's cache.
      encoded.add(form.packed() ? Packing.pack(file) : file);
      contents.add(file.getRef().toBuilder().setDigest(digest).build());
    }
    return new Encoded(contents, form.files(encoded));
  }

  private static List<PieceRef> refs(List<PieceFile> files) {
    return files.stream().map(PieceFile::getRef).toList();
  }

  private static long bytes(List<RowRouter.Draft> drafts) {
    return drafts.stream().mapToLong(draft -> draft.rows().bytes()).sum();
  }

  private void awaitAnySent() {
    var tasks = sending.stream().map(Sending::task).toArray(CompletableFuture<?>[]::new);
    scheduler.await(CompletableFuture.anyOf(tasks), Duration.ofHours(1));
    for (int i = sending.size() - 1; i >= 0; i--) {
      if (sending.get(i).task().isDone()) {
        Sent sent = scheduler.join(sending.remove(i).task());
        pieces.addAll(sent.pieces());
        files.addAll(sent.files());
      }
    }
  }

  private CatalogReply command(CatalogCommand.Builder command) {
    CatalogReply reply = peers.awaitCatalog(BankCalls.COMMAND, command.build());
    revision = reply.getResult().getRevision();
    return reply;
  }
}
