package aloof.cli.cluster;

import aloof.proto.ProcessEntry;
import aloof.proto.SeatHolder;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ClusterFolder;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "status", description = "Lists the processes, and each bank's address and token.")
final class LocalStatus implements Runnable {
  record Member(
      String name,
      String role,
      @Nullable String bank,
      @Nullable Long pid,
      String dataDir,
      boolean running,
      String address,
      String config,
      String log) {}

  record Report(
      List<Member> processes,
      Map<String, String> api,
      Map<String, String> tokens,
      String caCertificate) {}

  @Parameters(paramLabel = "DIR")
  private Path dir = Path.of("");

  @Option(names = "--json", description = "Prints JSON.")
  private boolean json;

  @Override
  public void run() {
    Report report = report(LocalCluster.open(dir));
    if (json) {
      System.out.println(
          JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(report));
      return;
    }
    for (Member member : report.processes()) {
      String state = member.running() ? "running, pid " + member.pid() : "stopped";
      System.out.printf("%-20s %-18s %s%n", member.name(), member.address(), state);
    }
    System.out.print(logins(report));
  }

  /** A link to each bank's page that logs in. */
  static String logins(Report report) {
    StringBuilder text = new StringBuilder();
    report
        .tokens()
        .forEach(
            (bank, token) ->
                text.append("%s: %s/#token=%s%n".formatted(bank, report.api().get(bank), token)));
    return text + "Their certificates are signed by %s%n".formatted(report.caCertificate());
  }

  static Report report(LocalCluster cluster) {
    Map<String, String> api = new LinkedHashMap<>();
    Map<String, String> tokens = new LinkedHashMap<>();
    try (ClusterFolder folder = ClusterFolder.open(cluster.layout().dir())) {
      for (String bank : folder.banks()) {
        List<SeatHolder> gateways = cluster.gateways(bank);
        SeatHolder live =
            gateways.stream()
                .filter(gateway -> cluster.running(gateway.getName()).isPresent())
                .findFirst()
                .orElse(gateways.getFirst());
        api.put(bank, folder.origin(bank, live.getAddress()));
        folder.token(bank).ifPresent(token -> tokens.put(bank, token));
      }
      List<Member> members = cluster.processes().stream().map(e -> member(cluster, e)).toList();
      return new Report(members, api, tokens, folder.caCertificate().toString());
    }
  }

  private static Member member(LocalCluster cluster, ProcessEntry entry) {
    String name = entry.getName();
    boolean coordinator = entry.getBank().isEmpty();
    return new Member(
        name,
        coordinator ? "coordinator" : "node",
        coordinator ? null : entry.getBank(),
        cluster.pid(name).orElse(null),
        cluster.layout().data(name).toString(),
        cluster.running(name).isPresent(),
        entry.getAddress(),
        cluster.layout().config(name).toString(),
        cluster.layout().log(name).toString());
  }
}
