package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.testing.SlowStart;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class LoadConfirmerTest {
  @Test
  void aLoadersOwnStallSpendsNoneOfItsPatience() {
    Simulation sim = new Simulation(1);
    SimNetwork network = new SimNetwork(sim);
    SimProcess gateway = sim.process("gateway");
    SimProcess loader = sim.process("loader");
    var port = network.attach(gateway, "gateway", new Caller(Role.GATEWAY, "bank", "gateway"));
    new LoadConfirmer(port, () -> List.of("gateway"), gateway, false)
        .serve(port, LoadConfirmer.CONFIRM, _ -> "");
    var direct = network.attach(loader, "loader", new Caller(Role.CLIENT, "bank", "loader"));
    var starting = new SlowStart(direct, loader, Duration.ofMinutes(1));

    var outcome =
        loader.fork(
            "confirm",
            () -> {
              new LoadConfirmer(starting, () -> List.of("gateway"), loader, false)
                  .confirm("key", 1);
              return "confirmed";
            });
    sim.runFor(Duration.ofMinutes(2));
    assertEquals("confirmed", outcome.getNow("waiting"));
  }
}
