package aloof.server.setup;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.ProcessEntry;
import aloof.raft.FileSync;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.KeyChain;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.rpc.Subject;
import aloof.rpc.Trust;
import aloof.server.process.Configs;
import aloof.server.setup.FolderPaths.KeyFiles;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Makes the keys and certificates in a cluster's folder, for the sites whose authority is there.
 */
public final class KeyIssuer {
  private final FolderPaths layout;
  private final Duration life;
  private final Map<String, Authority> authorities = new ConcurrentHashMap<>();

  public KeyIssuer(FolderPaths layout) {
    this(layout, Authority.HOLDER_LIFE);
  }

  /** Issues certificates that last this long from their start, which is a day ago. */
  public KeyIssuer(FolderPaths layout, Duration life) {
    this.layout = layout;
    this.life = life;
  }

  /** Makes a site's authority unless it exists, and returns its public certificate's file. */
  public Path createAuthority(String site) {
    if (!holds(site)) {
      Configs.writeText(layout.firstCopy(site), "The first aloof setup site uses this up.\n");
      write(layout.authority(site), Authority.create(site).own());
    }
    // Damaged files must not pass for an authority.
    authority(site);
    return certificateOf(site);
  }

  /**
   * Replaces the keys of the processes and clients of every site held, except the revoked: a new
   * key would let a retired or stolen machine in again.
   */
  public List<ProcessEntry> renew() {
    return issueAllBut(revoked(), ClusterFolder.readConfig(layout));
  }

  /** The processes and clients whose present keys have been revoked from this folder. */
  public List<String> revoked() {
    ClusterConfig cluster = ClusterFolder.readConfig(layout);
    return sites(cluster).stream()
        .filter(site -> Files.exists(layout.revocations(site)))
        .flatMap(site -> revoked(site, cluster.getProcessesList()))
        .toList();
  }

  private Stream<String> revoked(String site, List<ProcessEntry> processes) {
    Trust trust = trust(site);
    return ownCertificates(site, processes).stream()
        .filter(Files::exists)
        .map(file -> Pem.readCertificates(file).getFirst())
        .filter(trust::revokes)
        .map(certificate -> Subject.of(certificate).name());
  }

  /** With what has been revoked from this folder. */
  private Trust trust(String site) {
    return Trust.of(Pem.readCertificates(layout.authorities()), layout.notes(site));
  }

  /** Replaces the keys of one process, or one of the folder's own, even if revoked. */
  public List<ProcessEntry> renew(String name) {
    ClusterConfig cluster = ClusterFolder.readConfig(layout);
    List<ProcessEntry> named =
        held(cluster).stream().filter(entry -> entry.getName().equals(name)).toList();
    List<Caller> clients =
        sites(cluster).stream()
            .flatMap(site -> clients(site).stream())
            .filter(client -> client.name().equals(name))
            .toList();
    if (named.isEmpty() && clients.isEmpty()) {
      throw new Refusal(
          "%s holds no key of '%s'. A person's is renewed with 'aloof setup key'."
              .formatted(layout.dir(), name));
    }
    named.forEach(entry -> issue(entry, cluster.getLocal()));
    clients.forEach(client -> reissue(client, layout.keyOf(client)));
    return named;
  }

  /**
   * Gives each site held a new authority. The old one signs it, so peers accept the new
   * certificates before they have heard of it.
   */
  public void rotateAuthorities() {
    List<X509Certificate> trusted = new ArrayList<>(Pem.readCertificates(layout.authorities()));
    for (String site : sites(ClusterFolder.readConfig(layout))) {
      Authority next = authority(site).successor();
      write(layout.nextAuthority(site), next);
      finishRotation(site);
      authorities.put(site, next);
      trusted.add(next.own().certificate());
    }
    Configs.writeText(layout.authorities(), Pem.of(trusted));
  }

  /**
   * An authority's files can't be replaced in one step, and a mix of old and new ones is useless.
   * So the new ones are first written beside them, and a rotation that was cut short is finished.
   */
  private void finishRotation(String site) {
    KeyFiles next = layout.nextAuthority(site);
    if (next.exist()) {
      write(layout.authority(site), readAuthority(next));
      try {
        for (Path file : List.of(next.key(), next.certificate(), next.lineage())) {
          Files.delete(file);
          FileSync.sync(file.resolveSibling(""));
        }
      } catch (IOException e) {
        throw new UncheckedIOException("Can't remove " + next.key(), e);
      }
    }
  }

