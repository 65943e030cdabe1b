package aloof.timeline;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Lane;
import aloof.proto.Phase;
import aloof.proto.PhaseSpan;
import aloof.proto.TimesQuery;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MachinePollTest {
  private final Simulation sim = new Simulation(1);
  private final SimNetwork network = new SimNetwork(sim);
  private final SimProcess gateway = sim.process("gateway");
  private final MachinePoll poll =
      new MachinePoll(
          network.attach(gateway, "gateway:1", new Caller(Role.GATEWAY, "a", "gateway")), gateway);
  private final TimesQuery.Builder query =
      TimesQuery.newBuilder()
          .setRun(8)
          .setGroup(7)
          .setMillis(3000)
          .setRequestedAt(gateway.now().toEpochMilli());

  private Recorder machine(String name, Duration skew) {
    SimProcess process = sim.process(name);
    process.skew(skew);
    Recorder recorder = new Recorder(process);
    network
        .attach(process, name + ":1", new Caller(Role.NODE, "a", name))
        .serve(MachinePoll.TIMES, (_, asked) -> recorder.answer(asked));
    return recorder;
  }

  private List<Lane> ask(String... addresses) {
    var lanes = gateway.fork("ask", () -> poll.ask(List.of(addresses), query.build()));
    assertTrue(sim.runUntil(lanes::isDone, Duration.ofMinutes(1)));
    return lanes.join();
  }

  @Test
  void aWrongClockChangesNoTimeAndADeadMachineHoldsNobodyUp() {
    List<Recorder> machines =
        List.of(machine("right", Duration.ZERO), machine("wrong", Duration.ofHours(-5)));
    sim.runFor(Duration.ofSeconds(2));
    machines.forEach(machine -> machine.finished(8, Phase.PROBES));
    sim.runFor(Duration.ofMinutes(1));

    List<Lane> lanes = ask("right:1", "wrong:1", "dead:1");
    assertEquals(2000, (double) lanes.get(0).getTimes().getSpans(0).getFinished(), 1.0);
    assertEquals(2000, (double) lanes.get(1).getTimes().getSpans(0).getFinished(), 20.0);
    assertFalse(lanes.get(2).hasTimes());
  }

  @Test
  void aListHasItsGroupsPhasesAndWhatOutlastsItEndsWithIt() {
    Recorder machine = machine("node", Duration.ZERO);
    sim.runFor(Duration.ofSeconds(1));
    machine.finished(7, Phase.INDEXES);
    machine.finished(6, Phase.CERTIFICATES);
    sim.runFor(Duration.ofSeconds(1));
    machine.finished(7, Phase.BOUNDS);
    machine.began(8, Phase.SEARCHES);
    sim.runFor(Duration.ofSeconds(5));
    machine.began(7, Phase.PROBES);

    List<PhaseSpan> spans = ask("node:1").getFirst().getTimes().getSpansList();
    assertEquals(
        List.of("INDEXES 0 1", "BOUNDS 1 2", "SEARCHES 2 3"),
        spans.stream()
            .map(
                s ->
                    "%s %d %d"
                        .formatted(
                            s.getPhase(),
                            Math.round(s.getBegan() / 1e3),
                            Math.round(s.getFinished() / 1e3)))
            .toList());
  }
}
