package aloof.rpc;

import aloof.model.Busy;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** How methods, versions and failures look in gRPC. */
public final class Protocol {
  /** Raised by any change that an older peer would misread. Peers of other versions are refused. */
  public static final String VERSION = "7";

  static final Metadata.Key<String> VERSION_HEADER =
      Metadata.Key.of("aloof-wire", Metadata.ASCII_STRING_MARSHALLER);

  /** The {@link CopyId} that a call is meant for. */
  static final Metadata.Key<String> COPY_HEADER =
      Metadata.Key.of("aloof-copy", Metadata.ASCII_STRING_MARSHALLER);

  private static final System.Logger LOG = System.getLogger("aloof.rpc");

  /** Failures travel in HTTP/2 trailers, which hold 8 KiB after percent-encoding. */
  private static final int MAX_FAILURE_CHARS = 800;

  private Protocol() {}

  /** Every release says it in these words, by which {@link #isMismatch} knows them. */
  static String mismatch(String server, String caller, @Nullable String version) {
    return "%s speaks wire version %s and %s speaks %s: upgrade the older one."
        .formatted(server, VERSION, caller, version);
  }

  /** Whether a call failed because the two ends are of different releases. */
  public static boolean isMismatch(String failure) {
    return failure.contains(" speaks wire version ");
  }

  static String path(Method<?, ?> method) {
    return "aloof/" + method.name();
  }

  static <Q extends Message, R extends Message> MethodDescriptor<Q, R> descriptor(
      Method<Q, R> method, MethodDescriptor.MethodType type) {
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(method.request()), ProtoUtils.marshaller(method.reply()))
        .setFullMethodName(path(method))
        .setType(type)
        .build();
  }

  /** What a caller learns of a handler's failure. A bug's text stays here: it may hold values. */
  static Status toStatus(String what, Throwable failure) {
    return switch (failure) {
      case Refusal _ -> Status.INVALID_ARGUMENT.withDescription(shortened(failure));
      case Busy _ -> Status.RESOURCE_EXHAUSTED.withDescription(shortened(failure));
      case Unavailable _ -> Status.ABORTED.withDescription(shortened(failure));
      case CancellationException _ -> Status.UNAVAILABLE.withDescription("it is stopping");
      default -> {
        LOG.log(System.Logger.Level.ERROR, what + " failed", failure);
        yield Status.INTERNAL.withDescription(
            what + " failed with " + failure.getClass().getSimpleName() + "; see its log");
      }
    };
  }

  private static String shortened(Throwable failure) {
    String text = String.valueOf(failure.getMessage());
    return text.length() <= MAX_FAILURE_CHARS ? text : text.substring(0, MAX_FAILURE_CHARS) + "...";
  }

  static RuntimeException fromStatus(String address, Status status) {
    return switch (status.getCode()) {
      case INVALID_ARGUMENT, PERMISSION_DENIED -> new Refusal(describe(status));
      case RESOURCE_EXHAUSTED -> new Busy(describe(status));
      case ABORTED -> new Unavailable(describe(status));
      case DEADLINE_EXCEEDED -> new Unavailable(address + " did not answer in time.");
      default -> new Unavailable("No answer from " + address + " (" + describe(status) + ").");
    };
  }

  static String describe(Status status) {
    Throwable cause = status.getCause();
    String text =
        cause == null ? status.getDescription() : Throwables.getRootCause(cause).getMessage();
    return text == null ? "the connection closed" : text;
  }
}
