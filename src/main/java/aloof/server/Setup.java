package aloof.server;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.HttpsConfig;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.server.ConsortiumPlan.Machine;
import aloof.server.FolderPaths.KeyFiles;
import aloof.web.Tokens;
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
import java.util.stream.Collectors;

/** Writes a cluster's folder: a config for each process, and what commands need to reach them. */
public final class Setup {
  private static final int GATEWAYS = 3;

  private final FolderPaths layout;
  private final KeyIssuer keys;

  public Setup(Path dir) {
    layout = new FolderPaths(dir);
    keys = new KeyIssuer(layout);
  }

  /** Sets up every site in one folder, which then holds everyone's keys. That is for trials. */
  public List<ProcessEntry> writeAllSites(ConsortiumPlan plan) {
    ClusterConfig cluster = describe(plan);
    plan.machines().stream().map(Machine::bank).distinct().forEach(keys::createAuthority);
    keys.addAuditors(cluster);
    return write(plan, List.of());
  }

  /**
   * Sets up the sites whose authorities are in the folder, and returns their processes.
   *
   * @param trusted the certificates of the other sites' authorities
   */
  public List<ProcessEntry> write(ConsortiumPlan plan, List<Path> trusted) {
    ClusterConfig cluster = describe(plan);
    List<String> banks = writeAuthorities(plan, trusted);
    Map<String, ProcessConfig> shared = new HashMap<>();
    List<ProcessEntry> own = keys.issueAll(cluster);
    for (ProcessEntry entry : own) {
      var config =
          shared
              .computeIfAbsent(entry.getBank(), site -> siteConfig(site, plan, cluster, banks))
              .toBuilder();
      if (plan.recordTraffic() && !entry.getApi().isEmpty()) {
        config.setRecordTraffic("../traffic/" + entry.getName() + ".log");
      }
      writeConfig(entry, config);
    }
    // Last, because it marks the folder as complete.
    Configs.write(layout.cluster(), cluster);
    return own;
  }

  /** Sets up one more node of a bank, which joins by being started. */
  public ProcessEntry add(Machine machine) {
    var cluster = ClusterFolder.readConfig(layout).toBuilder();
    List<PeerAddress> peers = peers(cluster.build(), machine.bank());
    if (machine.bank().isEmpty() || peers.isEmpty() || !keys.holds(machine.bank())) {
      throw new Refusal(layout.dir() + " holds no authority of a bank '" + machine.bank() + "'.");
    }
    ProcessEntry entry = append(cluster, machine, false);
    keys.issue(entry, cluster.getLocal());
    ProcessConfig first =
        Configs.read(layout.config(peers.getFirst().getName()), ProcessConfig.getDefaultInstance());
    writeConfig(entry, first.toBuilder().clearRecordTraffic());
    Configs.write(layout.cluster(), cluster.build());
    return entry;
  }

  /** Writes a cluster's folder that holds one new key and nothing else that is secret. */
  public void writeKeyFolder(Caller holder, Path out) {
    ClusterConfig cluster = ClusterFolder.readConfig(layout);
    FolderPaths folder = new FolderPaths(out);
    if (!keys.holds(holder.bank())) {
      throw new Refusal(
          layout.dir()
              + " holds no authority of "
              + (holder.bank().isEmpty() ? "the consortium." : "a bank '" + holder.bank() + "'."));
    }
    if (folder.authority(holder.bank()).exist()) {
      throw new Refusal("A key gets a folder of its own, and " + out + " is a site's.");
    }
    keys.issue(
        holder,
        holder.role() == Role.AUDITOR
            ? folder.auditor(holder.bank())
            : folder.client(holder.bank()));
    Configs.writeText(
        folder.authorities(),
        Pem.readCertificates(layout.authorities()).stream()
            .map(Pem::of)
            .collect(Collectors.joining()));
    Configs.write(folder.cluster(), cluster.toBuilder().setLocal(false).build());
  }

  /** Replaces the keys and certificates of all processes and clients. The authorities stay. */
  public List<ProcessEntry> renew() {
    return keys.issueAll(ClusterFolder.readConfig(layout));
  }

