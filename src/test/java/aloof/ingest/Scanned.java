package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.Declared;
import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** What a scan hands to the bank, each row as "id:[values]". */
final class Scanned implements Consumer<Batch> {
  static final Schema AB = schema(false, "a", "b");

  static final Schema TEXT = schema(true, "a", "b");

  final List<String> rows = new ArrayList<>();
  final List<Long> times = new ArrayList<>();
  final List<String> warnings = new ArrayList<>();
  final List<String> notes = new ArrayList<>();

  static Schema schema(boolean textIds, String... names) {
    return new Schema(Stream.of(names).map(name -> new Schema.Feature(name, 1)).toList(), textIds);
  }

  /** The options as they would be typed, such as "timeColumn", "at". */
  static ReadOptions options(String... namesAndValues) {
    return given(namesAndValues).parse();
  }

  static ReadOptions.Given given(String... namesAndValues) {
    Map<String, String> given = new HashMap<>();
    for (int at = 0; at < namesAndValues.length; at += 2) {
      given.put(namesAndValues[at], namesAndValues[at + 1]);
    }
    return new ReadOptions.Given(
        given.get("idColumn"),
        given.get("listColumn"),
        given.get("timeColumn"),
        given.get("timeFormat"),
        given.get("timeZone"),
        given.get("decimal"),
        given.get("encoding"),
        given.containsKey("verbatimIds"),
        Declared.parse(
            given.containsKey("multiline"),
            given.get("quote"),
            given.containsKey("singleHeader"),
            given.containsKey("trailingSeparator"),
            given.get("idPattern"),
            given.containsKey("expectRows") ? Long.valueOf(given.get("expectRows")) : null,
            given.get("listOrder")));
  }

  static void assertRefused(String cause, Executable load) {
    String message = assertThrows(Refusal.class, load).getMessage();
    assertTrue(message.contains(cause), message);
  }

  static Scanned of(Schema schema, Path file, ReadOptions options) {
    return of(schema, file, options, null);
  }

  static Scanned of(Schema schema, Path file) {
    return of(schema, file, ReadOptions.DEFAULT, null);
  }

  static Scanned of(Schema schema, Path file, ReadOptions options, Path rejects) {
    var scanned = new Scanned();
    try (var scan = new Scan(schema, false, options, rejects, scanned.notes::add)) {
      scan.read(InputFiles.of(List.of(file), scanned.notes::add), scanned);
      scanned.warnings.addAll(scan.warnings(new Profile(schema.size())));
    }
    return scanned;
  }

  @Override
  public void accept(Batch batch) {
    double[] values =
        batch.floats() == null
            ? batch.doubles()
            : IntStream.range(0, batch.floats().length)
                .mapToDouble(i -> batch.floats()[i])
                .toArray();
    int width = values.length / (batch.ids() == null ? batch.textIds().length : batch.ids().length);
    for (int row = 0; row < batch.rows(); row++) {
      String id =
          batch.ids() == null ? new String(batch.textIds()[row], UTF_8) : "" + batch.ids()[row];
      rows.add(
          id + ":" + Arrays.toString(Arrays.copyOfRange(values, row * width, (row + 1) * width)));
      if (batch.times() != null) {
        times.add(batch.times()[row]);
      }
    }
  }
}
