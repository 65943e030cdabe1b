package aloof.solve.proof;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.store.Shelf;
import aloof.proto.ProofPart;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's proofs on one node. They are on the heap only while they are in use or unsaved.
 * Safe for many threads.
 */
final class ProofFile {
  /** Long enough for a night's next list. */
  private static final Duration RESIDENCE = Duration.ofMinutes(2);

  private final String name;
  private final @Nullable Shelf shelf;
  private final Scheduler scheduler;
  private final Queue<Part> added = new ConcurrentLinkedQueue<>();

  /** Guards what follows. */
  private final SerialQueue turns;

  private @Nullable ProofTable table;

  /** The file, while others may be fetching it. */
  private @Nullable ByteString bytes;

  /**
   * How many times runs have changed it, here and on the nodes that it came from. -1 until read.
   */
  private long version = -1;

  private boolean changed;
  private long usedAt;

  ProofFile(String name, @Nullable Shelf shelf, Scheduler scheduler) {
    this.name = name;
    this.shelf = shelf;
    this.scheduler = scheduler;
    turns = new SerialQueue(scheduler);
  }

  /** Never blocks. */
  void add(Part part) {
    added.add(part);
  }

  /** Returns the table after a run's change, which may be none. */
  @SuppressWarnings("ReferenceEquality")
  ProofTable update(UnaryOperator<ProofTable> change) {
    return turns.take(
        () -> {
          ProofTable before = table();
          ProofTable after = change.apply(before);
          changed |= after != before && before.size() + after.size() > 0;
          table = after;
          return after;
        });
  }

  /** Makes a change that every holder makes by itself, and writes it now. */
  ProofTable rewrite(UnaryOperator<ProofTable> change) {
    return turns.take(
        () -> {
          ProofTable before = table();
          ProofTable after = change.apply(before);
          if (!after.equals(before) && before.size() > 0) {
            Objects.requireNonNull(shelf).shrink(name, encode(after, version));
            bytes = null;
          }
          table = after;
          return after;
        });
  }

  private ProofTable table() {
    usedAt = scheduler.nanos();
    ProofTable known = table;
    if (known == null) {
      version = 0;
      known = stored().map(this::parse).orElse(ProofTable.EMPTY);
    }
    List<Part> more = Stream.generate(added::poll).takeWhile(Objects::nonNull).toList();
    changed |= !more.isEmpty();
    table = more.isEmpty() ? known : known.with(List.of(), more);
    return table;
  }

  private Optional<ByteString> stored() {
    return shelf == null ? Optional.empty() : shelf.read(name);
  }

  private ProofTable parse(ByteString file) {
    ArrayReader in = new ArrayReader(file);
    version = in.longs()[0];
    return ProofTable.read(in);
  }

  private static ByteString encode(ProofTable table, long number) {
    return table.write(new ArrayWriter().longs(new long[] {number})).bytes();
  }

  /** A file's bytes after a change that keeps its version. */
  static ByteString edited(ByteString file, UnaryOperator<ProofTable> change) {
    ArrayReader in = new ArrayReader(file);
    long number = in.longs()[0];
    return encode(change.apply(ProofTable.read(in)), number);
  }

  private void store(ByteString file, long number) {
    Objects.requireNonNull(shelf).replace(name, file);
    bytes = null;
    version = number;
  }

  long version() {
    return turns.take(
        () -> {
          if (version < 0) {
            var _ = table();
          }
          return version;
        });
  }

  /** Writes what runs have changed, and says whether there was any. */
  boolean save() {
    return turns.take(
        () -> {
          if (changed || !added.isEmpty()) {
            ProofTable latest = table();
            store(encode(latest, version + 1), version + 1);
            changed = false;
            return true;
          }
          if (scheduler.nanos() - usedAt > RESIDENCE.toNanos()) {
            table = null;
            bytes = null;
          }
          return false;
        });
  }

  /** Some of the saved file. */
  ProofPart.Builder read(int offset, int most) {
    return turns.take(
        () -> {
          usedAt = scheduler.nanos();
          ByteString file = bytes != null ? bytes : stored().orElse(ByteString.EMPTY);
          int from = Math.min(offset, file.size());
          int to = from + Math.min(most, file.size() - from);
          bytes = to < file.size() ? file : null;
          return ProofPart.newBuilder()
              .setVersion(version)
              .setSize(file.size())
              .setChecksum(Hashing.crc32c().hashBytes(file.asReadOnlyByteBuffer()).asInt())
              .setBytes(file.substring(from, to));
        });
  }

  /** Takes another node's copy, through a filter, if it is newer, and says whether it was. */
  boolean replace(ByteString file, long number, UnaryOperator<ByteString> filter) {
    return turns.take(
        () -> {
          if (number <= version) {
            return false;
          }
          store(filter.apply(file), number);
          table = null;
          changed = false;
          return true;
        });
  }

  void delete() {
    var _ =
        turns.take(
            () -> {
              Objects.requireNonNull(shelf).delete(name);
              table = null;
              bytes = null;
              version = 0;
              return name;
            });
  }
}
