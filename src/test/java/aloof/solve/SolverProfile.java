package aloof.solve;

import aloof.model.Entry;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.solve.consortium.Outcome;
import aloof.solve.protocol.RunHeap;
import aloof.solve.protocol.RunScheduler;
import aloof.synthetic.BankShares;
import aloof.synthetic.Generator;
import aloof.synthetic.Timeline;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.logging.ConsoleHandler;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.stream.IntStream;

/**
 * Times the solver alone in one JVM, for profiling. Arguments: workload, banks, nodes (as 3, or
 * 60,15,3), records a node, then any of the steps ladder, classic, warm, night, day and check,
 * which is a cold run that changes nothing. Rerun and coldrerun repeat the step before. With
 * -Drandom=true a night deletes at random. With -Drounds=true it prints each round, with
 * -Dpasses='01|14' each of those banks' passes, and with -Dcpu=true the rungs' times are CPU times.
 * With -Douter=0.01 it holds only that share, the {@link Outskirts}. With -Dslow=2 the later nights
 * take twice their time on the machines of {@link SlowMotion}. With -Dolder=7 a day's neighbors are
 * that many days older, and -Dheap is a gateway's in bytes.
 */
public final class SolverProfile {
  private static final Logger SOLVER_LOG = Logger.getLogger("aloof.solve");

  private SolverProfile() {}

  public static void main(String[] args) {
    if (System.getProperty("passes") != null) {
      Handler printer = new ConsoleHandler();
      printer.setLevel(Level.FINE);
      printer.setFilter(
          record ->
              record
                  .getMessage()
                  .matches("(coordinator|bank-(" + System.getProperty("passes") + ")).*"));
      System.setProperty(
          "java.util.logging.SimpleFormatter.format", "    %1$tM:%1$tS.%1$tL %5$s%n");
      printer.setFormatter(new SimpleFormatter());
      SOLVER_LOG.setLevel(Level.FINE);
      SOLVER_LOG.addHandler(printer);
    }
    int banks = Integer.parseInt(args[1]);
    List<Integer> nodes = Splitter.on(',').splitToStream(args[2]).map(Integer::valueOf).toList();
    List<Integer> sizes =
        IntStream.range(0, banks).mapToObj(b -> nodes.get(Math.min(b, nodes.size() - 1))).toList();
    long records = sizes.stream().mapToLong(size -> size * Long.parseLong(args[3])).sum();
    Generator generator =
        new Generator(
            Workload.named(args[0]),
            Long.getLong("seed", 1),
            records,
            new BankShares(sizes),
            new Timeline(Integer.getInteger("days", Timeline.DEFAULT_DAYS)));
    var slow = new SlowMotion(sizes);
    int slowBy = Integer.getInteger("slow", 1);
    MemoryConsortium consortium =
        slowBy > 1
            ? new MemoryConsortium(generator.schema(), sizes, slow, slow)
            : new MemoryConsortium(
                generator.schema(),
                sizes,
                Boolean.getBoolean("cpu")
                    ? new CpuClock()
                    : new ThreadScheduler(Integer.getInteger("threads", 1)));

    consortium.heapBytes = Long.getLong("heap", RunHeap.BYTES);
    consortium.cap = Long.getLong("cap", -1);
    String outer = System.getProperty("outer");
    Days days =
        new Days(
            consortium,
            generator,
            outer == null
                ? null
                : new Outskirts(
                    generator,
                    Double.parseDouble(outer),
                    Path.of(System.getProperty("cache", "target/outskirts"))));
    Question.Builder last = Question.newBuilder();
    for (String step : Arrays.copyOfRange(args, 4, args.length)) {
      if (step.endsWith("rerun")) {
        time(step, consortium, last.setCold(step.startsWith("cold")), records);
        continue;
      }
      if (step.equals("night") || step.equals("nextday")) {
        days.next(!Boolean.getBoolean("random"));
      }
      slow.slowBy(step.startsWith("n") ? slowBy : 1);
      var question =
          Question.newBuilder()
              .setTop(Integer.getInteger("top", 1000))
              .setNeighbors(Integer.getInteger("neighbors", 50))
              .setAside(step.equals("check"))
              .setCold(List.of("ladder", "classic", "check").contains(step));
      if (step.endsWith("day")) {
        question.setWindow(days.newest()).setPerBank(Integer.getInteger("perBank", 0));
        if (Integer.getInteger("older") != null) {
          question.setNeighborsBefore(
              days.newest().getSince() - TimeUnit.DAYS.toMillis(Integer.getInteger("older")));
        }
      }
      last = question;
      time(
          step,
          consortium,
          question
              .setMethod(step.equals("classic") ? Question.Method.CLASSIC : Question.Method.LADDER)
              .setBatch(Integer.getInteger("m", 0)),
          records);
      if (slowBy > 1) {
        System.out.println("  " + slow.report());
      }
    }
  }

  /**
   * Lets few tasks compute at once and reads each thread's CPU clock, so that a busy machine
   * distorts the rungs' times less.
   */
  private static final class CpuClock extends RunScheduler {
    private final Semaphore permits =
        new Semaphore(Runtime.getRuntime().availableProcessors() * 3 / 4 + 1);
    private final ThreadLocal<Boolean> inside = ThreadLocal.withInitial(() -> false);

    CpuClock() {
      super(new ThreadScheduler(1));
    }

    @Override
    public long nanos() {
      return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public void parallel(int count, IntConsumer task) {
      if (inside.get()) {
        super.parallel(count, task);
        return;
      }
      permits.acquireUninterruptibly();
      inside.set(true);
      try {
        super.parallel(count, task);
      } finally {
        inside.set(false);
        permits.release();
      }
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
    var result = step.endsWith("rerun") ? consortium.rerun(question) : consortium.run(question);
    Progress progress = result.progress();
    System.out.printf(
        "%s: %.2f s, %.3f core-s per million, %d rounds, %d disclosed, %d ever, %.1f MB, %s%n",
        step,
        (System.nanoTime() - start) / 1e9,
        (cpuNanos() - cpu) / 1e3 / records,
        progress.getRound(),
        result.disclosed(),
        consortium.everDisclosed(),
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
        "  %d copies, %d calls a node, %.1f MB inside a bank%n",
        progress.getCopies(),
        consortium.nodeCalls.sumThenReset()
            / consortium.data.size()
            / consortium.data.getFirst().size(),
        consortium.nodeBytes.sumThenReset() / 1e6 / consortium.data.size());
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
