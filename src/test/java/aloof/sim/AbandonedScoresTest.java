package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway's batches of scores stay in the ledger when it dies. */
class AbandonedScoresTest {
  @Test
  void theyKeepNoSuccessorOut() {
    Line line = new Line(1, List.of(1, 1, 1));
    World.Site bank = line.bank();
    Host absent = line.world.sites.getLast().hosts.getFirst();
    line.perform(() -> line.world.sites.forEach(line.trial.analyst::joinAnyRun));
    absent.kill();
    SimProcess analyst = line.trial.analyst.process();
    // Each has other neighbors, and so a batch of its own.
    List<CompletableFuture<RunRecord>> asked =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                k ->
                    analyst.fork(
                        "score",
                        () ->
                            bank.scores(analyst)
                                .scores(List.of("0"), 0, k, Duration.ofMinutes(10))))
            .toList();

    for (int deaths = 0; deaths < 6; deaths++) {
      line.sim.runFor(Duration.ofSeconds(20));
      line.restart(bank.hosts.getFirst());
    }
    absent.start();

    assertEquals(
        List.of(1.0, 3.0, 6.0, 10.0),
        line.obtain(() -> asked.stream().map(run -> analyst.join(run).getScores(0)).toList()));
  }
}
