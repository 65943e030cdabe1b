package aloof.sim;

import aloof.proto.FromBank;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Makes a storm of faults. Any number of machines may crash, pause, lose power or be cut off. Only
 * one machine of each group has its stored data harmed in a storm, since that is what is promised.
 */
final class Nemesis implements World.Tap {
  private enum Fault {
    KILL,
    KILL_LEADER,
    POWER_LOSS,
    SITE_POWER_LOSS,
    PAUSE,
    PAUSE_LEADER,
    ISOLATE,
    PARTITION,
    ONE_WAY_PARTITION,
    SITE_CUT_OFF,
    BAD_WEATHER,
    SLOW_MACHINE,
    STARVED_MACHINE,
    RACK_POWER_LOSS,
    WRONG_CLOCK,
    FAR_CLOCK,
    ABANDONED_REQUESTS,
    FULL_DISK,
    WIPED_DISK,
    OLD_DISK,
    FLIPPED_BIT,
    DAMAGED_INDEXES,
    REPLAYED_REPLIES,
    NEW_MACHINE,
    TAKEOVER
  }

  /** Of any number of clocks. One a storm may be off by a day. */
  static final int MAX_SKEW_MILLIS = 20_000;

  private static final double DAY_MILLIS = 86_400_000;

  private final Simulation sim;
  private final World world;
  private final Map<String, List<Host.Backup>> backups = new HashMap<>();
  private final Map<String, List<FromBank>> replies = new HashMap<>();
  private final List<Host> unlucky = new ArrayList<>();
  private List<Fault> faults = List.of();
  private Host farClock;
  private int storm;
  private double meanGapMillis;
  private double replayChance;
  private boolean vindictive;

  Nemesis(World world) {
    this.sim = world.sim;
    this.world = world;
    world.taps.add(this);
  }

  /** Each storm uses its own few kinds of fault, which finds more than always using all. */
  void begin() {
    double share = sim.pick(List.of(0.15, 0.3, 0.6, 1.0));
    faults = List.of(Fault.values()).stream().filter(_ -> sim.chance(share)).toList();
    meanGapMillis = sim.pick(List.of(1000.0, 3000.0, 8000.0));
    vindictive = sim.chance(0.6);
    farClock = null;
    unlucky.clear();
    unlucky.add(sim.pick(world.coordinators));
    for (Site site : world.sites) {
      if (world.plan.nodes().get(site.number) >= 3) {
        unlucky.add(sim.pick(site.hosts));
      }
    }
    sim.note("a storm of " + faults);
    takeBackups();
    next(++storm);
  }

  /** Causes no more faults, but leaves machines stopped and routes cut as they are. */
  void freeze() {
    storm++;
    faults = List.of();
    replayChance = 0;
    world.network.abandonChance = 0;
    world.network.weather(Weather.CALM);
  }

  /** Ends every fault, except that each group may be left with one machine dead or paused. */
  void end() {
    sim.note("the storm ends");
    freeze();
    world.network.heal();
    mend();
    if (sim.chance(0.5)) {
      sim.mark("calm with a machine missing");
      for (Host host : unlucky) {
        if (sim.chance(0.7)) {
          host.cutPower();
        } else {
          sim.note("pause " + host.name);
          host.process().pause();
        }
      }
    }
  }

  /** Brings every machine back. */
  void mend() {
    for (Host host : world.hosts()) {
      host.disk.full(false);
      host.indexDisk.full(false);
      host.process().starve(false);
      host.process().skew(Duration.ZERO);
      host.process().resume();
      host.start();
    }
  }

  /** Keeps images of the disks as they are now, to come back later as old disks. */
  void takeBackups() {
    for (Host host : world.hosts()) {
      backups.computeIfAbsent(host.name, _ -> new ArrayList<>()).add(host.backup());
    }
  }

  /** Drops the images of a history that their site no longer has. */
  void forgetBackups(List<Host> hosts) {
    hosts.forEach(host -> backups.remove(host.name));
  }

