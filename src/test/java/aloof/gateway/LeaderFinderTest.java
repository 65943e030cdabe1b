package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Unavailable;
import aloof.proto.LeaderRequest;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.ThreadScheduler;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderFinderTest {
  @Test
  void aCoordinatorOfAnotherReleaseIsNamedThoughOthersAreDown() {
    String mismatch = "b speaks wire version 99 and olaf speaks 7: upgrade the older one.";
    Map<String, String> failures = Map.of("a:1", "Down.", "b:1", mismatch, "c:1", "Down.");
    Network network =
        new Network() {
          @Override
          public <Q extends Message, R extends Message> CompletableFuture<R> call(
              String address, Method<Q, R> method, Q request, Duration timeout) {
            return CompletableFuture.failedFuture(new Unavailable(failures.get(address)));
          }
        };
    Duration patience = Duration.ofSeconds(2);
    try (var scheduler = new ThreadScheduler()) {
      var finder =
          new LeaderFinder(
              network, ConsortiumClient.LEADER, () -> List.of("b:1", "a:1", "c:1"), scheduler);
      Unavailable failure =
          assertThrows(
              Unavailable.class,
              () -> finder.ask(LeaderRequest::getDefaultInstance, patience, patience, _ -> {}));
      assertEquals(mismatch, failure.getMessage());
    }
  }
}
