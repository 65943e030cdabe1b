package aloof.server;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.ProcessEntry;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.server.FolderPaths.KeyFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes the keys and certificates in a cluster's folder, for the sites whose authority is there.
 */
public final class KeyIssuer {
  private final FolderPaths layout;
  private final Map<String, Authority> authorities = new ConcurrentHashMap<>();

  public KeyIssuer(FolderPaths layout) {
    this.layout = layout;
  }

  /** Makes a site's authority unless it exists, and returns its public certificate's file. */
  public Path createAuthority(String site) {
    if (!holds(site)) {
      write(layout.authority(site), Authority.create(site).own());
    }
    return certificateOf(site);
  }

  Path certificateOf(String site) {
    return layout.authority(site).certificate();
  }

  boolean holds(String site) {
    return Files.exists(layout.authority(site).key());
  }

  /** Issues new certificates to the processes and the clients of every site held. */
  public List<ProcessEntry> issueAll(ClusterConfig cluster) {
    List<ProcessEntry> own =
        cluster.getProcessesList().stream().filter(entry -> holds(entry.getBank())).toList();
    if (own.isEmpty()) {
      throw new Refusal(layout.dir() + " holds the authority of none of these machines' sites.");
    }
    own.parallelStream().forEach(entry -> issue(entry, cluster.getLocal()));
    for (String site : own.stream().map(ProcessEntry::getBank).distinct().toList()) {
      Role role = site.isEmpty() ? Role.OPERATOR : Role.CLIENT;
      write(
          layout.client(site),
          authority(site).issue(new Caller(role, site, FolderPaths.clientName(site))));
      if (layout.auditor(site).exist()) {
        issue(new Caller(Role.AUDITOR, site, layout.auditor(site).name()), layout.auditor(site));
      }
    }
    return own;
  }

  /** Makes the folder one that may do everything, by giving it each bank's auditor's key. */
  void addAuditors(ClusterConfig cluster) {
    cluster.getProcessesList().stream()
        .map(ProcessEntry::getBank)
        .distinct()
        .filter(site -> !site.isEmpty() && holds(site) && !layout.auditor(site).exist())
        .forEach(
            bank ->
                issue(
                    new Caller(Role.AUDITOR, bank, layout.auditor(bank).name()),
                    layout.auditor(bank)));
  }

  void issue(Caller holder, KeyFiles files) {
    write(files, authority(holder.bank()).issue(holder));
  }

  void issue(ProcessEntry entry, boolean local) {
    String site = entry.getBank();
    boolean gateway = !entry.getApi().isEmpty();
    Role role = site.isEmpty() ? Role.COORDINATOR : gateway ? Role.GATEWAY : Role.NODE;
    write(
        layout.process(entry.getName()),
        authority(site).issue(new Caller(role, site, entry.getName())));
    if (gateway) {
      // One certificate verifies all the pages of a local cluster.
      List<String> hosts = List.of(Configs.address(entry.getAddress()).getHost(), "localhost");
      write(
          layout.https(entry.getName()),
          authority(local ? "" : site).issueHttps(entry.getName(), hosts));
    }
  }

  private Authority authority(String site) {
    KeyFiles files = layout.authority(site);
    return authorities.computeIfAbsent(site, _ -> Authority.load(files.certificate(), files.key()));
  }

  private static void write(KeyFiles files, Authority.Issued issued) {
    Configs.writeText(files.certificate(), Pem.of(issued.certificate()));
    Configs.writeText(files.key(), Pem.of(issued.key()));
  }
}
