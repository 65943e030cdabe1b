package aloof.server.local;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts commands of this same build, through the launcher that lies beside its jar. */
public final class Launcher {
  private Launcher() {}

  /** The folder of the running jar, or of the classes from which it was made. */
  public static Path home() {
    try {
      return Path.of(Launcher.class.getProtectionDomain().getCodeSource().getLocation().toURI())
          .resolveSibling("");
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  public static ProcessBuilder command(List<String> arguments) {
    List<String> line = new ArrayList<>(List.of("bash", home().resolve("aloof").toString()));
    line.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(line);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }
}
