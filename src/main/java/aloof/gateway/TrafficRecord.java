package aloof.gateway;

import aloof.proto.Crossing;
import com.google.common.io.CountingInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Appends every message that a gateway sends to or receives from another site to a file. */
public final class TrafficRecord implements Consumer<Crossing> {
  private final Path file;

  public TrafficRecord(Path file) {
    this.file = file;
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      if (Files.exists(file)) {
        // A crash can leave half a message, which would hide all that follow it.
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(forEach(file, _ -> {}));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void accept(Crossing crossing) {
    // Opened each time, so that the file can be moved away while the gateway runs.
    try (var out =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      crossing.writeDelimitedTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<Crossing> read(Path file) throws IOException {
    List<Crossing> crossings = new ArrayList<>();
    forEach(file, crossings::add);
    return crossings;
  }

  /** Visits the whole messages in a file, and returns how many bytes they take. */
  public static long forEach(Path file, Consumer<Crossing> visitor) throws IOException {
    long whole = 0;
    try (var in = new CountingInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      try {
        for (Crossing next; (next = Crossing.parseDelimitedFrom(in)) != null; ) {
          whole = in.getCount();
          visitor.accept(next);
        }
      } catch (InvalidProtocolBufferException e) {
        if (in.read() >= 0) {
          throw new IOException(file + " is damaged after byte " + whole, e);
        }
      }
    }
    return whole;
  }
}
