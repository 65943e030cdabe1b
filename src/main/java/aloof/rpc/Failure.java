package aloof.rpc;

import aloof.model.Busy;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import com.google.common.base.Throwables;
import java.util.Objects;
import java.util.concurrent.CancellationException;

/** Why a call or a link has failed, in the form that may cross a connection. */
@SuppressWarnings("EnumOrdinal") // Both ends are of one release.
record Failure(Kind kind, String text) {
  private static final System.Logger LOG = System.getLogger("aloof.rpc");

  /** So many fit a frame in any script. */
  private static final int MAX_CHARS = 800;

  /** Sent as their ordinals. All but the last have whole sentences. */
  enum Kind {
    REFUSED,
    BUSY,
    UNAVAILABLE,
    NO_ANSWER
  }

  static Failure unavailable(String sentence) {
    return new Failure(Kind.UNAVAILABLE, sentence);
  }

  static Failure refused(String sentence) {
    return new Failure(Kind.REFUSED, sentence);
  }

  static Failure noAnswer(String reason) {
    return new Failure(Kind.NO_ANSWER, reason);
  }

  static Failure ofSocket(Throwable cause) {
    return noAnswer(
        Objects.requireNonNullElse(
            Throwables.getRootCause(cause).getMessage(), "the connection closed"));
  }

  /** What a caller learns of a handler's failure. A bug's text stays here: it may hold values. */
  static Failure ofHandler(String what, Throwable failure) {
    String text = String.valueOf(failure.getMessage());
    return switch (failure) {
      case Refusal _ -> refused(text);
      case Busy _ -> new Failure(Kind.BUSY, text);
      case Unavailable _ -> unavailable(text);
      case CancellationException _ -> noAnswer("it is stopping");
      default -> {
        LOG.log(System.Logger.Level.ERROR, what + " failed", failure);
        yield noAnswer(
            what + " failed with " + failure.getClass().getSimpleName() + "; see its log");
      }
    };
  }

  static Failure of(Frame frame) {
    return new Failure(Kind.values()[frame.number()], frame.text());
  }

  Frame toFrame(int id) {
    String sent = text.length() <= MAX_CHARS ? text : text.substring(0, MAX_CHARS) + "...";
    return new Frame(Frame.Kind.FAIL, id, kind.ordinal(), sent);
  }

  RuntimeException toException(String address) {
    return switch (kind) {
      case REFUSED -> new Refusal(text);
      case BUSY -> new Busy(text);
      case UNAVAILABLE -> new Unavailable(text);
      case NO_ANSWER -> new Unavailable("No answer from " + address + " (" + text + ").");
    };
  }
}
