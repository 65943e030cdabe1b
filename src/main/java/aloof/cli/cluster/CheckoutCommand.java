package aloof.cli.cluster;

import aloof.model.Refusal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Help for the commands that the launcher itself carries out in a checkout. */
abstract class CheckoutCommand implements Runnable {
  @Command(name = "test", description = "Runs the format check, the static checks and the tests.")
  static final class Test extends CheckoutCommand {
    @Option(names = "--long", description = "Also runs the long tests.")
    boolean longTests;
  }

  @Command(name = "release", description = "Packs an archive that runs without the sources.")
  static final class Release extends CheckoutCommand {}

  @Override
  public void run() {
    throw new Refusal("This command needs a checkout of the sources.");
  }
}
