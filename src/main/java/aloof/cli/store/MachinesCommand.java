package aloof.cli.store;

import aloof.cli.common.Span;
import aloof.cli.common.Text;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.proto.BankHealth;
import aloof.proto.MachineHealth;
import aloof.proto.NodeReport;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.HostsFile;
import aloof.server.succession.MachineMove;
import aloof.storage.load.BankClient;
import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "machines",
    description =
        "Lists a bank's machines, or retires or moves one. A new one joins by being started.")
final class MachinesCommand extends BankCommand {
  @Option(
      names = "--retire",
      paramLabel = "NODE",
      description = "Move its records to the others, and wait until it can be switched off.")
  @Nullable String retire;

  @Option(names = "--readmit", paramLabel = "NODE", description = "Take a retired machine back.")
  @Nullable String readmit;

  static final class Move {
    @Option(
        names = "--move",
        required = true,
        paramLabel = "NODE",
        description = "Register another address for a machine, running or lost.")
    String name = "";

    @Option(
        names = "--to",
        required = true,
        paramLabel = "HOST[:PORT]",
        description = "Its new host.")
    String to = "";
  }

  @ArgGroup(exclusive = false)
  @Nullable Move move;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Span.class,
      description = "How long --retire waits. Default: 1h.")
  Duration deadline = Duration.ofHours(1);

  @Option(names = "--json", description = "Print the machines as JSON.")
  boolean json;

  @Override
  void check() {
    if (Stream.of(retire, readmit, move).filter(Objects::nonNull).count() > 1) {
      throw new Refusal("Give only one of --retire, --readmit and --move.");
    }
  }

  @Override
  public Integer call() {
    if (move == null) {
      return super.call();
    }
    check();
    try (ClusterFolder folder = cluster.open()) {
      MachineMove.run(folder, move.name, HostsFile.machine(move.to, bank));
    }
    // No list follows: a bank of two can't give one until the new host runs.
    System.err.printf(
        "Now stop %s, and start it there with its new files from %s. Take its data folder along, or keep that until every record has all its copies again.%n",
        move.name, cluster.dir().resolve("config"));
    if (json) {
      System.out.println(RunJson.text(ImmutableMap.of("moved", move.name, "to", move.to)));
    }
    return 0;
  }

  @Override
  void call(BankClient client) {
    if (readmit != null) {
      client.readmitMachine(readmit);
    }
    if (retire != null) {
      client.retireMachine(retire);
      System.err.println("Moving the records of " + retire + " to the other machines.");
      client.awaitCopies(deadline);
      boolean replaced = client.awaitSuccessor(retire, deadline);
      if (client.health().getMachinesList().stream()
          .anyMatch(machine -> machine.getName().equals(retire) && !machine.getRetired())) {
        throw new Refusal(retire + " was readmitted meanwhile, and must stay on.");
      }
      System.err.println(
          retire
              + (replaced
                  ? " can be switched off."
                  : " must stay on: it holds the catalog, and no other machine can take over."));
    }
    BankHealth health = client.health();
    if (json) {
      System.out.println(RunJson.text(json(health)));
      return;
    }
    String row = "%-20s %-22s %-22s %8s %16s %16s %8s";
    System.out.println(
        Text.format(row, "machine", "address", "state", "pieces", "bytes", "free", "missing"));
    for (MachineHealth machine : health.getMachinesList()) {
      NodeReport report = machine.getReport();
      System.out.println(
          Text.format(
              row,
              machine.getName(),
              machine.getAddress(),
              (machine.getUp() ? "up" : "down")
                  + (machine.getMember() ? ", catalog" : "")
                  + (machine.getRetired() ? ", retired" : ""),
              report.getPieces(),
              Text.format("%,d", report.getBytes()),
              Text.format("%,d", report.getFreeBytes()),
              report.getMissing()));
    }
    System.out.println(health.getSummary());
  }

  static void warnOfDown(BankHealth health) {
    health.getMachinesList().stream()
        .filter(machine -> !machine.getUp() && !machine.getRetired())
        .forEach(machine -> warnOfDown(machine.getName()));
  }

  static void warnOfDown(String machine) {
    System.err.println(machine + " is down and was left out.");
  }

  private static Map<String, Object> json(BankHealth health) {
    return ImmutableMap.of(
        "survivable", health.getSurvivable(),
        "summary", health.getSummary(),
        "position", health.getPosition(),
        "partitions", health.getPartitions(),
        "partitionsShort", health.getPartitionsShort(),
        "fewestCopies", health.getFewestCopies(),
        "pieces", health.getPieces(),
        "bytes", health.getBytes(),
        "openLoads", health.getOpenLoads(),
        "machines", health.getMachinesList().stream().map(MachinesCommand::json).toList());
  }

  private static Map<String, Object> json(MachineHealth machine) {
    return ImmutableMap.of(
        "name", machine.getName(),
        "address", machine.getAddress(),
        "up", machine.getUp(),
        "catalog", machine.getMember(),
        "retired", machine.getRetired(),
        "pieces", machine.getReport().getPieces(),
        "bytes", machine.getReport().getBytes(),
        "freeBytes", machine.getReport().getFreeBytes(),
        "missing", machine.getReport().getMissing(),
        "repaired", machine.getReport().getRepaired());
  }
}
