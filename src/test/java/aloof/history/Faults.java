package aloof.history;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.storage.load.BankClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** The faults. Each one begins, lasts a while and is undone before its method returns. */
final class Faults {
  /** Longer than the 60 s after which Ratis closes a paused server. */
  static final long LONG_PAUSE_MILLIS = 65_000;

  private final FaultyCluster cluster;
  private final Switchboard network;
  private final Path oldDisks;
  private final Random random;

  Faults(FaultyCluster cluster, Path oldDisks, Random random) {
    this.cluster = cluster;
    this.network = cluster.network;
    this.oldDisks = oldDisks;
    this.random = random;
  }

  /** Half are over before any peer times out, and half are not. */
  long someMillis() {
    return random.nextBoolean() ? random.nextInt(2000) : 2000 + random.nextInt(7000);
  }

  void kill(List<Machine> victims) {
    cluster.kill(victims);
    Waits.sleep(someMillis() / 2);
    victims.forEach(cluster::start);
  }

  void pause(Machine machine, long millis) {
    cluster.pause(machine);
    Waits.sleep(millis);
    cluster.resume(machine);
  }

  void separate(List<Machine> some, List<Machine> others) {
    hold(network.separate(some, others), some);
  }

  void cutOneWay(List<Machine> some, List<Machine> others) {
    hold(random.nextBoolean() ? network.cut(some, others) : network.cut(others, some), some);
  }

  /** What a cut has held back arrives late, or is lost with its connection. */
  private void hold(Runnable mend, List<Machine> machines) {
    Waits.sleep(someMillis());
    if (random.nextInt(3) == 0) {
      network.reset(machines);
    }
    mend.run();
  }

  void resetConnections(List<Machine> machines) {
    for (int i = 0; i < 3; i++) {
      network.reset(machines);
      Waits.sleep(random.nextInt(700));
    }
  }

  void wipe(Machine machine) throws IOException {
    cluster.kill(List.of(machine));
    Disks.wipe(machine.dataDir());
    cluster.start(machine);
  }

  /** Goes back a few seconds, or to the copy that this machine's last such fault made. */
  void restoreOldDisk(Machine machine) throws IOException {
    Path copy = oldDisks.resolve(machine.name());
    if (!Files.exists(copy) || random.nextBoolean()) {
      saveDisk(machine);
      Waits.sleep(2000 + someMillis());
    }
    cluster.kill(List.of(machine));
    Disks.copy(copy, machine.dataDir());
    cluster.start(machine);
  }

  /**
   * One member lags while the other two go on. Then one of those two forgets while the other is
   * paused, so that the two that can talk have never heard of the newest entries.
   */
  void forgetWhileOneLags(Machine forgetful, Machine lagging, Machine paused) throws IOException {
    Path copy = saveDisk(forgetful);
    Runnable mend = network.separate(List.of(lagging), cluster.others(lagging));
    Waits.sleep(6000);
    cluster.pause(paused);
    cluster.kill(List.of(forgetful));
    Disks.wipe(forgetful.dataDir());
    if (random.nextBoolean()) {
      Disks.copy(copy, forgetful.dataDir());
    }
    network.reset(List.of(lagging));
    mend.run();
    cluster.start(forgetful);
    Waits.sleep(10_000);
    cluster.resume(paused);
  }

  /** Has a machine's partitions moved away and back, under the other faults. */
  void retire(Machine machine) {
    BankClient bank = cluster.bank(machine.site());
    try {
      // It is refused while another fault keeps one of the three that must stay away.
      if (!Waits.until(Waits.PATIENCE, () -> retires(bank, machine))) {
        throw new IllegalStateException(machine.name() + " could never be retired.");
      }
      Waits.sleep(2000 + someMillis());
      bank.readmitMachine(machine.name());
    } catch (Unavailable _) {
      // The bank is whole with or without the machine.
    }
  }

  private static boolean retires(BankClient bank, Machine machine) {
    try {
      bank.retireMachine(machine.name());
      return true;
    } catch (Refusal e) {
      if (!e.getMessage().contains("fewer than three machines")) {
        throw e;
      }
      return false;
    }
  }

  private Path saveDisk(Machine machine) throws IOException {
    return save(machine, machine.dataDir(), oldDisks.resolve(machine.name()));
  }

  private Path save(Machine machine, Path folder, Path copy) throws IOException {
    cluster.pause(machine);
    Waits.sleep(200);
    Disks.copy(folder, copy);
    cluster.resume(machine);
    return copy;
  }

  /** Damages a piece under the running process. */
  Optional<Disks.Flip> flipInPiece(Machine machine) throws IOException {
    cluster.pause(machine);
    Waits.sleep(200);
    try {
      return flip(machine, true);
    } finally {
      cluster.resume(machine);
    }
  }

  /** Damages any other file, such as the Raft log, which is read only at the start. */
  Optional<Disks.Flip> flipElsewhere(Machine machine) throws IOException {
    cluster.kill(List.of(machine));
    try {
      return flip(machine, false);
    } finally {
      cluster.start(machine);
    }
  }

  /**
   * Flips a bit in some index files and deletes others, under the running process. Half of the time
   * it is then killed as soon as it writes one again.
   */
  void damageIndexes(Machine machine) throws IOException {
    Path folder = Disks.index(machine);
    cluster.pause(machine);
    Waits.sleep(200);
    try {
      for (Path file : Disks.files(folder)) {
        switch (random.nextInt(3)) {
          case 0 -> Files.delete(file);
          case 1 -> Disks.flip(file, random);
          default -> {}
        }
      }
    } finally {
      cluster.resume(machine);
    }
    if (random.nextBoolean() && Files.exists(folder)) {
      try (var watcher = folder.getFileSystem().newWatchService()) {
        folder.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
        watcher.poll(5, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
      kill(List.of(machine));
    }
  }

  /**
   * Restarts a node with older neighbors and hints, alone or with the index that they belong to, or
   * with damaged ones. They are a few seconds old, or from this machine's last such fault.
   */
  void spoilKeptFiles(Machine machine, Recorder history) throws IOException {
    Path folder = Disks.index(machine);
    Path copy = oldDisks.resolve(machine.name() + "-index");
    if (!Files.exists(copy) || random.nextBoolean()) {
      save(machine, folder, copy);
      Waits.sleep(2000 + someMillis());
    }
    cluster.kill(List.of(machine));
    List<KeptHarm> harms = List.of(KeptHarm.values());
    harms.get(random.nextInt(harms.size())).strike(machine, copy, random, history);
    cluster.start(machine);
  }

  private Optional<Disks.Flip> flip(Machine machine, boolean piece) throws IOException {
    List<Path> files =
        Disks.files(machine.dataDir()).stream()
            .filter(f -> Disks.isPiece(f) == piece && !Disks.isIndex(f))
            .toList();
    return files.isEmpty()
        ? Optional.empty()
        : Optional.of(Disks.flip(files.get(random.nextInt(files.size())), random));
  }
}
