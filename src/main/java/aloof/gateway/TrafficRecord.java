package aloof.gateway;

import aloof.proto.Crossing;
import aloof.proto.Points;
import com.google.common.collect.Lists;
import com.google.common.io.CountingInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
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

/**
 * Appends every message that a gateway sends to or receives from another site to a file. Other
 * banks' candidates are left out: they may be held only in memory, and only for their run.
 */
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
      (crossing.hasReceived() ? withoutCandidates(crossing) : crossing).writeDelimitedTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Goes by types, so that it holds for any message: it drops all {@link Points}, and the salts,
   * which would tie a node's notes to a candidate.
   */
  private static Message withoutCandidates(Message message) {

    Message.Builder kept = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (isPoints(field) || field.getName().equals("salts")) {

                return;
              }
              if (value instanceof List<?> list) {
                kept.setField(field, Lists.transform(list, TrafficRecord::filtered));
              } else {
                kept.setField(field, filtered(value));
              }
            });
    return kept.build();
  }

  private static Object filtered(Object value) {
    return value instanceof Message inner ? withoutCandidates(inner) : value;
  }

  private static boolean isPoints(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().equals(Points.getDescriptor());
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
