package aloof.cli.common;

import java.util.Stack;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Takes an option's value even if it looks like an option, as a pseudonym that begins with -h. */
public final class VerbatimWord implements IParameterConsumer {
  @Override
  public void consumeParameters(Stack<String> words, ArgSpec option, CommandSpec command) {
    if (words.isEmpty()) {
      throw new ParameterException(command.commandLine(), option.paramLabel() + " is missing.");
    }
    option.setValue(words.pop());
  }
}
