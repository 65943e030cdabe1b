package aloof.server;

import aloof.gateway.Gateway;
import aloof.gateway.RevokedTokens;
import aloof.gateway.TrafficRecord;
import aloof.index.store.Memory;
import aloof.node.BankNode;
import aloof.proto.BankHealth;
import aloof.proto.HttpsConfig;
import aloof.proto.ProcessConfig;
import aloof.raft.RatisLog;
import aloof.rpc.Dialer;
import aloof.rpc.Role;
import aloof.storage.catalog.BankConfig;
import aloof.storage.load.BankClient;
import aloof.storage.piece.FileDisk;
import aloof.web.Gateways;
import aloof.web.TokenIssuer;
import aloof.web.Web;
import aloof.web.WebConfig;
import aloof.web.WebState;
import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Wires a bank's node to real sockets, disks and threads. A gateway has more parts than the rest.
 */
public final class NodeProcess {
  private final ProcessContext context;
  private final ProcessConfig config;
  private volatile Optional<String> webLacks = Optional.of("Its HTTPS server is starting.");

  private NodeProcess(ProcessContext context) {
    this.context = context;
    this.config = context.config;
  }

  /** Starts a node, which runs until the JVM ends. */
  public static void start(Path configFile, @Nullable Path data) {
    ProcessContext context = new ProcessContext(configFile, data, List.of(Role.NODE, Role.GATEWAY));
    if (context.self.role() == Role.GATEWAY) {
      new NodeProcess(context).startGateway();
    } else {
      new NodeProcess(context).startPlain();
    }
  }

  private void startPlain() {
    BankNode node = newNode(null);
    Monitor.start(context, () -> lacking(node), metrics -> metrics.node(node.report()));
    context.listen();
    node.start();
  }

  private void startGateway() {
    context.require(config.getCoordinatorsCount() > 0, "coordinators");
    context.require(config.getDisclosureCap() >= 0, "a disclosure_cap of 0 or more");
    RatisLog log = context.newLog();
    BankNode node = newNode(log);
    WebState state = new WebState(log, context.scheduler, config.getHttps().getFirstTokenSha256());
    new TokenIssuer(state, context.scheduler).serve(context.endpoint);
    Gateway gateway = newGateway(log, node, state);
    Gateways gateways = newGateways();
    StatusService.serveGateway(context.endpoint, log, node.bank(), gateway);
    Monitor.start(
        context,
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
    context.listen();
    log.start();
    node.start();
    gateway.start();
    context.scheduler.start(
        "https", () -> serveWeb(Suppliers.memoize(() -> newWeb(state, gateway, node, gateways))));
  }

  /**
   * A member that can't serve its pages still stores, votes and searches. It keeps trying, as its
   * port may be busy or its files half copied, and takes up a new certificate.
   */
  private void serveWeb(Supplier<Web> web) {
    var keyFiles =
        new WatchedFiles(
            context.path(config.getHttps().getCertificate()),
            context.path(config.getHttps().getKey()));
    Optional<String> failure = Optional.empty();
    while (true) {
      try {
        if (webLacks.isPresent()) {
          web.get().listen();
          webLacks = Optional.empty();
        } else if (keyFiles.changed()) {
          web.get().reloadCertificate();
        }
      } catch (RuntimeException e) {
        String what = webLacks.isPresent() ? "start" : "take the new certificate";
        Optional<String> reason =
            Optional.of("Its HTTPS server can't " + what + ": " + e.getMessage());
        if (!reason.equals(failure)) {
          System.getLogger("aloof.server").log(System.Logger.Level.WARNING, reason.get(), e);
        }
        failure = reason;
        webLacks = webLacks.flatMap(_ -> reason);
      }
      context.scheduler.sleep(ProcessContext.RELOAD);
    }
  }

  private Web newWeb(WebState state, Gateway gateway, BankNode node, Gateways gateways) {
    return Web.create(
        new WebConfig(
            config.getListenHost(),
            config.getHttps().getPort(),
            context.path(config.getHttps().getCertificate()),
            context.path(config.getHttps().getKey()),
            new WebConfig.Identity(
                context.path(config.getCertificate()),
                context.path(config.getKey()),
                context.path(config.getAuthorities())),
            ProcessContext.addresses(config.getMembersList()),
            context.data.resolve("uploads"),
            context.data.resolve("views"),
            Optional.of(config.getHttps()).filter(HttpsConfig::hasOidc).map(HttpsConfig::getOidc),
            context::path),
        state,
        gateway,
        node.bank(),
        new BankClient(
            ProcessContext.addresses(config.getMembersList()), context.network, context.scheduler),
        gateways,
        context.scheduler);
  }

  private Gateways newGateways() {
    String host = HostAndPort.fromString(config.getAddress()).getHost();
    return new Gateways(
        "https://" + HostAndPort.fromParts(host, config.getHttps().getPort()),
        () ->
            ProcessContext.addresses(config.getMembersList()).stream()
                .filter(member -> !member.equals(config.getAddress()))
                .toList(),
        context.endpoint,
        context.network,
        context.scheduler);
  }

  private BankNode newNode(@Nullable RatisLog log) {
    context.require(config.getFoundersCount() > 0, "founders");
    SortedMap<String, String> founders = new TreeMap<>();
    config.getFoundersList().forEach(peer -> founders.put(peer.getName(), peer.getAddress()));
    BankNode node =
        new BankNode(
            new BankConfig(
                context.self.bank(),
                context.schema,
                founders,
                ProcessContext.addresses(config.getMembersList())),
            context.self.name(),
            config.getAddress(),
            new FileDisk(context.data.resolve("pieces")),
            new FileDisk(context.data.resolve("index")),
            new Memory(),
            log,
            context.network,
            context.endpoint,
            context.scheduler);
    context.scheduler.start("warm-up", node::warmUp);
    return node;
  }

  private Gateway newGateway(RatisLog log, BankNode node, RevokedTokens revoked) {
    return new Gateway(
        new Gateway.Config(
            context.self.bank(),
            context.schema,
            ProcessContext.addresses(config.getMembersList()),
            ProcessContext.addresses(config.getCoordinatorsList()),
            Configs.disclosureCap(config),
            context.data.resolve("disclosure-index")),
        log,
        node.bank(),
        revoked,
        (address, receiver) -> context.network.open(address, Dialer.LINK, receiver),
        context.network,
        context.endpoint,
        context.scheduler,
        context.trust.keepIn(log),
        config.getRecordTraffic().isEmpty()
            ? _ -> {}
            : new TrafficRecord(context.path(config.getRecordTraffic())));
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
    if (gateway.active() && !gateway.linked() && !gateway.hasLeft()) {
      return Optional.of("It has no link to the coordinators. " + gateway.linkTrouble());
    }
    return Optional.empty();
  }
}
