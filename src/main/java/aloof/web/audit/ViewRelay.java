package aloof.web.audit;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.StoredAccesses;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import aloof.web.state.WebState;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Hands the views that a former gateway still holds to a present one.
 *
 * @param gateways the addresses of the present ones
 */
public record ViewRelay(
    Path spool, Supplier<List<String>> gateways, Network network, Scheduler scheduler) {
  private static final Method<StoredAccesses, Empty> RECORD =
      new Method<>(
          "web.views",
          StoredAccesses.getDefaultInstance(),
          Empty.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  private static final Duration EVERY = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  public static void serve(Endpoint endpoint, WebState state) {
    endpoint.serve(
        RECORD,
        (_, views) -> {
          state.record(views);
          return Empty.getDefaultInstance();
        });
  }

  /** While the process has a seat, its {@link AccessRecorder} moves the views. */
  public void runForever(BooleanSupplier seated) {
    while (true) {
      if (!seated.getAsBoolean()) {
        gateways.get().forEach(this::offer);
      }
      scheduler.sleep(EVERY);
    }
  }

  private void offer(String gateway) {
    try {
      new ViewSpool(spool)
          .moveTo(views -> scheduler.join(network.call(gateway, RECORD, views, TIMEOUT)));
    } catch (IOException | Refusal | Unavailable _) {
      // What is left goes to the next gateway, or in the next round.
    }
  }
}
