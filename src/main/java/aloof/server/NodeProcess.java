package aloof.server;

import aloof.gateway.BacktestService;
import aloof.gateway.CertificateNotary;
import aloof.gateway.ConfirmedMark;
import aloof.gateway.Gateway;
import aloof.gateway.Incarnation;
import aloof.gateway.RevokedTokens;
import aloof.gateway.TokenGate;
import aloof.gateway.TrafficRecord;
import aloof.index.store.Memory;
import aloof.node.BankNode;
import aloof.proto.BankHealth;
import aloof.proto.Crossing;
import aloof.proto.HttpsConfig;
import aloof.proto.ProcessConfig;
import aloof.raft.ratis.BackupService;
import aloof.rpc.Dialer;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.rpc.TlsNetwork;
import aloof.server.monitoring.Monitor;
import aloof.server.monitoring.StatusService;
import aloof.server.process.Configs;
import aloof.server.process.DataFolder;
import aloof.server.process.KeyGate;
import aloof.server.process.ProcessContext;
import aloof.server.process.StoreGate;
import aloof.server.succession.HeldSeat;
import aloof.server.succession.SeatKeeper;
import aloof.server.succession.Succession;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankConfig;
import aloof.storage.load.BankClient;
import aloof.storage.piece.FileDisk;
import aloof.timeline.UsageSampler;
import aloof.web.Web;
import aloof.web.audit.ViewRelay;
import aloof.web.http.WebConfig;
import aloof.web.review.Searches;
import aloof.web.run.Gateways;
import aloof.web.signin.TokenIssuer;
import aloof.web.state.WebState;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Wires a bank's node to real sockets, disks and threads. While it has a seat, it is a gateway. */
public final class NodeProcess {
  private static final System.Logger LOG = System.getLogger("aloof.server");

  /** Only an empty bank takes the first, and a restore's last answer may have been lost. */
  private static final List<Method<?, ?>> RESTORING =
      List.of(BackupService.RESTORE, BackupService.RESTORED);

  private final ProcessContext context;
  private final ProcessConfig config;
  private final StoreGate store;
  private final BankNode node;

  private NodeProcess(ProcessContext context) {
    this.context = context;
    this.config = context.config;
    this.store =
        new StoreGate(
            context.credentials, context.seats::addresses, context.network, context.scheduler);
    this.node = newNode();
  }

  /** Starts a node, which runs until the JVM ends. */
  public static void start(Path configFile, @Nullable Path data) {
    new NodeProcess(new ProcessContext(configFile, data, List.of(Role.NODE, Role.GATEWAY))).start();
  }

  private void start() {
    if (context.self.role() == Role.GATEWAY) {
      context.require(config.getCoordinatorsCount() > 0, "coordinators");
      context.require(config.getDisclosureCap() >= 0, "a disclosure_cap of 0 or more");
      node.standBy(config.hasHttps());
    }
    // No upload outlasts its process, whether or not the next one serves the API.
    discard(uploads());
    SeatKeeper keeper = new SeatKeeper(context, this::gatewayDuties);
    keeper.whenSeatless(() -> discard(disclosureIndex()));
    node.watchDisk(context.disk::isFailing);
    Monitor.start(
        context,
        () -> keeper.lacking().or(() -> lacking(node)),
        metrics -> {
          metrics.node(node.report());
          keeper.addTo(metrics);
        });
    KeyGate keys = new KeyGate(context.trust);
    context.endpoint.guard(
        (caller, method) -> {
          if (caller.isGivenOut()) {
            store.admit(method);
          } else if (caller.role() != Role.BACKUP) {
            // The authority has only just made the folder's own backup key.
            keys.admit(caller, method);
          }
        });
    context.listen();
    keeper.start();
    node.start();
    var relay =
        new ViewRelay(views(), context.seats::addresses, context.network, context.scheduler);
    context.scheduler.keep("views", () -> relay.runForever(keeper::isSeated));
  }

