package aloof.ingest.table;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The columns that a load looks for, by which a text file's header is told from its rows.
 *
 * @param others the time and the list, if the load names them
 * @param attributes no sign of a header, since a row may have such words as card and merchant too
 * @param unread the schema's features, if only ids are read
 * @param mayBeEmpty the schema's features that have a stand-in for an empty value
 */
public record Expected(
    String id,
    boolean textIds,
    List<String> features,
    List<String> others,
    List<String> attributes,
    List<String> unread,
    List<String> mayBeEmpty) {
  public Expected(
      ReadOptions options,
      boolean textIds,
      List<String> features,
      List<String> attributes,
      List<String> unread,
      List<String> mayBeEmpty) {
    this(
        options.idColumn(),
        textIds,
        features,
        Stream.of(options.timeColumn(), options.listColumn()).filter(Objects::nonNull).toList(),
        attributes,
        unread,
        mayBeEmpty);
  }

  public List<String> names() {
    return Stream.of(List.of(id), features, others).flatMap(List::stream).toList();
  }
}
