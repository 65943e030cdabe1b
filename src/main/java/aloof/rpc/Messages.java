package aloof.rpc;

import aloof.model.Unavailable;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;

/** Parses what has arrived. */
final class Messages {
  private Messages() {}

  static <M extends Message> M parse(M kind, byte[] bytes) {
    return parse(kind, CodedInputStream.newInstance(bytes));
  }

  /**
   * Its fields of bytes point into the array, which saves a copy and half of the garbage. Any that
   * is kept keeps the whole array, as a piece's digest would keep the piece.
   */
  static <M extends Message> M parseInPlace(M kind, byte[] bytes) {
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    in.enableAliasing(true);
    return parse(kind, in);
  }

  @SuppressWarnings("unchecked") // A message's parser makes messages of its class.
  private static <M extends Message> M parse(M kind, CodedInputStream in) {
    try {
      return (M) kind.getParserForType().parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      throw new Unavailable("A message can't be read.", e);
    }
  }
}
