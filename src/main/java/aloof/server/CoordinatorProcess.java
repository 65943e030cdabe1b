package aloof.server;

import aloof.consortium.Coordinator;
import aloof.gateway.Dialer;
import aloof.raft.RatisLog;
import aloof.wire.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Wires a coordinator to real sockets, disks and threads. */
public final class CoordinatorProcess {
  private CoordinatorProcess() {}

  /** Starts a coordinator, which runs until the JVM ends. */
  public static void start(Path configFile, @Nullable Path data) {
    Chassis chassis = new Chassis(configFile, data, List.of(Role.COORDINATOR));
    chassis.require(chassis.config.getBanksCount() > 0, "banks");
    RatisLog log = chassis.newLog();
    Coordinator coordinator =
        new Coordinator(
            new Coordinator.Config(
                chassis.self.name(), chassis.schema, chassis.config.getBanksList()),
            log,
            chassis.endpoint,
            chassis.scheduler);
    chassis.endpoint.accept(Dialer.LINK, coordinator::accept);
    StatusDesk.serveCoordinator(chassis.endpoint, log);
    Monitor.start(
        chassis,
        () -> Readiness.lackingOf(log).or(() -> lacking(log, coordinator)),
        metrics -> {
          metrics.raft(log);
          metrics.coordinator(coordinator, chassis.config.getBanksList());
        });
    chassis.endpoint.start();
    log.start();
    coordinator.start();
  }

  private static Optional<String> lacking(RatisLog log, Coordinator coordinator) {
    return log.leaderTerm() != 0 && !coordinator.leading()
        ? Optional.of("It is taking the lead.")
        : Optional.empty();
  }
}
