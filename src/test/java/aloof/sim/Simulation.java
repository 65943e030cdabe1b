package aloof.sim;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Virtual time and one source of chance. Events run one at a time on the caller's thread, so a seed
 * decides everything.
 */
public final class Simulation {
  /** A rule was broken. The message starts with the seed that replays it. */
  public static final class Failure extends AssertionError {
    private Failure(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private record Event(long nanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private static final int NOTES_KEPT = 40;

  /** With {@code -Dsim.trace}, every note is printed as it is made. */
  private static final boolean TRACING = System.getProperty("sim.trace") != null;

  final long seed;
  private final RandomGenerator random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> rules = new ArrayList<>();
  private final ArrayDeque<String> notes = new ArrayDeque<>();
  private final TreeMap<String, Long> marks = new TreeMap<>();
  private long nanos;
  private Duration jumped = Duration.ZERO;
  private boolean bugsExpected;
  private long scheduled;
  private long fingerprint;
  private boolean inEvent;
  private Failure failure;

  /** The task that is running, or null between tasks. */
  SimProcess.Task task;

  /** The process in which the current event ran, or null. */
  SimProcess active;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  /** Starts a process. To restart one, crash it and start another of the same name. */
  public SimProcess process(String name) {
    return new SimProcess(this, name);
  }

  public RandomGenerator random() {
    return random;
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A time drawn evenly from a range of milliseconds. */
  public Duration millis(double from, double to) {
    return Duration.ofNanos((long) (1e6 * random.nextDouble(from, to)));
  }

  /** The true time. */
  Instant now() {
    return SimProcess.EPOCH.plusNanos(nanos).plus(jumped);
  }

  Duration jumped() {
    return jumped;
  }

  /** Sets every wall clock forward, since simulating a whole day takes minutes. */
  void jumpTo(Instant later) {
    jumped = jumped.plus(Duration.between(now(), later));
  }

  public long nanos() {
    return nanos;
  }

  /** Runs an action, which must not block, later. */
  public void after(Duration delay, Runnable action) {
    long wait = delay.toDays() > 36_500 ? Long.MAX_VALUE / 2 : Math.max(0, delay.toNanos());
    events.add(new Event(nanos + wait, scheduled++, action));
  }

  /** Checks a rule after every event. */
  public void always(Runnable rule) {
    rules.add(rule);
  }

  public void runFor(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs events until the condition holds, and says whether it did within the limit. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    if (inEvent) {
      throw fail("A callback blocked, but only a task may.", new IllegalStateException());
    }
    long end = nanos + limit.toNanos();
    try (var _ = ProductLog.sendTo(this)) {
      while (failure == null && !condition.getAsBoolean()) {
        if (events.isEmpty() || events.peek().nanos > end) {
          nanos = end;
          return false;
        }
        step(events.remove());
      }
    }
    if (failure != null) {
      throw failure;
    }
    return true;
  }

  private void step(Event event) {
    nanos = event.nanos;
    observe(nanos ^ event.order);
    inEvent = true;
    active = null;
    try {
      event.action.run();
      rules.forEach(Runnable::run);
    } catch (RuntimeException | AssertionError e) {
      var _ = fail(String.valueOf(e.getMessage()), e);
    } finally {
      inEvent = false;
    }
  }

  /** Records the first broken rule. It ends the simulation even if the product catches it. */
  public Failure fail(String message, Throwable cause) {
    if (failure == null) {
      failure =
          new Failure(
              "Seed %d at %s: %s%nLast notes:%n%s"
                  .formatted(seed, clock(), message, String.join("\n", notes)),
              cause);
    }
    return failure;
  }

  @FormatMethod
  public void check(boolean rule, String format, Object... arguments) {
    if (!rule) {
      throw fail(format.formatted(arguments), null);
    }
  }

  /** Fails the simulation unless the exception is one that faults may cause. */
  void vet(String where, Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (!(bugsExpected
        || cause instanceof Refusal
        || cause instanceof Unavailable
        || cause instanceof CancellationException
        || cause instanceof UncheckedIOException
        || cause instanceof IOException)) {
      var _ = fail(where + " threw " + cause, cause);
    }
  }

  /** For tests of what the product does about its own bugs. */
  public void expectBugs() {
    bugsExpected = true;
  }

  /** Adds a line to the story that a failure tells. */
  public void note(String text) {
    String line = clock() + " " + text;
    if (notes.size() == NOTES_KEPT) {
      notes.removeFirst();
    }
    notes.addLast(line);
    trace(text);
  }

  /** Prints detail that is too much for the notes, if tracing. */
  void trace(String text) {
    if (TRACING) {
      System.out.println(clock() + " " + text);
    }
  }

  /** Counts that something happened, so that a test can show that a rare branch ran. */
  public void mark(String what) {
    trace("mark: " + what);
    marks.merge(what, 1L, Long::sum);
  }

  public Map<String, Long> marks() {
    return new TreeMap<>(marks);
  }

  /** Takes a message into the fingerprint and the trace. */
  void observe(String sender, String what, Message message) {
    observe(Arrays.hashCode(message.toByteArray()));
    if (TRACING) {
      String text = TextFormat.printer().emittingSingleLine(true).printToString(message);
      trace(sender + " " + what + ": " + text.substring(0, Math.min(400, text.length())));
    }
  }

  private void observe(long value) {
    fingerprint = Long.rotateLeft(fingerprint ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  /** A hash of every event's time and every message's bytes so far. */
  public long fingerprint() {
    return fingerprint;
  }

  private String clock() {
    return String.format(Locale.ROOT, "%.4f s", nanos / 1e9);
  }
}
