package aloof.storage.catalog;

import aloof.proto.CatalogHead;
import aloof.proto.WriteAges;
import aloof.proto.WriteTicket;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Times open tickets and the loads that can be undone, without any wall clock: a wrong one would
 * end them early, and that can't be taken back. Every age is a lower bound. It is the time since
 * this member first saw the thing, or an age saved in the catalog plus the time since it first saw
 * that.
 */
final class WriteTimer {
  /** Loads that come this close together may share the age of the youngest. */
  static final Duration GRAIN = Duration.ofMinutes(30);

  private final Scheduler scheduler;
  private final long startNanos;

  /** When, in {@link #now}'s time, the loads up to a position existed. */
  private final NavigableMap<Long, Long> loads = new TreeMap<>();

  private final Map<WriteTicket, Long> tickets = new LinkedHashMap<>();
  private WriteAges saved = WriteAges.getDefaultInstance();
  private long savedAt;
  private long history;

  WriteTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.startNanos = scheduler.nanos();
  }

  /** Takes note of the catalog, whose newest load has this position. */
  synchronized void observe(CatalogHead head, long lastLoad) {
    long now = now();
    if (head.getHistory() != history) {
      history = head.getHistory();
      loads.clear();
      tickets.clear();
      saved = WriteAges.getDefaultInstance();
    }
    if (!head.getAges().equals(saved)) {
      saved = head.getAges();
      savedAt = now;
      saved
          .getLoadsList()
          .forEach(a -> loads.merge(a.getPosition(), now - a.getMillis(), Math::min));
      saved
          .getTicketsList()
          .forEach(a -> tickets.merge(a.getTicket(), now - a.getMillis(), Math::min));
    }
    head.getOpenTicketsList().forEach(ticket -> tickets.putIfAbsent(ticket, now));
    tickets.keySet().retainAll(Set.copyOf(head.getOpenTicketsList()));
    loads.putIfAbsent(lastLoad, now);
    loads.headMap(Catalog.undoableFrom(head), false).clear();
    thinOut();
  }

  /** Drops each entry whose neighbors are within the grain of each other. */
  private void thinOut() {
    Long before = null;
    for (var entries = loads.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Long, Long> entry = entries.next();
      Map.Entry<Long, Long> after = loads.higherEntry(entry.getKey());
      if (before != null && after != null && after.getValue() - before < GRAIN.toMillis()) {
        entries.remove();
      } else {
        before = entry.getValue();
      }
    }
  }

  /** Since the ticket was begun or renewed. */
  synchronized Duration age(WriteTicket ticket) {
    long now = now();
    return Duration.ofMillis(now - tickets.getOrDefault(ticket, now));
  }

  /** The highest position whose load can be undone and is surely older than this, or 0. */
  synchronized long olderThan(Duration age) {
    return loads.entrySet().stream()
        .filter(entry -> now() - entry.getValue() > age.toMillis())
        .mapToLong(Map.Entry::getKey)
        .reduce(0, Math::max);
  }

  /** Whether a restart of all members would cost some age more than this. */
  synchronized boolean isUnsavedFor(Duration time) {
    long since = now() - time.toMillis();
    return savedAt < since
        && (olderThan(time) > 0 || tickets.values().stream().anyMatch(seen -> seen < since));
  }

  synchronized WriteAges ages() {
    long now = now();
    var ages = WriteAges.newBuilder();
    loads.forEach(
        (position, seen) -> ages.addLoadsBuilder().setPosition(position).setMillis(now - seen));
    tickets.forEach(
        (ticket, seen) -> ages.addTicketsBuilder().setTicket(ticket).setMillis(now - seen));
    return ages.build();
  }

  /** Milliseconds since this timer was made. */
  private long now() {
    return Duration.ofNanos(scheduler.nanos() - startNanos).toMillis();
  }
}
