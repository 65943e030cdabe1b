package aloof.cli.run;

import aloof.cli.common.ClusterOption;
import aloof.gateway.ConsortiumClient;
import aloof.server.setup.ClusterFolder;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that talks to the coordinators with the operator's key. */
abstract class OperatorCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  /** Returns the exit code. */
  abstract int call(ConsortiumClient client);

  /** Refuses bad options before any connection is made. */
  void check() {}

  @Override
  public Integer call() {
    check();
    try (ClusterFolder folder = cluster.open()) {
      return call(folder.consortium().withNotices(System.err::println));
    }
  }
}
