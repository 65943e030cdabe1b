package aloof.history;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The network between a local cluster's processes: a relay for each caller and address. */
final class Switchboard implements AutoCloseable {
  private record Direction(String from, String to) {}

  private record Line(Machine caller, Machine callee, Relay relay) {}

  private final List<Line> lines = new CopyOnWriteArrayList<>();

  /** Counted, because faults overlap. */
  private final Multiset<Direction> cuts = ConcurrentHashMultiset.create();

  private final Set<Machine> blocked = ConcurrentHashMap.newKeySet();

  /** Returns the address that the caller must dial in place of one of the callee's. */
  String connect(Machine caller, Machine callee, String address) throws IOException {
    Direction outward = new Direction(caller.name(), callee.name());
    Direction back = new Direction(callee.name(), caller.name());
    Relay relay =
        new Relay(
            address,
            () -> cuts.contains(outward) || blocked.contains(callee),
            () -> cuts.contains(back));
    lines.add(new Line(caller, callee, relay));
    return relay.address();
  }

  /** Stops what some machines send to others, and returns what mends it. */
  Runnable cut(Collection<Machine> senders, Collection<Machine> receivers) {
    List<Direction> directions =
        senders.stream()
            .flatMap(from -> receivers.stream().map(to -> new Direction(from.name(), to.name())))
            .toList();
    cuts.addAll(directions);
    return () -> directions.forEach(cuts::remove);
  }

  /** Stops all calls to a machine but none of its own, and returns what mends that. */
  Runnable block(Machine machine) {
    blocked.add(machine);
    return () -> blocked.remove(machine);
  }

  /** Stops both directions, and returns what mends them. */
  Runnable separate(Collection<Machine> some, Collection<Machine> others) {
    Runnable outward = cut(some, others);
    Runnable back = cut(others, some);
    return () -> {
      outward.run();
      back.run();
    };
  }

  /** Breaks every open connection of these machines. */
  void reset(Collection<Machine> machines) {
    lines.stream()
        .filter(line -> machines.contains(line.caller()) || machines.contains(line.callee()))
        .forEach(line -> line.relay().reset());
  }

  /** The bytes that have crossed a site's edge so far. Followers exchange none of a run's. */
  Event.Bytes bytes(String leader) {
    Map<String, Long> sent = new TreeMap<>();
    Map<String, Long> received = new TreeMap<>();
    Map<String, Long> followers = new TreeMap<>();
    for (Line line : lines) {
      if (line.callee().coordinator() && line.caller().coordinator()) {
        long both = line.relay().sent() + line.relay().received();
        if (line.caller().name().equals(leader)) {
          followers.merge(line.callee().name(), both, Long::sum);
        } else if (line.callee().name().equals(leader)) {
          followers.merge(line.caller().name(), both, Long::sum);
        }
      } else if (line.callee().coordinator()) {
        sent.merge(line.caller().site(), line.relay().sent(), Long::sum);
        received.merge(line.caller().site(), line.relay().received(), Long::sum);
      }
    }
    return new Event.Bytes(System.currentTimeMillis(), sent, received, followers);
  }

  @Override
  public void close() throws IOException {
    for (Line line : lines) {
      line.relay().close();
    }
  }
}
