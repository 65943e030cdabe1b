package aloof.cli.bench;

import aloof.cli.common.Text;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.proto.BankTally;
import aloof.proto.RunRecord;

/** Prints a benchmark's lines. docs/workloads.md explains the columns. */
final class BenchTable {
  private static final String USAGE = "%-13s %8s %7s %8s %8s %8s %7s %8s";
  private static final String RUN = " %6s %9s %7s %8s  %s";

  private BenchTable() {}

  static void printHeader() {
    System.out.println(
        USAGE.formatted(
                "step", "seconds", "CPU/M", "node CPU", "gateway", "peak MiB", "own MiB", "disk MB")
            + RUN.formatted("rounds", "disclosed", "new", "MB", "digest"));
  }

  static void print(String step, long records, Bench.Cost cost) {
    System.out.println(usage(step, records, cost));
  }

  static void print(String step, long records, Bench.Cost cost, RunResult result) {
    RunRecord run = result.run();
    System.out.println(
        usage(step, records, cost)
            + RUN.formatted(
                run.getTally().getProgress().getRound(),
                RunResult.disclosedRecords(run),
                run.getTally().getBanksList().stream().mapToLong(BankTally::getNewRecords).sum(),
                decimal(RunResult.crossSiteBytes(run) / 1e6),
                result.committed()
                    ? run.getDigest().substring(0, 8)
                    : (RunJson.word(run.getStatus()) + " " + run.getReason()).strip()));
  }

  private static String usage(String step, long records, Bench.Cost cost) {
    NodeUsage usage = cost.usage();
    return USAGE.formatted(
        step,
        decimal(cost.seconds()),
        decimal(usage.cpuSeconds() * 1e6 / Math.max(1, records)),
        decimal(usage.medianCpuSeconds()),
        decimal(usage.busiestGatewayCpuSeconds()),
        usage.peakMib(),
        usage.ownMib(),
        Math.round(cost.diskBytes() / 1e6));
  }

  private static String decimal(double value) {
    return Text.format("%.2f", value);
  }
}
