package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import aloof.ingest.table.FileErrors;
import aloof.ingest.table.Listener;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** A load's random key, in a locked file named after the load's fingerprint. */
final class KeptKey implements LoadKeys.Key {
  private static final int UUID_CHARS = 36;

  private final Path file;
  private final FileChannel channel;
  private String value = "";
  private boolean leftover;

  private KeptKey(Path file) throws IOException {
    this.file = file;
    channel = FileChannel.open(file, CREATE, READ, WRITE);
  }

  static LoadKeys.Key take(Path folder, String fingerprint, Listener listener) {
    try {
      Files.createDirectories(folder);
      var key =
          new KeptKey(folder.resolve(Hashing.sha256().hashString(fingerprint, UTF_8) + ".key"));
      if (key.channel.tryLock() != null) {
        key.value = new String(Channels.newInputStream(key.channel).readAllBytes(), UTF_8);
        key.leftover = key.value.length() == UUID_CHARS;
        if (!key.leftover) {
          key.draw();
        }
        return key;
      }
      // The same command is running now. Each of the two is then a load of its own.
      key.close();
    } catch (IOException e) {
      listener.note(
          "Note: this load can't resume if it dies, since %s can't be written (%s)."
              .formatted(folder, FileErrors.reason(e)));
    }
    return LoadKeys.random().take(fingerprint);
  }

  private void draw() throws IOException {
    value = UUID.randomUUID().toString();
    channel.truncate(0).write(ByteBuffer.wrap(value.getBytes(UTF_8)), 0);
  }

  @Override
  public String value() {
    return value;
  }

  @Override
  public boolean isNew() {
    return !leftover;
  }

  @Override
  public boolean renew() {
    if (!leftover) {
      return false;
    }
    leftover = false;
    try {
      draw();
      return true;
    } catch (IOException e) {
      throw FileErrors.unwritable(file, e);
    }
  }

  @Override
  public void forget() {
    try {
      // Emptied first, for a twin command that has the file open and locks it next.
      channel.truncate(0);
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
