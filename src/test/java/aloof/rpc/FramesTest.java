package aloof.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.PieceFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** From one end's outbox to the other's wire, without sockets. */
class FramesTest implements Wire.End {
  private final Random random = new Random(1);
  private final Outbox outbox = new Outbox();
  private final EmbeddedChannel socket = new EmbeddedChannel();
  private final Map<Integer, PieceFiles> messages = new LinkedHashMap<>();
  private final List<Frame> frames = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();

  FramesTest() {
    socket.pipeline().addLast(new Wire(socket.eventLoop(), this));
  }

  @Override
  public void receive(Frame frame) {
    frames.add(frame);
  }

  @Override
  public void receive(int id, byte[] message) {
    messages.put(id, Messages.parseInPlace(PieceFiles.getDefaultInstance(), message));
  }

  @Override
  public boolean expects(int id, int size) {
    return id % 7 != 0;
  }

  @Override
  public boolean isInUse() {
    return false;
  }

  @Override
  public void closed(Failure why) {
    failures.add(why);
  }

  /** Of every kind that protobuf encodes in another way, and often near a buffer's size. */
  private ByteString bytes() {
    int size =
        random.nextBoolean()
            ? random.nextInt(1 << random.nextInt(19))
            : 16_370 + random.nextInt(30);
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    ByteString plain = UnsafeByteOperations.unsafeWrap(bytes);
    return switch (random.nextInt(4)) {
      case 0 -> plain;
      case 1 -> plain.substring(size / 3);
      case 2 -> plain.concat(plain.substring(size / 2));
      default -> UnsafeByteOperations.unsafeWrap(ByteBuffer.allocateDirect(size).put(bytes).flip());
    };
  }

  private static PieceFiles message(List<ByteString> fields) {
    var message = PieceFiles.newBuilder();
    fields.forEach(field -> message.addFilesBuilder().setBytes(field));
    return message.build();
  }

  /** The network cuts a stream anywhere. */
  private void carryOneBatch() {
    ByteBuf batch = outbox.take(UnpooledByteBufAllocator.DEFAULT);
    while (batch.isReadable()) {
      int cut = Math.min(batch.readableBytes(), 1 + random.nextInt(1 << random.nextInt(16)));
      socket.writeInbound(batch.readRetainedSlice(cut));
    }
    batch.release();
  }

  @Test
  void messagesAndFramesArriveWholeHoweverTheyAreMixedAndCut() {
    Map<Integer, PieceFiles> wanted = new TreeMap<>();
    List<Frame> sent = new ArrayList<>();
    for (int id = 1; id <= 500; id++) {
      PieceFiles message = message(random.ints(random.nextInt(5)).mapToObj(_ -> bytes()).toList());
      outbox.add(id, new Parcel(message), () -> {});
      if (expects(id, 0)) {
        wanted.put(id, message);
      }
      sent.add(Failure.refused("€".repeat(random.nextInt(1000))).toFrame(id));
      outbox.add(sent.getLast());
      if (random.nextBoolean()) {
        carryOneBatch();
      }
    }
    while (!outbox.isEmpty()) {
      carryOneBatch();
    }
    assertEquals(List.of(), failures);
    assertEquals(sent, frames);
    assertTrue(wanted.equals(messages));
  }

  @Test
  void aSmallMessagePassesALargeOne() {
    outbox.add(1, new Parcel(message(List.of(ByteString.copyFrom(new byte[1 << 20])))), () -> {});
    carryOneBatch();
    outbox.add(2, new Parcel(message(List.of())), () -> {});
    carryOneBatch();
    assertTrue(messages.containsKey(2));
    assertFalse(messages.containsKey(1));
  }

  @ParameterizedTest
  @CsvSource({"200, 0, 0", "5, 67108865, 0", "5, -1, 0", "5, 10, 11", "5, 10, -1", "2, 0, 4097"})
  void aMalformedFrameClosesTheConnection(int kind, int number, int length) {
    socket.writeInbound(
        Unpooled.buffer().writeByte(kind).writeInt(1).writeInt(number).writeInt(length));
    assertEquals(1, failures.size());
    assertEquals(Map.of(), messages);
  }
}
