package aloof.timeline;

import aloof.ledger.RunJson;
import aloof.ledger.TimelineJson;
import aloof.proto.Lane;
import aloof.proto.LeaderReply;
import aloof.proto.Phase;
import aloof.proto.RunRecord;
import aloof.proto.Timeline;
import aloof.proto.TimesQuery;
import aloof.task.ThreadScheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a timeline costs with 222 machines and 50 banks: aloof test -Dtest=TimelineBenchmark. */
class TimelineBenchmark {
  private static void time(String what, int times, IntConsumer work) {
    long began = System.nanoTime();
    IntStream.range(0, times).forEach(work);
    System.out.printf("TIMELINE %s: %.2f us%n", what, (System.nanoTime() - began) / 1e3 / times);
  }

  @Test
  void costs() {
    try (var scheduler = new ThreadScheduler()) {
      Recorder recorder = new Recorder(scheduler);
      recorder.measureWith(UsageSampler.start(List::of));
      scheduler.sleep(Duration.ofSeconds(5));
      long request = System.currentTimeMillis();
      time("a phase's two marks", 100_000, _ -> recorder.during(1, Phase.PROBES, () -> 0));

      List<String> banks = IntStream.range(0, 50).mapToObj(b -> "bank-" + b).toList();
      var blank = Timeline.newBuilder().setRequestedAt(request);
      banks.forEach(bank -> blank.addLanesBuilder().setName(bank));
      Stopwatch watch = new Stopwatch(blank.build(), false, System::currentTimeMillis);
      banks.forEach(watch::ready);
      time("a change of the awaited banks", 10_000, n -> watch.awaits(banks.subList(n % 50, 50)));
      scheduler.sleep(Duration.ofSeconds(5));

      var query = TimesQuery.newBuilder().setRun(1).setRequestedAt(request).setMillis(4800);
      query.setLoadsFrom(-4800).setLoadsTo(-2400);
      time("a machine's first answer", 1, _ -> recorder.answer(query.build()));
      Timeline.Builder machines = watch.read().toBuilder().clearLanes().setEnded(true);
      IntStream.range(0, 222)
          .forEach(
              m ->
                  machines.addLanes(
                      Lane.newBuilder()
                          .setName("bank-01-node-" + m)
                          .setTimes(recorder.answer(query.build()).getTimes())));
      time("a bank's first sum", 1, _ -> MachinePoll.together(machines.getLanesList()));
      var reply =
          LeaderReply.newBuilder()
              .addRuns(RunRecord.getDefaultInstance())
              .setTimeline(machines)
              .build();
      time("a first reading", 1, _ -> RunJson.text(TimelineJson.of(reply, "")));
      System.out.printf(
          "TIMELINE bytes: %d from a bank, %d in its log, %d in a save of the run%n",
          MachinePoll.together(machines.getLanesList()).build().getSerializedSize(),
          machines.build().getSerializedSize(),
          watch.read().getSerializedSize());
    }
  }
}
