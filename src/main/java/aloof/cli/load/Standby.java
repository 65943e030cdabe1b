package aloof.cli.load;

import aloof.ingest.LoadRehearsal;
import aloof.rpc.Network;
import aloof.server.setup.ClusterFolder;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.BankClient;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A loader's wait for its files. It spends the time on what would be most of a day's load on one
 * core: loading classes, compiling and shaking hands. It begins no load, and needs no answer.
 */
record Standby(ClusterFolder folder, String bank, Path marker) {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration MARKER_POLL = Duration.ofMillis(10);
  private static final int POLLS_A_LOOK = 6000;

  /** Well within a load's patience with members that are gone. */
  private static final Duration USUAL_LOAD = Duration.ofSeconds(12);

  private static final Duration PING_TIMEOUT = Duration.ofMinutes(1);

  /** The code that sends a load runs once for each TLS record, and is compiled after 2,000 uses. */
  private static final int PINGS = 2500;

  /** Runs {@code whenReady} once the core is free again, unless the files were there at once. */
  void await(Runnable whenReady) {
    Network network = folder.bank(bank);
    if (isDue()) {
      return;
    }
    List<String> members = folder.followGateways(bank).get();
    greet(network, members, members.size());
    // In a large bank, a connection from each loader to each machine would only burden them.
    BankClient client = folder.client(bank);
    client.wakeMembers();
    var peers = folder.scheduler().fork("find peers", client::likelyPeers);
    var _ =
        folder
            .scheduler()
            .fork("greet", () -> greet(network, folder.scheduler().join(peers), PINGS));
    LoadRehearsal.run(this::isDue);
    whenReady.run();
    System.err.println("Waiting for " + marker + ".");
    while (!isDue()) {
      // Asking where the members are would be half of a load's calls to them, so it is done now.
      var _ = folder.followGateways(bank).get();
      for (int poll = 0; poll < POLLS_A_LOOK && !isDue(); poll++) {
        folder.scheduler().sleep(MARKER_POLL);
      }
    }
    folder.keepGateways(bank, USUAL_LOAD);
    // A node on this core would otherwise go on with its chores until the files have been read.
    var _ = peers.thenAccept(machines -> machines.forEach(to -> announce(network, to)));
  }

  private static void announce(Network network, String machine) {
    var _ = network.call(machine, BankCalls.DELIVERED, BankCalls.VOID, PING_TIMEOUT);
  }

  private boolean isDue() {
    return Files.exists(marker);
  }

  @CanIgnoreReturnValue
  private boolean greet(Network network, List<String> machines, int pings) {
    for (int sent = 0; sent < pings && !machines.isEmpty() && !isDue(); sent += machines.size()) {
      var replies =
          machines.stream()
              .map(to -> network.call(to, BankCalls.PING, BankCalls.VOID, PING_TIMEOUT))
              .toArray(CompletableFuture<?>[]::new);
      folder.scheduler().await(CompletableFuture.allOf(replies), POLL);
    }
    return true;
  }
}
