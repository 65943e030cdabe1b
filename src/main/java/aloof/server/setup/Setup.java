package aloof.server.setup;

import static aloof.server.setup.ProcessList.append;
import static aloof.server.setup.ProcessList.describe;
import static aloof.server.setup.ProcessList.machine;
import static aloof.server.setup.ProcessList.peers;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.HttpsConfig;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.rpc.Authority;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.server.process.Configs;
import aloof.server.process.DataFolder;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.server.setup.FolderPaths.KeyFiles;
import aloof.web.state.Tokens;
import com.google.common.net.HostAndPort;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Writes a cluster's folder: a config for each process, and what commands need to reach them. */
public final class Setup {
  private final FolderPaths layout;
  private final KeyIssuer keys;

  public Setup(Path dir) {
    layout = new FolderPaths(dir);
    keys = new KeyIssuer(layout);
  }

  /** Sets up every site in one folder, which then holds everyone's keys. That is for trials. */
  public List<ProcessEntry> writeAllSites(ConsortiumPlan plan) {
    if (Files.exists(layout.cluster())) {
      throw new Refusal(layout.dir() + " is already set up.");
    }
    ClusterConfig cluster = describe(plan);
    plan.machines().stream().map(Machine::bank).distinct().forEach(keys::createAuthority);
    keys.addAuditors(cluster);
    return create(plan, List.of(), true);
  }

  /**
   * Sets up the sites whose authorities are in the folder, and returns their processes. When it is
   * repeated, it brings the folder up to date and keeps its keys and its token.
   *
   * @param trusted the certificates of the other sites' authorities
   */
  public List<ProcessEntry> write(ConsortiumPlan plan, List<Path> trusted) {
    return Files.exists(layout.cluster()) ? update(plan, trusted) : create(plan, trusted, false);
  }

  private List<ProcessEntry> create(ConsortiumPlan plan, List<Path> trusted, boolean trial) {
    List<String> sites = plan.machines().stream().map(Machine::bank).distinct().toList();
    var draft = describe(plan).toBuilder();
    sites.forEach(site -> draft.putCopies(site, new Copies(layout).atSetup(site).toString()));
    ClusterConfig cluster = draft.build();
    List<String> banks = writeAuthorities(plan, trusted);
    Map<String, ProcessConfig> shared = new HashMap<>();
    List<ProcessEntry> own = keys.issueAll(cluster);
    for (ProcessEntry entry : own) {
      var config =
          shared
              .computeIfAbsent(
                  entry.getBank(), site -> siteConfig(site, plan, cluster, banks, trial))
              .toBuilder();
      recordTraffic(plan.recordTraffic(), cluster, entry, config);
      writeConfig(entry, config);
    }
    found(own);
    // Last, because it marks the folder as complete.
    Configs.write(layout.cluster(), cluster);
    sites.forEach(layout::forgetFirstCopy);
    return own;
  }

  private void found(List<ProcessEntry> entries) {
    entries.stream()
        .filter(entry -> !entry.getBank().isEmpty())
        .forEach(node -> DataFolder.found(layout.data(node.getName())));
  }

  /** Sets up one more node of a bank, which joins by being started. */
  public ProcessEntry add(Machine machine) {
    var cluster = ClusterFolder.readConfig(layout).toBuilder();
    List<PeerAddress> peers = peers(cluster.build(), machine.bank());
    if (machine.bank().isEmpty() || peers.isEmpty() || !keys.holds(machine.bank())) {
      throw new Refusal(layout.dir() + " holds no authority of a bank '" + machine.bank() + "'.");
    }
    ProcessEntry entry = ProcessList.appendNew(cluster, machine, layout::hasIssued, false);
    writeJoiner(entry, cluster.build());
    Configs.write(layout.cluster(), cluster.build());
    return entry;
  }

  /**
   * Gives the chosen nodes what it takes to become a gateway, if they were set up without it. The
   * settings are those of their bank's first node.
   */
  public void equipStandbys(Predicate<String> chosen) {
    ClusterConfig cluster = ClusterFolder.readConfig(layout);
    for (ProcessEntry entry : keys.held(cluster)) {
      if (entry.getApi().isEmpty() && keys.hasPlainKey(entry) && chosen.test(entry.getName())) {
        ProcessConfig first = firstConfig(cluster, entry.getBank());
        var config =
            config(entry.getName()).toBuilder()
                .setHttps(first.getHttps())
                .clearCoordinators()
                .addAllCoordinators(first.getCoordinatorsList())
                .setTrial(first.getTrial())
                .setMemberAuthorities(first.getMemberAuthorities())
                .setProxy(first.getProxy())
                .setProxyLogin(first.getProxyLogin());
        Configs.disclosureCap(first).ifPresent(config::setDisclosureCap);
        recordTraffic(!first.getRecordTraffic().isEmpty(), cluster, entry, config);
        serveHttps(entry, config);
        Configs.write(layout.config(entry.getName()), config.build());
        keys.issue(entry, Role.GATEWAY, cluster.getLocal());
      }
    }
  }

