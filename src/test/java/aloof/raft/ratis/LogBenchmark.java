package aloof.raft.ratis;

import aloof.raft.Words;
import aloof.raft.membership.Member;
import aloof.raft.membership.RaftConfig;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.rpc.TlsEndpoint;
import aloof.rpc.TlsNetwork;
import aloof.rpc.Traffic;
import aloof.task.ThreadScheduler;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Times serial commits and reads in a group of three, in one JVM, over TLS and real files. Run it
 * with {@code aloof test -Dtest=LogBenchmark}.
 */
final class LogBenchmark {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final ThreadScheduler scheduler = new ThreadScheduler();
  private final Traffic traffic = new Traffic();
  private final Words words = new Words("words");

  private record Distant(Network network, Executor later) implements Network {
    @Override
    public <Q extends Message, R extends Message> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      return CompletableFuture.runAsync(() -> {}, later)
          .thenCompose(_ -> network.call(address, method, request, timeout))
          .thenApplyAsync(reply -> reply, later);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 2000", "40, 100"})
  void measure(int roundTripMillis, int repeats, @TempDir Path root) throws IOException {
    System.out.println("Round trip of " + roundTripMillis + " ms:");
    try (scheduler;
        Closer closer = Closer.create()) {
      ByteString command = ByteString.copyFromUtf8("word " + "x".repeat(200));
      for (RatisLog log : start(root, roundTripMillis, closer)) {
        log.catchUp(TIMEOUT);
        String role = log.leaderTerm() > 0 ? "leader" : "follower";
        time("submit on a " + role, repeats, () -> log.submit(words, command, TIMEOUT));
        time("catchUp on a " + role, repeats, () -> log.catchUp(TIMEOUT));
      }
      long before = traffic.total().sent();
      scheduler.sleep(Duration.ofSeconds(5));
      System.out.printf("idle: %d bytes a second%n", (traffic.total().sent() - before) / 5);
    }
  }

  private List<RatisLog> start(Path root, int roundTripMillis, Closer closer) {
    Authority authority = Authority.create("bank");
    Executor later = CompletableFuture.delayedExecutor(roundTripMillis / 2, TimeUnit.MILLISECONDS);
    List<Member> members = new ArrayList<>();
    List<TlsEndpoint> endpoints = new ArrayList<>();
    List<Network> networks = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      Credentials credentials = authority.credentials(new Caller(Role.GATEWAY, "bank", name));
      TlsEndpoint endpoint = new TlsEndpoint(credentials, CopyId.FIRST, "127.0.0.1", 0, traffic);
      TlsNetwork network =
          new TlsNetwork(credentials, CopyId.FIRST, CopyId.FIRST, Map.of(), null, traffic);
      closer.register(endpoint::close);
      closer.register(network::close);
      endpoint.start();
      endpoints.add(endpoint);
      networks.add(roundTripMillis == 0 ? network : new Distant(network, later));
      members.add(new Member(name, "127.0.0.1:" + endpoint.port()));
    }
    List<RatisLog> logs = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      String name = members.get(i).name();
      RaftConfig config = new RaftConfig(Role.GATEWAY, name, members, root.resolve(name));
      RatisLog log =
          new RatisLog(config, networks.get(i), endpoints.get(i), scheduler, () -> 0, _ -> {});
      closer.register(log::close);
      log.register(new Words(words.name()));
      log.start();
      logs.add(log);
    }
    return logs;
  }

  private static void time(String what, int repeats, Runnable operation) {
    double[] millis = new double[repeats];
    for (int i = 0; i < repeats; i++) {
      long start = System.nanoTime();
      operation.run();
      millis[i] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-22s median %.2f ms, p99 %.2f ms, worst %.0f ms%n",
        what, millis[repeats / 2], millis[repeats * 99 / 100 - 1], millis[repeats - 1]);
  }
}
