package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import aloof.model.Refusal;
import aloof.storage.piece.FileDisk;
import aloof.testing.DeviceBytes;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
  @Test
  void aFileIsCheckedOnItsDeviceThoughItIsCached(@TempDir Path dir) throws IOException {
    byte[] bytes = new byte[100_000];
    ByteString digest = ByteString.copyFrom(Hashing.sha256().hashBytes(bytes).asBytes());
    String name = BackupFolder.fileName(digest);
    var folder = new BackupFolder(dir);
    assertThrows(Refusal.class, () -> folder.file(digest));

    var disk = new FileDisk(dir.resolve(BackupFolder.STATE));
    disk.write(name, ByteString.copyFrom(bytes));
    disk.sync(name);
    disk.evict(name);
    long uncached = DeviceBytes.read();
    ByteString written = disk.read(name);
    long cached = DeviceBytes.read();
    assumeTrue(cached - uncached >= bytes.length, "The folder is on no device.");
    assertEquals(written, folder.file(digest));
    assertTrue(DeviceBytes.read() - cached >= bytes.length);
  }
}
