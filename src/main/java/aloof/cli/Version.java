package aloof.cli;

import aloof.rpc.Dialer;
import aloof.rpc.Protocol;
import picocli.CommandLine.IVersionProvider;

/**
 * What {@code --version} prints. A site needs one wire version, and a consortium one link version.
 */
final class Version implements IVersionProvider {
  @Override
  public String[] getVersion() {
    String release = Version.class.getPackage().getImplementationVersion();
    return new String[] {
      "aloof " + release + ", link version " + Dialer.VERSION + ", wire version " + Protocol.VERSION
    };
  }
}
