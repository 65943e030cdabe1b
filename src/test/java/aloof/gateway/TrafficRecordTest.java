package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Crossing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficRecordTest {
  @Test
  void halfAMessageLeftByACrashHidesNothing(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("traffic/gateway.log");
    Crossing first = Crossing.newBuilder().setBank("first").build();
    Crossing second = Crossing.newBuilder().setBank("second").build();
    new TrafficRecord(file).accept(first);
    Files.write(file, new byte[] {40, 8}, StandardOpenOption.APPEND);
    assertEquals(List.of(first), TrafficRecord.read(file));
    new TrafficRecord(file).accept(second);
    assertEquals(List.of(first, second), TrafficRecord.read(file));
  }
}
