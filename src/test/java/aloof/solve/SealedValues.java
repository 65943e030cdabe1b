package aloof.solve;

import aloof.proto.Batch;
import aloof.proto.DiscloseReply;
import aloof.proto.News;
import aloof.proto.Points;
import aloof.proto.Sealed;
import aloof.solve.protocol.Codec;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Lets a test read the news without the run's key, by what each bank says that it has sealed. */
public final class SealedValues {
  private final Map<ByteString, List<double[]>> byText = new ConcurrentHashMap<>();

  public void note(DiscloseReply reply, Points values) {
    List<double[]> points = Codec.points(values, reply.getTokensCount());
    int at = 0;
    for (Sealed batch : reply.getSealedList()) {
      List<double[]> own = points.subList(at, at + batch.getCount());
      byText.put(batch.getValues(), own);
      byText.put(batch.getPrints(), own);
      at += batch.getCount();
    }
  }

  public void note(Batch batch, Points values) {
    byText.put(batch.getSealed().getValues(), Codec.points(values, batch.getTokensCount()));
  }

  public List<double[]> open(Sealed batch) {
    return byText.get(batch.getValues());
  }

  /** With the values of all its candidates, also of those that the coordinator has dropped. */
  public News open(News news) {
    List<double[]> points =
        news.getSealedList().stream()
            .flatMap(batch -> byText.get(batch.getValues().concat(batch.getPrints())).stream())
            .toList();
    return news.toBuilder().clearSealed().setPoints(Codec.points(points)).build();
  }
}
