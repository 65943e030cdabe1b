package aloof.cli.store;

import aloof.cli.common.ClusterOption;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to one bank's storage with that bank's key. */
abstract class BankCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--bank", required = true, paramLabel = "NAME", description = "The bank.")
  String bank = "";

  abstract void call(BankClient client);

  BankClient client(ClusterFolder folder) {
    return folder.client(bank);
  }

  /** Refuses bad options before any connection is made. */
  void check() {}

  @Override
  public Integer call() {
    check();
    try (ClusterFolder folder = cluster.open()) {
      call(client(folder));
    }
    return 0;
  }
}
