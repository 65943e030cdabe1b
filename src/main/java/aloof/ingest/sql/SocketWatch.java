package aloof.ingest.sql;

import aloof.model.Unavailable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Sees whether a driver really uses TLS, from the JDK's own events. JDBC has no way to ask, and a
 * server behind a connection pool would answer for the pool's connection (journal/jdbc-tls.md).
 */
final class SocketWatch implements AutoCloseable {
  private static final String WRITE = "jdk.SocketWrite";
  private static final String HANDSHAKE = "jdk.TLSHandshake";

  private final Recording recording = new Recording();

  SocketWatch() {
    recording.enable(WRITE).withoutThreshold().withoutStackTrace();
    recording.enable(HANDSHAKE).withoutStackTrace();
    recording.start();
  }

  /** Ends the watch. An embedded database writes to no socket, and so passes. */
  boolean sawPlainText() {
    recording.stop();
    try {
      Path file = Files.createTempFile("aloof-", ".jfr");
      try {
        recording.dump(file);
        Set<String> seen =
            RecordingFile.readAllEvents(file).stream()
                .filter(event -> !isOwn(event))
                .map(event -> event.getEventType().getName())
                .collect(Collectors.toSet());
        return seen.contains(WRITE) && !seen.contains(HANDSHAKE);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new Unavailable("Checking the database's TLS needs a temporary folder: " + e, e);
    }
  }

  /** The loader talks to its bank meanwhile. */
  private static boolean isOwn(RecordedEvent event) {
    var thread = event.getThread();
    return thread != null && String.valueOf(thread.getJavaName()).startsWith("socket-");
  }

  @Override
  public void close() {
    recording.close();
  }
}
