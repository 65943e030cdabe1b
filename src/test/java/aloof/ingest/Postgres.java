package aloof.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

final class Postgres extends TestDatabase {
  private static final Path DEBIAN = Path.of("/usr/lib/postgresql");

  /** As root it runs as {@code nobody}, who must be able to reach the empty folder {@code dir}. */
  Postgres(Path dir) throws IOException, InterruptedException {
    super(dir);
    Path password = Files.writeString(dir.resolve("password"), PASSWORD);
    if (ROOT) {
      var nobody =
          dir.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
      Files.setOwner(dir, nobody);
      Files.setOwner(password, nobody);
      Files.setOwner(dir.resolve("server.key"), nobody);
    }
    run(
        "initdb",
        "-Ddata",
        "-U" + USER,
        "--pwfile=password",
        "-Ascram-sha-256",
        "-EUTF8",
        "--no-locale",
        "--no-sync");
    String tls = " -l --ssl_cert_file=../server.crt --ssl_key_file=../server.key";
    run("pg_ctl", "start", "-Ddata", "-llog", "-w", "-o", "-F -h 127.0.0.1 -k '' -p " + port + tls);
  }

  @Override
  String url(String hostAndPort) {
    return "jdbc:postgresql://" + hostAndPort + "/postgres";
  }

  @Override
  void stop() throws IOException, InterruptedException {
    run("pg_ctl", "stop", "-Ddata", "-mimmediate", "-w");
  }

  private void run(String program, String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(locate(program));
    command.addAll(List.of(arguments));
    run(command);
  }

  /** Debian keeps the server's programs off the path. */
  private static String locate(String program) throws IOException {
    if (!Files.isDirectory(DEBIAN)) {
      return program;
    }
    try (Stream<Path> versions = Files.list(DEBIAN)) {
      return versions
          .map(version -> version.resolve("bin").resolve(program))
          .filter(Files::exists)
          .max(Comparator.naturalOrder())
          .map(Path::toString)
          .orElse(program);
    }
  }
}
