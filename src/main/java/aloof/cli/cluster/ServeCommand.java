package aloof.cli.cluster;

import aloof.server.CoordinatorProcess;
import aloof.server.NodeProcess;
import aloof.server.process.Logs;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one server in the foreground. Any signal may stop it: nothing needs a clean shutdown. */
abstract class ServeCommand implements Callable<Integer> {
  @Command(name = "node", description = "Runs one of a bank's nodes from its config file.")
  static final class Node extends ServeCommand {
    @Override
    void start() {
      NodeProcess.start(config, data);
    }
  }

  @Command(name = "coordinator", description = "Runs a coordinator from its config file.")
  static final class Coordinator extends ServeCommand {
    @Override
    void start() {
      CoordinatorProcess.start(config, data);
    }
  }

  @Parameters(paramLabel = "CONFIG", description = "The process's config file.")
  Path config = Path.of("");

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "The data folder, in place of the one in the config.")
  @Nullable Path data;

  abstract void start();

  @Override
  public Integer call() throws InterruptedException {
    Logs.configure();
    start();
    System.getLogger("aloof.server").log(System.Logger.Level.INFO, "Started from " + config);
    Thread.currentThread().join();
    return 0;
  }
}
