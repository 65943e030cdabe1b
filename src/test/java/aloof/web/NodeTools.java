package aloof.web;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import aloof.testing.Aloof;
import aloof.testing.Result;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The npm packages that check the pages. */
public final class NodeTools {
  private static final Path FOLDER = Path.of("src", "test", "page").toAbsolutePath();

  private NodeTools() {}

  /** Their folder, after installing them if the lock file is newer than what is there. */
  public static synchronized Path folder() throws IOException {
    // Tests in other JVMs may be here too.
    try (var file =
            FileChannel.open(
                Files.createDirectories(Path.of("target")).resolve("npm.lock"), CREATE, WRITE);
        var _ = file.lock()) {
      long installed = FOLDER.resolve("node_modules/.package-lock.json").toFile().lastModified();
      if (installed < Files.getLastModifiedTime(FOLDER.resolve("package-lock.json")).toMillis()) {
        npm("ci").ok();
      }
    }
    return FOLDER;
  }

  static Result npm(String... arguments) {
    return Aloof.start(
            new ProcessBuilder(Lists.asList("npm", arguments)).directory(FOLDER.toFile()))
        .join();
  }
}
