package aloof.web.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.model.Unavailable;
import aloof.proto.SignedNotes;
import aloof.rpc.Credentials;
import aloof.web.http.Json;
import aloof.web.load.UploadProcess.Job;
import aloof.web.load.UploadProcess.Outcome;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A member's hold on its {@link UploadProcess}, which stays from one upload to the next since its
 * start costs a hundred small ones. It is ended once it has failed, grown or been idle.
 */
final class UploadWorker {
  private static final Duration LOAD_TIME = Duration.ofMinutes(30);

  private static final List<String> FLAGS =
      List.of(
          "-Xmx1g",
          "-Xms96m",
          "-Xmn48m",
          "-XX:+UseSerialGC",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          // The launcher explains the rest.
          "-XX:-UsePerfData",
          "-Dio.netty.jfr.enabled=false",
          "-Dkeystore.pkcs12.keyPbeIterationCount=1",
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=12000",
          "-XX:Tier4CompileThreshold=300000");

  private final Path folder;
  private final Credentials member;
  private final Duration idleTime;
  private @Nullable Process process;
  private Future<?> idleEnd = new CompletableFuture<Void>();

  UploadWorker(Path folder, Credentials member, Duration idleTime) {
    this.member = member;
    this.folder = folder.toAbsolutePath();
    this.idleTime = idleTime;
  }

  /** Loads the file, and removes it. */
  synchronized Outcome run(Path upload, Job job) throws IOException {
    idleEnd.cancel(false);
    Outcome outcome = null;
    try {
      Files.move(upload, Files.createDirectories(folder).resolve(UploadProcess.FILE));
      if (process == null || !process.isAlive()) {
        process = start();
      }
      outcome = ask(process, job);
      return outcome;
    } finally {
      if (outcome == null || outcome.spent()) {
        end();
      } else {
        idleEnd = after(idleTime, this::end);
      }
      MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private Outcome ask(Process process, Job job) {
    Future<?> overdue = after(LOAD_TIME, process::destroyForcibly);
    // An upload can outlast a revocation. The listener must not wait for the pipe.
    Runnable stopTelling =
        member.onChange(() -> Thread.startVirtualThread(() -> tellNotes(process)));
    try {
      tellNotes(process);
      send(process, Json.MAPPER.writeValueAsString(job));
      String line =
          process
              .inputReader(UTF_8)
              .lines()
              .filter(each -> each.startsWith(UploadProcess.OUTCOME))
              .findFirst()
              .orElseThrow(() -> stopped(job));
      return Json.MAPPER.readValue(line.substring(UploadProcess.OUTCOME.length()), Outcome.class);
    } catch (UncheckedIOException | JacksonException _) {
      throw stopped(job);
    } finally {
      overdue.cancel(false);
      stopTelling.run();
    }
  }

  private void tellNotes(Process process) {
    var notes = SignedNotes.newBuilder().addAllNotes(member.trust().notes()).build();
    send(process, UploadProcess.NOTES + Base64.getEncoder().encodeToString(notes.toByteArray()));
  }

  /** One write, so that lines don't mix. A process that has missed one must not go on. */
  private static void send(Process process, String line) {
    try {
      process.outputWriter(UTF_8).append(line + "\n").flush();
    } catch (IOException _) {
      process.destroyForcibly();
    }
  }

  private static Unavailable stopped(Job job) {
    return new Unavailable(
        ("The loader stopped, perhaps at its limit of 1 GiB or 30 minutes. Repeat the request"
                + " with the key %s, or use aloof ingest.")
            .formatted(job.options().key()));
  }

  private static Future<?> after(Duration time, Runnable step) {
    return CompletableFuture.runAsync(
        step,
        CompletableFuture.delayedExecutor(
            time.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread));
  }

  private synchronized void end() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
      process = null;
    }
  }

  private Process start() throws IOException {
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    // As in the launcher: this member's heartbeats come first.
    List<String> command = new ArrayList<>(List.of("nice", "-n", "5", java.toString()));
    command.addAll(FLAGS);
    // Absolute, because the process works in its own folder.
    List<Path> classPath =
        Splitter.on(File.pathSeparatorChar)
            .splitToStream(System.getProperty("java.class.path"))
            .map(entry -> Path.of(entry).toAbsolutePath())
            .toList();
    Path classes = classPath.getFirst().resolveSibling("loader.jsa");
    if (Files.exists(classes)) {
      command.add("-XX:SharedArchiveFile=" + classes);
    }
    command.addAll(
        List.of(
            "-Djava.io.tmpdir=" + folder,
            "-cp",
            classPath.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator)),
            UploadProcess.class.getName()));
    return new ProcessBuilder(command)
        .directory(folder.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
