package aloof.cli.cluster;

import aloof.server.local.LocalCluster;
import aloof.server.setup.ConsortiumPlan;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;

/** A local cluster in a temporary folder, which is stopped and removed when this command ends. */
public final class ScratchCluster {
  private ScratchCluster() {}

  public static LocalCluster create(String prefix, ConsortiumPlan plan) throws IOException {
    LocalCluster cluster = LocalCluster.create(Files.createTempDirectory(prefix), plan);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(cluster)));
    return cluster;
  }

  private static void remove(LocalCluster cluster) {
    cluster.down();
    try {
      MoreFiles.deleteRecursively(cluster.layout().dir(), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      System.err.println("Can't remove " + cluster.layout().dir() + ".");
    }
  }
}
