package aloof.web;

import java.nio.file.Path;
import java.util.List;

/**
 * Where a member serves its bank's people, and as whom. All files are PEM.
 *
 * @param certificate the chain that browsers verify
 * @param members the addresses of the bank's catalog members, which uploads are loaded through
 * @param scratch a folder for an upload on its way in, emptied at each start
 */
public record WebConfig(
    String host,
    int port,
    Path certificate,
    Path key,
    Identity identity,
    List<String> members,
    Path scratch) {

  /** The member's credentials within its bank. */
  public record Identity(Path certificate, Path key, Path authorities) {}
}
