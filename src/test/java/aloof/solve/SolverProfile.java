package aloof.solve;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.solve.coordinator.Outcome;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Times the solver alone in one JVM, for profiling. Arguments: workload, banks, nodes, records a
 * node, then any of the steps ladder, classic, warm and night. With -Drounds=true it prints each
 * round.
 */
public final class SolverProfile {
  private SolverProfile() {}

  public static void main(String[] args) {
    int banks = Integer.parseInt(args[1]);
    int nodes = Integer.parseInt(args[2]);
    long records = Long.parseLong(args[3]) * banks * nodes;
    Generator generator =
        new Generator(Workload.named(args[0]), Long.getLong("seed", 1), records, banks, false);
    MemoryConsortium consortium =
        new MemoryConsortium(
            Generator.SCHEMA, banks, nodes, new ThreadScheduler(Integer.getInteger("threads", 1)));
    consortium.cap = Long.getLong("cap", -1);
    consortium.generate(generator, false);
    for (String step : Arrays.copyOfRange(args, 4, args.length)) {

      if (step.equals("night")) {
        for (List<List<LiveRows>> bank : consortium.data) {
          for (List<LiveRows> node : bank) {
            BitSet dead = new BitSet();
            IntStream.range(0, node.getFirst().count() / 50).forEach(i -> dead.set(50 * i));
            node.set(0, new LiveRows(node.getFirst().rows(), dead));
          }
        }
        consortium.generate(generator, true);
      }
      var question =
          Question.newBuilder()
              .setTop(Integer.getInteger("top", 1000))
              .setNeighbors(50)
              .setCold(step.equals("ladder") || step.equals("classic"));
      time(
          step,
          consortium,
          question
              .setMethod(step.equals("classic") ? Question.Method.CLASSIC : Question.Method.LADDER)
              .setBatch(Integer.getInteger("m", 0)),
          records);
    }
  }

  static void time(
      String step, MemoryConsortium consortium, Question.Builder question, long records) {
    long cpu = cpuNanos();
    long start = System.nanoTime();
    if (Boolean.getBoolean("rounds")) {
      consortium.afterRound =
          (progress, disclosed) ->
              System.out.printf(
                  "  %.1f s: round %d, %d disclosed, cut-off %s, %d open%n",
                  (System.nanoTime() - start) / 1e9,
                  progress.getRound() + 1,
                  disclosed,
                  progress.getCutoffsList().reversed().stream().findFirst().orElse(0.0),
                  progress.getRungsList().stream().mapToLong(RungCount::getOpen).sum());
    }
    var result = consortium.run(question);
    Progress progress = result.progress();
    System.out.printf(
        "%s: %.2f s, %.3f core-s per million, %d rounds, %d disclosed, %.1f MB, %s%n",
        step,
        (System.nanoTime() - start) / 1e9,
        (cpuNanos() - cpu) / 1e3 / records,
        progress.getRound(),
        result.disclosed(),
        result.bytes() / 1e6,
        result.outcome() instanceof Outcome.Proposal
            ? Entry.digest(result.list()).substring(0, 8) + " " + result.list().getLast().score()
            : result.outcome());
    System.out.println(
        "  "
            + progress.getRungsList().stream()
                .map(
                    rung ->
                        String.format(
                            "%s %d (%.3f)",
                            rung.getName(), rung.getSettled(), rung.getSeconds() * 1e6 / records))
                .toList());
    System.out.println(
        "  "
            + progress.getPhasesList().stream()
                .map(phase -> String.format("%s %.2f", phase.getName(), phase.getSeconds()))
                .toList());
    System.out.printf(
        "  %d calls a node, %.1f MB inside a bank%n",
        consortium.nodeCalls.sumThenReset()
            / consortium.data.size()
            / consortium.data.getFirst().size(),
        consortium.nodeBytes.sumThenReset() / 1e6 / consortium.data.size());
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
