package aloof.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Picks faults, two at a time. Kills, pauses and cuts may overlap in any way. The promises cover
 * one damaged disk in a site, so the next waits until the site says that it is whole again.
 */
final class Nemesis {
  private static final int AT_ONCE = 2;

  /** Drawn like a deck of cards, so that a short check has every kind. */
  enum Kind {
    KILL,
    KILL_LEADER,
    KILL_SITE,
    PAUSE,
    PAUSE_LEADER,
    ISOLATE,
    ISOLATE_LEADER,
    ISOLATE_ONE_WAY,
    SPLIT_PAIR,
    CUT_OFF_BANK,
    CUT_OFF_BANK_ONE_WAY,
    RESET_CONNECTIONS,
    RETIRE_MACHINE,
    FORGET_WHILE_ONE_LAGS,
    WIPE,
    OLD_DISK,
    FLIP_IN_PIECE,
    FLIP_ELSEWHERE,
    DAMAGE_INDEXES,
    SPOIL_KEPT_FILES,
    LONG_PAUSE;

    boolean damagesDisk() {
      return Set.of(FORGET_WHILE_ONE_LAGS, WIPE, OLD_DISK, FLIP_IN_PIECE, FLIP_ELSEWHERE)
          .contains(this);
    }

    boolean takesSite() {
      return this == KILL_SITE || this == FORGET_WHILE_ONE_LAGS;
    }
  }

  private record Pick(Kind kind, Machine machine, List<Machine> held) {}

  private final FaultyCluster cluster;
  private final Session session;
  private final Random random;
  private final Faults faults;
  private final List<Kind> deck = new ArrayList<>();
  private final Set<Machine> held = new HashSet<>();

  /** No card suited last time, as happens in a cluster too small for some kinds. */
  private boolean passed;

  /** The sites with a damaged disk, and the damaged piece if there is one. */
  private final Map<String, Optional<Disks.Flip>> damaged = new ConcurrentHashMap<>();

  Nemesis(FaultyCluster cluster, Session session, long seed, Path oldDisks) {
    this.cluster = cluster;
    this.session = session;
    random = new Random(seed);
    faults = new Faults(cluster, oldDisks, random);
  }

  /** Causes this many faults, and returns when all have been undone. */
  void strike(int count, boolean withLongPause) throws InterruptedException, ExecutionException {
    AtomicInteger left = new AtomicInteger(count);
    Callable<Void> striker =
        () -> {
          for (int number; (number = left.getAndDecrement()) > 0; ) {
            strikeOnce(withLongPause && number == count);
          }
          return null;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (Future<Void> done : threads.invokeAll(Collections.nCopies(AT_ONCE, striker))) {
        done.get();
      }
    }
  }

  /** Waits until every site has mended itself, and returns whether they all did. */
  boolean awaitRecovery() {
    boolean recovered = true;
    for (String site : cluster.machines.stream().map(Machine::site).distinct().toList()) {
      if (!Waits.until(Waits.PATIENCE, () -> reviveTheDead() && lacking(site).isEmpty())) {
        String what = site + " did not recover: " + lacking(site).orElse("it has by now");
        session.history.add(new Event.Stuck(session.history.now(), what));
        recovered = false;
      }
    }
    return recovered;
  }

  private void strikeOnce(boolean longPause) throws IOException {
    Pick pick = null;
    while (pick == null) {
      Waits.sleep(50 + random.nextInt(3000));
      reviveTheDead();
      forgetMendedDamage();
      pick = pick(longPause, cluster.leaders());
    }
    long from = session.history.now();
    String target = pick.kind() == Kind.KILL_SITE ? pick.machine().site() : pick.machine().name();
    Optional<Disks.Flip> flip = cause(pick.kind(), pick.machine());
    target += flip.map(f -> " " + f.file().getFileName() + " bit " + f.bit()).orElse("");
    session.history.add(new Event.Fault(from, session.history.now(), pick.kind().name(), target));
    if (pick.kind().damagesDisk()) {
      // A flipped bit in a file that nothing reads, such as an old log, may stay.
      damaged.put(pick.machine().site(), flip.filter(f -> Disks.isPiece(f.file())));
    }
    synchronized (this) {
      pick.held().forEach(held::remove);
    }
  }

