package aloof.ingest.table;

import aloof.model.Refusal;
import com.google.common.base.Throwables;
import java.io.EOFException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/** Turns a library's exception into one sentence that names the file. */
public final class FileErrors {
  private FileErrors() {}

  public static Refusal unreadable(Path file, Throwable error) {
    return new Refusal("Cannot read " + file + ": " + reason(error) + ".");
  }

  public static Refusal unwritable(Path file, Throwable error) {
    return new Refusal("Cannot write " + file + ": " + reason(error) + ".");
  }

  public static String reason(Throwable error) {
    return switch (Throwables.getRootCause(error)) {
      case NoSuchFileException _ -> "there is no such file or folder";
      case AccessDeniedException _ -> "permission is denied";
      case FileAlreadyExistsException _ -> "a file of that name is in the way";
      case EOFException _ -> "it ends too early";
      case Throwable cause ->
          firstLine(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    };
  }

  public static String firstLine(String message) {
    return message.lines().findFirst().orElse("").replaceFirst("[.\\s]+$", "");
  }
}
