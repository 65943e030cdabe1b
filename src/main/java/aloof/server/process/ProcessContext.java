package aloof.server.process;

import aloof.chore.Stage;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.CertificateReport;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.membership.ConfiguredSite;
import aloof.raft.membership.Member;
import aloof.raft.membership.RaftFolder;
import aloof.raft.membership.SeatGossip;
import aloof.raft.membership.SeatingFile;
import aloof.raft.membership.Seats;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.Role;
import aloof.rpc.TlsEndpoint;
import aloof.rpc.TlsNetwork;
import aloof.rpc.Traffic;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Iterables;
import com.google.protobuf.BoolValue;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What nodes and coordinators have in common: a config, an identity, a folder and sockets. */
public final class ProcessContext {
  private static final System.Logger LOG = System.getLogger("aloof.server");

  /** How often files are looked at, and how long a start waits for the site's revocations. */
  public static final Duration RELOAD = Duration.ofSeconds(2);

  public final ProcessConfig config;
  public final Caller self;
  public final CopyId copy;
  public final Schema schema;
  public final Path data;
  public final ProcessFiles files;
  public final Credentials credentials;
  public final TrustKeeper trust;
  public final Traffic traffic = new Traffic();
  public final ThreadScheduler scheduler = new ThreadScheduler();
  public final TlsNetwork network;
  public final TlsEndpoint endpoint;
  public final DiskWatch disk;
  public final RaftFolder raft;
  public final Seats seats;
  public final SeatGossip gossip;
  private final AddressCheck addressCheck;
  private final CompletableFuture<?> revocationsFetched;

  /** A node sets it. */
  public volatile Supplier<Optional<Stage>> stage = Optional::empty;

  /**
   * Reads a config and claims the data folder. Nothing listens yet.
   *
   * @param dataOverride a data folder to use in place of the config's
   * @param roles the roles that the certificate may name
   */
  public ProcessContext(Path configFile, @Nullable Path dataOverride, List<Role> roles) {
    files = ProcessFiles.read(configFile);
    config = files.config();
    WatchedFiles keyFiles = files.watchCredentials();
    data = files.data(dataOverride);
    credentials = files.credentials(data);
    self = credentials.self();
    if (!roles.contains(self.role())) {
      throw new Refusal(
          "%s is the config of a %s, not a %s.".formatted(configFile, self.role(), roles.get(0)));
    }
    require(!config.getListenHost().isEmpty(), "a listen_host");
    files.requireMemberAuthorities();

    require(config.getMembersCount() > 0, "members");
    require(
        config.getMembersList().stream().map(PeerAddress::getName).distinct().count()
            == config.getMembersCount(),
        "members with distinct names");
    require(
        config.getSchema().getNamesCount() == config.getSchema().getScalesCount(),
        "one scale for each feature");
    schema = Schema.from(config.getSchema());
    int port = Configs.address(config.getAddress()).getPort();

    boolean used = DataFolder.claim(data, self.name());
    copy = Configs.copy(config);
    DataFolder.join(data, config);
    network = files.network(credentials, traffic);
    endpoint = new TlsEndpoint(credentials, copy, config.getListenHost(), port, traffic);
    endpoint.serve(DataFolder.WAS_USED, (_, _) -> BoolValue.of(used));
    disk =
        new DiskWatch(
            self.name(), new DiskWatch.Probe(data), List.of(endpoint, network), scheduler);
    scheduler.keep("watch the disk", disk::runForever);
    scheduler.keep("heap", () -> HeapTrimmer.trimForever(0, () -> stage.get(), scheduler));
    seats = new Seats(site(config), seatingFile(data));
    addressCheck =
        new AddressCheck(
            member(), () -> files.network(credentials, new Traffic()), endpoint, scheduler);
    addressCheck.requireVacant();
    raft = new RaftFolder(data.resolve("raft"));
    // If the seating's file is lost, no single peer's founding may displace that of the log.
    seats.learn(raft.origin());
    gossip = new SeatGossip(seats, network);
    gossip.serve(
        endpoint,
        self.bank().isEmpty() ? Role.COORDINATOR : Role.GATEWAY,
        () -> seatIn(seats.current()).isPresent() && raft.origin().getFounding() == 0);
    scheduler.keep("gossip", () -> gossip.spreadForever(member(), knownNodes(), scheduler));
    scheduler.keep("note the seating", () -> keepWritten(seats));
    trust =
        new TrustKeeper(
            credentials, TrustKeeper.fileIn(data), seats::addresses, network, endpoint, scheduler);
    revocationsFetched = trust.catchUp();
    endpoint.serve(
        Expiries.REPORT,
        (_, _) ->
            CertificateReport.newBuilder()
                .addAllCertificates(certificates())
                .setNow(System.currentTimeMillis())
                .build());
    scheduler.keep("trust", () -> keepTrustCurrent(keyFiles));
  }

