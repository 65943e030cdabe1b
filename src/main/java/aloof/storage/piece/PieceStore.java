package aloof.storage.piece;

import aloof.model.Unavailable;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The pieces on one node's disk. A piece counts as held from when it is durable until a read finds
 * it damaged. A damaged file stays until a sound copy replaces it. Safe for many threads.
 */
public final class PieceStore {
  /** Left free for the Raft log and the process's own logs. */
  private static final long RESERVE_BYTES = 64 << 20;

  /** Of that, what pieces may borrow until the larger ones that they replace are deleted. */
  private static final long LENT_BYTES = 2L * PieceBuilder.MAX_BYTES;

  private static final String UNFINISHED = ".tmp";
  private static final System.Logger LOG = System.getLogger("aloof.storage");

  /** The pages of this many bytes are journaled together. */
  private static final long WIPE_BYTES = 8 << 20;

  /**
   * A file that has been opened.
   *
   * @param stored the piece as the file has it
   * @param listed the piece as it was last asked for, with those rows erased and perhaps more
   */
  private record Opened(Piece stored, Piece listed, FileView view) {}

  private final Disk disk;
  private final AtomicLong writes = new AtomicLong();
  private final NavigableSet<PieceName> files = new TreeSet<>();
  private final Set<PieceName> damaged = new HashSet<>();
  private final Set<PieceName> leaving = new HashSet<>();
  private final Map<PieceName, Opened> opened = new HashMap<>();

  // A file is never replaced and wiped at once.
  private final Multiset<PieceName> arriving = HashMultiset.create();
  private final Set<PieceName> wiping = new HashSet<>();

  private final PageJournal journal;
  private volatile boolean journaled;
  private long wipes;

  /** Each lets go of a file that was deleted or replaced, and says whether it could. */
  private final List<BooleanSupplier> lingering = new ArrayList<>();

  /** Of the writes under way, which the disk's free space may not show yet. */
  private final AtomicLong arrivingBytes = new AtomicLong();

  /** Counts the changes of files, damaged, leaving and opened. */
  private long changes;

  private long repaired;
  private long storedBytes;

