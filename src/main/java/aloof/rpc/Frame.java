package aloof.rpc;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/**
 * What a connection carries within TLS. Each frame is a byte for its kind, three big-endian ints
 * for its id, its number and the length of the rest, and then the rest. That is text in UTF-8, but
 * for a {@link Kind#PART}.
 *
 * @param id the call that it belongs to, or 0
 */
@SuppressWarnings("EnumOrdinal") // LinkVersionTest holds the order.
record Frame(Kind kind, int id, int number, String text) {
  static final int HEADER_BYTES = 13;
  static final int MAX_TEXT_BYTES = 4096;

  /** Sent as their ordinals. The first three keep their form, so any two releases can part well. */
  enum Kind {
    /** The dialer's first frame: a {@link Hello}. It then waits. */
    HELLO,
    /** Accepts the hello. */
    WELCOME,
    /** Ends a call, or with id 0 refuses the hello. The number is a {@link Failure.Kind}. */
    FAIL,
    /** Begins a call. The text is its lane's digit and its method, and the number its size. */
    CALL,
    /** Asks for a request that has waited at the caller. */
    GO,
    /** The next bytes of a message, whose whole size is the number. */
    PART,
    /** The caller has stopped waiting. */
    CANCEL,
    /** A sign of life. */
    BEAT,
    /** Closes a link, after its last message. */
    END
  }

  Frame(Kind kind, int id) {
    this(kind, id, 0, "");
  }

  void writeTo(ByteBuf out) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    writeHeader(out, kind, id, number, bytes.length).writeBytes(bytes);
  }

  static ByteBuf writeHeader(ByteBuf out, Kind kind, int id, int number, int length) {
    return out.writeByte(kind.ordinal()).writeInt(id).writeInt(number).writeInt(length);
  }

  IllegalStateException unexpected() {
    return new IllegalStateException("an unexpected frame " + kind);
  }
}
