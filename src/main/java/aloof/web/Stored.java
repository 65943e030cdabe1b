package aloof.web;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Reads what this package's state machines keep in the log. */
final class Stored {
  static final int VERSION = 1;

  private Stored() {}

  static <M> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The bank's log holds an unreadable entry.", e);
    }
  }

  static void checkVersion(String machine, int version) {
    if (version != VERSION) {
      throw new IllegalStateException(
          "The saved %s have format %d, and this release reads %d."
              .formatted(machine, version, VERSION));
    }
  }
}
