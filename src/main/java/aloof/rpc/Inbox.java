package aloof.rpc;

import com.google.common.base.Preconditions;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads one socket's frames, and joins the parts of its messages. For its thread alone. */
final class Inbox {
  private static final Frame.Kind[] KINDS = Frame.Kind.values();

  /** An {@link Outbox} has one small and one large message under way. */
  private static final int MOST_UNFINISHED = 8;

  private static final class Arrival {
    final byte[] bytes;
    int filled;

    Arrival(int size) {
      bytes = new byte[size];
    }
  }

  private final Map<Integer, Arrival> unfinished = new HashMap<>();

  // The part that is being read. Without an arrival it is skipped.
  private int partId;
  private int partLeft;
  private @Nullable Arrival arrival;

  void drop(int id) {
    unfinished.remove(id);
    if (id == partId) {
      arrival = null;
    }
  }

  /** Takes one frame, or as much of a part as there is. */
  void read(ByteBuf in, Wire.End end) {
    if (partLeft > 0) {
      readPart(in, end);
      return;
    }
    if (in.readableBytes() < Frame.HEADER_BYTES) {
      return;
    }
    int start = in.readerIndex();
    Frame.Kind kind = KINDS[in.readUnsignedByte()];
    int id = in.readInt();
    int number = in.readInt();
    int length = in.readInt();
    check(number >= 0 && number <= Network.MAX_MESSAGE_BYTES && length >= 0);
    if (kind == Frame.Kind.PART) {
      beginPart(id, number, length, end);
      readPart(in, end);
      return;
    }
    check(length <= Frame.MAX_TEXT_BYTES);
    if (in.readableBytes() < length) {
      in.readerIndex(start);
    } else if (kind != Frame.Kind.BEAT) {
      end.receive(new Frame(kind, id, number, in.readString(length, StandardCharsets.UTF_8)));
    }
  }

  private void beginPart(int id, int size, int length, Wire.End end) {
    partId = id;
    partLeft = length;
    arrival = unfinished.get(id);
    if (arrival == null && end.expects(id, size)) {
      check(unfinished.size() < MOST_UNFINISHED);
      arrival = new Arrival(size);
      unfinished.put(id, arrival);
    }
    check(arrival == null || length <= arrival.bytes.length - arrival.filled);
  }

  private void readPart(ByteBuf in, Wire.End end) {
    int taken = Math.min(partLeft, in.readableBytes());
    partLeft -= taken;
    Arrival into = arrival;
    if (into == null) {
      in.skipBytes(taken);
      return;
    }
    in.readBytes(into.bytes, into.filled, taken);
    into.filled += taken;
    if (into.filled == into.bytes.length) {
      drop(partId);
      end.receive(partId, into.bytes);
    }
  }

  private static void check(boolean sound) {
    Preconditions.checkState(sound, "a malformed frame");
  }
}
