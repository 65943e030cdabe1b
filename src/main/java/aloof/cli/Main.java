package aloof.cli;

import aloof.cli.bench.BenchCommands;
import aloof.cli.cluster.ClusterCommands;
import aloof.cli.common.ExitCodes;
import aloof.cli.load.IngestCommands;
import aloof.cli.privacy.WebCommands;
import aloof.cli.run.RunCommands;
import aloof.cli.store.StoreCommands;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.UsageMessageSpec;

/** The {@code aloof} command. */
@Command(
    name = "aloof",
    mixinStandardHelpOptions = true,
    versionProvider = Version.class,
    scope = CommandLine.ScopeType.INHERIT,
    description = "Finds the most isolated records over banks that may not pool their data.")
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    // Names and numbers that are read back must not depend on the shell's language.
    Locale.setDefault(Locale.ROOT);
    int code = execute(args);
    // System.out throws nothing when a write fails.
    if (System.out.checkError()) {
      System.err.println("The output is cut short: its disk is full, or its reader has gone.");
      code = code == 0 ? ExitCodes.FAILED : code;
    }
    System.exit(code);
  }

  static int execute(String... args) {
    // The JVM puts this in place of bytes that it can't decode, and a query would match other rows.
    if (Stream.of(args).anyMatch(word -> word.indexOf('\ufffd') >= 0)) {
      System.err.println(
          "An argument is not text in this locale's encoding. Set LC_ALL to the locale that it was written in.");
      return ExitCodes.BAD_INPUT;
    }
    CommandLine line = new CommandLine(new Main());
    List<Class<?>> commands =
        Stream.of(
                ClusterCommands.ALL,
                StoreCommands.ALL,
                RunCommands.ALL,
                IngestCommands.ALL,
                WebCommands.ALL,
                BenchCommands.ALL)
            .flatMap(List::stream)
            .toList();
    // Describing every command to picocli would take longer than many of them run.
    List<Class<?>> named =
        commands.stream()
            .filter(
                type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    (named.isEmpty() ? commands : named).forEach(line::addSubcommand);
    // An id or a key may begin with @, and must not be taken for a file of arguments.
    line.setExpandAtFiles(false);
    line.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
    line.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, new CommandGroups());
    line.setExecutionExceptionHandler(
        (error, command, _) -> {
          if (Throwables.getRootCause(error) instanceof OutOfMemoryError) {
            return outOfMemory();
          }
          if (error instanceof UncheckedIOException files) {
            command.getErr().println(files.getMessage() + " (" + files.getCause() + ").");
            return ExitCodes.FAILED;
          }
          if (!(error instanceof Refusal || error instanceof Unavailable)) {
            throw error;
          }
          command.getErr().println(error.getMessage());
          return error instanceof Refusal ? ExitCodes.BAD_INPUT : ExitCodes.FAILED;
        });
    try {
      return line.execute(args);
    } catch (OutOfMemoryError _) {
      return outOfMemory();
    }
  }

  private static int outOfMemory() {
    System.err.println("Out of memory. Allow more with, say, ALOOF_JAVA_OPTS=-Xmx3g.");
    return ExitCodes.FAILED;
  }
}
