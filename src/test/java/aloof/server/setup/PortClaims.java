package aloof.server.setup;

import aloof.server.local.LocalCluster;
import aloof.server.process.Configs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps tests in other JVMs off a cluster's ports while its processes are down. The command that
 * chose the ports has exited, and its own claims have gone with it.
 */
public final class PortClaims implements AutoCloseable {
  private final List<ServerSocket> held = new ArrayList<>();

  public PortClaims(LocalCluster cluster) {
    for (var process : cluster.processes()) {
      int port = Configs.address(process.getAddress()).getPort();
      try {
        held.add(FreePorts.listen(port - port % FreePorts.BLOCK));
      } catch (IOException _) {
        // This JVM has claimed the block already.
      }
    }
  }

  @Override
  public void close() {
    try {
      for (ServerSocket claim : held) {
        claim.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
