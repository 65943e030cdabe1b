package aloof.index.build;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Lays out numbers and arrays for an {@link ArrayReader}: little-endian, each after its length. */
public final class ArrayWriter {
  private final List<ByteString> parts = new ArrayList<>();

  public ArrayWriter number(int value) {
    return add(allocate(Integer.BYTES).putInt(0, value));
  }

  public ArrayWriter ints(int[] values) {
    ByteBuffer bytes = allocate(values.length * Integer.BYTES);
    bytes.asIntBuffer().put(values);
    return number(values.length).add(bytes);
  }

  public ArrayWriter longs(long[] values) {
    ByteBuffer bytes = allocate(values.length * Long.BYTES);
    bytes.asLongBuffer().put(values);
    return number(values.length).add(bytes);
  }

  public ArrayWriter floats(float[] values) {
    ByteBuffer bytes = allocate(values.length * Float.BYTES);
    bytes.asFloatBuffer().put(values);
    return number(values.length).add(bytes);
  }

  public ArrayWriter doubles(double... values) {
    ByteBuffer bytes = allocate(values.length * Double.BYTES);
    bytes.asDoubleBuffer().put(values);
    return number(values.length).add(bytes);
  }

  public ArrayWriter text(String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    return number(bytes.length).add(ByteBuffer.wrap(bytes));
  }

  public ArrayWriter message(ByteString value) {
    return number(value.size()).add(value.asReadOnlyByteBuffer());
  }

  public ByteString bytes() {
    return ByteString.copyFrom(parts);
  }

  private static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private ArrayWriter add(ByteBuffer bytes) {
    parts.add(UnsafeByteOperations.unsafeWrap(bytes));
    return this;
  }
}
