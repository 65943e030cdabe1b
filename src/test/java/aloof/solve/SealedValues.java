package aloof.solve;

import aloof.proto.Batch;
import aloof.proto.Points;
import aloof.proto.Sealed;
import aloof.solve.protocol.Codec;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Lets a test read batches without the run's key, by what each bank says that it has sealed. */
public final class SealedValues {
  private final Map<ByteString, List<double[]>> byText = new ConcurrentHashMap<>();

  public void note(Batch batch, Points values) {
    byText.put(batch.getSealed().getValues(), Codec.points(values, batch.getTokensCount()));
  }

  public List<double[]> open(Sealed batch) {
    return byText.get(batch.getValues());
  }
}
