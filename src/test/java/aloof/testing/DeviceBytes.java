package aloof.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Tells reads of a device from those of the page cache. */
public final class DeviceBytes {
  private DeviceBytes() {}

  /** How many this thread has read so far. */
  public static long read() throws IOException {
    Path counts = Path.of("/proc/thread-self/io");
    assumeTrue(Files.isReadable(counts), "The system counts no reads.");
    var fields = new Properties();
    fields.load(new StringReader(Files.readString(counts)));
    return Long.parseLong(fields.getProperty("read_bytes"));
  }
}