  private Path views() {
    return context.data.resolve("views");
  }

  private Path uploads() {
    return context.data.resolve("uploads");
  }

  private Path disclosureIndex() {
    return context.data.resolve("disclosure-index");
  }

  private static void discard(Path folder) {
    try {
      if (Files.exists(folder)) {
        MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      // A disk that takes no changes can still serve its pieces.
      LOG.log(Level.ERROR, folder + " may hold records or ids, and can't be emptied: " + e);
    }
  }

  private SeatKeeper.Duties gatewayDuties(HeldSeat seat) {
    Incarnation incarnation =
        new Incarnation(
            context.self.bank(),
            context.copy,
            DataFolder.isFounder(context.data),
            seat.log,
            seat.scheduler);
    var gate = new CompletableFuture<TokenGate>();
    Endpoint guarded =
        behind(gate, incarnation, incarnation.guard(seat, () -> node.bank().head().getRestoring()));
    BackupService backups = BackupService.serve(guarded, seat.log);
    node.takeSeat(seat.log, guarded);
    seat.atEnd(node::leaveSeat);
    Bank bank = node.bank();
    WebState state = new WebState(seat.log, seat.scheduler, config.getHttps());
    new TokenIssuer(state).serve(guarded);
    ViewRelay.serve(guarded, state);
    Gateway gateway = newGateway(seat, guarded, bank, incarnation, state);
    gate.complete(gateway.tokens());
    var confirmed =
        new ConfirmedMark(context.data.resolve("confirmed"), bank, gateway::confirmedPosition);
    confirmed.serve(guarded);
    gateway.tokens().whenOpen(context.trust::markCompleteUnder);
    store.answerNodes(
        seat,
        () -> {
          incarnation.requireOpen();
          gateway.tokens().admitKey(() -> false);
        });
    BankClient storage = new BankClient(context.seats::addresses, context.network, seat.scheduler);
    new BacktestService(context.self.bank(), bank, storage, state::judged, seat.scheduler)
        .serve(guarded);
    new Searches(storage, state, seat.scheduler).serve(guarded);
    Gateways gateways = newGateways(seat);
    StatusService.serveGateway(seat, context, seat.log, bank, gateway);
    WebKeeper web =
        new WebKeeper(context.files, () -> newWeb(seat, state, gateway, bank, gateways));
    seat.atEnd(web::stop);
    return new SeatKeeper.Duties(
        () -> {
          gateway.start();
          seat.scheduler.keep("confirmed mark", () -> confirmed.saveForever(seat.scheduler));
          seat.scheduler.keep("clocks", state::compareClocksForever);
          seat.scheduler.keep("erased notes", state::purgeErasedNotesForever);
          context.scheduler.start("https", () -> web.serve(context.scheduler));
          seat.scheduler.keep("succession", new Succession(context, seat, bank)::runForever);
        },
        () ->
            gateway
                .closed()
                .or(() -> lacking(node))
                .or(() -> lacking(gateway, bank))
                .or(web::lacking),
        metrics -> metrics.gateway(gateway, bank.health(), backups));
  }

  /**
   * Has given-out keys wait for the link, as tokens do. An emptied copy may never get one, so for
   * its restore any answer of the coordinators will do. A revoked key can pass one call while that
   * answer is applied, and a restore takes several.
   */
  private Endpoint behind(
      CompletableFuture<TokenGate> gate, Incarnation incarnation, Endpoint open) {
    return open.checking(
        (caller, method) -> {
          if (caller.isGivenOut()) {
            BooleanSupplier restores =
                () -> caller.role() == Role.BACKUP && (isEmpty() || RESTORING.contains(method));
            if (!restores.getAsBoolean()) {
              incarnation.requireOpen();
            }
            gate.join()
                .admitKey(
                    () -> restores.getAsBoolean() && (!isEmpty() || incarnation.wasAnswered()));
          }
        });
  }

  private boolean isEmpty() {
    var head = node.bank().head();
    return head.getLastTicket() == 0 || head.getRestoring();
  }

  private Web newWeb(HeldSeat seat, WebState state, Gateway gateway, Bank bank, Gateways gateways) {
    return Web.create(
        new WebConfig(
            config.getListenHost(),
            config.getHttps().getPort(),
            context.path(config.getHttps().getCertificate()),
            context.path(config.getHttps().getKey()),
            new WebConfig.Identity(
                context.path(config.getCertificate()),
                context.path(config.getKey()),
                context.path(config.getAuthorities()),
                context.copy,
                Configs.routes(config.getRoutesList())),
            context.credentials,
            context.seats::addresses,
            uploads(),
            views(),
            Optional.of(config.getHttps()).filter(HttpsConfig::hasOidc).map(HttpsConfig::getOidc),
            context::path),
        state,
        gateway,
        bank,
        new BankClient(context.seats::addresses, context.network, seat.scheduler),
        gateways,
        seat.scheduler);
  }

  private Gateways newGateways(HeldSeat seat) {
    return new Gateways(
        Configs.origin(config),
        () ->
            context.seats.addresses().stream()
                .filter(member -> !member.equals(config.getAddress()))
                .toList(),
        seat,
        context.network,
        seat.scheduler);
  }

  private BankNode newNode() {
    context.require(config.getFoundersCount() > 0, "founders");
    SortedMap<String, String> founders = new TreeMap<>();
    config.getFoundersList().forEach(peer -> founders.put(peer.getName(), peer.getAddress()));
    Map<String, String> racks = new HashMap<>();
    config.getFoundersList().forEach(peer -> racks.put(peer.getName(), peer.getRack()));
    racks.put(context.self.name(), config.getRack());
    BankNode node =
        new BankNode(
            new BankConfig(
                context.self.bank(),
                context.copy,
                context.schema,
                founders,
                BankConfig.roomToGrow(founders.size()),
                racks,
                context.seats::addresses),
            context.self.name(),
            config.getAddress(),
            new FileDisk(context.data.resolve("pieces")),
            new FileDisk(context.data.resolve("index")),
            new Memory(),
            null,
            context.network,
            store.watch(context.endpoint),
            context.scheduler);
    node.recorder().measureWith(UsageSampler.start(TlsNetwork::socketThreads));
    context.stage = () -> Optional.of(node.stage());
    context.scheduler.start("warm-up", node::warmUp);
    return node;
  }

  private Gateway newGateway(
      HeldSeat seat, Endpoint endpoint, Bank bank, Incarnation incarnation, RevokedTokens revoked) {
    return new Gateway(
        new Gateway.Config(
            context.self.bank(),
            context.schema,
            context.seats::addresses,
            ProcessContext.addresses(config.getCoordinatorsList()),
            Configs.disclosureCap(config),
            config.getTrial(),
            disclosureIndex()),
        seat.log,
        bank,
        incarnation,
        revoked,
        (address, receiver) -> seat.own(context.network.open(address, Dialer.LINK, receiver)),
        context.network,
        endpoint,
        seat.scheduler,
        context.trust.keepIn(seat.log),
        history ->
            CertificateNotary.of(context.credentials, context.files.memberAuthorities(), history),
        context
            .files
            .trafficRecord(context.data)
            .<Consumer<Crossing>>map(TrafficRecord::new)
            .orElse(_ -> {}));
  }

  private static Optional<String> lacking(BankNode node) {
    return node.ready()
        ? node.misplaced()
        : Optional.of("It has not heard from its bank's catalog.");
  }

  private static Optional<String> lacking(Gateway gateway, Bank bank) {
    BankHealth health = bank.health();
    if (!health.getReady()) {
      return Optional.of(health.getSummary());
    }
    if (gateway.active() && !gateway.linked() && !gateway.hasLeft()) {
      return Optional.of("It has no link to the coordinators. " + gateway.linkTrouble());
    }
    return Optional.empty();
  }
}