  /** Makes the gateways of the folder's banks dial out through an HTTP CONNECT proxy. */
  public void useProxy(HostAndPort proxy) {
    keys.held(ClusterFolder.readConfig(layout)).stream()
        .filter(entry -> !entry.getBank().isEmpty())
        .forEach(
            gateway ->
                Configs.write(
                    layout.config(gateway.getName()),
                    config(gateway.getName()).toBuilder().setProxy(proxy.toString()).build()));
  }

  /**
   * Sets up one more bank in a folder that holds all sites, and returns its authority's
   * certificate.
   */
  public Path addBank(ConsortiumPlan plan) {
    String bank = plan.machines().getFirst().bank();
    var draft = ClusterFolder.readConfig(layout).toBuilder();
    if (!peers(draft.build(), bank).isEmpty()) {
      throw new Refusal(layout.dir() + " has a bank '" + bank + "' already.");
    }
    List<ProcessEntry> entries =
        plan.machines().stream().map(machine -> append(draft, machine, plan.gateways())).toList();
    ClusterConfig cluster = draft.build();
    Path authority = keys.createAuthority(bank);
    Set<X509Certificate> trusted = new LinkedHashSet<>(Pem.readCertificates(layout.authorities()));
    trusted.addAll(Pem.readCertificates(authority));
    Configs.writeText(layout.authorities(), Pem.of(trusted));
    keys.issueAll(cluster.toBuilder().clearProcesses().addAllProcesses(entries).build());
    ProcessConfig shared = siteConfig(bank, plan, cluster, List.of(), plan.local());
    entries.forEach(entry -> writeConfig(entry, shared.toBuilder()));
    found(entries);
    Configs.write(layout.cluster(), cluster);
    layout.forgetFirstCopy(bank);
    return authority;
  }

  private List<ProcessEntry> update(ConsortiumPlan plan, List<Path> trusted) {
    ClusterConfig cluster = Additions.to(layout, plan);
    List<String> banks = writeAuthorities(plan, trusted);
    equipStandbys(_ -> true);
    AddressBook book = new AddressBook(layout.dir());
    for (ProcessEntry entry : keys.held(cluster)) {
      if (!Files.exists(layout.config(entry.getName()))) {
        writeJoiner(entry, cluster);
      }
      book.edit(
          entry.getName(),
          config -> {
            config.setSchema(cluster.getSchema());
            if (entry.getBank().isEmpty()) {
              List<String> known = config.getBanksList();
              banks.stream().filter(bank -> !known.contains(bank)).forEach(config::addBanks);
            } else {
              config.clearCoordinators().addAllCoordinators(peers(cluster, ""));
              plan.disclosureCap().ifPresent(config::setDisclosureCap);
              recordTraffic(plan.recordTraffic(), cluster, entry, config);
            }
          });
    }
    Configs.write(layout.cluster(), cluster);
    return keys.held(cluster);
  }

  /** Writes a further machine's files, with the settings of its site's first. */
  void writeJoiner(ProcessEntry entry, ClusterConfig cluster) {
    if (!layout.hasIssued(entry.getName())) {
      keys.issue(entry, cluster.getLocal());
    } else if (!entry.getBank().isEmpty()) {
      keys.issueHttps(entry, cluster.getLocal());
    }
    var config = firstConfig(cluster, entry.getBank()).toBuilder();
    List<PeerAddress> all = peers(cluster, entry.getBank());
    if (!entry.getBank().isEmpty()) {
      config
          .clearJoiners()
          .addAllJoiners(all.subList(Math.min(config.getFoundersCount(), all.size()), all.size()));
    }
    recordTraffic(!config.getRecordTraffic().isEmpty(), cluster, entry, config);
    Path issued = layout.https(all.getFirst().getName()).certificate();
    if (config.getHttps().getCertificate().equals(issued.getFileName().toString())) {
      config.getHttpsBuilder().clearCertificate();
    }
    writeConfig(entry, config);
  }

