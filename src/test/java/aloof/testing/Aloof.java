package aloof.testing;

import aloof.server.local.Launcher;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the {@code aloof} command of this build in a process of its own, as a user would. */
public final class Aloof {
  private static final Executor OWN_THREAD = task -> Thread.ofPlatform().daemon().start(task);

  private Aloof() {}

  /** Runs a command to its end. Arguments may be anything with a text form, such as paths. */
  public static Result run(Object... arguments) {
    return start(arguments).join();
  }

  /** Starts a command. Cancelling the future kills it, and so do twenty minutes. */
  public static CompletableFuture<Result> start(Object... arguments) {
    return start(Launcher.command(Stream.of(arguments).map(String::valueOf).toList()));
  }

  public static CompletableFuture<Result> start(ProcessBuilder command) {
    try {
      Process process = command.start();
      process.getOutputStream().close();
      CompletableFuture<String> out = read(process.getInputStream());
      CompletableFuture<String> err = read(process.getErrorStream());
      CompletableFuture<Result> result =
          process
              .onExit()
              .thenApply(ended -> new Result(ended.exitValue(), out.join(), err.join()))
              .orTimeout(20, TimeUnit.MINUTES);
      var _ = result.whenComplete((_, _) -> process.toHandle().destroyForcibly());
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<String> read(InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        OWN_THREAD);
  }
}
