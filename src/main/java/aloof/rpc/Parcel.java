package aloof.rpc;

import aloof.model.Unavailable;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A message on its way out. Its large fields of bytes are not copied until the socket can take
 * them, so one that goes to many peers is in memory once.
 */
final class Parcel {
  private static final int ENCODER_BYTES = 16 << 10;

  final int size;
  private final Queue<ByteBuffer> segments = new ArrayDeque<>(1);
  private @Nullable Message message;
  private int left;

  Parcel(Message message) {
    this.message = message;
    size = message.getSerializedSize();
    left = size;
    if (size > Network.MAX_MESSAGE_BYTES) {
      throw new Unavailable(
          "A message of %,d bytes is over the limit of %d MiB."
              .formatted(size, Network.MAX_MESSAGE_BYTES >> 20));
    }
  }

  /** Does on this thread what the socket's would otherwise do at the first part. */
  Parcel encode() {
    if (message != null && size <= ENCODER_BYTES) {
      segments.add(ByteBuffer.wrap(message.toByteArray()));
    } else if (message != null) {
      try {
        CodedOutputStream encoder = CodedOutputStream.newInstance(new Collector(), ENCODER_BYTES);
        message.writeTo(encoder);
        encoder.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    message = null;
    return this;
  }

  int left() {
    return left;
  }

  /** Writes one frame with at most so many of its bytes. */
  void writePart(ByteBuf out, int id, int most) {
    encode();
    int length = Math.min(most, left);
    left -= length;
    Frame.writeHeader(out, Frame.Kind.PART, id, size, length);
    while (length > 0) {
      ByteBuffer segment = segments.element();
      int taken = Math.min(length, segment.remaining());
      out.writeBytes(segment.array(), segment.arrayOffset() + segment.position(), taken);
      length -= taken;
      if (!segment.position(segment.position() + taken).hasRemaining()) {
        segments.remove();
      }
    }
  }

  private final class Collector extends OutputStream {
    /** What is longer than the encoder's buffer is a field's own array, which never changes. */
    @Override
    public void write(byte[] bytes, int offset, int length) {
      segments.add(
          length > ENCODER_BYTES
              ? ByteBuffer.wrap(bytes, offset, length)
              : ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }
  }
}