  public PieceStore(Disk disk) {
    this.disk = disk;
    this.journal = new PageJournal(disk);
    try {
      for (String file : disk.list()) {
        if (file.endsWith(UNFINISHED) && writes(file)) {
          disk.delete(file);
        }
        PieceName.ofFile(file).ifPresent(files::add);
        if (file.equals(PageJournal.FILE)) {
          journaled = true;
        }
      }
      // The last process may have died between a rename and its sync.
      disk.syncFolder();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      finishWipes();
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "An erasure can't be finished yet: " + e.getMessage());
    }
  }

  /** Whether a store makes files with this name. */
  public static boolean writes(String file) {
    return file.matches("\\d+" + Pattern.quote(UNFINISHED)) || PieceName.ofFile(file).isPresent();
  }

  /** Whether a disk with this much free space can take even a small load. */
  public static boolean hasRoom(long freeBytes) {
    return freeBytes >= RESERVE_BYTES + (1 << 20);
  }

  /** While this stays the same, so does all that it says about what it holds. */
  public synchronized long changes() {
    return changes;
  }

  /** Every file, damaged or not, in rising order. */
  public synchronized List<PieceName> names() {
    return List.copyOf(files);
  }

  public synchronized boolean holds(PieceName name) {
    return files.contains(name) && !damaged.contains(name) && !leaving.contains(name);
  }

  /**
   * Also false for a copy that is known to lack rows that this entry still has, as when the catalog
   * has gone back.
   */
  public synchronized boolean holds(PieceRef ref) {
    PieceName name = PieceName.of(ref);
    Opened known = opened.get(name);
    return holds(name) && (known == null || known.stored().erasedRows().within(ref));
  }

  /** By the name of each open piece that has any, its erased rows, which are never changed. */
  public synchronized Map<String, BitSet> erased() {
    return opened.values().stream()
        .map(Opened::listed)
        .filter(piece -> !piece.erased().isEmpty())
        .collect(Collectors.toMap(Piece::name, Piece::erased));
  }

  /** Those of which there is a file. */
  public synchronized SortedSet<Integer> partitions() {
    return files.stream().map(PieceName::partition).collect(Collectors.toCollection(TreeSet::new));
  }

  public synchronized int damagedCount() {
    return damaged.size();
  }

  /** In rising order. */
  public synchronized List<PieceName> damagedNames() {
    return damaged.stream().sorted().toList();
  }

  /** How many damaged copies this process has replaced. */
  public synchronized long repairedCount() {
    return repaired;
  }

  /** How much this process has stored. */
  public synchronized long storedBytes() {
    return storedBytes;
  }

  public long freeBytes() {
    try {
      return disk.freeBytes();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Verifies the pieces, and returns once they are all durable, without their erased rows. */
  public void put(List<PieceFile> pieces) throws IOException {
    put(pieces, false);
  }

  /** The same, where {@code frees} says that they replace a larger piece. */
  public void put(List<PieceFile> pieces, boolean frees) throws IOException {
    List<PieceName> names = pieces.stream().map(piece -> PieceName.of(piece.getRef())).toList();
    synchronized (this) {
      if (!Collections.disjoint(wiping, names)) {
        throw new Unavailable("Rows of this piece are being erased.");
      }
      arriving.addAll(names);
    }
    try {
      put(pieces, names, RESERVE_BYTES - (frees ? LENT_BYTES : 0));
    } finally {
      synchronized (this) {
        names.forEach(arriving::remove);
      }
    }
  }

  private void put(List<PieceFile> pieces, List<PieceName> names, long reserve) throws IOException {
    long bytes = pieces.stream().mapToLong(piece -> piece.getBytes().size()).sum();
    List<String> drafts = names.stream().map(_ -> writes.incrementAndGet() + UNFINISHED).toList();
    int renames = 0;
    try {
      writeDrafts(pieces, drafts, bytes, reserve);
      // Syncing after all the writes lets the file system cover them with one journal commit.
      for (String draft : drafts) {
        disk.sync(draft);
      }
      for (; renames < pieces.size(); renames++) {
        disk.rename(drafts.get(renames), names.get(renames).file());
      }
      disk.syncFolder();
    } catch (IOException | Damage e) {
      addAsDamaged(names.subList(0, renames));
      for (String draft : drafts) {
        disk.delete(draft);
      }
      throw e;
    }
    synchronized (this) {
      files.addAll(names);
      changes++;
      storedBytes += bytes;
    }
    for (PieceName name : names) {
      remap(name);
    }
  }

  /** For files that may not be durable. They don't count as held, and are swept like any. */
  private synchronized void addAsDamaged(List<PieceName> names) {
    files.addAll(names);
    damaged.addAll(names);
    changes++;
  }

  private void writeDrafts(List<PieceFile> pieces, List<String> drafts, long bytes, long reserve)
      throws IOException {
    long arriving = arrivingBytes.addAndGet(bytes);
    try {
      if (disk.freeBytes() - arriving < reserve) {
        throw new IOException("The disk is full.");
      }
      for (int i = 0; i < pieces.size(); i++) {
        verify(pieces.get(i).getRef(), pieces.get(i).getBytes());
        PieceName name = PieceName.of(pieces.get(i).getRef());
        disk.write(drafts.get(i), Seal.supply(name, Wipe.apply(pieces.get(i))));
      }
    } finally {
      arrivingBytes.addAndGet(-bytes);
    }
  }

  /** See {@link Disk#evict}. */
  public void evict(PieceName name) {
    disk.evict(name.file());
  }

  /** Throws {@link Damage} unless the bytes hold all that the entry stands for. */
  public static void verify(PieceRef ref, ByteString file) {
    if (!verify(PieceName.of(ref), file).within(ref)) {
      throw lacksRows(PieceName.of(ref));
    }
  }

  /** Returns the rows that a sound file lacks. */
  private static ErasedRows verify(PieceName name, ByteString file) {
    if (name.bundle()) {
      Bundle.verify(name, file);
      return ErasedRows.NONE;
    }
    Piece piece = Piece.over(name, file);
    piece.verify();
    return piece.erasedRows();
  }

  private static Damage lacksRows(PieceName name) {
    return new Damage(name, "rows have been erased from it");
  }

  /** Moves the file's readers, if it has any, to the sound copy that now has its name. */
  private void remap(PieceName name) {
    synchronized (this) {
      if (!opened.containsKey(name)) {
        repaired += damaged.remove(name) ? 1 : 0;
        changes++;
        return;
      }
    }
    Opened fresh = mapPiece(name);
    synchronized (this) {
      Opened old = opened.get(name);
      if (old == null) {
        lingering.add(fresh.view()::close);
      } else if (old.stored().erased().equals(fresh.stored().erased())
          && old.stored().shape().format() == fresh.stored().shape().format()) {
        old.stored().bytes().repoint(fresh.view());
        opened.put(name, new Opened(old.stored(), old.listed(), fresh.view()));
        lingering.add(old.view()::close);
      } else {
        opened.put(name, fresh);
        linger(old);
      }
      repaired += damaged.remove(name) ? 1 : 0;
      changes++;
    }
  }

  private void linger(Opened gone) {
    lingering.add(
        () -> {
          gone.stored().bytes().release();
          return gone.view().close();
        });
  }

  /** As its file has it. The same object until the file is deleted or wiped. */
  public Piece open(PieceName name) {
    Opened known = held(name);
    if (known != null) {
      return known.stored();
    }
    Opened fresh = mapPiece(name);
    boolean kept = false;
    try {
      synchronized (this) {
        Opened first = held(name);
        if (first != null) {
          return first.stored();
        }
        opened.put(name, fresh);
        changes++;
        kept = true;
        return fresh.stored();
      }
    } finally {
      if (!kept) {
        var _ = fresh.view().close();
      }
    }
  }

  /** As the catalog lists it. The same object for as long as that stays so. */
  public Piece open(PieceRef ref) {
    PieceName name = PieceName.of(ref);
    var _ = open(name);
    synchronized (this) {
      Opened known = held(name);
      if (known == null || !known.stored().erasedRows().within(ref)) {
        throw lacksRows(name);
      }
      Piece piece = known.listed().erasedRows().within(ref) ? known.listed() : known.stored();
      if (!piece.erasedRows().areThoseOf(ref)) {
        ErasedRows erased = ErasedRows.of(ref);
        piece = piece.without(erased, reporter(name, erased));
      }
      if (!piece.equals(known.listed())) {
        opened.put(name, new Opened(known.stored(), piece, known.view()));
        changes++;
      }
      return piece;
    }
  }

  private Opened mapPiece(PieceName name) {
    FileView view = view(name);
    try {
      Piece piece = Piece.open(new PieceBytes(name, view, _ -> {}));
      piece = piece.without(piece.erasedRows(), reporter(name, piece.erasedRows()));
      return new Opened(piece, piece, view);
    } catch (Damage e) {
      var _ = view.close();
      throw report(name, e);
    }
  }

  /** To a reader that doesn't know of all wiped rows, a sound file looks damaged. */
  private Consumer<Damage> reporter(PieceName name, ErasedRows known) {
    return damage -> {
      synchronized (this) {
        Opened now = opened.get(name);
        if (now != null && now.stored().erasedRows().within(known)) {
          var _ = report(name, damage);
        }
      }
    };
  }

  /** Those of these pieces whose sound copy here still has rows that they list as erased. */
  public List<PieceRef> unwiped(List<PieceRef> refs) {
    return refs.stream().filter(ref -> !ref.getErased().isEmpty() && isUnwiped(ref)).toList();
  }

  private boolean isUnwiped(PieceRef ref) {
    try {
      return holds(ref) && !open(ref).equals(open(PieceName.of(ref)));
    } catch (Damage _) {
      return false; // The copy that replaces it will be wiped.
    }
  }

  /**
   * Overwrites the rows that these pieces list as erased. Whoever still reads one gets {@link
   * Damage}. For one thread at a time, with {@link #finishWipes}.
   */
  public void wipe(List<PieceRef> refs) throws IOException {
    finishWipes();
    for (Iterator<PieceRef> next = refs.iterator(); next.hasNext(); ) {
      try {
        Map<PieceName, Wipe> batch = new TreeMap<>();
        for (long bytes = 0; bytes < WIPE_BYTES && next.hasNext(); ) {
          PieceRef ref = next.next();
          PieceName name = PieceName.of(ref);
          if (beginWipe(name) && isUnwiped(ref)) {
            Wipe wipe = new Wipe(open(name), open(ref));
            batch.put(name, wipe);
            bytes += wipe.bytes();
          }
        }
        wipe(batch);
      } finally {
        endWipes();
      }
    }
  }

  private synchronized void endWipes() {
    wiping.clear();
    wipes++;
  }

  private void wipe(Map<PieceName, Wipe> batch) throws IOException {
    Map<String, List<Disk.Patch>> pages = new TreeMap<>();
    for (var each : batch.entrySet()) {
      try {
        pages.put(each.getKey().file(), each.getValue().pages());
      } catch (Damage e) {
        throw report(each.getKey(), e);
      }
    }
    try {
      journal.begin(pages);
    } catch (IOException e) {
      disk.delete(PageJournal.FILE);
      throw e;
    }
    synchronized (this) {
      journaled = true;
      changes++;
      batch.forEach(
          (name, wipe) ->
              opened.computeIfPresent(
                  name, (_, old) -> new Opened(wipe.wanted(), wipe.wanted(), old.view())));
    }
    finish(pages);
  }

  private synchronized boolean beginWipe(PieceName name) {
    return !arriving.contains(name) && wiping.add(name);
  }

  /** Completes what a crash or a failing disk has cut short. */
  public void finishWipes() throws IOException {
    if (journaled) {
      Map<String, List<Disk.Patch>> pages = new TreeMap<>();
      try {
        for (var file : journal.read().entrySet()) {
          PieceName name = PieceName.ofFile(file.getKey()).orElseThrow();
          if (!beginWipe(name)) {
            throw new IOException(name.file() + " is being replaced.");
          }
          if (!isPast(name, file.getValue())) {
            pages.put(file.getKey(), file.getValue());
          }
        }
        finish(pages);
      } finally {
        endWipes();
      }
      // They may have been read while they were half wiped.
      damagedNames().stream()
          .filter(name -> pages.containsKey(name.file()))
          .forEach(this::readVerified);
    }
  }

  /** Whether a sound copy has replaced the file, which these pages would spoil or take back. */
  private boolean isPast(PieceName name, List<Disk.Patch> pages) {
    ByteString bytes;
    ErasedRows erased;
    try {
      bytes = disk.readFromDevice(name.file());
      erased = verify(name, bytes);
    } catch (IOException | Damage _) {
      return false;
    }
    try {
      return !erased.within(verify(name, Wipe.patch(bytes, pages)));
    } catch (Damage _) {
      return true;
    }
  }

  private void finish(Map<String, List<Disk.Patch>> pages) throws IOException {
    journal.finish(pages);
    List<PieceName> copied;
    synchronized (this) {
      journaled = false;
      copied =
          pages.keySet().stream()
              .flatMap(file -> PieceName.ofFile(file).stream())
              .filter(this::isOnHeap)
              .toList();
    }
    copied.forEach(this::remap);
  }

  private boolean isOnHeap(PieceName name) {
    Opened known = opened.get(name);
    return known != null && holds(name) && known.view().isCopy();
  }

  /** The wanted partitions' pieces in a bundle, verified. */
  public List<PieceFile> slices(PieceName bundle, IntPredicate wanted) {
    var _ = held(bundle);
    FileView view = view(bundle);
    var bytes = new PieceBytes(bundle, view, _ -> {});
    try {
      return Bundle.slices(
          bundle,
          bytes.size(),
          (at, length) -> {
            bytes.expect(at, length);
            return UnsafeByteOperations.unsafeWrap(bytes.ownCopy(at, length));
          },
          wanted);
    } catch (Damage e) {
      throw report(bundle, e);
    } finally {
      var _ = view.close();
    }
  }

  private FileView view(PieceName name) {
    try {
      return disk.view(name.file());
    } catch (IOException e) {
      throw report(name, new Damage(name, e.toString()));
    }
  }

  /** Null if the file is held but not yet opened. */
  private synchronized @Nullable Opened held(PieceName name) {
    if (!holds(name)) {
      throw new Damage(name, "this machine has no sound copy");
    }
    return opened.get(name);
  }

  /** Some sound pieces, committed or not, that hold this many records. None if there are fewer. */
  public List<Piece> sample(long records) {
    List<Piece> sample = new ArrayList<>();
    long missing = records;
    for (PieceName name : Iterables.filter(names(), name -> !name.bundle())) {
      try {
        Piece piece = open(name);
        if (piece.features() > 0) {
          sample.add(piece);
          missing -= piece.count() - piece.erased().cardinality();
        }
      } catch (Damage _) {
        // It has been reported, and another piece will do.
      }
      if (missing <= 0) {
        return sample;
      }
    }
    return List.of();
  }

  /**
   * The whole file, read from the device and verified, if this node has a sound copy. A copy that
   * failed before gets another chance, since a read error may pass and there may be no other copy.
   */
  public Optional<ByteString> readVerified(PieceName name) {
    return readVerified(name, _ -> true);
  }

  /** Verifies a file, and returns its size, or 0 if it was not sound. */
  public int scrub(PieceName name) {
    Optional<ByteString> bytes = readVerified(name);
    if (bytes.isEmpty() && isDamaged(name)) {
      rewriteFromMemory(name);
    }
    // It may have been put back from a backup, or have found no room at the start.
    bytes.ifPresent(sound -> OldPieces.sealIfOld(this, name, sound));
    return bytes.map(ByteString::size).orElse(0);
  }

  private synchronized boolean isDamaged(PieceName name) {
    return damaged.contains(name);
  }

  /** The page cache may have the last sound copy. */
  private void rewriteFromMemory(PieceName name) {
    try {
      put(List.of(verified(name, disk.read(name.file()))));
    } catch (IOException | Unavailable _) {
      // It stays damaged, and is fetched from another machine.
    }
  }

  /** A file as {@link #put} takes it. Throws {@link Damage} unless it is sound. */
  static PieceFile verified(PieceName name, ByteString file) {
    var ref = name.toRef().toBuilder().setErased(verify(name, file).encoded());
    return PieceFile.newBuilder().setRef(ref).setBytes(file).build();
  }

  /** Gives the files of release 0.5.0 their {@link Seal}. Best called before any is opened. */
  public void sealOldFiles() {
    OldPieces.sealAll(this, disk);
  }

  /** Takes over a file that somebody has put into the folder since the start, if there is one. */
  public void lookFor(PieceName name) {
    try {
      if (disk.has(name.file()) && addUnverified(name)) {
        var _ = scrub(name);
      }
    } catch (IOException _) {
      // It stays missing.
    }
  }

  private synchronized boolean addUnverified(PieceName name) {
    if (arriving.contains(name) || files.contains(name)) {
      return false;
    }
    addAsDamaged(List.of(name));
    return true;
  }

  /** Like {@link #readVerified(PieceName)}, if the copy has all rows that the entry stands for. */
  public Optional<ByteString> readVerified(PieceRef ref) {
    return readVerified(PieceName.of(ref), erased -> erased.within(ref));
  }

  private Optional<ByteString> readVerified(PieceName name, Predicate<ErasedRows> suits) {
    long wipesBefore;
    synchronized (this) {
      if (!files.contains(name) || leaving.contains(name)) {
        return Optional.empty();
      }
      wipesBefore = wipes;
    }
    try {
      ByteString bytes = disk.readFromDevice(name.file());
      ErasedRows erased = verify(name, bytes);
      if (!holds(name)) {
        // Whoever put it back may not have synced it.
        disk.sync(name.file());
        disk.syncFolder();
        remap(name);
      }
      if (!erased.rows().isEmpty()) {
        var _ = open(name); // So that it is known what the copy lacks.
      }
      return suits.test(erased) ? Optional.of(bytes) : Optional.empty();
    } catch (IOException e) {
      report(name, new Damage(name, e.toString()));
      return Optional.empty();
    } catch (Damage e) {
      synchronized (this) {
        // A file that is half wiped fails its checks.
        if (wiping.contains(name)) {
          return Optional.empty();
        }
        if (wipes == wipesBefore) {
          report(name, e);
          return Optional.empty();
        }
      }
      return readVerified(name, suits);
    }
  }

  /**
   * Deletes a piece if the condition holds. From the moment it is tested, the piece no longer
   * counts as held. Those who have it in memory can read it until {@link #release}.
   */
  public void deleteIf(PieceName name, BooleanSupplier condition) throws IOException {
    synchronized (this) {
      if (!condition.getAsBoolean()) {
        return;
      }
      leaving.add(name);
      changes++;
      Opened gone = opened.remove(name);
      if (gone != null) {
        linger(gone);
      }
    }
    try {
      disk.delete(name.file());
      synchronized (this) {
        files.remove(name);
        damaged.remove(name);
        changes++;
      }
    } finally {
      synchronized (this) {
        leaving.remove(name);
        changes++;
      }
    }
  }

  /** Whether some deleted file still takes up space. */
  public synchronized boolean lingers() {
    return !lingering.isEmpty();
  }

  /** Frees the space of deleted files. Whoever still reads one gets {@link Damage}. */
  public void release() {
    List<BooleanSupplier> gone;
    synchronized (this) {
      gone = new ArrayList<>(lingering);
      lingering.clear();
    }
    gone.removeIf(BooleanSupplier::getAsBoolean);
    synchronized (this) {
      lingering.addAll(gone);
    }
  }

  /** Keeps a power loss from bringing deleted files back. */
  public void syncNames() throws IOException {
    disk.syncFolder();
  }

  private synchronized Damage report(PieceName name, Damage damage) {
    if (holds(name)) {
      damaged.add(name);
      changes++;
      LOG.log(System.Logger.Level.WARNING, damage.getMessage());
    }
    return damage;
  }
}
