package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.sim.World.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The promises hold while machines move in the storms, and banks are relocated between them. */
@Tag("long")
class MovesSimulationTest {
  @Test
  void noRecordIsLostAndEveryListIsThePooledOne() {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    int seeds = Integer.getInteger("moves.seeds", 40);
    Sweep sweep = new Sweep(0, seeds, threads, MovesSimulationTest::play);
    assertEquals(Map.of(), sweep.failures);
    for (String mark : List.of("gateway moved", "node moved", "bank relocated", "wrong host")) {
      assertTrue(sweep.marks.containsKey(mark), "Never happened: " + mark);
    }
  }

  private static Simulation play(long seed) {
    Simulation sim = new Simulation(seed);
    Trial trial = new Trial(sim, Plan.draw(sim));
    List<CompletableFuture<?>> work = new ArrayList<>();
    for (Site site : trial.world.sites) {
      Loader loader = trial.loaders.get(site.number);
      // Like the commands, it acknowledges only what the ledger has confirmed.
      loader.isMember = () -> true;
      int records = trial.world.plan.records().get(site.number);
      work.add(trial.fork(() -> loader.store(loader.load(records))));
    }
    trial.finish("the first loads", work);
    for (int storm = 0; storm < 2; storm++) {
      if (sim.chance(0.5)) {
        Site site = sim.pick(trial.world.sites);
        Disasters disasters = new Disasters(trial, site);
        new CopyKeeper(trial, site, disasters).relocate();
        disasters.checkAndStopCopies();
      }
      trial.nemesis.begin();
      trial.loaders.forEach(loader -> work.add(repeat(trial, loader::act)));
      trial.world.sites.forEach(site -> work.add(repeat(trial, () -> move(sim, site))));
      work.add(repeat(trial, trial.analyst::act));
      sim.runFor(sim.millis(20_000, 90_000));
      trial.nemesis.end();
      trial.nemesis.mend();
      trial.finish("the work begun in the storm", work);
      trial.checkRecovered(trial.checkRunEnds());
    }
    return sim;
  }

  private static CompletableFuture<?> repeat(Trial trial, Runnable act) {
    return trial.fork(
        () -> {
          for (int turn = 0; turn < 4; turn++) {
            trial.analyst.process().sleep(trial.sim.millis(0, 5000));
            act.run();
          }
        });
  }

  /** The disk comes along. The machine may start on its new host too early, or stay on too long. */
  private static void move(Simulation sim, Site site) {
    SimProcess operator = sim.process(site.name + "-administrator");
    Host host = sim.pick(site.hosts);
    int port = host.port + 1;
    if (host.group == null && sim.chance(0.3)) {
      sim.mark("wrong host");
      host.port = port;
      host.kill();
      host.start();
      operator.sleep(sim.millis(0, 5000));
    }
    var to =
        BankMachine.newBuilder()
            .setName(host.name)
            .setAddress(host.name + ":" + port)
            .setCopy(site.copyId.value());
    while (true) {
      try {
        site.client(operator).moveMachine(to.build());
        break;
      } catch (Unavailable | Refusal _) {
        // A machine that has just been added is not known yet.
        operator.sleep(sim.millis(100, 3000));
      }
    }
    sim.mark(host.group == null ? "node moved" : "gateway moved");
    operator.sleep(sim.millis(0, 5000));
    host.port = port;
    host.kill();
    host.start();
  }
}
