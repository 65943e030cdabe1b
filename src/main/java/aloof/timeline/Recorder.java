package aloof.timeline;

import static aloof.timeline.Tracks.NANOS_A_MILLI;

import aloof.proto.Phase;
import aloof.proto.PhaseSpan;
import aloof.proto.Times;
import aloof.proto.TimesQuery;
import aloof.proto.TimesReply;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;

/** One machine's phases, or one bank's. They stay in memory until its gateway has gathered them. */
public final class Recorder implements Marks {
  private static final int MOST_RUNS = 1024;

  /** Nobody knows yet which loads will be a night's. Calls closer than this count as one spell. */
  private static final long LOAD_GAP = Duration.ofMillis(250).toNanos();

  private static final int MOST_LOAD_SPELLS = 4096;

  private static final class Spell {
    final long began;
    long finished;

    /** Whether it has begun again since it finished. */
    boolean open;

    Spell(long began) {
      this.began = began;
      this.finished = began;
    }
  }

  private final Scheduler scheduler;
  private volatile Usage usage = Usage.NONE;

  // Guarded by this. The run that was marked last comes last.
  private final SequencedMap<Long, Map<Phase, Spell>> runs = new LinkedHashMap<>();
  private final Map<Phase, Deque<Spell>> loads = new EnumMap<>(Phase.class);

  public Recorder(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void measureWith(Usage measured) {
    usage = measured;
  }

  @Override
  public synchronized void began(long run, Phase phase) {
    phasesOf(run).computeIfAbsent(phase, _ -> new Spell(scheduler.nanos())).open = true;
  }

  @Override
  public synchronized void finished(long run, Phase phase) {
    Map<Phase, Spell> phases = phasesOf(run);
    Spell spell = phases.get(phase);
    if (spell == null) {
      spell = new Spell(phases.values().stream().mapToLong(s -> s.finished).max().orElse(dayAgo()));
      phases.put(phase, spell);
    }
    spell.finished = scheduler.nanos();
    spell.open = false;
  }

  /** Stands for the request, to which it is cut when it is read. */
  private long dayAgo() {
    return scheduler.nanos() - Duration.ofDays(1).toNanos();
  }

  private Map<Phase, Spell> phasesOf(long run) {
    usage.watchClosely();
    Map<Phase, Spell> phases = runs.computeIfAbsent(run, _ -> new EnumMap<>(Phase.class));
    runs.putLast(run, phases);
    if (runs.size() > MOST_RUNS) {
      runs.pollFirstEntry();
    }
    return phases;
  }

  /** Does a piece of some load's work. */
  public <T> T duringLoad(Phase phase, Supplier<T> work) {
    usage.watchClosely();
    long began = scheduler.nanos();
    try {
      return work.get();
    } finally {
      noteLoad(phase, began);
    }
  }

  private synchronized void noteLoad(Phase phase, long began) {
    Deque<Spell> spells = loads.computeIfAbsent(phase, _ -> new ArrayDeque<>());
    if (spells.isEmpty() || began - spells.getLast().finished > LOAD_GAP) {
      spells.add(new Spell(began));
    }
    spells.getLast().finished = scheduler.nanos();
    if (spells.size() > MOST_LOAD_SPELLS) {
      spells.removeFirst();
    }
  }

  public TimesReply answer(TimesQuery query) {
    long now = scheduler.now().toEpochMilli();
    long origin = scheduler.nanos() - (now - query.getRequestedAt()) * NANOS_A_MILLI;
    Times.Builder times =
        Times.newBuilder()
            .addAllSpans(runSpans(query, origin))
            .setRun(Tracks.of(usage, origin, 0, query.getMillis()));
    if (query.getLoadsFrom() < query.getLoadsTo()) {
      times
          .addAllSpans(loadSpans(query.getLoadsFrom(), query.getLoadsTo(), origin))
          .setLoad(Tracks.of(usage, origin, query.getLoadsFrom(), query.getLoadsTo()))
          .setPause(Tracks.of(usage, origin, query.getLoadsTo(), 0));
    }
    long cpuBefore = usage.upTo(origin)[Usage.CPU];
    long cpu = usage.upTo(origin + query.getMillis() * NANOS_A_MILLI)[Usage.CPU] - cpuBefore;
    return TimesReply.newBuilder()
        .setTimes(times)
        .setNow(now)
        .setCpuMillis(cpu / NANOS_A_MILLI)
        .build();
  }

  /** What outlasts the run ends with it. */
  private synchronized List<PhaseSpan> runSpans(TimesQuery query, long origin) {
    Map<Phase, Spell> phases = new EnumMap<>(Phase.class);
    if (query.getGroup() != 0) {
      phases.putAll(runs.getOrDefault(query.getGroup(), Map.of()));
    }
    phases.putAll(runs.getOrDefault(query.getRun(), Map.of()));
    List<PhaseSpan> spans = new ArrayList<>();
    long end = query.getMillis();
    phases.forEach(
        (phase, spell) -> {
          long began = millis(spell.began, origin);
          long finished = spell.open ? end : millis(spell.finished, origin);
          if (began <= end) {
            spans.add(Tracks.span(phase, Math.max(0, began), Math.min(Math.max(0, finished), end)));
          }
        });
    return spans;
  }

  private synchronized List<PhaseSpan> loadSpans(long from, long to, long origin) {
    List<PhaseSpan> spans = new ArrayList<>();
    loads.forEach(
        (phase, spells) -> {
          for (Spell spell : spells) {
            long began = Math.max(from, millis(spell.began, origin));
            long finished = Math.min(to, millis(spell.finished, origin));
            if (began <= finished) {
              spans.add(Tracks.span(phase, began, finished));
            }
          }
        });
    return Tracks.merged(spans.stream());
  }

  private static long millis(long nanos, long origin) {
    return Math.floorDiv(nanos - origin, NANOS_A_MILLI);
  }
}
