package aloof.server.setup;

import aloof.gateway.ConsortiumClient;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CertificateReport;
import aloof.proto.CertificateReport.Certificate.Use;
import aloof.proto.ClusterConfig;
import aloof.proto.ProcessEntry;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.membership.SeatingFile;
import aloof.raft.membership.Seats;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Pem;
import aloof.rpc.TlsNetwork;
import aloof.rpc.Traffic;
import aloof.rpc.Trust;
import aloof.server.process.Configs;
import aloof.server.process.DataFolder;
import aloof.server.process.Expiries;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.server.setup.FolderPaths.KeyFiles;
import aloof.storage.load.BankClient;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import aloof.web.http.ApiClient;
import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A {@code --cluster} folder: the addresses and credentials with which commands act. */
public final class ClusterFolder implements AutoCloseable {
  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(45);

  /** Enough for a busy machine's first handshakes. Only a paused process takes so long. */
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

  private final FolderPaths layout;
  private final ClusterConfig config;
  private final ThreadScheduler scheduler = new ThreadScheduler();
  private final Map<KeyFiles, FolderNetwork> networks = new ConcurrentHashMap<>();

  private final Map<String, MemberFinder> finders = new ConcurrentHashMap<>();
  private final List<Credentials> loaded = new CopyOnWriteArrayList<>();

  private ClusterFolder(FolderPaths layout) {
    this.layout = layout;
    this.config = readConfig(layout);
  }

  public static ClusterFolder open(Path dir) {
    return new ClusterFolder(new FolderPaths(dir));
  }

  public static ClusterConfig readConfig(FolderPaths layout) {
    if (!Files.exists(layout.cluster())) {
      throw new Refusal(layout.dir() + " is not a cluster's folder: it has no cluster.conf.");
    }
    return Configs.read(layout.cluster(), ClusterConfig.getDefaultInstance());
  }