  /** Names the plan's processes, or refuses the plan. */
  private ClusterConfig describe(ConsortiumPlan plan) {
    if (Files.exists(layout.cluster())) {
      throw new Refusal(layout.dir() + " is already set up.");
    }
    long coordinators = plan.machines().stream().filter(each -> each.bank().isEmpty()).count();
    if (coordinators != 1 && coordinators != 3) {
      throw new Refusal("List 3 coordinators (or 1 for a trial), not " + coordinators + ".");
    }
    var draft =
        ClusterConfig.newBuilder()
            .setVersion(Configs.VERSION)
            .setLocal(plan.local())
            .setSchema(plan.schema().toMessage());
    plan.machines().forEach(machine -> append(draft, machine, true));
    return draft.build();
  }

  private static ProcessEntry append(
      ClusterConfig.Builder cluster, Machine machine, boolean founder) {
    int number = 1;
    for (ProcessEntry other : cluster.getProcessesList()) {
      HostAndPort taken = Configs.address(other.getAddress());
      if (taken.getHost().equals(machine.host())
          && Math.abs(taken.getPort() - machine.port()) < Machine.PORTS) {
        throw new Refusal(
            "%s clashes with %s at %s: each process takes three ports in a row."
                .formatted(machine.address(), other.getName(), taken));
      }
      number += other.getBank().equals(machine.bank()) ? 1 : 0;
    }
    var entry = ProcessEntry.newBuilder().setBank(machine.bank()).setAddress(machine.address());
    if (machine.bank().isEmpty()) {
      entry.setName("coordinator-" + number);
    } else {
      entry.setName("%s-node-%02d".formatted(machine.bank(), number));
      if (founder && number <= GATEWAYS) {
        entry.setApi("https://" + HostAndPort.fromParts(machine.host(), machine.httpsPort()));
      }
    }
    cluster.addProcesses(entry);
    return entry.build();
  }

  /** Writes the list of trusted authorities and returns the banks among them. */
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
    List<String> sites = all.stream().map(Authority::bankOf).sorted().toList();
    if (Set.copyOf(sites).size() < sites.size()) {
      throw new Refusal("Two different authorities speak for the same site.");
    }
    if (!sites.contains("") || sites.size() < 2) {
      throw new Refusal("The consortium's authority and at least one bank's must be known.");
    }
    Configs.writeText(
        layout.authorities(), all.stream().map(Pem::of).collect(Collectors.joining()));
    return sites.subList(1, sites.size());
  }

  /** What the configs of one site have in common. */
  private ProcessConfig siteConfig(
      String site, ConsortiumPlan plan, ClusterConfig cluster, List<String> banks) {
    var config =
        ProcessConfig.newBuilder()
            .setVersion(Configs.VERSION)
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
        .setHttps(HttpsConfig.newBuilder().setFirstTokenSha256(Tokens.hash(token)))
        .addAllMembers(peers.subList(0, Math.min(GATEWAYS, peers.size())))
        .addAllCoordinators(peers(cluster, ""))
        .addAllFounders(peers)
        .build();
  }

  private void writeConfig(ProcessEntry entry, ProcessConfig.Builder config) {
    HostAndPort address = Configs.address(entry.getAddress());
    Machine machine = new Machine(entry.getBank(), address.getHost(), address.getPort());
    KeyFiles own = layout.process(entry.getName());
    config
        .setCertificate(own.certificate().getFileName().toString())
        .setKey(own.key().getFileName().toString())
        .setAddress(entry.getAddress())
        .setData("../data/" + entry.getName())
        .setMetricsPort(machine.metricsPort());
    if (entry.getApi().isEmpty()) {
      config.clearHttps().clearDisclosureCap().clearCoordinators();
    } else {
      KeyFiles https = layout.https(entry.getName());
      config
          .getHttpsBuilder()
          .setPort(machine.httpsPort())
          .setCertificate(https.certificate().getFileName().toString())
          .setKey(https.key().getFileName().toString());
    }
    Configs.write(layout.config(entry.getName()), config.build());
  }

  private static List<PeerAddress> peers(ClusterConfig cluster, String site) {
    return cluster.getProcessesList().stream()
        .filter(entry -> entry.getBank().equals(site))
        .map(e -> PeerAddress.newBuilder().setName(e.getName()).setAddress(e.getAddress()).build())
        .toList();
  }
}
