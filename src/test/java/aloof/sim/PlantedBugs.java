package aloof.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * Shows that the simulation catches bugs. Each is planted in a scratch copy of the production
 * sources, and seeds run until one fails: {@code PlantedBugs SEEDS THREADS [PART_OF_A_NAME]}.
 */
public final class PlantedBugs {
  /** Replaces text in a file under src/main/java/aloof, whatever its spacing. */
  private record Edit(String file, String from, String to) {}

  private record Bug(String name, Edit... edits) {}

  private static final List<Bug> BUGS =
      List.of(
          new Bug(
              "a reply counted twice: an old one is taken as new",
              new Edit("gateway/OpenCalls.java", "scheduler.randomLong() >>> 16", "0"),
              new Edit(
                  "solve/Exchange.java",
                  "|| reply.getAttempt() != attempt || reply.getSerial() != serial",
                  "")),
          new Bug(
              "a reply counted twice: a candidate that arrives again is a neighbor again",
              new Edit("solve/Judged.java", "keys.add(candidate.key())", "true")),
          new Bug(
              "a reply counted twice: a node's answer is merged with its stand-ins'",
              new Edit(
                  "solve/Shards.java",
                  "return List.of(reply);",
                  """
                  List<Reply> all = new ArrayList<>(List.of(reply));
                  parts.stream().map(p -> p.poll(patience)).filter(Objects::nonNull).forEach(all::add);
                  return all;
                  """),
              new Edit(
                  "solve/Shards.java", "group.records >= 0 && group.records != records", "false")),
          new Bug(
              "a commit without one bank",
              new Edit(
                  "consortium/RunDriver.java",
                  "return List.copyOf(lines.keySet());",
                  """
                  var linked = lines.keySet().stream().filter(b -> line(b).isLinked()).toList();
                  return linked.size() == lines.size() - 1 && lines.size() > 1
                      ? linked : List.copyOf(lines.keySet());
                  """),
              new Edit(
                  "consortium/CommitRules.java",
                  "require(own.size() == 1,",
                  "if (own.isEmpty()) { continue; } require(true,"),
              new Edit(
                  "consortium/CommitRules.java",
                  "certificates.size() == snapshot.getBanksCount()",
                  "true")),
          new Bug(
              "an acknowledgement before fsync: of the file",
              new Edit("store/PieceStore.java", "disk.sync(draft);", "")),
          new Bug(
              "an acknowledgement before fsync: of the folder",
              new Edit(
                  "store/PieceStore.java",
                  "disk.syncFolder(); } catch (IOException |",
                  "} catch (IOException |")),
          new Bug(
              "an old disk that answers",
              new Edit(
                  "bank/NodeHoldings.java",
                  "List<PieceRef> refs = view.pieces(partition, position);",
                  """
                  List<PieceRef> refs = new ArrayList<>(view.pieces(partition, position));
                  refs.removeAll(copies.missing(refs));
                  """)),
          new Bug(
              "a bound without its margin: for encoding",
              new Edit("index/Margins.java", "0.501 * Math.sqrt(features)", "0")),
          new Bug(
              "a bound without its margin: for float32 sums",
              new Edit("index/Margins.java", "(features + 8) * 0x1p-23", "0")),
          new Bug(
              "a bound without its margin: for float32 positions",
              new Edit("index/Margins.java", "0x1p-22 * norm + TINY", "0")),
          new Bug(
              "a bound without its margin: for the triangle bound",
              new Edit("solve/Suspect.java", "* (1 + 1e-12) + 1e-150", "")),
          new Bug(
              "a verdict that is told before it is saved",
              new Edit(
                  "solve/RunSolver.java",
                  "keeper.save(progress.getRound(), entered)",
                  "keeper.save(progress.getRound(), List.of())")));

  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private PlantedBugs() {}

  public static void main(String[] args) throws IOException {
    boolean allCaught = true;
    for (Bug bug : BUGS) {
      if (args.length < 3 || bug.name.contains(args[2])) {
        Optional<String> failure = firstFailure(plant(bug), args[0], args[1]);
        System.out.println(bug.name + "\n    " + failure.orElse("NOT CAUGHT"));
        allCaught &= failure.isPresent();
      }
    }
    System.exit(allCaught ? 0 : 1);
  }

  /** Returns a folder with the changed classes. */
  private static Path plant(Bug bug) throws IOException {
    Path folder = Files.createTempDirectory(Path.of("target"), "planted");
    List<String> javac = new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH));
    for (Edit edit : bug.edits) {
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
      if (!match.find()) {
        throw new IllegalStateException(original + " has changed, and lacks: " + edit.from);
      }
      Files.writeString(copy, match.replaceFirst(Matcher.quoteReplacement(edit.to)));
    }
    javac.addAll(List.of("-d", folder.toString()));
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, javac.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException("This no longer compiles: " + bug.name);
    }
    return folder;
  }

  private static Optional<String> firstFailure(Path planted, String seeds, String threads)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", planted + File.pathSeparator + CLASS_PATH));
    command.addAll(List.of(Sweep.class.getName(), "0", seeds, threads));
    Process sweep = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (var output = sweep.inputReader(UTF_8)) {
      return output.lines().filter(line -> line.startsWith(Sweep.FAILED)).findFirst();
    } finally {
      sweep.destroyForcibly();
    }
  }
}
