package aloof.kernel;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import jdk.incubator.vector.VectorShape;

/** What the processor offers the kernel. */
public final class VectorSupport {
  /**
   * The processor's vectors, or the nearest width that the kernels are written for: a sum takes at
   * least four lanes, and the rows of two vectors must fit the bits of an int.
   */
  static final VectorShape SHAPE = VectorShape.forBitSize(Math.clamp(bits(), 128, 512));

  private VectorSupport() {}

  /** The width of the vectors that the JVM uses here. 64 means that it has none. */
  public static int bits() {
    return VectorShape.preferredShape().vectorBitSize();
  }

  /**
   * Whether the vector kernel has its instructions. The JVM would emulate them, and FMA with {@code
   * BigDecimal}.
   */
  public static boolean suffices() {
    return bits() >= SHAPE.vectorBitSize()
        && Boolean.parseBoolean(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseFMA")
                .getValue());
  }
}
