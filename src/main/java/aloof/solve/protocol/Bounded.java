package aloof.solve.protocol;

import aloof.model.RecordId;
import aloof.proto.ShardItems;
import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** One of a bank's own records with an upper bound on its score. */
public record Bounded(RecordId id, double[] point, double bound) {
  /** The list's order within one bank. */
  public static final Comparator<Bounded> BEST_FIRST =
      Comparator.comparingDouble(Bounded::bound).reversed().thenComparing(Bounded::id);

  public static ShardItems toMessage(List<Bounded> items) {
    var message =
        ShardItems.newBuilder().setPoints(Codec.points(Lists.transform(items, Bounded::point)));
    items.forEach(item -> message.addIds(item.id.bytes()).addBounds(item.bound));
    return message.build();
  }

  public static List<Bounded> from(ShardItems message) {
    List<double[]> points = Codec.points(message.getPoints(), message.getIdsCount());
    return IntStream.range(0, points.size())
        .mapToObj(
            i -> new Bounded(new RecordId(message.getIds(i)), points.get(i), message.getBounds(i)))
        .toList();
  }
}
