package aloof.ingest.sql;

import aloof.ingest.table.FileErrors;
import aloof.ingest.table.Listener;
import aloof.ingest.table.MappedFiles;
import aloof.proto.WatermarkNote.Hashes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sets of hashes that are too large for a watermark's note, one file each. A file is named
 * after its set's count and sum, so it is right whenever a note names it, whichever loads failed in
 * between. A lost or damaged one only makes rows look new.
 *
 * <p>A file is a hash table with linear probing: 8 bytes a slot, and zero for an empty one.
 */
final class HashFiles implements AutoCloseable {
  /** Two such lists and all ranges fit a note. */
  static final int MAX_LISTED = 2048;

  private static final ValueLayout.OfLong SLOT = ValueLayout.JAVA_LONG;

  private final Path folder;
  private final Listener listener;
  private final Arena arena = Arena.ofShared();
  private final List<Builder> builders = new ArrayList<>();
  private boolean writable;

  HashFiles(Path folder, boolean writable, Listener listener) {
    this.folder = folder;
    this.writable = writable;
    this.listener = listener;
  }

  private Path file(Hashes set) {
    return folder.resolve(set.getCount() + "-" + Long.toHexString(set.getSum()));
  }

  /** The set's members, or null if they are lost. */
  @Nullable LongPredicate members(Hashes set) {
    if (set.getListedCount() == set.getCount()) {
      return Set.copyOf(set.getListedList())::contains;
    }
    try (FileChannel file = FileChannel.open(file(set))) {
      MemorySegment table = file.map(FileChannel.MapMode.READ_ONLY, 0, bytes(set), arena);
      return hash -> table.getAtIndex(SLOT, slot(table, hash)) == (hash | 1);
    } catch (IOException _) {
      return null;
    }
  }

  private static long bytes(Hashes set) {
    return (set.getCount() * 4 / 3 + 1) * Long.BYTES;
  }

  /** Where the hash is, or else an empty slot. Its lowest bit is set, so that it is never zero. */
  private static long slot(MemorySegment table, long hash) {
    long slots = table.byteSize() / Long.BYTES;
    long at = (hash >>> 1) % slots;
    for (long tried = 0; tried < slots; tried++, at = (at + 1) % slots) {
      long held = table.getAtIndex(SLOT, at);
      if (held == 0 || held == (hash | 1)) {
        break;
      }
    }
    return at;
  }

  /** Deletes the files of all other sets. */
  void keepOnly(Stream<Hashes> sets) {
    if (!writable || !Files.isDirectory(folder)) {
      return;
    }
    Set<Path> kept = sets.map(this::file).collect(Collectors.toSet());
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(found -> !kept.contains(found)).toList()) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      giveUp(e);
    }
  }

  private void giveUp(IOException error) {
    if (writable) {
      listener.note(
          "Note: %s can't be written (%s), so the next load may take some rows again."
              .formatted(folder, FileErrors.reason(error)));
    }
    writable = false;
  }

  Builder builder() {
    builders.add(new Builder());
    return builders.getLast();
  }

  /** Collects one set, first in memory and then in a file, since its size is not known ahead. */
  final class Builder {
    private final ByteBuffer recent =
        ByteBuffer.allocate(MAX_LISTED * Long.BYTES).order(ByteOrder.nativeOrder());
    private @Nullable FileChannel earlier;
    private long count;
    private long sum;

    void add(long hash) {
      if (!recent.hasRemaining()) {
        spool();
      }
      recent.putLong(hash);
      count++;
      sum += hash;
    }

    long count() {
      return count;
    }

    private void spool() {
      try {
        if (writable && earlier == null) {
          earlier =
              FileChannel.open(
                  draft(),
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE);
        }
        for (recent.flip(); writable && earlier != null && recent.hasRemaining(); ) {
          earlier.write(recent);
        }
      } catch (IOException e) {
        giveUp(e);
      }
      recent.clear();
    }

    private Path draft() throws IOException {
      return Files.createTempFile(Files.createDirectories(folder), "draft", null);
    }

    /**
     * Lists the members in the set itself if that is allowed and they are few, or else files them.
     */
    Hashes finish(boolean mayList) {
      var set = Hashes.newBuilder().setCount(count).setSum(sum);
      if (mayList && count <= MAX_LISTED) {
        for (recent.flip(); recent.hasRemaining(); ) {
          set.addListed(recent.getLong());
        }
      } else {
        spool();
        try {
          if (writable && earlier != null) {
            store(set.build(), earlier);
          }
        } catch (IOException e) {
          giveUp(e);
        }
      }
      discard();
      return set.build();
    }

    private void store(Hashes set, FileChannel hashes) throws IOException {
      Path draft = draft();
      try (FileChannel file =
              FileChannel.open(draft, StandardOpenOption.READ, StandardOpenOption.WRITE);
          Arena mapping = Arena.ofConfined()) {
        MemorySegment table = MappedFiles.extend(file, bytes(set), mapping);
        MemorySegment all =
            hashes.map(FileChannel.MapMode.READ_ONLY, 0, count * Long.BYTES, mapping);
        for (long at = 0; at < count; at++) {
          long hash = all.getAtIndex(SLOT, at);
          table.setAtIndex(SLOT, slot(table, hash), hash | 1);
        }
      }
      Files.move(draft, file(set), StandardCopyOption.ATOMIC_MOVE);
    }

    private void discard() {
      try {
        if (earlier != null) {
          earlier.close();
        }
      } catch (IOException e) {
        giveUp(e);
      }
    }
  }

  @Override
  public void close() {
    builders.forEach(Builder::discard);
    arena.close();
  }
}
