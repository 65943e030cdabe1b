package aloof.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * Puts one bank back from older copies of all its folders, and then empties it. No client is at
 * work.
 */
record BankLoss(FaultyCluster cluster, Session session, Writes writes, Random random, Path copies) {
  void play() throws IOException {
    List<Machine> machines = cluster.site(writes.bank);
    long kept = position();
    cluster.kill(machines);
    for (Machine machine : machines) {
      Disks.copy(machine.dataDir(), copies.resolve(machine.name()));
    }
    cluster.processes.up();
    lose(kept, copies);
    lose(0, copies.resolve("nothing"));
  }

  private void lose(long kept, Path folders) throws IOException {
    Runner runner = new Runner(session);
    write(writes.beginFull(random));
    runner.mustCommit(0, "ladder");
    long lostSnapshot = session.snapshots.last();
    long through = position();

    cluster.kill(cluster.site(writes.bank));
    for (Machine machine : cluster.site(writes.bank)) {
      Disks.copy(folders.resolve(machine.name()), machine.dataDir());
    }
    long from = session.history.now();
    cluster.processes.up();
    runner.tryRun(0);
    write(writes.beginAny(random, false));
    runner.tryRun(0);
    runner.tryRun(session.snapshots.first());

    session.history.add(new Event.Loss(from, session.history.now(), writes.bank, kept, through));
    cluster.acceptLoss(writes.bank);
    // An emptied bank is back at the default.
    cluster.liftCap(writes.bank);
    runner.mustCommit(0, "ladder");
    runner.tryRun(lostSnapshot);
    runner.tryRun(session.snapshots.first());
  }

  private void write(Event.Write write) {
    Waits.until(Waits.PATIENCE, () -> writes.send(write, session.bank(writes.bank)));
  }

  private long position() {
    return session.bank(writes.bank).health().getPosition();
  }
}
