package aloof.ingest.table;

/** A cell of half precision. As a Float it would seem to hold whole numbers up to 2^24. */
public final class Float16 extends Number {
  private static final long serialVersionUID = 1;

  private final float value;

  public Float16(short bits) {
    value = Float.float16ToFloat(bits);
  }

  @Override
  public int intValue() {
    return (int) value;
  }

  @Override
  public long longValue() {
    return (long) value;
  }

  @Override
  public float floatValue() {
    return value;
  }

  @Override
  public double doubleValue() {
    return value;
  }

  @Override
  public String toString() {
    return Float.toString(value);
  }
}