  /** Writes a cluster's folder that holds one new key, and nothing else that is secret. */
  public void writeKeyFolder(Caller holder, Path out) {
    ClusterConfig cluster = ClusterFolder.readConfig(layout);
    FolderPaths folder = new FolderPaths(out);
    if (folder.authority(holder.bank()).exist()) {
      throw new Refusal("A key gets a folder of its own, and " + out + " is a site's.");
    }
    if (holder.hasReservedName()) {
      throw new Refusal(
          "The name '%s' is taken by a key of the site's own folder.".formatted(holder.name()));
    }
    var _ = Subject.checkName(holder.name());
    // Logs and revocations go by names, so two holders must not share one.
    Path record = layout.issued(holder.bank()).resolve(holder.name() + ".crt");
    X509Certificate namesake =
        current(holder.bank(), cluster.getProcessesList()).get(holder.name());
    if (namesake != null
        && !(Files.exists(record) && Subject.of(namesake).caller().equals(holder))) {
      throw new Refusal("The name '" + holder.name() + "' is taken by a key of another kind.");
    }
    KeyChain issued = issueAfter(record, holder);
    Configs.writeText(record, Pem.of(issued.chain()));
    write(folder.keyOf(holder), issued);
    Configs.writeText(folder.authorities(), Pem.of(Pem.readCertificates(layout.authorities())));
    if (!Files.exists(folder.cluster()) && layout.isUnjoined(holder.bank())) {
      folder.markUnjoined(holder.bank());
    }
    folder.forgetSeating(holder.bank());
    folder.keepHeard(holder.bank(), layout.notes(holder.bank()));
    Configs.write(folder.cluster(), cluster.toBuilder().setLocal(false).build());
  }

  /** The names of those who have been given a folder, and whose key is not revoked. */
  public List<String> keysGivenOut() {
    return sites(ClusterFolder.readConfig(layout)).stream()
        .flatMap(site -> issued(site).stream().filter(file -> !isRevoked(site, file)))
        .map(MoreFiles::getNameWithoutExtension)
        .sorted()
        .toList();
  }

  boolean isRevoked(String site, Path certificate) {
    return Files.exists(layout.revocations(site))
        && trust(site).revokes(Pem.readCertificates(certificate).getFirst());
  }

  Path certificateOf(String site) {
    return layout.authority(site).certificate();
  }

  boolean holds(String site) {
    return layout.authority(site).exist();
  }

  /** Issues new certificates to the processes and the clients of every site held. */
  List<ProcessEntry> issueAll(ClusterConfig cluster) {
    return issueAllBut(List.of(), cluster);
  }

  private List<ProcessEntry> issueAllBut(List<String> skipped, ClusterConfig cluster) {
    List<ProcessEntry> own =
        held(cluster).stream().filter(entry -> !skipped.contains(entry.getName())).toList();
    own.parallelStream().forEach(entry -> issue(entry, cluster.getLocal()));
    sites(cluster).stream()
        .flatMap(site -> clients(site).stream())
        .filter(client -> !skipped.contains(client.name()))
        .forEach(client -> reissue(client, layout.keyOf(client)));
    return own;
  }

  /** Makes the folder one that may do everything, by giving it each bank's auditor's key. */
  public void addAuditors(ClusterConfig cluster) {
    for (String site : sites(cluster)) {
      if (!site.isEmpty() && !layout.auditor(site).exist()) {
        reissue(Caller.ownAuditor(site), layout.auditor(site));
      }
    }
  }

  /** Whether a node has the key of release 0.1.0 for one that is never a gateway. */
  boolean hasPlainKey(ProcessEntry entry) {
    KeyFiles files = layout.process(entry.getName());
    return files.exist()
        && Subject.of(Pem.readCertificates(files.certificate()).getFirst()).caller().role()
            == Role.NODE;
  }

  /** A running process takes up a new key only in its old role. */
  void issue(ProcessEntry entry, boolean local) {
    issue(
        entry,
        entry.getBank().isEmpty()
            ? Role.COORDINATOR
            : hasPlainKey(entry) ? Role.NODE : Role.GATEWAY,
        local);
  }

  void issue(ProcessEntry entry, Role role, boolean local) {
    reissue(new Caller(role, entry.getBank(), entry.getName()), layout.process(entry.getName()));
    if (role == Role.GATEWAY) {
      issueHttps(entry, local);
    }
  }

  /** Leaves alone a certificate that the bank got elsewhere. */
  void issueHttps(ProcessEntry entry, boolean local) {
    KeyFiles files = layout.https(entry.getName());
    if (!files.exist() || Subject.isOurs(Pem.readCertificates(files.certificate()).getFirst())) {
      // One certificate verifies all the pages of a local cluster.
      List<String> hosts = List.of(Configs.address(entry.getAddress()).getHost(), "localhost");
      // Not before the machine's other certificate, so that a revocation which spares that spares
      // both.
      Instant start =
          CertificateStarts.notBefore(
              readIfSound(layout.process(entry.getName()).certificate()), Instant.now());
      write(
          files,
          authority(local ? "" : entry.getBank()).issueHttps(entry.getName(), hosts, start, life));
    }
  }

  /** A client's credentials that exist only in this process's memory. */
  Credentials temporaryCredentials(Caller holder) {
    return new Credentials(
        authority(holder.bank()).issue(holder, life),
        Pem.readCertificates(layout.authorities()),
        layout.notes(holder.bank()));
  }