  /** The worst moment for a power loss is just after an acknowledgement. */
  void acknowledged(Site site) {
    if (faults.contains(Fault.SITE_POWER_LOSS) && sim.chance(0.3)) {
      sim.mark("power lost right after an acknowledgement");
      soon(() -> blackout(site.hosts));
    }
  }

  @Override
  public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
    if (message.hasSolved()) {
      List<FromBank> earlier = replies.computeIfAbsent(site.name, _ -> new ArrayList<>());
      earlier.add(message);
      if (sim.chance(replayChance)) {
        sim.mark("reply replayed");
        coordinator.accept(sim.pick(earlier));
      }
      // A run is over in a second or two, so faults at random times would mostly miss it.
      if (vindictive && !faults.isEmpty() && sim.chance(0.03)) {
        sim.mark("fault in mid-run");
        soon(this::strike);
      }
    }
    coordinator.accept(message);
  }

  private void soon(Runnable action) {
    during(sim.millis(0, sim.pick(List.of(0.1, 60.0))), action);
  }

  /** Runs an action later, if this storm is still on. */
  private void during(Duration delay, Runnable action) {
    int thisStorm = storm;
    sim.after(
        delay,
        () -> {
          if (storm == thisStorm) {
            action.run();
          }
        });
  }

  private void next(int thisStorm) {
    if (!faults.isEmpty()) {
      during(
          sim.millis(0, 2 * meanGapMillis),
          () -> {
            strike();
            next(thisStorm);
          });
    }
  }

  private void undo(Runnable action) {
    during(sim.millis(0, sim.pick(List.of(300.0, 3000.0, 3000.0, 10_000.0, 70_000.0))), action);
  }

  private void strike() {
    Fault fault = sim.pick(faults);
    sim.mark("fault " + fault);
    Site site = sim.pick(world.sites);
    Host any = sim.pick(world.hosts());
    Host leader =
        (sim.chance(0.5) ? world.ledger : site.group).leader().map(world::host).orElse(any);
    switch (fault) {
      case KILL -> stop(any, Host::kill);
      case KILL_LEADER -> stop(leader, Host::kill);
      case POWER_LOSS -> stop(any, Host::cutPower);
      case SITE_POWER_LOSS -> blackout(sim.chance(0.25) ? world.coordinators : site.hosts);
      case PAUSE -> pause(any);
      case PAUSE_LEADER -> pause(leader);
      case ISOLATE -> separate(List.of(sim.chance(0.5) ? leader : any), true);
      case PARTITION ->
          separate(world.hosts().stream().filter(_ -> sim.chance(0.3)).toList(), true);
      case ONE_WAY_PARTITION -> {
        double share = sim.pick(List.of(0.15, 0.85));
        separate(world.hosts().stream().filter(_ -> sim.chance(share)).toList(), false);
      }
      case SITE_CUT_OFF -> separate(site.hosts, true);
      case BAD_WEATHER -> spoilWeather();
      case SLOW_MACHINE -> {
        SimProcess process = any.process();
        sim.note("slow down " + any.name);
        process.slow(true);
        undo(() -> process.slow(false));
      }
      case STARVED_MACHINE -> {
        SimProcess process = any.process();
        sim.note("starve " + any.name);
        process.starve(true);
        undo(() -> process.starve(false));
      }
      case RACK_POWER_LOSS -> {
        String rack = site.rack(sim.pick(site.hosts));
        blackout(site.hosts.stream().filter(host -> site.rack(host).equals(rack)).toList());
      }
      case WRONG_CLOCK -> {
        Duration skew = sim.millis(-MAX_SKEW_MILLIS, MAX_SKEW_MILLIS);
        sim.note("move the clock of " + leader.name + " by " + skew);
        leader.process().skew(skew);
      }
      case FAR_CLOCK -> {
        farClock = farClock == null ? leader : farClock;
        Duration skew = sim.millis(-DAY_MILLIS, DAY_MILLIS);
        sim.note("move the clock of " + farClock.name + " by " + skew);
        farClock.process().skew(skew);
      }
      case ABANDONED_REQUESTS -> {
        world.network.abandonChance = sim.pick(List.of(0.1, 0.4));
        if (sim.chance(0.5)) {
          undo(() -> world.network.abandonChance = 0);
        }
      }
      case FULL_DISK -> {
        sim.note("fill the disk of " + any.name);
        any.disk.full(true);
        undo(() -> any.disk.full(false));
        any.indexDisk.full(true);
        undo(() -> any.indexDisk.full(false));
      }
      case WIPED_DISK -> stop(victim(), Host::wipe);
      case OLD_DISK -> {
        takeBackups();
        stop(victim(), host -> host.rollBack(sim.pick(backups.get(host.name))));
      }
      case FLIPPED_BIT -> flipBits(victim());
      case DAMAGED_INDEXES -> site.hosts.forEach(this::damageIndex);
      case REPLAYED_REPLIES -> replayChance = 0.5;
      case TAKEOVER -> replaceGateway(site);
      case NEW_MACHINE -> {
        if (site.hosts.size() >= 3 && site.hosts.size() < 6) {
          sim.note("add " + site.addMachine().name);
        }
      }
    }
  }

  /** A successor starts with an empty log, so only the storm's unlucky machine is replaced. */
  private void replaceGateway(Site site) {
    List<Host> spare =
        site.hosts.stream().filter(host -> host.group == null && host.process().running()).toList();
    for (Host lost : site.hosts) {
      if (unlucky.contains(lost) && lost.group != null && !spare.isEmpty()) {
        stop(lost, Host::kill);
        if (site.handOver(lost, sim.pick(spare))) {
          sim.mark("gateway replaced");
        }
      }
    }
  }

  private Host victim() {
    Host victim = sim.pick(unlucky);
    world.sites.forEach(site -> site.harmed |= site.hosts.contains(victim));
    return victim;
  }

  private void stop(Host host, Consumer<Host> how) {
    how.accept(host);
    undo(host::start);
  }

  private void blackout(List<Host> hosts) {
    hosts.forEach(Host::cutPower);
    undo(() -> hosts.forEach(host -> during(sim.millis(0, 2000), host::start)));
  }

  private void pause(Host host) {
    SimProcess process = host.process();
    sim.note("pause " + host.name);
    process.pause();
    undo(
        () -> {
          sim.note("resume " + host.name);
          process.resume();
        });
  }

  /** Drops what these machines send to all others, and perhaps the way back. */
  private void separate(List<Host> side, boolean bothWays) {
    sim.note((bothWays ? "cut off " : "mute ") + side.stream().map(host -> host.name).toList());
    for (Host inside : side) {
      for (Host outside : world.hosts()) {
        if (!side.contains(outside)) {
          world.network.cut(inside.name, outside.name);
          if (bothWays) {
            world.network.cut(outside.name, inside.name);
          }
        }
      }
      if (sim.chance(0.3)) {
        world.network.cut(inside.name, sim.pick(world.sites).clientName());
      }
    }
    undo(
        () -> {
          sim.note("heal the network");
          world.network.heal();
        });
  }

  private void spoilWeather() {
    var weather =
        new Weather(
            sim.pick(List.of(0.0, 0.002, 0.02, 0.1)),
            sim.pick(List.of(0.0, 0.05, 0.5)),
            sim.pick(List.of(0.0, 0.02, 0.3)),
            Duration.ofMillis(sim.pick(List.of(20L, 500L, 5000L, 30_000L))));
    sim.note(weather.toString());
    world.network.weather(weather);
    if (sim.chance(0.5)) {
      undo(() -> world.network.weather(Weather.CALM));
    }
  }

  /** Indexes are derived, so any number of machines may lose theirs at once. */
  private void damageIndex(Host host) {
    sim.note("damage the index of " + host.name);
    for (String file : host.indexDisk.names()) {
      if (sim.chance(0.5)) {
        sim.mark("index file damaged");
        host.indexDisk.flipBit(file);
      } else if (sim.chance(0.2)) {
        host.indexDisk.lose(file);
      }
    }
  }

  private void flipBits(Host host) {
    double share = sim.pick(List.of(0.1, 1.0));
    sim.note("flip bits on " + host.name);
    host.disk.names().stream().filter(_ -> sim.chance(share)).forEach(host.disk::flipBit);
  }
}
