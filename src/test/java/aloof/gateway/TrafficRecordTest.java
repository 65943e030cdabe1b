package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Crossing;
import aloof.proto.Inquiries;
import aloof.proto.Inquiry;
import aloof.proto.Points;
import aloof.proto.Sealed;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficRecordTest {
  @Test
  void keepsOwnValuesAndNoneThatItReceives(@TempDir Path dir) throws IOException {
    var points = Points.newBuilder().addWide(1.5);
    var sealed = Sealed.newBuilder().setCount(1).setValues(ByteString.copyFromUtf8("sealed"));
    Crossing.Builder sent = Crossing.newBuilder().setSealedValues(points);
    sent.getSentBuilder()
        .getSolvedBuilder()
        .getAdvanceBuilder()
        .getBatchBuilder()
        .addTokens(1)
        .setSealed(sealed);
    Crossing.Builder received = Crossing.newBuilder();
    Inquiries.Builder request = received.getReceivedBuilder().getSolveBuilder().getInquireBuilder();
    request.addInquiriesBuilder().setSealed(sealed).addScores(7);
    request.addInquiriesBuilder().setLimit(3).setSealed(sealed);
    var record = new TrafficRecord(dir.resolve("log"));
    record.accept(sent.build());
    record.accept(received.build());
    request.getInquiriesBuilderList().forEach(Inquiry.Builder::clearSealed);
    assertEquals(List.of(sent.build(), received.build()), TrafficRecord.read(dir.resolve("log")));
  }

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

  @Test
  void halfAMessageLeftByAFailedWriteHidesNothing(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("log");
    Crossing crossing = Crossing.newBuilder().setBank("north").build();
    var record = new TrafficRecord(file);
    record.accept(crossing);
    Files.write(file, new byte[] {40, 8}, StandardOpenOption.APPEND);
    record.accept(crossing);
    assertEquals(List.of(crossing, crossing), TrafficRecord.read(file));
  }

  @Test
  void damageStopsNoStartAndNoByteIsThrownAway(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("log");
    Crossing crossing = Crossing.newBuilder().setBank("north").build();
    new TrafficRecord(file).accept(crossing);
    byte[] whole = Files.readAllBytes(file);
    byte[] rest = Bytes.concat(new byte[] {2, 0, 0}, whole);
    Files.write(file, rest, StandardOpenOption.APPEND);
    new TrafficRecord(file).accept(crossing);
    assertEquals(List.of(crossing, crossing), TrafficRecord.read(file));
    assertArrayEquals(rest, Files.readAllBytes(dir.resolve("log.damaged-1")));
  }
}
