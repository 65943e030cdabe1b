package aloof.cli;

import aloof.server.ConsortiumPlan;
import aloof.server.LocalCluster;
import aloof.synthetic.Generator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Starts a small consortium, loads synthetic data, runs, prints the list and stops.")
final class DemoCommand implements Callable<Integer> {
  private static final int BANKS = 3;
  private static final int RECORDS = 150_000;
  private static final int TOP = 100;

  /** Each node is a JVM to start, so a small machine gets small banks. */
  private static final int NODES = Runtime.getRuntime().availableProcessors() >= 8 ? 3 : 1;

  @Option(names = "--stay", description = "Stays up until Ctrl-C, and prints each page's login.")
  private boolean stay;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster =
        ScratchCluster.create(
            "aloof-demo-",
            ConsortiumPlan.local(Generator.SCHEMA, BANKS, NODES, OptionalLong.empty(), false));
    Path dir = cluster.layout().dir();
    System.err.printf(
        "Starting 3 coordinators and %d nodes in %d banks...%n", BANKS * NODES, BANKS);
    cluster.up();
    System.err.printf("Loading %,d synthetic card transactions...%n", RECORDS);
    List<String> commands = new ArrayList<>();
    for (int bank = 0; bank < BANKS; bank++) {
      commands.add(
          "ingest --bank %s --generate cards --records %d --banks %d --seed 1"
              .formatted(Generator.bankName(bank), RECORDS, BANKS));
    }
    commands.add("run --top " + TOP);
    for (String command : commands) {
      List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
      words.addAll(List.of("--cluster", dir.toString()));
      int exit = Main.execute(words.toArray(String[]::new));
      if (exit != 0) {
        return exit;
      }
    }
    if (stay) {
      System.out.print(System.lineSeparator() + LocalStatus.logins(LocalStatus.report(cluster)));
      System.out.println("Other commands reach it with --cluster " + dir + ". Ctrl-C stops it.");
      Thread.currentThread().join();
    }
    return 0;
  }
}
