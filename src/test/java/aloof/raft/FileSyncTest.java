package aloof.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.testing.Syncs;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSyncTest {
  @TempDir Path dir;

  @Test
  void syncsNewFoldersThenTheBytesThenTheName() throws IOException {
    Path file = dir.resolve("a/b/file");
    List<Path> synced = Syncs.during(() -> FileSync.replace(file, new byte[] {7}));
    Path draft = synced.get(2);
    assertEquals(List.of(dir, dir.resolve("a"), draft, file.getParent()), synced);
    assertEquals(file.getParent(), draft.getParent());
    assertEquals(List.of(file), MoreFiles.listFiles(dir.resolve("a/b")));
  }

  @Test
  void aFailedWriteLeavesOnlyTheOldFile() throws IOException {
    Path file = Files.writeString(dir.resolve("file"), "old");
    assertThrows(
        IOException.class,
        () ->
            FileSync.replace(
                file,
                out -> {
                  out.write(7);
                  throw new IOException("No space left on device");
                }));
    assertEquals("old", Files.readString(file));
    assertEquals(List.of(file), MoreFiles.listFiles(dir));
  }
}
