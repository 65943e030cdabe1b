package aloof.timeline;

import aloof.proto.Lane;
import aloof.proto.Phase;
import aloof.proto.PhaseSpan;
import aloof.proto.PhaseTime;
import aloof.proto.Timeline;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * A run as the leading coordinator sees it. Each millisecond since the request is booked to one
 * phase, and to the banks that the run then waited for. Until all banks are ready it waits for the
 * others, whatever the solver says.
 */
public final class Stopwatch implements RunClock {
  private static final class Bank {
    final List<Long> awaited = new ArrayList<>();
    final Map<Phase, PhaseSpan> spans = new EnumMap<>(Phase.class);
    long aloneMillis;
  }

  private final Timeline earlier;
  private final LongSupplier clock;
  private final Map<String, Bank> banks = new TreeMap<>();
  private final Map<String, Double> seconds = new LinkedHashMap<>();
  private final List<Long> anyAwaited;
  private final Set<String> unready;
  private final Phase opening;
  private Set<String> awaited = Set.of();
  private Phase phase = Phase.TURN;
  private long phaseBegan;
  private long millis;
  private long sliceMillis;
  private boolean stopped;

  /**
   * Goes on from where the run's record ends.
   *
   * @param earlier has the run, its request and a lane for each bank, and all that was saved of it
   * @param inherited whether an earlier leader began the run
   * @param clock that of the run's request
   */
  public Stopwatch(Timeline earlier, boolean inherited, LongSupplier clock) {
    this.earlier = earlier;
    this.clock = clock;
    for (Lane lane : earlier.getLanesList()) {
      Bank bank = new Bank();
      bank.awaited.addAll(lane.getAwaitedList());
      bank.aloneMillis = lane.getAloneMillis();
      lane.getSeenList().forEach(span -> bank.spans.put(span.getPhase(), span));
      banks.put(lane.getName(), bank);
    }
    earlier.getPhasesList().forEach(time -> seconds.put(time.getName(), time.getSeconds()));
    anyAwaited = new ArrayList<>(earlier.getAnyAwaitedList());
    millis = earlier.getMillis();
    phaseBegan = millis;
    sliceMillis = Tracks.sliceMillis(millis);
    opening = inherited ? Phase.FAILOVER : Phase.SNAPSHOT;
    unready = new TreeSet<>(banks.keySet());
    // No bank is to blame for the time without a leader.
    advance(Set.of());
  }

  /** As users see it. */
  public static String name(Phase phase) {
    return phase.name().toLowerCase(Locale.ROOT).replace("load_", "load: ").replace('_', ' ');
  }

  public synchronized List<String> unready() {
    return List.copyOf(unready);
  }

  /** The bank knows of the run, and has pinned its snapshot. */
  public synchronized void ready(String bank) {
    advance();
    if (!stopped && unready.remove(bank)) {
      finish(bank, opening);
      if (unready.isEmpty()) {
        phaseBegan = millis;
      }
    }
  }

  @Override
  public synchronized void enter(Phase next) {
    if (!stopped && next != phase) {
      advance();
      if (unready.isEmpty()) {
        phaseBegan = millis;
      }
      phase = next;
    }
  }

  @Override
  public synchronized void awaits(Collection<String> now) {
    if (!stopped && !(now.size() == awaited.size() && awaited.containsAll(now))) {
      advance();
      Set<String> next = new TreeSet<>(now);
      Sets.difference(awaited, next).forEach(bank -> finish(bank, phase));
      awaited = next;
    }
  }

  /** The solver has ended, and only the ledger's write is left. */
  public synchronized void stop() {
    if (!stopped) {
      advance();
      waitedFor().forEach(bank -> finish(bank, current()));
      unready.clear();
      awaited = Set.of();
      phase = Phase.COMMIT;
      stopped = true;
    }
  }

  private Phase current() {
    return unready.isEmpty() ? phase : opening;
  }

  private Set<String> waitedFor() {
    return unready.isEmpty() ? awaited : unready;
  }

  private Bank bank(String name) {
    return Objects.requireNonNull(banks.get(name), name);
  }

  private void finish(String bank, Phase finished) {
    bank(bank)
        .spans
        .merge(
            finished,
            Tracks.span(finished, phaseBegan, millis),
            (first, _) -> first.toBuilder().setFinished(millis).build());
  }

  private void advance() {
    advance(waitedFor());
  }

  private void advance(Set<String> waitedFor) {
    long now = Math.max(millis, clock.getAsLong() - earlier.getRequestedAt());
    if (now == millis) {
      return;
    }
    for (; sliceMillis < Tracks.sliceMillis(now); sliceMillis *= 2) {
      mergePairs(anyAwaited);
      banks.values().forEach(bank -> mergePairs(bank.awaited));
    }
    seconds.merge(name(current()), (now - millis) / 1000.0, Double::sum);
    if (!waitedFor.isEmpty()) {
      book(anyAwaited, now);
    }
    for (String name : waitedFor) {
      book(bank(name).awaited, now);
      bank(name).aloneMillis += waitedFor.size() == 1 ? now - millis : 0;
    }
    millis = now;
  }

  private void book(List<Long> slices, long now) {
    for (int s = (int) (millis / sliceMillis); s * sliceMillis < now; s++) {
      while (slices.size() <= s) {
        slices.add(0L);
      }
      long overlap = Math.min(now, (s + 1) * sliceMillis) - Math.max(millis, s * sliceMillis);
      slices.set(s, slices.get(s) + overlap);
    }
  }

  private static void mergePairs(List<Long> slices) {
    for (int s = 0; s + 1 < slices.size(); s++) {
      slices.set(s, slices.get(s) + slices.remove(s + 1));
    }
  }

  /** They add up to the time since the request. */
  public synchronized List<PhaseTime> phases() {
    advance();
    return seconds.entrySet().stream()
        .map(
            time ->
                PhaseTime.newBuilder()
                    .setName(time.getKey())
                    .setSeconds(Math.round(time.getValue() * 1000) / 1000.0)
                    .build())
        .toList();
  }

  /** For how long the run has waited for this bank and no other, up to the last reading. */
  public synchronized long aloneMillis(String bank) {
    return bank(bank).aloneMillis;
  }

  public synchronized Timeline read() {
    Timeline.Builder timeline =
        earlier.toBuilder().clearPhases().addAllPhases(phases()).clearAnyAwaited().clearLanes();
    banks.forEach(
        (name, bank) ->
            timeline
                .addLanesBuilder()
                .setName(name)
                .addAllSeen(bank.spans.values())
                .addAllAwaited(bank.awaited)
                .setAloneMillis(bank.aloneMillis));
    return timeline
        .setMillis(millis)
        .setSliceMillis(sliceMillis)
        .addAllAnyAwaited(anyAwaited)
        .build();
  }
}
