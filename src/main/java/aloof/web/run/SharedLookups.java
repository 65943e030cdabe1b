package aloof.web.run;

import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.task.Batcher;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Looks up the records that are to be scored. Those that come during one lookup share the next: by
 * itself, each costs the bank more than its score does. Safe for many threads.
 */
final class SharedLookups {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private record Lookup(OptionalLong snapshot, String text, RecordId id) {}

  private final BiFunction<OptionalLong, List<String>, List<String>> stored;
  private final Supplier<Schema> schema;
  private final Batcher<Lookup, Supplier<Optional<String>>> batcher;

  /** {@code stored} gives those of some ids that a snapshot holds, or else the newest records. */
  SharedLookups(
      BiFunction<OptionalLong, List<String>, List<String>> stored,
      Supplier<Schema> schema,
      Scheduler scheduler) {
    this.stored = stored;
    this.schema = schema;
    batcher = new Batcher<>(this::findAll, _ -> 1, Limits.MAX_SCORES, PATIENCE, scheduler);
  }

  /** The id as the bank spells it, if it holds that record. */
  Optional<String> find(OptionalLong snapshot, String id) {
    // Parsed first, so that one bad id spoils no batch.
    return batcher.ask(new Lookup(snapshot, id, schema.get().parseId(id))).get();
  }

  private List<Supplier<Optional<String>>> findAll(List<Lookup> batch) {
    Map<Lookup, Supplier<Optional<String>>> answers = new HashMap<>();
    for (List<Lookup> alike : Multimaps.asMap(Multimaps.index(batch, Lookup::snapshot)).values()) {
      try {
        List<String> ids = Lists.transform(alike, Lookup::text);
        Map<RecordId, String> found =
            Maps.uniqueIndex(stored.apply(alike.getFirst().snapshot, ids), schema.get()::parseId);
        alike.forEach(one -> answers.put(one, () -> Optional.ofNullable(found.get(one.id))));
      } catch (Refusal unknownSnapshot) {
        alike.forEach(
            one ->
                answers.put(
                    one,
                    () -> {
                      throw unknownSnapshot;
                    }));
      }
    }
    return batch.stream().map(one -> Objects.requireNonNull(answers.get(one))).toList();
  }
}
