package aloof.ingest.table;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The columns that a load looks for, by which a text file's header is told from its rows.
 *
 * @param others the time and the list, if the load names them
 */
public record Expected(String id, boolean textIds, List<String> features, List<String> others) {
  public Expected(ReadOptions options, boolean textIds, List<String> features) {
    this(
        options.idColumn(),
        textIds,
        features,
        Stream.of(options.timeColumn(), options.listColumn()).filter(Objects::nonNull).toList());
  }

  public List<String> names() {
    return Stream.of(List.of(id), features, others).flatMap(List::stream).toList();
  }
}
