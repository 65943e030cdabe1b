package aloof.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.index.search.FringeTest;
import aloof.solve.DeadRowsTest;
import aloof.solve.shard.CarouselTest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The kernels' and the index's tests at each width of vectors, with and without FMA. A JVM has one
 * width for life, so each gets its own. It can't be wider than this machine's.
 */
class EveryProcessorTest {
  @ParameterizedTest
  @CsvSource({"8, +", "16, +", "32, +", "64, +", "16, -", "32, -", "64, -"})
  void kernelsAndIndexAgreeWithPlainArithmetic(int vectorBytes, char fma)
      throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:MaxVectorSize=" + vectorBytes,
                "-XX:" + fma + "UseFMA",
                "-cp",
                System.getProperty("java.class.path"),
                EveryProcessorTest.class.getName(),
                String.valueOf(vectorBytes < 16 || fma == '-'))
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, jvm.waitFor(), output);
  }

  /** Takes whether the vector kernel lacks its instructions. */
  @SuppressWarnings("JUnitMethodInvoked") // This is their runner in the other JVM.
  static void main(String[] arguments) {
    for (int features : new int[] {1, 3, 6, 39}) {
      new KernelArithmeticTest().bothKernelsAgreeWithPlainArithmetic(features);
      new KernelTest().encodesAndScansAsThePlainTwinDoes(features);
      new KernelTest().siftsAsThePlainTwinDoes(features);
    }
    new TablesTest().sumsAreThoseOfThePlainTwin(13);
    new TablesTest().anEncodedRowIsAsFarAsItsValues(39);
    new KernelTest().comparesAndRoutesAsThePlainTwinDoes();
    new KernelTest().screensAsThePlainTwinDoes(37);
    new KernelTest().admitsAsThePlainTwinDoes(37);
    new KernelTest().exactSquaresMatchToTheBit();
    new VectorTransformsTest().soDoThoseAtTheEdgesOfItsBranches();
    if (Boolean.parseBoolean(arguments[0])) {
      assertEquals(PlainKernel.class, Kernel.ACTIVE.getClass());
    }
    for (int features : new int[] {3, 29}) {
      new DeadRowsTest().boundsHoldAndSearchesAreExact(features);
    }
    new FringeTest().eachRecordIsFoundOnceInEverySnapshot(11);
    new CarouselTest().findsWhatABruteForceDoes(7, 1e6, 1);
  }
}
