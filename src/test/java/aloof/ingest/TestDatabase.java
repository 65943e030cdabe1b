package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.sql.Database;
import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.ReadOptions;
import aloof.model.Schema;
import aloof.rpc.Authority;
import aloof.rpc.KeyChain;
import aloof.rpc.Pem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;

/** A real database of the test's own. A server is on a free loopback port, and offers TLS. */
abstract class TestDatabase {
  static final String USER = "feed";
  static final String PASSWORD = "a test's password";
  static final boolean ROOT = System.getProperty("user.name").equals("root");

  final Path dir;
  final int port;

  /** Verifies the server under the name localhost. */
  final Path authority;

  TestDatabase(Path dir) throws IOException {
    this.dir = dir;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Authority issuer = Authority.create("bank-01");
    KeyChain server =
        issuer.issueHttps(
            "database",
            List.of("localhost"),
            Authority.startOf(Instant.now()),
            Authority.HOLDER_LIFE);
    authority = Files.writeString(dir.resolve("ca.pem"), Pem.of(issuer.own().certificate()));
    Files.writeString(dir.resolve("server.crt"), Pem.of(server.certificate()));
    Path key = Files.writeString(dir.resolve("server.key"), Pem.of(server.key()));
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-------"));
  }

  abstract String url(String hostAndPort);

  abstract void stop() throws IOException, InterruptedException;

  String url() {
    return url("127.0.0.1:" + port);
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(url(), USER, PASSWORD);
  }

  void execute(String... statements) throws SQLException {
    try (var connection = connect();
        var statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  static Database at(String url) {
    return new Database(url, USER, PASSWORD, null, null, null, Database.DEFAULT_TIMEOUT);
  }

  /** The rows of a query, without a watermark. */
  static Scanned read(Database database, String query, Schema schema, ReadOptions options) {
    return read(database, query, schema, options, null);
  }

  static Scanned read(
      Database database, String query, Schema schema, ReadOptions options, Path rejects) {
    var scanned = new Scanned();
    try (var scan = new Scan(schema, false, options, rejects, scanned.notes::add);
        var table =
            new SqlTable(new SqlSource(database, query, SqlSource.Feed.NONE), options.idColumn())) {
      scan.read(table, scanned);
    }
    return scanned;
  }

  void run(List<String> command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(dir.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
  }
}
