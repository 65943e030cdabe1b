package aloof.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.io.IOException;
import java.io.InputStream;

/**
 * gRPC's protobuf marshaller, except that a large message is copied once and not three times: its
 * bytes fields point into the one array that it was read into.
 */
final class Marshaller<M extends Message> implements MethodDescriptor.Marshaller<M> {
  private static final int LARGE_BYTES = 256 << 10;

  private final M type;
  private final MethodDescriptor.Marshaller<M> standard;

  Marshaller(M type) {
    this.type = type;
    this.standard = ProtoUtils.marshaller(type);
  }

  @Override
  public InputStream stream(M message) {
    return standard.stream(message);
  }

  @Override
  @SuppressWarnings("unchecked")
  public M parse(InputStream stream) {
    try {
      if (!(stream instanceof KnownLength) || stream.available() < LARGE_BYTES) {
        return standard.parse(stream);
      }
      byte[] bytes = new byte[stream.available()];
      int length = stream.readNBytes(bytes, 0, bytes.length);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes, 0, length).newCodedInput();
      input.enableAliasing(true);
      return (M) type.getParserForType().parseFrom(input);
    } catch (IOException e) {
      throw Status.INTERNAL.withDescription("a malformed message").asRuntimeException();
    }
  }
}
