package aloof.server;

import aloof.coordinator.Coordinator;
import aloof.raft.ratis.BackupService;
import aloof.raft.ratis.RatisLog;
import aloof.rpc.Authority;
import aloof.rpc.Dialer;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.rpc.TlsNetwork;
import aloof.server.monitoring.Monitor;
import aloof.server.monitoring.StatusService;
import aloof.server.process.ProcessContext;
import aloof.server.succession.CoordinatorMove;
import aloof.server.succession.HeldSeat;
import aloof.server.succession.SeatKeeper;
import aloof.timeline.Usage;
import aloof.timeline.UsageSampler;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Wires a coordinator to real sockets, disks and threads. */
public final class CoordinatorProcess {
  private CoordinatorProcess() {}

  /** Starts a coordinator, which runs until the JVM ends. */
  public static void start(Path configFile, @Nullable Path data) {
    ProcessContext context = new ProcessContext(configFile, data, List.of(Role.COORDINATOR));
    context.require(context.config.getBanksCount() > 0, "banks");
    Usage usage = UsageSampler.start(TlsNetwork::socketThreads);
    SeatKeeper keeper = new SeatKeeper(context, seat -> duties(context, seat, usage));
    Monitor.start(context, keeper::lacking, keeper::addTo);
    context.listen();
    keeper.start();
  }

  private static SeatKeeper.Duties duties(ProcessContext context, HeldSeat seat, Usage usage) {
    RatisLog log = seat.log;
    Coordinator coordinator =
        new Coordinator(
            new Coordinator.Config(
                context.self.name(),
                context.schema,
                configuredBanks(context),
                context.seats::addresses),
            log,
            context.trust.keepIn(log),
            context.network,
            seat,
            seat.scheduler);
    coordinator.measureWith(usage);
    seat.accept(Dialer.LINK, coordinator::accept);
    BackupService backups = BackupService.serve(seat, log);
    StatusService.serveCoordinator(seat, context, log, coordinator);
    CoordinatorMove.serve(seat);
    return new SeatKeeper.Duties(
        () -> {
          coordinator.start();
          seat.foundOnce(
              () ->
                  log.lastRestore() != 0 || !coordinator.ledger().history().snapshots(1).isEmpty());
          seat.scheduler.keep(
              "trust the members",
              () -> coordinator.followAuthorities(context.credentials::trustBanks));
        },
        () -> coordinator.ledger().shutOut().or(() -> lacking(log, coordinator)),
        metrics -> metrics.coordinator(coordinator, backups));
  }

  private static Optional<String> lacking(RatisLog log, Coordinator coordinator) {
    return log.leaderTerm() != 0 && !coordinator.leading()
        ? Optional.of("It is taking the lead.")
        : Optional.empty();
  }

  private static SortedMap<String, String> configuredBanks(ProcessContext context) {
    List<X509Certificate> authorities =
        Pem.readCertificates(context.path(context.config.getAuthorities()));
    SortedMap<String, String> banks = new TreeMap<>();
    for (String bank : context.config.getBanksList()) {
      banks.put(
          bank,
          Pem.of(
              authorities.stream().filter(each -> Authority.bankOf(each).equals(bank)).toList()));
    }
    return banks;
  }
}
