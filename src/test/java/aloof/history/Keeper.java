package aloof.history;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.storage.load.BankClient;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Expires rows, retires snapshots, aborts dead loads and has banks compact and scrub. */
final class Keeper implements Client {
  private static final int KEPT_SNAPSHOTS = 8;

  private final Session session;
  private final List<Writes> banks;

  Keeper(Session session, List<Writes> banks) {
    this.session = session;
    this.banks = banks;
  }

  @Override
  public void step(Random random, BooleanSupplier going) {
    while (session.snapshots.size() > KEPT_SNAPSHOTS && going.getAsBoolean()) {
      retireOne(random);
    }
    Writes writes = banks.get(random.nextInt(banks.size()));
    BankClient bank = session.bank(writes.bank);
    writes.abortAbandoned();
    switch (random.nextInt(4)) {
      case 0 -> perform("compactions asked for", writes.bank, bank::compact);
      case 1 -> perform("scrubs asked for", writes.bank, bank::scrub);
      default -> writes.expire();
    }
  }

  /** The first snapshot stays to the end, so that it is rerun across everything. */
  private void retireOne(Random random) {
    List<Long> known = List.copyOf(session.snapshots);
    long snapshot = known.get(1 + random.nextInt(known.size() - 2));
    session.snapshots.remove(snapshot);
    session.history.add(new Event.Retire(session.history.now(), snapshot));
    // Refused while a run uses the snapshot, which then stays.
    try {
      session.ledger.retire(snapshot);
      session.history.note("snapshots retired", Long.toString(snapshot));
    } catch (Refusal | Unavailable _) {
      session.snapshots.add(snapshot);
      Waits.sleep(200);
    }
  }

  private void perform(String kind, String bank, Runnable work) {
    session.attempt(
        session.newKey("k"),
        () -> {
          work.run();
          session.history.note(kind, bank);
          return true;
        });
  }
}