  /** Opens the process's port, but not to a key that was revoked while it was down. */
  public void listen() {
    scheduler.await(revocationsFetched, RELOAD);
    credentials.defect().ifPresent(why -> LOG.log(Level.WARNING, why));
    endpoint.start();
    scheduler.start("check the address", addressCheck::confirm);
  }

  /** Its own, its authorities' and its peers'. */
  public List<CertificateReport.Certificate> certificates() {
    return Stream.concat(Expiries.known(credentials).stream(), files.https(self.name()).stream())
        .toList();
  }

  private void keepTrustCurrent(WatchedFiles keyFiles) {
    while (true) {
      scheduler.sleep(RELOAD);
      try {
        trust.step();
        if (keyFiles.changed()) {
          credentials.replaceWith(files.credentials(data));
          LOG.log(Level.INFO, "Reloaded its certificate and its authorities.");
        }
      } catch (Refusal e) {
        // The files may be half copied.
        LOG.log(Level.WARNING, "Goes on with the certificate that it has: " + e.getMessage());
      }
    }
  }

  public void require(boolean present, String what) {
    files.require(present, what);
  }

  public Path path(String configured) {
    return files.path(configured);
  }

  public static List<String> addresses(List<PeerAddress> peers) {
    return peers.stream().map(peer -> Configs.address(peer.getAddress()).toString()).toList();
  }

  public static ConfiguredSite site(ProcessConfig config) {
    Map<String, Member> machines = new LinkedHashMap<>();
    for (PeerAddress peer :
        Iterables.concat(
            config.getMembersList(), config.getFoundersList(), config.getJoinersList())) {
      machines.putIfAbsent(
          peer.getName(),
          new Member(peer.getName(), Configs.address(peer.getAddress()).toString()));
    }
    return new ConfiguredSite(
        Configs.copy(config), config.getMembersCount(), List.copyOf(machines.values()));
  }

  public static SeatingFile seatingFile(Path data) {
    return new SeatingFile(data.resolve("seating"));
  }

  public Optional<SeatHolder> seatIn(Seating seating) {
    return Seats.heldBy(member(), seating);
  }

  private List<String> knownNodes() {
    return addresses(
        Stream.concat(config.getFoundersList().stream(), config.getJoinersList().stream())
            .toList());
  }

  private Member member() {
    return new Member(self.name(), config.getAddress());
  }

  /**
   * Asks the site for its seating, and waits a moment. Members that were all replaced, and come
   * back together with empty disks, would otherwise start a group of their own.
   */
  public void awaitSeating() {
    Set<String> others = new HashSet<>(seats.addresses());
    others.addAll(knownNodes());
    others.remove(config.getAddress());
    scheduler.await(gossip.exchangeAll(others), RELOAD);
  }

  private void keepWritten(Seats followed) {
    while (true) {
      CompletableFuture<Void> change = followed.nextChange();
      if (followed.store()) {
        scheduler.join(change);
      } else {
        scheduler.sleep(RELOAD);
      }
    }
  }

  /** Halts, since shutdown hooks would wait for the thread that is calling. */
  public static void stop(String reason) {
    System.getLogger("aloof.server").log(System.Logger.Level.ERROR, reason);
    Runtime.getRuntime().halt(1);
  }

  public long bytesBetweenCoordinators() {
    if (self.role() != Role.COORDINATOR) {
      return 0;
    }
    return traffic.byPeer().entrySet().stream()
        .filter(peer -> peer.getKey().role() == Role.COORDINATOR)
        .mapToLong(peer -> peer.getValue().sent() + peer.getValue().received())
        .sum();
  }
}
