package aloof.kernel;

/** What the processor offers the kernel. */
public final class VectorSupport {
  private VectorSupport() {}

  /** The width of the vectors that the JVM uses here. 64 means that it has none. */
  public static int bits() {
    return Lanes.F.vectorBitSize();
  }
}
