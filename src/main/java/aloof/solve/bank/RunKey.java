package aloof.solve.bank;

import aloof.proto.Invariant;
import aloof.proto.Points;
import aloof.proto.Sealed;
import aloof.proto.Trail;
import aloof.rpc.Network;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Seals and opens a run's candidates. All its banks use the same key, so a batch shows that one of
 * them made it for this run, and not which.
 */
record RunKey(long run, Seal seal, LongSupplier random) {
  /** A deflated length would tell the coordinator how many of a lone candidate's values are 0. */
  private static final int PADDED_TO = 64;

  /** No batch's values take more than a message. */
  private static final int MOST_BYTES = Network.MAX_MESSAGE_BYTES;

  Sealed close(List<double[]> points) {
    byte[] values = deflated(Codec.points(points));
    return Sealed.newBuilder()
        .setCount(points.size())
        .setValues(seal.close(values, context("values", points.size()), random))
        .build();
  }

  Trail closeTrail(int length, long digest) {
    return Trail.newBuilder()
        .setLength(length)
        .setDigest(seal.close(Longs.toByteArray(digest), context("trail", length), random))
        .build();
  }

  long open(Trail trail) {
    return Longs.fromByteArray(seal.open(trail.getDigest(), context("trail", trail.getLength())));
  }

  /** Flags and small counts shrink, so a card payment takes about 100 bytes in place of 160. */
  private static byte[] deflated(Points points) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(bytes)) {
      points.writeTo(out);
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
    return Arrays.copyOf(bytes.toByteArray(), Math.ceilDiv(bytes.size(), PADDED_TO) * PADDED_TO);
  }

  private String context(String kind, int count) {
    return kind + " of " + count + " in run " + run;
  }

  List<double[]> values(Sealed batch) {
    byte[] values = seal.open(batch.getValues(), context("values", batch.getCount()));
    try (var in = new InflaterInputStream(new ByteArrayInputStream(values))) {
      return Codec.points(Points.parseFrom(in.readNBytes(MOST_BYTES)), batch.getCount());
    } catch (IOException _) {
      throw new BrokenInvariant(Invariant.SEAL_BROKEN);
    }
  }
}
