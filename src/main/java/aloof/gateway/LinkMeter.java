package aloof.gateway;

import aloof.ledger.History;
import aloof.rpc.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Socket bytes over a series of links, and each run's share: all that moved since it began. */
public final class LinkMeter {
  /** As this end of the links sees them. */
  public record Bytes(long sent, long received) {
    Bytes plus(Link<?> link) {
      return new Bytes(sent + link.bytesSent(), received + link.bytesReceived());
    }
  }

  private final List<Link<?>> open = new ArrayList<>();
  private final Map<Long, Bytes> began = new TreeMap<>();
  private Bytes closed = new Bytes(0, 0);

  public synchronized void count(Link<?> link) {
    for (var links = open.iterator(); links.hasNext(); ) {
      Link<?> earlier = links.next();
      if (earlier.closed().isDone()) {
        closed = closed.plus(earlier);
        links.remove();
      }
    }
    open.add(link);
  }

  /** The bytes since the first call for this run. */
  public synchronized Bytes during(long run) {
    Bytes total = closed;
    for (Link<?> link : open) {
      total = total.plus(link);
    }
    began.putIfAbsent(run, total);
    Bytes start = began.get(run);
    return new Bytes(total.sent - start.sent, total.received - start.received);
  }

  /** Starts counting for the running runs, and drops those that have ended. */
  public synchronized void follow(History history) {
    began.keySet().removeIf(run -> history.run(run).isPresent() && !history.isRunning(run));
    history.running().forEach(run -> during(run.getQuestion().getRun()));
  }
}