  private Optional<Disks.Flip> cause(Kind kind, Machine machine) throws IOException {
    List<Machine> one = List.of(machine);
    List<Machine> site = cluster.site(machine.site());
    List<Machine> peers = site.stream().filter(other -> !other.equals(machine)).toList();
    List<Machine> ledger = cluster.site(Machine.LEDGER);
    switch (kind) {
      case KILL, KILL_LEADER -> faults.kill(one);
      case KILL_SITE -> faults.kill(site);
      case PAUSE, PAUSE_LEADER -> faults.pause(machine, faults.someMillis());
      case LONG_PAUSE -> faults.pause(machine, Faults.LONG_PAUSE_MILLIS);
      case ISOLATE, ISOLATE_LEADER -> faults.separate(one, cluster.others(machine));
      case ISOLATE_ONE_WAY -> faults.cutOneWay(one, cluster.others(machine));
      case SPLIT_PAIR -> faults.separate(one, List.of(peers.get(random.nextInt(peers.size()))));
      case CUT_OFF_BANK -> faults.separate(site, ledger);
      case CUT_OFF_BANK_ONE_WAY -> faults.cutOneWay(site, ledger);
      case RESET_CONNECTIONS -> faults.resetConnections(site);
      case RETIRE_MACHINE -> faults.retire(machine);
      case FORGET_WHILE_ONE_LAGS -> {
        List<Machine> members = peers.stream().filter(Machine::member).toList();
        int lagging = random.nextInt(2);
        faults.forgetWhileOneLags(machine, members.get(lagging), members.get(1 - lagging));
      }
      case WIPE -> faults.wipe(machine);
      case OLD_DISK -> faults.restoreOldDisk(machine);
      case DAMAGE_INDEXES -> faults.damageIndexes(machine);
      case SPOIL_KEPT_FILES -> faults.spoilKeptFiles(machine, session.history);
      case FLIP_IN_PIECE -> {
        return faults.flipInPiece(machine);
      }
      case FLIP_ELSEWHERE -> {
        return faults.flipElsewhere(machine);
      }
    }
    return Optional.empty();
  }

  /** The first card of the deck that some machine can take now, or null. */
  private synchronized Pick pick(boolean longPause, List<Machine> leaders) {
    if (deck.size() < Kind.values().length / 2 || passed) {
      List<Kind> more = new ArrayList<>(List.of(Kind.values()));
      more.remove(Kind.LONG_PAUSE);
      Collections.shuffle(more, random);
      deck.addAll(more);
      passed = false;
    }
    List<Machine> machines = new ArrayList<>(cluster.machines);
    Collections.shuffle(machines, random);
    for (Kind kind : longPause ? List.of(Kind.LONG_PAUSE) : deck) {
      for (Machine machine : machines) {
        List<Machine> needed = kind.takesSite() ? cluster.site(machine.site()) : List.of(machine);
        if (Collections.disjoint(held, needed) && suits(kind, machine, leaders)) {
          deck.remove(kind);
          held.addAll(needed);
          if (kind.damagesDisk()) {
            damaged.put(machine.site(), Optional.empty());
          }
          return new Pick(kind, machine, needed);
        }
      }
    }
    passed = !longPause;
    return null;
  }

  private boolean suits(Kind kind, Machine machine, List<Machine> leaders) {
    boolean redundant = cluster.site(machine.site()).size() >= 3;
    boolean mayDamage = redundant && !damaged.containsKey(machine.site());
    return switch (kind) {
      case KILL_LEADER, PAUSE_LEADER, ISOLATE_LEADER -> leaders.contains(machine);
      case RETIRE_MACHINE -> cluster.site(machine.site()).indexOf(machine) == 3;
      case LONG_PAUSE -> redundant && leaders.contains(machine);
      case SPLIT_PAIR -> redundant;
      case CUT_OFF_BANK, CUT_OFF_BANK_ONE_WAY, DAMAGE_INDEXES, SPOIL_KEPT_FILES ->
          !machine.coordinator();
      case WIPE, OLD_DISK -> mayDamage;
      case FLIP_IN_PIECE -> mayDamage && !machine.coordinator();
      case FLIP_ELSEWHERE, FORGET_WHILE_ONE_LAGS -> mayDamage && machine.member();
      default -> true;
    };
  }

  /** Holds the lock throughout, so that no disk fault begins on the strength of an old answer. */
  private synchronized void forgetMendedDamage() {
    damaged
        .keySet()
        .removeIf(
            site -> Collections.disjoint(held, cluster.site(site)) && lacking(site).isEmpty());
  }

  private Optional<String> lacking(String site) {
    return damaged
        .getOrDefault(site, Optional.empty())
        .filter(flip -> !flip.gone())
        .map(flip -> flip.file() + " is still damaged")
        .or(() -> cluster.lacking(site));
  }

  /** Nothing but a fault may end a process. Returns whether all were running. */
  private synchronized boolean reviveTheDead() {
    boolean allRunning = true;
    for (Machine machine : cluster.machines) {
      if (!held.contains(machine) && !cluster.running(machine)) {
        session.history.add(new Event.Stuck(session.history.now(), machine + " ended by itself"));
        cluster.start(machine);
        allRunning = false;
      }
    }
    return allRunning;
  }
}
