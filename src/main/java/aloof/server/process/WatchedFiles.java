package aloof.server.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Notices when small files change. It compares their bytes, since copying may keep their times. */
public final class WatchedFiles {
  private final List<Path> files;
  private List<String> last;

  public WatchedFiles(Path... files) {
    this.files = List.of(files);
    last = read();
  }

  /** Whether any differs from when it was last asked. */
  public boolean changed() {
    List<String> before = last;
    last = read();
    return !last.equals(before);
  }

  private List<String> read() {
    return files.stream()
        .map(
            file -> {
              try {
                return Files.readString(file, StandardCharsets.ISO_8859_1);
              } catch (IOException e) {
                return "";
              }
            })
        .toList();
  }
}
