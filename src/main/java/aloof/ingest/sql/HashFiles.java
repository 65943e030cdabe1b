package aloof.ingest.sql;

import aloof.ingest.table.FileErrors;
import aloof.ingest.table.MappedFiles;
import aloof.proto.WatermarkNote.Hashes;
import aloof.raft.FileSync;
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
import org.jspecify.annotations.Nullable;

/**
 * The sets of hashes that are too large for a watermark's note, each a file with a {@link
 * HashTable}. A file is named after its set's count and sum, so it is right whenever a note names
 * it, whichever loads failed in between.
 */
final class HashFiles implements AutoCloseable {
  /** Two such lists and all ranges fit a note. */
  static final int MAX_LISTED = 2048;

  private final Path folder;
  private final boolean writable;
  private final Arena arena = Arena.ofShared();
  private final List<Builder> builders = new ArrayList<>();

  HashFiles(Path folder, boolean writable) {
    this.folder = folder;
    this.writable = writable;
  }

  static boolean isListed(Hashes set) {
    return set.getListedCount() == set.getCount();
  }

  static String name(Hashes set) {
    return set.getCount() + "-" + Long.toHexString(set.getSum());
  }

  /**
   * @param legacy whether a release before 0.4.0 made the set, and so merged equal hashes
   */
  TakenRows taken(Hashes set, boolean legacy) {
    HashTable table = isListed(set) ? HashTable.of(set.getListedList()) : read(set, legacy);
    if (table == null) {
      return TakenRows.lost(set, folder.resolve(name(set)) + " is missing or damaged");
    }
    return legacy ? TakenRows.legacy(table, set) : TakenRows.counted(table);
  }

  private @Nullable HashTable read(Hashes set, boolean legacy) {
    try (FileChannel file = FileChannel.open(folder.resolve(name(set)))) {
      var table =
          new HashTable(
              file.map(FileChannel.MapMode.READ_ONLY, 0, HashTable.bytes(set.getCount()), arena));
      return table.holds(set, legacy) ? table : null;
    } catch (IOException _) {
      return null;
    }
  }

  Builder builder() {
    builders.add(new Builder());
    return builders.getLast();
  }

  /** Collects one set, first in memory and then in a file, since its size is not known ahead. */
  final class Builder {
    private final ByteBuffer recent =
        ByteBuffer.allocate(MAX_LISTED * Long.BYTES).order(ByteOrder.nativeOrder());
    private final Tally tally = new Tally();
    private @Nullable FileChannel earlier;

    void add(long hash) {
      if (!recent.hasRemaining()) {
        spool();
      }
      recent.putLong(hash);
      tally.add(hash);
    }

    long count() {
      return tally.count();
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
        for (recent.flip(); earlier != null && recent.hasRemaining(); ) {
          earlier.write(recent);
        }
      } catch (IOException e) {
        throw FileErrors.unwritable(folder, e);
      }
      recent.clear();
    }

    private Path draft() throws IOException {
      FileSync.createFolders(folder);
      return Files.createTempFile(folder, "draft", null);
    }

    /**
     * Lists the members in the set itself if that is allowed and they are few, or else files them
     * durably.
     */
    Hashes finish(boolean mayList) {
      Hashes.Builder set = tally.toSet().toBuilder();
      if (mayList && count() <= MAX_LISTED) {
        for (recent.flip(); recent.hasRemaining(); ) {
          set.addListed(recent.getLong());
        }
      } else {
        spool();
        try {
          if (earlier != null) {
            store(set.build(), earlier);
          }
        } catch (IOException e) {
          throw FileErrors.unwritable(folder, e);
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
        var table = new HashTable(MappedFiles.extend(file, HashTable.bytes(count()), mapping));
        MemorySegment all =
            hashes.map(FileChannel.MapMode.READ_ONLY, 0, count() * Long.BYTES, mapping);
        for (long at = 0; at < count(); at++) {
          table.add(all.getAtIndex(ValueLayout.JAVA_LONG, at));
        }
        table.memory().force();
        file.force(true);
      }
      Files.move(draft, folder.resolve(name(set)), StandardCopyOption.ATOMIC_MOVE);
      FileSync.sync(folder);
    }

    private void discard() {
      try {
        if (earlier != null) {
          earlier.close();
        }
      } catch (IOException e) {
        throw FileErrors.unwritable(folder, e);
      }
    }
  }

  @Override
  public void close() {
    builders.forEach(Builder::discard);
    arena.close();
  }
}
