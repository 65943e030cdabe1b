package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A real PostgreSQL server of the test's own, on a free loopback port. */
final class Postgres {
  static final String USER = "feed";
  static final String PASSWORD = "a test's password";
  private static final Path DEBIAN = Path.of("/usr/lib/postgresql");
  private static final boolean ROOT = System.getProperty("user.name").equals("root");

  final String url;
  private final Path dir;

  /** As root it runs as {@code nobody}, who must be able to reach the empty folder {@code dir}. */
  Postgres(Path dir) throws IOException, InterruptedException {
    this.dir = dir;
    Path password = Files.writeString(dir.resolve("password"), PASSWORD);
    if (ROOT) {
      var nobody =
          dir.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
      Files.setOwner(dir, nobody);
      Files.setOwner(password, nobody);
    }
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    url = "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
    run(
        "initdb",
        "-Ddata",
        "-U" + USER,
        "--pwfile=password",
        "-Ascram-sha-256",
        "-EUTF8",
        "--no-locale",
        "--no-sync");
    run("pg_ctl", "start", "-Ddata", "-llog", "-w", "-o", "-F -h 127.0.0.1 -k '' -p " + port);
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(url, USER, PASSWORD);
  }

  void execute(String sql) throws SQLException {
    try (var connection = connect();
        var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void stop() throws IOException, InterruptedException {
    run("pg_ctl", "stop", "-Ddata", "-mimmediate", "-w");
  }

  private void run(String program, String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(locate(program));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(dir.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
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
