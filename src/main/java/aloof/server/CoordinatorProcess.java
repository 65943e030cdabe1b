package aloof.server;

import aloof.coordinator.Coordinator;
import aloof.raft.RatisLog;
import aloof.rpc.Dialer;
import aloof.rpc.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Wires a coordinator to real sockets, disks and threads. */
public final class CoordinatorProcess {
  private CoordinatorProcess() {}

  /** Starts a coordinator, which runs until the JVM ends. */
  public static void start(Path configFile, @Nullable Path data) {
    ProcessContext context = new ProcessContext(configFile, data, List.of(Role.COORDINATOR));
    context.require(context.config.getBanksCount() > 0, "banks");
    RatisLog log = context.newLog();
    Coordinator coordinator =
        new Coordinator(
            new Coordinator.Config(
                context.self.name(), context.schema, context.config.getBanksList()),
            log,
            context.trust.keepIn(log),
            context.endpoint,
            context.scheduler);
    context.endpoint.accept(Dialer.LINK, coordinator::accept);
    StatusService.serveCoordinator(context.endpoint, log);
    Monitor.start(
        context,
        () -> Readiness.lackingOf(log).or(() -> lacking(log, coordinator)),
        metrics -> {
          metrics.raft(log);
          metrics.coordinator(coordinator, context.config.getBanksList());
        });
    context.listen();
    log.start();
    coordinator.start();
  }

  private static Optional<String> lacking(RatisLog log, Coordinator coordinator) {
    return log.leaderTerm() != 0 && !coordinator.leading()
        ? Optional.of("It is taking the lead.")
        : Optional.empty();
  }
}
