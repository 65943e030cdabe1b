package aloof.cli;

import aloof.rpc.Protocol;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. Releases with the same wire version can work together. */
final class Version implements IVersionProvider {
  @Override
  public String[] getVersion() {
    String release = Version.class.getPackage().getImplementationVersion();
    return new String[] {"aloof " + release + ", wire version " + Protocol.VERSION};
  }
}