  private ProcessConfig firstConfig(ClusterConfig cluster, String site) {
    return config(peers(cluster, site).getFirst().getName());
  }

  private ProcessConfig config(String name) {
    return Configs.read(layout.config(name), ProcessConfig.getDefaultInstance());
  }

  private static void recordTraffic(
      boolean wanted, ClusterConfig cluster, ProcessEntry entry, ProcessConfig.Builder config) {
    if (wanted && !entry.getBank().isEmpty()) {
      // An installed process can write only to its data folder.
      config.setRecordTraffic(
          (cluster.getLocal() ? "../traffic/%s.log" : "../data/%s/traffic.log")
              .formatted(entry.getName()));
    }
  }

  /**
   * Writes the list of trusted authorities and returns the banks among them. One that is given
   * replaces those listed for its site, and the other sites' stay.
   */
  private List<String> writeAuthorities(ConsortiumPlan plan, List<Path> trusted) {
    List<Path> files = new ArrayList<>();
    plan.machines().stream()
        .map(Machine::bank)
        .distinct()
        .filter(keys::holds)
        .forEach(site -> files.add(keys.certificateOf(site)));
    files.addAll(trusted);
    Set<X509Certificate> all = new LinkedHashSet<>();
    files.forEach(file -> all.addAll(Pem.readCertificates(file)));
    List<String> given = all.stream().map(Authority::bankOf).toList();
    if (Set.copyOf(given).size() < given.size()) {
      throw new Refusal("Two different authorities speak for the same site.");
    }
    if (Files.exists(layout.cluster())) {
      Pem.readCertificates(layout.authorities()).stream()
          .filter(
              listed ->
                  keys.holds(Authority.bankOf(listed)) || !given.contains(Authority.bankOf(listed)))
          .forEach(all::add);
    }
    List<String> sites = all.stream().map(Authority::bankOf).distinct().sorted().toList();
    if (!sites.contains("") || sites.size() < 2) {
      throw new Refusal("The consortium's authority and at least one bank's must be known.");
    }
    Configs.writeText(layout.authorities(), Pem.of(all));
    return sites.subList(1, sites.size());
  }

  /** What the configs of one site have in common. */
  private ProcessConfig siteConfig(
      String site, ConsortiumPlan plan, ClusterConfig cluster, List<String> banks, boolean trial) {
    var config =
        ProcessConfig.newBuilder()
            .setVersion(Configs.VERSION)
            .setCopy(Configs.copy(cluster, site).toString())
            .setAuthorities(FolderPaths.AUTHORITIES)
            .setListenHost(plan.local() ? "127.0.0.1" : "0.0.0.0")
            .setSchema(cluster.getSchema());
    List<PeerAddress> peers = peers(cluster, site);
    if (site.isEmpty()) {
      return config.addAllMembers(peers).addAllBanks(banks).build();
    }
    String token = Tokens.generate();
    Configs.writeText(layout.token(site), token + "\n");
    plan.disclosureCap().ifPresent(config::setDisclosureCap);
    return config
        .setLedgerCopy(Configs.copy(cluster, "").toString())
        .setTrial(trial && plan.disclosureCap().isPresent())
        .setHttps(
            HttpsConfig.newBuilder()
                .setFirstTokenSha256(Tokens.hash(token))
                .setFirstTokenExpires(trial ? "" : Tokens.firstExpiry()))
        .addAllMembers(peers.subList(0, Math.min(plan.gateways(), peers.size())))
        .addAllCoordinators(peers(cluster, ""))
        .addAllFounders(peers)
        .build();
  }

  private void writeConfig(ProcessEntry entry, ProcessConfig.Builder config) {
    AddressBook.setPorts(entry, config);
    KeyFiles own = layout.process(entry.getName());
    config
        .setCertificate(own.certificate().getFileName().toString())
        .setKey(own.key().getFileName().toString())
        .setRack(entry.getRack())
        .setData("../data/" + entry.getName());
    // One that is named by now is the bank's own, which its browsers expect.
    if (config.hasHttps() && config.getHttps().getCertificate().isEmpty()) {
      serveHttps(entry, config);
    }
    Configs.write(layout.config(entry.getName()), config.build());
  }

  private void serveHttps(ProcessEntry entry, ProcessConfig.Builder config) {
    KeyFiles https = layout.https(entry.getName());
    config
        .getHttpsBuilder()
        .setPort(machine(entry).httpsPort())
        .setCertificate(https.certificate().getFileName().toString())
        .setKey(https.key().getFileName().toString());
  }
}
