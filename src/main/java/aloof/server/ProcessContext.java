package aloof.server;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.raft.Member;
import aloof.raft.RaftConfig;
import aloof.raft.RatisLog;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.GrpcEndpoint;
import aloof.rpc.GrpcNetwork;
import aloof.rpc.Role;
import aloof.rpc.Traffic;
import aloof.task.ThreadScheduler;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes and coordinators have in common: a config, an identity, a folder and sockets. */
final class ProcessContext {
  final ProcessConfig config;
  final Caller self;
  final Schema schema;
  final Path data;
  final Instant certificateExpiry;
  final Traffic traffic = new Traffic();
  final ThreadScheduler scheduler = new ThreadScheduler();
  final GrpcNetwork network;
  final GrpcEndpoint endpoint;
  private final Path configFile;

  /**
   * Reads a config and claims the data folder. Nothing listens yet.
   *
   * @param dataOverride a data folder to use in place of the config's
   * @param roles the roles that the certificate may name
   */
  ProcessContext(Path configFile, @Nullable Path dataOverride, List<Role> roles) {
    this.configFile = configFile.toAbsolutePath();
    config = Configs.read(configFile, ProcessConfig.getDefaultInstance());
    Credentials credentials =
        Credentials.load(
            path(config.getCertificate()), path(config.getKey()), path(config.getAuthorities()));
    self = credentials.self();
    certificateExpiry = credentials.certificate().getNotAfter().toInstant();
    if (!roles.contains(self.role())) {
      throw new Refusal(
          "%s is the config of a %s, not a %s.".formatted(configFile, self.role(), roles.get(0)));
    }
    require(!config.getListenHost().isEmpty(), "a listen_host");
    require(dataOverride != null || !config.getData().isEmpty(), "a data folder");
    require(config.getMembersCount() > 0, "members");
    require(
        config.getSchema().getNamesCount() == config.getSchema().getScalesCount(),
        "one scale for each feature");
    schema = Schema.from(config.getSchema());
    int port = Configs.address(config.getAddress()).getPort();
    data = dataOverride == null ? path(config.getData()) : dataOverride.toAbsolutePath();
    DataFolder.claim(data, self.name());
    network = new GrpcNetwork(credentials, Configs.routes(config.getRoutesList()), traffic);
    endpoint = new GrpcEndpoint(credentials, config.getListenHost(), port, traffic);
    scheduler.start("heap", () -> HeapTrimmer.trimForever(scheduler));
  }

  void require(boolean present, String what) {
    if (!present) {
      throw new Refusal(configFile + " needs " + what + ".");
    }
  }

  Path path(String configured) {
    return configFile.resolveSibling(configured).normalize();
  }

  static List<String> addresses(List<PeerAddress> peers) {
    return peers.stream().map(peer -> Configs.address(peer.getAddress()).toString()).toList();
  }

  RatisLog newLog() {
    List<Member> members =
        config.getMembersList().stream()
            .map(peer -> new Member(peer.getName(), peer.getAddress()))
            .toList();
    return new RatisLog(
        new RaftConfig(self.role(), self.name(), members, data.resolve("raft")),
        network,
        endpoint,
        scheduler,
        this::bytesBetweenCoordinators,
        ProcessContext::stop);
  }

  /** Halts, since shutdown hooks would wait for the thread that is calling. */
  private static void stop(String reason) {
    System.getLogger("aloof.server").log(System.Logger.Level.ERROR, reason);
    Runtime.getRuntime().halt(1);
  }

  private long bytesBetweenCoordinators() {
    if (self.role() != Role.COORDINATOR) {
      return 0;
    }
    return traffic.byPeer().entrySet().stream()
        .filter(peer -> peer.getKey().role() == Role.COORDINATOR)
        .mapToLong(peer -> peer.getValue().sent() + peer.getValue().received())
        .sum();
  }
}
