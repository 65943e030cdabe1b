package aloof.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import aloof.ingest.parquet.PlainWriter;
import aloof.model.Schema;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ConsortiumPlan;
import aloof.storage.piece.Version;
import aloof.testing.Eventually;
import aloof.testing.Https;
import aloof.testing.Takeovers;
import aloof.testing.TestCluster;
import aloof.testing.TestKeys;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Marked records come in by each way of loading, and after their erasure are in no file. */
@Tag("long")
class ErasedEverywhereTest {
  private static final String BANK = "bank-01";
  private static final String FIRST = "bank-01-node-01";
  private static final String HEADER = "id,a,b,card\n";
  private static final Schema SCHEMA =
      new Schema(
          List.of(new Schema.Feature("a", 1), new Schema.Feature("b", 1)), false, List.of("card"));

  /** Its values are the largest of its load. */
  private record Mark(int number) {
    long id() {
      return 7_310_442_905_118L + 977_003L * number;
    }

    double value() {
      return 3.141592653 + number / 8.0;
    }

    String card() {
      return "marked-card-" + number + ".";
    }

    String row() {
      return id() + "," + value() + "," + -value() + "," + card() + "\n";
    }

    Map<String, byte[]> forms() {
      return Map.of(
          "id as text", Long.toString(id()).getBytes(UTF_8),
          "id as a key", littleEndian(id()),
          "id as a record's", Longs.toByteArray(id()),
          "id as a varint", Int64Value.of(id()).toByteString().substring(1).toByteArray(),
          "id as a version", littleEndian(Version.of(id()).low()),
          "value as text", Double.toString(value()).getBytes(UTF_8),
          "value", littleEndian(Double.doubleToLongBits(value())),
          "negative value", littleEndian(Double.doubleToLongBits(-value())),
          "attribute", card().getBytes(UTF_8));
    }

    private static byte[] littleEndian(long word) {
      return Longs.toByteArray(Long.reverseBytes(word));
    }
  }

  @TempDir Path dir;
  @TempDir Path inputs;
  private TestCluster cluster;
  private final List<Mark> marks = new ArrayList<>();

  @Test
  void noFileOfAnyProcessKeepsAnErasedRecord() throws Exception {
    LocalCluster.create(dir, ConsortiumPlan.local(SCHEMA, List.of(4), OptionalLong.empty(), false));
    try (var made = new TestCluster(dir)) {
      cluster = made;
      Takeovers takeovers = new Takeovers(cluster);
      takeovers.hasten();
      cluster.up();
      run("ingest", file(HEADER + mark() + ordinary(60_000)));
      run("ingest", file(HEADER + mark()));
      run("ingest", file(HEADER + mark()), "--version-column", "id");
      run("ingest", markInParquet());
      feed();
      String url = cluster.folder().apis(BANK).getFirst() + "/v1/loads?key=";
      String token = cluster.folder().token(BANK).orElseThrow();
      Https.awaitPort(url);
      assertEquals(
          200, Https.send(cluster, "POST", url + "whole", token, HEADER + mark()).statusCode());
      loseTheGatewayInAnUpload(url + "cut", token, takeovers);
      run("ingest", file(HEADER + marks.getLast().row()));
      // A disclosure log gets its index only once it is large.
      Path index = Files.createDirectories(cluster.dataDir(FIRST).resolve("disclosure-index"));
      Files.writeString(index.resolve("_0.cfs"), "" + marks.getFirst().id());
      cluster.up();

      for (Mark mark : marks) {
        assertFalse(places(List.of(mark)).isEmpty(), mark::row);
      }
      run(
          "delete",
          file(marks.stream().map(m -> m.id() + "\n").collect(Collectors.joining("", "id\n", ""))));
      run("compact", "--end-undo");
      assertEquals(List.of(), places(marks));
    }
  }

  private String mark() {
    marks.add(new Mark(marks.size()));
    return marks.getLast().row();
  }

  private Path markInParquet() throws IOException {
    var _ = mark();
    Mark mark = marks.getLast();
    byte[] card = mark.card().getBytes(UTF_8);
    List<ByteBuffer> pages =
        List.of(
            page(Long.BYTES).putLong(mark.id()),
            page(Double.BYTES).putDouble(mark.value()),
            page(Double.BYTES).putDouble(-mark.value()),
            page(Integer.BYTES + card.length).putInt(card.length).put(card));
    Path file = inputs.resolve("mark.parquet");
    String type =
        "message m { required int64 id; required double a; required double b; required binary card (STRING); }";
    try (var writer = new PlainWriter(file, MessageTypeParser.parseMessageType(type))) {
      writer.writeGroup(List.of(new PlainWriter.Pages(1, pages)));
      writer.end();
    }
    return file;
  }

  private static ByteBuffer page(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static String ordinary(int rows) {
    return IntStream.range(0, rows)
        .mapToObj(id -> id + "," + (1 + id % 97 / 50.0) + "," + (-1 - id % 89 / 50.0) + ",plain\n")
        .collect(Collectors.joining());
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(inputs, "rows", ".csv"), text);
  }

  private void run(String command, Object... more) {
    cluster
        .run(ObjectArrays.concat(new Object[] {command, "--bank", BANK}, more, Object.class))
        .ok();
  }

  private void feed() throws SQLException, IOException {
    String url = "jdbc:h2:" + inputs.resolve("h2") + ";DATABASE_TO_UPPER=false";
    try (var database = DriverManager.getConnection(url);
        var sql = database.createStatement()) {
      sql.execute(
          "CREATE TABLE t (id bigint, a double precision, b double precision, card varchar, w int)"
              + (" AS SELECT *, 1 FROM CSVREAD('" + file(HEADER + mark()) + "')"));
    }
    String driver =
        org.h2.Driver.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    run("ingest", "--jdbc", url, "--jdbc-driver", driver, "--table", "t", "--watermark", "w");
  }

  private void loseTheGatewayInAnUpload(String url, String token, Takeovers takeovers)
      throws IOException {
    HttpClient client = TestKeys.browser(cluster.folder().caCertificate());
    try (var body = new PipedOutputStream();
        var sent = new PipedInputStream(body, 1 << 20)) {
      // With enough to fill the buffers on its way.
      body.write((HEADER + mark() + ordinary(10_000)).getBytes(UTF_8));
      var request =
          HttpRequest.newBuilder(URI.create(url))
              .header("Authorization", "Bearer " + token)
              .POST(
                  BodyPublishers.fromPublisher(BodyPublishers.ofInputStream(() -> sent), 1 << 20));
      var _ = client.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
      Eventually.holds("the upload's file", () -> !places(List.of(marks.getLast())).isEmpty());
      takeovers.loseGateway(BANK, FIRST);
    } finally {
      client.shutdownNow();
    }
  }

  /** Among the data folders, the logs and the loader's own folder. */
  private List<String> places(List<Mark> wanted) {
    List<String> found = new ArrayList<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(dir)) {
      byte[] bytes = read(file);
      for (Mark mark : wanted) {
        mark.forms().entrySet().stream()
            .filter(form -> Bytes.indexOf(bytes, form.getValue()) >= 0)
            .forEach(form -> found.add(file + ": " + form.getKey() + " of " + mark));
      }
    }
    return found;
  }

  private static byte[] read(Path file) {
    try {
      return Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
