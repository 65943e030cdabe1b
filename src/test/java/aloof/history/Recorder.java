package aloof.history;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a history, one JSON line an event, and keeps its clock. Thread-safe. */
final class Recorder implements AutoCloseable {
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final BufferedWriter out;

  Recorder(Path file) throws IOException {
    out = Files.newBufferedWriter(file);
  }

  /** Close to the wall clock, so that events can be found in logs, but never set back. */
  long now() {
    return startMillis + (System.nanoTime() - startNanos) / 1_000_000;
  }

  synchronized void add(Event event) {
    try {
      out.write(History.JSON.writeValueAsString(event));
      out.newLine();
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void note(String kind, String detail) {
    add(new Event.Note(now(), kind, detail));
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
