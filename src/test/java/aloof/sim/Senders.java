package aloof.sim;

import java.util.HashMap;
import java.util.Map;

/**
 * When the programs that send one kind of command began and ended. A command whose senders have all
 * ended must not take effect over one that was first sent after that.
 */
final class Senders {
  private static final class Span {
    long began;
    long ended;
    int running;
  }

  private final Simulation sim;
  private final Map<String, Span> spans = new HashMap<>();
  private long events;
  private long newestBegan;

  Senders(Simulation sim) {
    this.sim = sim;
  }

  /** Returns what to run once the sender has ended. */
  Runnable begin(String command) {
    Span span = spans.computeIfAbsent(command, _ -> new Span());
    span.began = span.began == 0 ? ++events : span.began;
    span.running++;
    return () -> {
      span.running--;
      span.ended = ++events;
    };
  }

  void applied(String command) {
    Span span = spans.get(command);
    if (span == null) {
      return;
    }
    if (span.running == 0) {
      sim.mark("command applied after its sender had ended");
      sim.check(span.ended > newestBegan, "%s was given up, and overruled a later one", command);
    }
    newestBegan = Math.max(newestBegan, span.began);
  }

  /** The bank has lost what was applied. */
  void forget() {
    newestBegan = 0;
  }
}
