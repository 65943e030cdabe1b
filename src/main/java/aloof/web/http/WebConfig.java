package aloof.web.http;

import aloof.proto.OidcConfig;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Where a member serves its bank's people, and as whom. All files are PEM.
 *
 * @param certificate the chain that browsers verify
 * @param credentials the member's own, which know the revocations
 * @param members the addresses of the bank's catalog members, which uploads are loaded through
 * @param scratch a folder for an upload on its way in, emptied at each start
 * @param spool a folder for views that the access log does not hold yet
 * @param paths resolves the files that {@code oidc} names
 */
public record WebConfig(
    String host,
    int port,
    Path certificate,
    Path key,
    Identity identity,
    Credentials credentials,
    Supplier<List<String>> members,
    Path scratch,
    Path spool,
    Optional<OidcConfig> oidc,
    Function<String, Path> paths) {

  /** The member's files for calls within its bank, its copy, and the routes of its config. */
  public record Identity(
      Path certificate, Path key, Path authorities, CopyId copy, Map<String, String> routes) {}
}
