package aloof.sim;

import aloof.testing.Jvm;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** The product with a few edits, compiled from a scratch copy so that it needs no switches. */
public record Variant(String name, List<Edit> edits) {
  /**
   * Replaces text that occurs once in a file under src/main/java/aloof, whatever its line breaks.
   */
  public record Edit(String file, String from, String to) {}

  public Variant(String name, Edit... edits) {
    this(name, List.of(edits));
  }

  /** A {@link Sweep} of this variant, in another JVM with this one's flags. */
  ProcessBuilder sweep(String... arguments) throws IOException {
    String classPath =
        edits.isEmpty()
            ? Jvm.CLASS_PATH
            : compile(Files.createTempDirectory(Path.of("target"), "variant"))
                + File.pathSeparator
                + Jvm.CLASS_PATH;
    return Jvm.command(classPath, Sweep.class, arguments);
  }

  /** Fills an empty folder with the changed classes, and returns it. */
  public Path compile(Path folder) throws IOException {
    List<String> javac =
        new ArrayList<>(List.of("-proc:none", "-cp", Jvm.CLASS_PATH, "-d", folder.toString()));
    for (Edit edit : edits) {
      Path original = Path.of("src/main/java/aloof", edit.file);
      Path copy = folder.resolve(original.getFileName());
      if (!Files.exists(copy)) {
        javac.add(Files.copy(original, copy).toString());
      }
      String anySpacing =
          Arrays.stream(edit.from.split(" "))
              .map(Pattern::quote)
              .collect(Collectors.joining("\\s*"));
      Matcher match = Pattern.compile(anySpacing).matcher(Files.readString(copy));
      long places = match.results().count();
      if (places != 1) {
        throw new IllegalStateException(
            "%s has this in %s places, not in one: %s".formatted(original, places, edit.from));
      }
      Files.writeString(copy, match.replaceFirst(Matcher.quoteReplacement(edit.to)));
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, javac.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException("This no longer compiles: " + name);
    }
    return folder;
  }
}
