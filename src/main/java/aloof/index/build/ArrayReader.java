package aloof.index.build;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Reads what an {@link ArrayWriter} wrote, in the same order. The bytes must have been verified.
 */
public final class ArrayReader {
  private final ByteBuffer bytes;

  public ArrayReader(ByteString bytes) {
    this.bytes = bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  public int number() {
    return bytes.getInt();
  }

  public int[] ints() {
    int[] values = new int[number()];
    take(values.length * Integer.BYTES).asIntBuffer().get(values);
    return values;
  }

  public long[] longs() {
    long[] values = new long[number()];
    take(values.length * Long.BYTES).asLongBuffer().get(values);
    return values;
  }

  public float[] floats() {
    float[] values = new float[number()];
    take(values.length * Float.BYTES).asFloatBuffer().get(values);
    return values;
  }

  public double[] doubles() {
    double[] values = new double[number()];
    take(values.length * Double.BYTES).asDoubleBuffer().get(values);
    return values;
  }

  public String text() {
    byte[] text = new byte[number()];
    bytes.get(text);
    return new String(text, StandardCharsets.UTF_8);
  }

  public ByteBuffer message() {
    return take(number());
  }

  private ByteBuffer take(int length) {
    ByteBuffer part = bytes.slice(bytes.position(), length).order(ByteOrder.LITTLE_ENDIAN);
    bytes.position(bytes.position() + length);
    return part;
  }
}
