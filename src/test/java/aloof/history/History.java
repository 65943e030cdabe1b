package aloof.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** A recorded history, in the order of writing. */
record History(List<Event> events) {
  static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  static History read(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return new History(lines.map(line -> JSON.readValue(line, Event.class)).toList());
    }
  }

  Event.Setup setup() {
    return (Event.Setup) events.getFirst();
  }

  <E extends Event> Stream<E> all(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }

  /** The first event of a type for each key. Events without a key are left out. */
  <E extends Event, K> Map<K, E> firstBy(Class<E> type, Function<E, K> key) {
    return all(type).filter(e -> key.apply(e) != null).collect(toMap(key, e -> e, (a, _) -> a));
  }

  /** Every sight of a run whose snapshot belongs to this history. */
  Stream<Event.Shown> shown() {
    return all(Event.Shown.class).filter(s -> s.run().snapshot() > setup().earlierSnapshots());
  }

  /** The distinct sights of committed runs, by snapshot. */
  SortedMap<Long, List<Run>> committed() {
    return new TreeMap<>(
        shown()
            .map(Event.Shown::run)
            .filter(Run::committed)
            .distinct()
            .collect(groupingBy(Run::snapshot)));
  }
}