  /** The newest certificate that the site has given to each holder, by name. */
  SortedMap<String, X509Certificate> current(String site, List<ProcessEntry> processes) {
    authority(site);
    List<Path> files = new ArrayList<>(ownCertificates(site, processes));
    files.addAll(formerMachines(site, processes).values());
    files.addAll(issued(site));
    SortedMap<String, X509Certificate> current = new TreeMap<>();
    for (Path file : files) {
      X509Certificate certificate = Pem.readCertificates(file).getFirst();
      current.put(Subject.of(certificate).name(), certificate);
    }
    return current;
  }

  private List<Path> ownCertificates(String site, List<ProcessEntry> processes) {
    return Stream.concat(
            processes.stream()
                .filter(entry -> entry.getBank().equals(site))
                .map(entry -> layout.process(entry.getName())),
            clients(site).stream().map(layout::keyOf))
        .map(KeyFiles::certificate)
        .toList();
  }

  /** The certificates' files, by name, of the machines that the site had before it moved. */
  Map<String, Path> formerMachines(String site, List<ProcessEntry> processes) {
    Map<String, Path> machines = new TreeMap<>();
    for (Path file : list(layout.authorities().resolveSibling(""))) {
      String name = MoreFiles.getNameWithoutExtension(file);
      // The folder may also hold web servers' certificates, and other sites'.
      if (file.equals(layout.process(name).certificate())
          && readIfSound(file)
              .filter(Subject::isOurs)
              .map(Subject::of)
              .filter(holder -> holder.name().equals(name) && holder.bank().equals(site))
              .isPresent()) {
        machines.put(name, file);
      }
    }
    processes.forEach(entry -> machines.remove(entry.getName()));
    return machines;
  }

  private List<Path> issued(String site) {
    return list(layout.issued(site));
  }

  private static List<Path> list(Path dir) {
    try {
      return Files.exists(dir) ? MoreFiles.listFiles(dir) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException("Can't read " + dir, e);
    }
  }

  Authority authority(String site) {
    if (!holds(site)) {
      throw new Refusal(
          "%s holds no authority of %s."
              .formatted(
                  layout.dir(), site.isEmpty() ? "the consortium" : "a bank '" + site + "'"));
    }
    return authorities.computeIfAbsent(
        site,
        _ -> {
          finishRotation(site);
          return readAuthority(layout.authority(site));
        });
  }

  static Authority readAuthority(KeyFiles files) {
    return new Authority(
        KeyChain.read(files.certificate(), files.key()),
        Files.exists(files.lineage()) ? Pem.readCertificates(files.lineage()) : List.of());
  }

  List<ProcessEntry> held(ClusterConfig cluster) {
    List<ProcessEntry> own =
        cluster.getProcessesList().stream().filter(entry -> holds(entry.getBank())).toList();
    if (own.isEmpty()) {
      throw new Refusal(layout.dir() + " holds the authority of none of these machines' sites.");
    }
    return own;
  }

  private List<String> sites(ClusterConfig cluster) {
    return held(cluster).stream().map(ProcessEntry::getBank).distinct().toList();
  }

  /** The holders of the folder's own keys. */
  private List<Caller> clients(String site) {
    Caller client = Caller.ownClient(site);
    return layout.auditor(site).exist()
        ? List.of(client, Caller.ownAuditor(site))
        : List.of(client);
  }

  private void reissue(Caller holder, KeyFiles files) {
    write(files, issueAfter(files.certificate(), holder));
  }

  /** {@code last} is the file of the holder's last certificate, if it has had one. */
  private KeyChain issueAfter(Path last, Caller holder) {
    String site = holder.bank();
    List<Trust.Note> notes =
        Files.exists(layout.revocations(site))
            ? Lists.transform(trust(site).notes(), Trust.Note::of)
            : List.of();
    // A revocation tells the old HTTPS certificate from the new by this start too.
    Optional<X509Certificate> latest =
        Stream.concat(
                readIfSound(last).stream(),
                readIfSound(layout.https(holder.name()).certificate())
                    .filter(Subject::isOurs)
                    .stream())
            .max(Comparator.comparing(X509Certificate::getNotBefore));
    Instant start = CertificateStarts.next(holder.name(), latest, notes, Instant.now());
    return authority(site).issue(holder, start, life);
  }

  private static Optional<X509Certificate> readIfSound(Path file) {
    try {
      return Optional.of(Pem.readCertificates(file).getFirst());
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  private static void write(KeyFiles files, Authority authority) {
    Configs.writeText(files.lineage(), Pem.of(authority.lineage()));
    write(files, authority.own());
  }

  /** The key comes last, since it says that the files exist. */
  private static void write(KeyFiles files, KeyChain issued) {
    Path pending = KeyChain.pending(files.key());
    Configs.writeText(pending, Pem.of(issued.key()));
    Configs.writeText(files.certificate(), Pem.of(issued.chain()));
    try {
      Files.move(pending, files.key(), StandardCopyOption.ATOMIC_MOVE);
      FileSync.sync(pending.resolveSibling(""));
    } catch (IOException e) {
      throw new UncheckedIOException("Can't write " + files.key(), e);
    }
  }
}
