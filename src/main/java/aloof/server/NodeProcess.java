package aloof.server;

import aloof.bank.BankConfig;
import aloof.bank.BankNode;
import aloof.gateway.Dialer;
import aloof.gateway.Gateway;
import aloof.gateway.TrafficRecord;
import aloof.proto.BankHealth;
import aloof.proto.ProcessConfig;
import aloof.raft.RatisLog;
import aloof.store.FileDisk;
import aloof.web.Web;
import aloof.web.WebConfig;
import aloof.web.WebState;
import aloof.wire.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Wires a bank's node to real sockets, disks and threads. A gateway has more parts than the rest.
 */
public final class NodeProcess {
  private final Chassis chassis;
  private final ProcessConfig config;
  private volatile Optional<String> webLacks = Optional.of("Its HTTPS server is starting.");

  private NodeProcess(Chassis chassis) {
    this.chassis = chassis;
    this.config = chassis.config;
  }

  /** Starts a node, which runs until the JVM ends. */
  public static void start(Path configFile, @Nullable Path data) {
    Chassis chassis = new Chassis(configFile, data, List.of(Role.NODE, Role.GATEWAY));
    if (chassis.self.role() == Role.GATEWAY) {
      new NodeProcess(chassis).startGateway();
    } else {
      new NodeProcess(chassis).startPlain();
    }
  }

  private void startPlain() {
    BankNode node = newNode(null);
    Monitor.start(chassis, () -> lacking(node), metrics -> metrics.node(node.report()));
    chassis.endpoint.start();
    node.start();
  }

  private void startGateway() {
    chassis.require(config.getCoordinatorsCount() > 0, "coordinators");
    chassis.require(config.getDisclosureCap() >= 0, "a disclosure_cap of 0 or more");
    RatisLog log = chassis.newLog();
    BankNode node = newNode(log);
    Gateway gateway = newGateway(log, node);
    WebState state = new WebState(log, chassis.scheduler, config.getHttps().getFirstTokenSha256());
    StatusDesk.serveGateway(chassis.endpoint, log, node.bank(), gateway);
    Monitor.start(
        chassis,
        () ->
            Readiness.lackingOf(log)
                .or(() -> lacking(node))
                .or(() -> lacking(gateway, node))
                .or(() -> webLacks),
        metrics -> {
          metrics.node(node.report());
          metrics.raft(log);
          metrics.gateway(gateway, node.bank().health());
        });
    chassis.endpoint.start();
    log.start();
    node.start();
    gateway.start();
    chassis.scheduler.start("https", () -> startWeb(state, gateway, node));
  }

  /** A member that can't serve its pages still stores, votes and searches. */
  private void startWeb(WebState state, Gateway gateway, BankNode node) {
    try {
      Web.start(
          new WebConfig(
              config.getListenHost(),
              config.getHttps().getPort(),
              chassis.path(config.getHttps().getCertificate()),
              chassis.path(config.getHttps().getKey()),
              new WebConfig.Identity(
                  chassis.path(config.getCertificate()),
                  chassis.path(config.getKey()),
                  chassis.path(config.getAuthorities())),
              Chassis.addresses(config.getMembersList()),
              chassis.data.resolve("uploads")),
          state,
          gateway,
          node.bank(),
          chassis.scheduler);
      webLacks = Optional.empty();
    } catch (RuntimeException e) {
      webLacks = Optional.of("Its HTTPS server can't start: " + e.getMessage());
      throw e;
    }
  }

  private BankNode newNode(@Nullable RatisLog log) {
    chassis.require(config.getFoundersCount() > 0, "founders");
    SortedMap<String, String> founders = new TreeMap<>();
    config.getFoundersList().forEach(peer -> founders.put(peer.getName(), peer.getAddress()));
    BankNode node =
        new BankNode(
            new BankConfig(
                chassis.self.bank(),
                chassis.schema,
                founders,
                Chassis.addresses(config.getMembersList())),
            chassis.self.name(),
            config.getAddress(),
            new FileDisk(chassis.data.resolve("pieces")),
            log,
            chassis.network,
            chassis.endpoint,
            chassis.scheduler);
    chassis.scheduler.start("warm up", () -> WarmUp.once(node, chassis.schema, chassis.scheduler));
    return node;
  }

  private Gateway newGateway(RatisLog log, BankNode node) {
    return new Gateway(
        new Gateway.Config(
            chassis.self.bank(),
            chassis.schema,
            Chassis.addresses(config.getMembersList()),
            Chassis.addresses(config.getCoordinatorsList()),
            Configs.disclosureCap(config)),
        log,
        node.bank(),
        (address, receiver) -> chassis.network.open(address, Dialer.LINK, receiver),
        chassis.network,
        chassis.endpoint,
        chassis.scheduler,
        config.getRecordTraffic().isEmpty()
            ? _ -> {}
            : new TrafficRecord(chassis.path(config.getRecordTraffic())));
  }

  private static Optional<String> lacking(BankNode node) {
    return node.ready()
        ? Optional.empty()
        : Optional.of("It has not heard from its bank's catalog.");
  }

  private static Optional<String> lacking(Gateway gateway, BankNode node) {
    BankHealth health = node.bank().health();
    if (!health.getReady()) {
      return Optional.of(health.getSummary());
    }
    if (gateway.active() && !gateway.linked()) {
      return Optional.of("It has no link to the coordinators.");
    }
    return Optional.empty();
  }
}
