package aloof.web.audit;

import aloof.proto.StoredAccess;
import aloof.proto.StoredAccesses;
import aloof.raft.FileSync;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A machine's views that the access log does not hold yet, one file each. */
record ViewSpool(Path folder) {
  private static final int BATCH = 1000;
  private static final String READY = ".view";

  /** Returns once the entry would outlast a power cut. */
  void add(StoredAccess entry) throws IOException {
    FileSync.replace(folder.resolve(Long.toHexString(entry.getKey()) + READY), entry.toByteArray());
  }

  /** Deletes each file once the log has taken it. The log keeps a repeated entry once. */
  void moveTo(Consumer<StoredAccesses> log) throws IOException {
    if (!Files.isDirectory(folder)) {
      return;
    }
    List<Path> files =
        MoreFiles.listFiles(folder).stream()
            .filter(file -> file.toString().endsWith(READY))
            .toList();
    for (List<Path> batch : Lists.partition(files, BATCH)) {
      List<StoredAccess> entries = new ArrayList<>();
      for (Path file : batch) {
        read(file).ifPresent(entries::add);
      }
      entries.sort(Comparator.comparingLong(StoredAccess::getMillis));
      log.accept(StoredAccesses.newBuilder().addAllEntries(entries).build());
      for (Path file : batch) {
        Files.deleteIfExists(file);
      }
    }
  }

  private static Optional<StoredAccess> read(Path file) throws IOException {
    try {
      return Optional.of(StoredAccess.parseFrom(Files.readAllBytes(file)))
          .filter(entry -> entry.getRun() != 0);
    } catch (InvalidProtocolBufferException e) {
      System.getLogger("aloof.web").log(Level.WARNING, "A view is lost: " + file + " is damaged.");
      return Optional.empty();
    }
  }
}