  public Path dir() {
    return layout.dir();
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  /** The one that its sites were set up with. */
  public Schema schema() {
    return Schema.from(config.getSchema());
  }

  /** The copy of a site that this folder's calls are meant for. */
  public CopyId copy(String site) {
    return Configs.copy(config, site);
  }

  /** The processes that this folder's keys can call. */
  public List<ProcessEntry> processes() {
    return config.getProcessesList().stream().filter(entry -> holds(entry.getBank())).toList();
  }

  /** The banks for which this folder can act. */
  public List<String> banks() {
    return config.getProcessesList().stream()
        .map(ProcessEntry::getBank)
        .distinct()
        .filter(site -> !site.isEmpty() && holds(site))
        .toList();
  }

  /** Where the coordinators are now. */
  public List<String> coordinators() {
    return Seats.addresses(seating(""));
  }

  /** The addresses of those who are now the members of a bank's Raft group. */
  public List<String> gateways(String bank) {
    return Seats.addresses(seating(layout.backup(bank).exist() ? bank : known(bank)));
  }

  /** The HTTPS origins of a bank's present gateways. */
  public List<String> apis(String bank) {
    return gateways(bank).stream().map(address -> origin(bank, address)).toList();
  }

  /**
   * Calls a bank's API, but at no gateway that this folder has revoked. Another authority may have
   * signed its HTTPS certificate, and then the handshake doesn't show that.
   */
  public ApiClient api(String bank, String token) {
    List<SeatHolder> holders =
        seating(layout.backup(bank).exist() ? bank : known(bank)).getHoldersList();
    Trust trust = trust(bank);
    List<String> origins =
        holders.stream()
            .filter(
                holder -> {
                  Path file = layout.process(holder.getName()).certificate();
                  return !Files.exists(file)
                      || !trust.revokes(Pem.readCertificates(file).getFirst());
                })
            .map(holder -> origin(bank, holder.getAddress()))
            .toList();
    if (origins.isEmpty()) {
      throw new Unavailable(
          "All gateways of %s are revoked. Give one a new key with aloof setup renew --name."
              .formatted(bank));
    }
    return new ApiClient(origins, trust, bank, token);
  }

  /** With the site's revocations that this folder holds, and those that its calls have brought. */
  public Trust trust(String site) {
    return Trust.of(
        Pem.readCertificates(layout.authorities()),
        Stream.concat(
                layout.notes(site).stream(),
                loaded.stream().flatMap(key -> key.trust().notes().stream()))
            .distinct()
            .toList());
  }

  /** Where the bank's node at this address serves HTTPS while it is a gateway. */
  public String origin(String bank, String address) {
    return config.getProcessesList().stream()
        .filter(entry -> entry.getAddress().equals(address) && !entry.getApi().isEmpty())
        .map(ProcessEntry::getApi)
        .findFirst()
        .orElse(Machine.at(bank, address).origin());
  }

  /** Asks a site who holds its seats. If it is silent, the answer is what this folder says. */
  public Seating seating(String site) {
    return finder(site).ask();
  }

  /** The gateways' addresses, for a caller that lives long and tries again. */
  public Supplier<List<String>> followGateways(String bank) {
    return gatewayFinder(bank)::follow;
  }

  /** Has {@link #followGateways} keep to those that it knows, for this long. */
  public void keepGateways(String bank, Duration time) {
    gatewayFinder(bank).rest(time);
  }

  private MemberFinder gatewayFinder(String bank) {
    return finder(layout.backup(bank).exist() ? bank : known(bank));
  }

  /** A client of the bank that follows its members, however long it lives. */
  public BankClient client(String bank) {
    return new BankClient(followGateways(bank), bank(bank), scheduler);
  }

  /** For reading records. It gets their values only if this folder could back them all up. */
  public BankClient reader(String bank) {
    return layout.backup(bank).exist() || new KeyIssuer(layout).holds(known(bank))
        ? new BankClient(followGateways(bank), backup(bank), scheduler)
        : client(bank);
  }

  /** An operator's client that follows the coordinators. */
  public ConsortiumClient consortium() {
    return new ConsortiumClient(operator(), finder("")::follow, scheduler);
  }

  /** The PEM file of the authorities that verify the HTTPS origins. */
  public Path caCertificate() {
    return layout.authorities();
  }

  /** The token that the bank was set up with, if this folder still has it. */
  public Optional<String> token(String bank) {
    try {
      return Optional.of(Files.readString(layout.token(known(bank))).strip());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Whether this folder can act for the consortium. */
  public boolean hasOperator() {
    return holds("");
  }

  /** Calls the coordinators as an operator. */
  public Network operator() {
    if (!hasOperator()) {
      throw new Refusal(dir() + " has no operator's key, so it can't act for the consortium.");
    }
    return network("");
  }

  /** Calls a bank's nodes as its client. */
  public Network bank(String bank) {
    return network(known(bank));
  }

  public boolean hasAuditorKey(String bank) {
    return layout.auditor(bank).exist();
  }

  /** Calls a bank as its auditor or, without that key, as its client, who may only read. */
  public Network auditor(String bank) {
    return hasAuditorKey(bank) ? network(layout.auditor(bank), bank) : bank(bank);
  }

  /** Calls a site with a backup key. The site's own folder makes one, which is never stored. */
  public Network backup(String site) {
    KeyFiles files = layout.backup(site);
    if (files.exist()) {
      return network(files, site);
    }
    var keys = new KeyIssuer(layout);
    if (!keys.holds(site)) {
      throw new Refusal(
          "%s has neither the authority of %s nor a backup key. 'aloof setup key --role backup' makes one."
              .formatted(dir(), site.isEmpty() ? "the consortium" : "a bank '" + site + "'"));
    }

    return networks.computeIfAbsent(
        files, _ -> networkFor(keys.temporaryCredentials(Caller.ownBackup(site)), site));
  }

  /** Asks the members of a site's Raft group in turn. The request must be safe to repeat. */
  public <Q extends Message, R extends Message> R askMembers(
      String site, Network network, Method<Q, R> method, Q request) {
    Unavailable last = null;
    for (String member : Seats.addresses(seating(site))) {
      try {
        return scheduler.join(network.call(member, method, request, MEMBER_TIMEOUT));
      } catch (Unavailable e) {
        last = e;
      }
    }
    throw new Unavailable(
        "No %s can answer: %s"
            .formatted(
                site.isEmpty() ? "coordinator" : "gateway of " + site,
                Objects.requireNonNull(last).getMessage()),
        last);
  }

  /** The members of a site's Raft group that were not started on empty folders. */
  public List<String> unemptied(String site, Network backup) {
    return askAll(
            members(site, seating(site)),
            _ -> backup,
            DataFolder.WAS_USED,
            Empty.getDefaultInstance())
        .entrySet()
        .stream()
        .filter(used -> used.getValue().getValue())
        .map(used -> used.getKey().getName())
        .toList();
  }

  public static List<ProcessEntry> members(String site, Seating seating) {
    return seating.getHoldersList().stream()
        .map(
            holder ->
                ProcessEntry.newBuilder()
                    .setBank(site)
                    .setName(holder.getName())
                    .setAddress(holder.getAddress())
                    .build())
        .toList();
  }

  /** Asks processes side by side, and returns the answers of those that gave one. */
  public <Q extends Message, R extends Message> Map<ProcessEntry, R> askAll(
      List<ProcessEntry> entries, Method<Q, R> method, Q request) {
    return askAll(entries, this::network, method, request);
  }

  <Q extends Message, R extends Message> Map<ProcessEntry, R> askAll(
      List<ProcessEntry> entries,
      Function<String, Network> bySite,
      Method<Q, R> method,
      Q request) {
    // Load every site's keys before any call's time starts to run.
    Map<ProcessEntry, Network> through =
        Maps.toMap(entries, entry -> bySite.apply(entry.getBank()));
    Map<ProcessEntry, CompletableFuture<R>> asked = new LinkedHashMap<>();
    through.forEach(
        (entry, network) ->
            asked.put(entry, network.call(entry.getAddress(), method, request, CALL_TIMEOUT)));
    Map<ProcessEntry, R> answers = new LinkedHashMap<>();
    asked.forEach(
        (entry, reply) -> {
          try {
            answers.put(entry, scheduler.join(reply));
          } catch (Unavailable _) {
            // It is left out.
          }
        });
    return answers;
  }

  /** The certificates of this folder's keys in use, and of the servers that they have met. */
  public List<CertificateReport.Certificate> certificates() {
    return loaded.stream().flatMap(credentials -> Expiries.known(credentials).stream()).toList();
  }

  public Network network(String site) {
    return network(layout.client(site).exist() ? layout.client(site) : layout.auditor(site), site);
  }

  private Network network(KeyFiles files, String site) {
    return networks.computeIfAbsent(
        files,
        _ -> {
          Credentials credentials =
              Credentials.load(
                  files.certificate(), files.key(), layout.authorities(), layout.notes(site));
          loaded.add(credentials);
          Expiries.warning(
                  Expiries.of(Use.OWN, credentials.self().name(), credentials.certificate()))
              .ifPresent(System.err::println);
          return networkFor(credentials, site);
        });
  }

  FolderNetwork networkFor(Credentials credentials, String site) {
    var network =
        new TlsNetwork(
            credentials,
            copy(site),
            null,
            Configs.routes(config.getRoutesList()),
            null,
            new Traffic());
    return new FolderNetwork(network, credentials, layout, finder(site)::known, scheduler);
  }

  private MemberFinder finder(String site) {
    return finders.computeIfAbsent(
        site,
        _ ->
            new MemberFinder(
                config.getProcessesList().stream()
                    .filter(entry -> entry.getBank().equals(site))
                    .toList(),
                new SeatingFile(layout.seating(site)),
                () -> holds(site) ? network(site) : backup(site),
                scheduler));
  }

  /** Refuses a bank for which this folder has no key. */
  public String known(String bank) {
    List<String> banks = banks();
    if (!banks.contains(bank)) {
      throw new Refusal(
          "Unknown bank '%s': %s has keys for %s."
              .formatted(bank, dir(), banks.isEmpty() ? "no bank" : String.join(", ", banks)));
    }
    return bank;
  }

  private boolean holds(String site) {
    return layout.client(site).exist() || layout.auditor(site).exist();
  }

  @Override
  public void close() {
    scheduler.close();
    networks.values().forEach(FolderNetwork::close);
  }
}
