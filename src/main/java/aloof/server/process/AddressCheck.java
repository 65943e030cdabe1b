package aloof.server.process;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.raft.membership.Member;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.rpc.TlsNetwork;
import aloof.task.Scheduler;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Has a process call its own address. Files that were started on the wrong host would otherwise
 * speak for a machine that runs elsewhere, and its seat could count in two majorities.
 */
final class AddressCheck {
  private static final System.Logger LOG = System.getLogger("aloof.server");
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Method<Empty, Int64Value> IDENTIFY =
      new Method<>(
          "server.identify",
          Empty.getDefaultInstance(),
          Int64Value.getDefaultInstance(),
          Set.of(Role.NODE, Role.GATEWAY, Role.COORDINATOR));

  private final Member self;
  private final Supplier<TlsNetwork> networks;
  private final Scheduler scheduler;
  private final Int64Value id;

  /**
   * @param networks makes one for each call, so that no connection stays and counts as traffic
   */
  AddressCheck(Member self, Supplier<TlsNetwork> networks, Endpoint endpoint, Scheduler scheduler) {
    this.self = self;
    this.networks = networks;
    this.scheduler = scheduler;
    id = Int64Value.of(scheduler.randomLong());
    endpoint.serve(IDENTIFY, (_, _) -> id);
  }

  /** For a process that doesn't listen yet. */
  void requireVacant() {
    if (ask().isPresent()) {
      throw new Refusal(objection());
    }
  }

  /** Returns once the process has reached itself, and ends it if it reaches another. */
  void confirm() {
    // The first try may wait behind the handshakes of a whole bank.
    Optional<Int64Value> answer = ask().or(this::ask);
    if (answer.isEmpty()) {
      LOG.log(
          System.Logger.Level.WARNING,
          "%s can't reach itself at %s. If this is another host, no machine will call it here."
              .formatted(self.name(), self.address()));
    }
    for (; answer.isEmpty(); answer = ask()) {
      scheduler.sleep(ProcessContext.RELOAD);
    }
    if (!answer.get().equals(id)) {
      ProcessContext.stop(objection());
    }
  }

  private Optional<Int64Value> ask() {
    try (TlsNetwork network = networks.get()) {
      return Optional.of(
          scheduler.join(
              network.call(self.address(), IDENTIFY, Empty.getDefaultInstance(), TIMEOUT)));
    } catch (Unavailable | Refusal _) {
      return Optional.empty();
    }
  }

  private String objection() {
    return "Another process answers at %s, the address of %s. Give this host the files of its own machine."
        .formatted(self.address(), self.name());
  }
}
