package aloof.raft;

import aloof.task.ThreadScheduler;
import aloof.wire.Authority;
import aloof.wire.Caller;
import aloof.wire.Credentials;
import aloof.wire.GrpcEndpoint;
import aloof.wire.GrpcNetwork;
import aloof.wire.Role;
import aloof.wire.Traffic;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Times serial commits and reads in a group of three, in one JVM, over gRPC, TLS and real files:
 * {@code java -cp target/aloof.jar:target/test-classes aloof.raft.LogBenchmark}.
 */
public final class LogBenchmark {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private LogBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path root = Files.createTempDirectory("aloof-log");
    ThreadScheduler scheduler = new ThreadScheduler();
    Authority authority = Authority.create("bank");
    List<Member> members = new ArrayList<>();
    List<GrpcEndpoint> endpoints = new ArrayList<>();
    List<GrpcNetwork> networks = new ArrayList<>();
    Traffic traffic = new Traffic();
    for (String name : List.of("a", "b", "c")) {
      Credentials credentials = authority.credentials(new Caller(Role.GATEWAY, "bank", name));
      endpoints.add(new GrpcEndpoint(credentials, "127.0.0.1", 0, traffic));
      endpoints.getLast().start();
      networks.add(new GrpcNetwork(credentials, Map.of(), traffic));
      members.add(new Member(name, "127.0.0.1:" + endpoints.getLast().port()));
    }
    List<RatisLog> logs = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      String name = members.get(i).name();
      RaftConfig config = new RaftConfig(Role.GATEWAY, name, members, root.resolve(name));
      logs.add(new RatisLog(config, networks.get(i), endpoints.get(i), scheduler, () -> 0));
      logs.getLast().register(new Words("words"));
    }
    long start = System.nanoTime();
    logs.forEach(RatisLog::start);
    logs.forEach(log -> log.catchUp(TIMEOUT));
    System.out.printf("first leader after %.0f ms%n", (System.nanoTime() - start) / 1e6);

    Words words = new Words("words");
    ByteString command = ByteString.copyFromUtf8("word " + "x".repeat(200));
    for (RatisLog log : logs) {
      String role = log.leaderTerm() > 0 ? "leader" : "follower";
      time("submit on a " + role, () -> log.submit(words, command, TIMEOUT));
      time("catchUp on a " + role, () -> log.catchUp(TIMEOUT));
    }
    long before = traffic.total().sent();
    scheduler.sleep(Duration.ofSeconds(5));
    System.out.printf("idle: %d bytes a second%n", (traffic.total().sent() - before) / 5);
    logs.forEach(RatisLog::close);
    MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
    System.exit(0);
  }

  private static void time(String what, Runnable operation) {
    double[] millis = new double[2000];
    for (int i = 0; i < millis.length; i++) {
      long start = System.nanoTime();
      operation.run();
      millis[i] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-22s median %.2f ms, p99 %.2f ms, worst %.0f ms%n",
        what, millis[1000], millis[1980], millis[1999]);
  }
}
