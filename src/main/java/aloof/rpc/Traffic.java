package aloof.rpc;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The bytes that a process's sockets have moved since it started, by peer, TLS included. */
public final class Traffic {
  /** Stands for peers whose handshake never finished. */
  public static final Caller STRANGER = new Caller(Role.CLIENT, "", "unidentified");

  /** Counts in both directions. */
  public record Bytes(long sent, long received) {
    Bytes plus(Bytes other) {
      return new Bytes(sent + other.sent, received + other.received);
    }
  }

  private final Map<Meter, Supplier<Caller>> open = new HashMap<>();
  private final Map<Caller, Bytes> past = new HashMap<>();

  synchronized void opened(Meter meter, Supplier<Caller> peer) {
    open.put(meter, peer);
  }

  synchronized void closed(Meter meter) {
    Supplier<Caller> peer = open.remove(meter);
    if (peer != null) {
      past.merge(peer.get(), meter.bytes(), Bytes::plus);
    }
  }

  public synchronized Map<Caller, Bytes> byPeer() {
    Map<Caller, Bytes> all = new HashMap<>(past);
    open.forEach((meter, peer) -> all.merge(peer.get(), meter.bytes(), Bytes::plus));
    return all;
  }

  public Bytes total() {
    return byPeer().values().stream().reduce(new Bytes(0, 0), Bytes::plus);
  }
}
