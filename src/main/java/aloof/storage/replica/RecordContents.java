package aloof.storage.replica;

import aloof.model.Schema;
import aloof.proto.CatalogHead;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.piece.Piece;
import aloof.storage.piece.Stamp;
import com.google.common.collect.ImmutableSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The {@link Stamp#content contents} of a piece's rows. A content depends on the features' order,
 * so a row has one for each order in which they were ever loaded.
 */
final class RecordContents {
  /**
   * @param from for each feature, its place in the piece
   */
  private record Order(long columns, int[] from) {}

  private final Piece piece;
  private final List<String> attributes;
  private final List<Order> orders;

  /**
   * @param offered the features of the rows that these are compared with
   */
  RecordContents(ListedPiece listed, CatalogHead head, List<String> offered) {
    piece = listed.piece();
    Schema schema = BankSchemas.columns(head, listed.ref().getColumns());
    attributes = schema.attributes();
    List<String> own = schema.names();
    Stream<List<String>> stored =
        IntStream.rangeClosed(0, head.getSchemas().getColumnsCount())
            .mapToObj(number -> BankSchemas.stored(head, number).getNamesList());
    orders =
        Stream.concat(stored, Stream.of(offered))
            .distinct()
            .filter(names -> Set.copyOf(names).equals(Set.copyOf(own)))
            .map(names -> order(schema, names.stream().mapToInt(own::indexOf).toArray()))
            .toList();
  }

  private static Order order(Schema stored, int[] from) {
    List<Schema.Feature> features = Arrays.stream(from).mapToObj(stored.features()::get).toList();
    return new Order(Stamp.columns(new Schema(features, stored.textIds())), from);
  }

  Set<Long> of(int row) {
    double[] stored = new double[piece.features()];
    piece.read(row, 1, stored);
    double[] values = new double[stored.length];
    var contents = ImmutableSet.<Long>builder();
    for (Order order : orders) {
      Arrays.setAll(values, feature -> stored[order.from()[feature]]);
      contents.add(
          Stamp.content(
              order.columns(), values, piece.time(row), attributes, piece.attributes(row)));
    }
    return contents.build();
  }
}
