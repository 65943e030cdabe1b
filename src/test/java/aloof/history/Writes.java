package aloof.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.model.Conflict;
import aloof.model.Unavailable;
import aloof.proto.LoadReceipt;
import aloof.storage.catalog.Etags;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Makes up, sends and records the writes to one bank. Thread-safe. */
final class Writes {
  private static final long ROW_LIFE_MILLIS = 10_000;
  private static final long ABANDONED_LIFE_MILLIS = 10_000;

  final String bank;
  private final Session session;
  private final RowMaker maker;
  private final Map<String, Event.Write> unacknowledged = new LinkedHashMap<>();
  private final Queue<Event.Write> abandoned = new ConcurrentLinkedQueue<>();

  Writes(Session session, String bank, RowMaker maker) {
    this.session = session;
    this.bank = bank;
    this.maker = maker;
  }

  /** Begins a load of every id. */
  Event.Write beginFull(Random random) {
    List<String> ids = maker.allIds();
    return begin(ids, maker.rows(ids.size(), random), false);
  }

  /** Begins a load of some ids, by their numbers, as members of a {@link RowMaker#farGroup}. */
  Event.Write beginGroup(int group, List<Integer> numbers, Random random) {
    return begin(ids(numbers), maker.farGroup(group, numbers.size(), random), false);
  }

  /** Begins a load with an event time, unless the bank is the first. See {@link #beginAny}. */
  Event.Write beginTimed(Random random) {
    List<String> ids = maker.someIds(random);
    return begin(
        ids, maker.rows(ids.size(), random), !bank.equals(session.setup.banks().getFirst()));
  }

  Event.Write beginDeletion(List<Integer> numbers) {
    return begin(ids(numbers), null, false);
  }

  private List<String> ids(List<Integer> numbers) {
    return numbers.stream().map(maker.allIds()::get).toList();
  }

  /** Begins a load or a deletion. One with an event time must be sent until it is acknowledged. */
  Event.Write beginAny(Random random, boolean timed) {
    int dice = random.nextInt(100);
    if (dice == 0) {
      return beginFull(random);
    }
    if (dice == 1 && !bank.equals(session.setup.banks().getFirst())) {
      return begin(maker.allIds(), null, false);
    }
    List<String> ids = maker.someIds(random);
    // Only the first bank is sure to keep enough records for a run, so its rows never expire.
    boolean expires = timed && !bank.equals(session.setup.banks().getFirst());
    return dice < 25
        ? begin(ids, null, false)
        : begin(ids, maker.rows(ids.size(), random), expires);
  }

  private synchronized Event.Write begin(List<String> ids, double[][] rows, boolean timed) {
    long now = session.history.now();
    var write = new Event.Write(now, session.newKey("w"), bank, ids, rows, timed ? now : null);
    session.history.add(write);
    unacknowledged.put(write.key(), write);
    return write;
  }

  /** Sends a write, or sends it again, and returns whether it was acknowledged. */
  boolean send(Event.Write write, BankClient client) {
    return session.attempt(write.key(), () -> store(write, client)).isPresent();
  }

  /** Sends a write once, as based on an etag. Only such a write may meet a conflict. */
  boolean send(Event.Write write, BankClient client, String etag) {
    session.history.add(
        new Event.Based(session.history.now(), write.key(), Etags.parse(etag).getPosition()));
    return session
        .attempt(
            write.key(),
            () -> {
              try {
                return store(write, client.ifMatch(etag));
              } catch (Conflict _) {
                session.history.note(RefusalRules.CONFLICT, write.key());
                return false;
              }
            })
        .orElse(false);
  }

  private boolean store(Event.Write write, BankClient client) {
    try (Load load = open(write, client)) {
      if (load.resumed()) {
        session.history.note("loads resumed", write.key());
      }
      load.add(batch(write));
      acknowledged(write.key(), load.commit());
      return true;
    }
  }

  synchronized void acknowledged(String key, long position, long rows, long replaced) {
    session.history.add(new Event.Receipt(session.history.now(), key, position, rows, replaced));
    unacknowledged.remove(key);
  }

  private void acknowledged(String key, LoadReceipt receipt) {
    acknowledged(key, receipt.getPosition(), receipt.getRows(), receipt.getReplaced());
  }

  /** Expires old rows, but none as new as those of a load that may still take effect. */
  void expire() {
    Event.Expire expiry;
    synchronized (this) {
      long now = session.history.now();
      List<Long> times = new ArrayList<>(List.of(now - ROW_LIFE_MILLIS));
      unacknowledged.values().stream()
          .map(Event.Write::time)
          .filter(Objects::nonNull)
          .forEach(times::add);
      expiry = new Event.Expire(now, session.newKey("e"), bank, Collections.min(times));
    }
    session.history.add(expiry);
    session
        .attempt(
            expiry.key(), () -> session.bank(bank).expire(Instant.ofEpochMilli(expiry.before())))
        .ifPresent(receipt -> acknowledged(expiry.key(), receipt.getPosition(), 0, 0));
  }

  /** Says that nobody will send an unacknowledged write again. */
  void abandon(Event.Write write) {
    abandoned.add(write);
  }

  /**
   * Aborts the writes that were abandoned a while ago. A loader that dies can leave a piece on one
   * machine only, and a bit flipped in that can't be repaired. StorageFaultTest covers the rest.
   */
  void abortAbandoned() {
    for (Event.Write write : List.copyOf(abandoned)) {
      if (write.at() < session.history.now() - ABANDONED_LIFE_MILLIS) {
        try (Load load = open(write, session.bank(bank))) {
          load.abort();
          abandoned.remove(write);
        } catch (Unavailable _) {
          return;
        }
      }
    }
  }

  /** Once all is quiet, asks the bank what became of the writes that were never acknowledged. */
  synchronized void resolve() {
    for (Event.Write write : List.copyOf(unacknowledged.values())) {
      session.insist(
          "looking up " + write.key(),
          () -> {
            try (Load load = open(write, session.bank(bank))) {
              load.committed().ifPresent(receipt -> acknowledged(write.key(), receipt));
              session.history.note(
                  "unacknowledged writes that "
                      + (load.committed().isEmpty() ? "vanished" : "held"),
                  write.key());
              load.abort();
            }
          });
    }
  }

  private static Load open(Event.Write write, BankClient client) {
    return write.rows() == null ? client.delete(write.key()) : client.load(write.key());
  }

  private Batch batch(Event.Write write) {
    List<String> ids = write.ids();
    boolean text = session.setup.textIds();
    return new Batch(
        ids.size(),
        text ? null : ids.stream().mapToLong(Long::parseLong).toArray(),
        text ? ids.stream().map(id -> id.getBytes(UTF_8)).toArray(byte[][]::new) : null,
        null,
        write.rows() == null
            ? null
            : Arrays.stream(write.rows()).flatMapToDouble(Arrays::stream).toArray(),
        write.time() == null ? null : ids.stream().mapToLong(_ -> write.time()).toArray());
  }
}
