package aloof.solve.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.solve.protocol.Level;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SizerTest {
  private static final int TOP = 100;

  private static Wave.Builder firstWave(int machines, int recalled) {
    var standings = new Standings(TOP, List.of("a"), null);
    standings.admit(
        IntStream.rangeClosed(1, recalled)
            .mapToObj(score -> new Standings.Scored(0, ByteString.copyFromUtf8("t" + score), score))
            .toList());
    var sizer = new Sizer(Question.newBuilder().setTop(TOP).build(), 1);
    sizer.spans(machines);
    return sizer.guide(Wave.newBuilder(), standings);
  }

  @Test
  void manyMachinesAimAtAllPlacesOnceTheLastListHasFilledThem() {
    assertEquals(5 * TOP, firstWave(240, TOP).getWidth());
    assertTrue(Level.isFinal(firstWave(240, TOP).getRound()));
  }

  @Test
  void fewMachinesAndAListWithEmptyPlacesBeginNarrowly() {
    for (Wave.Builder wave : List.of(firstWave(40, TOP), firstWave(240, 10))) {
      assertEquals(TOP, wave.getWidth());
      assertFalse(Level.isFinal(wave.getRound()));
    }
  }
}
