package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Transform;
import com.google.common.base.Joiner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaDraftTest {
  @TempDir Path dir;

  @Test
  void aDraftScalesNumericColumnsAndReadsBack() throws IOException {
    Path sample =
        Files.writeString(
            dir.resolve("s.csv"),
            "May\nid;\"a\"\"x\";shop;flat\n007;-122,5;x;4\n8;122,5;y;4\n9;;z;4\n");
    List<String> notes = new ArrayList<>();
    Schema draft = SchemaDraft.of(sample, ReadOptions.DEFAULT, notes::add);
    assertEquals(
        new Schema(
            List.of(
                new Schema.Feature("a\"x", 120, new Transform(0.0, null, false)),
                new Schema.Feature("flat", 1)),
            true),
        draft);
    assertEquals("Note: leaving out 'shop', not numeric in most rows.", notes.getLast());
    assertEquals(
        draft,
        SchemaFile.read(Files.writeString(dir.resolve("s.json"), SchemaFile.format(draft)), false));
  }

  @Test
  void aDraftNamesWhatIsOddAndProposesARemedy() throws IOException {
    var random = new Random(1);
    var csv = new StringBuilder("id,plain,gappy,flat,amount,ratio,flag,ticked,unused\n");
    for (int id = 0; id < 5000; id++) {
      csv.append(
          Joiner.on(',')
              .join(
                  id,
                  random.nextGaussian(),
                  id % 4 == 0 ? "NULL" : id % 3,
                  4,
                  Math.exp(3 + 1.5 * random.nextGaussian()),
                  Math.exp(1.5 * random.nextGaussian()) / 1e4,
                  id % 500 == 0,
                  id % 9 == 0 ? "1" : "",
                  "\n"));
    }
    List<String> notes = new ArrayList<>();
    Schema draft =
        SchemaDraft.of(
            Files.writeString(dir.resolve("s.csv"), csv), ReadOptions.DEFAULT, notes::add);
    assertLinesMatch(
        List.of(
            "Note: 'gappy' is empty in 25% of the rows, so its median stands in.*",
            "Note: 'flat' is constant.*",
            "Note: 'amount' has a heavy tail, so it gets a 'log'.*",
            "Note: 'ratio' has a heavy tail .* clipped.*",
            "Note: 'flag' is a rare flag .0.2%.*",
            "Note: 'ticked' is empty in 89% of the rows, so 0 stands in.*",
            "Note: leaving out 'unused', empty in every row.*"),
        notes);
    String file = SchemaFile.format(draft);
    assertTrue(file.contains("{\"name\": \"gappy\", \"missing\": 1.0, \"scale\": 0.82}"), file);
    assertTrue(file.contains("{\"name\": \"amount\", \"log\": true, \"scale\": 1.4}"), file);
    assertTrue(file.contains("{\"name\": \"flag\", \"scale\": 1.0}"), file);
    assertEquals(draft, SchemaFile.read(Files.writeString(dir.resolve("s.json"), file), false));
    assertEquals(List.of(), Scanned.of(draft, dir.resolve("s.csv")).warnings);
  }

  @Test
  void theOrderOfALargeSourcesRowsAndFilesDecidesNothing() throws IOException {
    var random = new Random(1);
    int rows = 450_000;
    double[] amounts =
        DoubleStream.generate(() -> Math.rint(100 * Math.exp(3 + 1.2 * random.nextGaussian())))
            .limit(rows)
            .sorted()
            .toArray();
    List<String> lines = new ArrayList<>();
    for (int id = 0; id < rows - 1; id++) {
      lines.add(Joiner.on(',').join(id, amounts[id] / 100, id % 3, 0));
    }
    // One row decides the ids' type, a gap's value and a flag's step.
    lines.add("last,1e4,,5000");
    Path folder = Files.createDirectory(dir.resolve("sorted"));
    withHeader(folder.resolve("1.csv"), lines.subList(0, 250_000));
    withHeader(folder.resolve("2.csv"), lines.subList(250_000, rows));
    Collections.shuffle(lines, random);
    Path shuffled = withHeader(dir.resolve("shuffled.csv"), lines);

    Schema draft = SchemaDraft.of(folder, ReadOptions.DEFAULT, _ -> {});
    assertEquals(
        new Schema(
            List.of(
                new Schema.Feature("amount", 1.1, new Transform(null, null, true)),
                new Schema.Feature("gappy", 0.82, new Transform(1.0, null, false)),
                new Schema.Feature("flag", 10_000)),
            true),
        draft);
    assertEquals(draft, SchemaDraft.of(shuffled, ReadOptions.DEFAULT, _ -> {}));
  }

  private static Path withHeader(Path file, List<String> lines) throws IOException {
    return Files.writeString(file, "id,amount,gappy,flag\n" + String.join("\n", lines) + "\n");
  }

  @Test
  void aDraftHoldsNoSingleRecordsValue() throws IOException {
    var csv = new StringBuilder("id,gappy,debt,tail,lone\n");
    for (int id = 0; id < 1000; id++) {
      csv.append(
          Joiner.on(',')
              .join(
                  id,
                  id == 0 ? "" : 1_000_000.5 + id,
                  id == 0 ? "" : -0.25 - id,
                  (float) (1e-3 / (id + 0.7)),
                  id == 7 ? "4700\n" : "\n"));
    }
    List<Schema.Feature> drafted =
        SchemaDraft.of(Files.writeString(dir.resolve("s.csv"), csv), ReadOptions.DEFAULT, _ -> {})
            .features();

    assertEquals(
        List.of(
            new Transform(1_000_500.0, null, false),
            new Transform(-500.0, null, false),
            new Transform(null, List.of(1.01e-6, 1e-4), false),
            new Transform(0.0, null, false)),
        drafted.stream().map(Schema.Feature::transform).toList());
    assertEquals(10_000, drafted.getLast().scale());
  }

  @Test
  void identifiersAreLeftOutAndEachOmissionHasItsReason() throws IOException {
    var csv = new StringBuilder("id,index,card_no,accountId,ref,has_id,paid,casino,mean_no\n");
    for (int id = 0; id < 50; id++) {
      long card = 4_000_000_000_000_000L + id;
      csv.append(
          Joiner.on(',')
              .join(id, id, 700 + id % 9, id % 7, card, id % 2, id % 5, id % 4, id / 4.0));
      csv.append('\n');
    }
    List<String> notes = new ArrayList<>();
    Schema draft =
        SchemaDraft.of(
            Files.writeString(dir.resolve("s.csv"), csv), ReadOptions.DEFAULT, notes::add);

    assertEquals(List.of("has_id", "paid", "casino", "mean_no"), draft.names());
    assertLinesMatch(
        List.of(
            "Note: leaving out 'index', named like saved row numbers.",
            "Note: leaving out 'card_no', 'accountId', 'ref', more like an identifier.*"),
        notes);
  }

  @Test
  void codesAreLeftOutAndProposedAsAttributes() throws IOException {
    var csv =
        new StringBuilder(
            "id,MCC,Merchant Category,responseCode,billing_zip,risky_mcc,mcc_risk,barcode_scans,share_of_category\n");
    for (int id = 0; id < 50; id++) {
      csv.append(
          Joiner.on(',')
              .join(
                  id,
                  5411 + id % 9,
                  5811 + id % 4,
                  id % 6,
                  10_001 + id,
                  id % 2,
                  id,
                  id,
                  id / 64.0));
      csv.append('\n');
    }
    List<String> notes = new ArrayList<>();
    Schema draft =
        SchemaDraft.of(
            Files.writeString(dir.resolve("s.csv"), csv), ReadOptions.DEFAULT, notes::add);

    assertEquals(
        List.of("risky_mcc", "mcc_risk", "barcode_scans", "share_of_category"), draft.names());
    assertLinesMatch(
        List.of(
            "Note: leaving out 'MCC', 'Merchant Category', 'responseCode', 'billing_zip', named like a code.*--attributes.*"),
        notes);
  }

  /**
   * As release 0.2.0 computed it. Stored indexes and running banks know a schema by these bytes.
   */
  @Test
  void aSchemaWithoutTransformsKeepsItsDigest() throws IOException {
    String json =
        "{'ids': 'text', 'features': [{'name': 'amount', 'scale': 120, 'log': false}, 'hour']}";
    assertEquals(
        "db0f580bff99905ca142a236951a7048b8d2d1443077defbc2760ee6383ebc60",
        SchemaFile.read(Files.writeString(dir.resolve("s.json"), json.replace('\'', '"')), false)
            .digest());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "{'features': []}",
        "{'features': [{'name': 'a', 'scal': 2}]}",
        "{'features': [{'name': 'a', 'scale': 0}]}",
        "{'features': [{'name': 'a', 'scale': '2'}]}",
        "{'features': [{'scale': 2}]}",
        "{'features': [{'name': 'a', 'missing': null}]}",
        "{'features': [{'name': 'a', 'missing': '0'}]}",
        "{'features': [{'name': 'a', 'missing': 1e31}]}",
        "{'features': [{'name': 'a', 'missing': 1e999}]}",
        "{'features': [{'name': 'a', 'clip': 5}]}",
        "{'features': [{'name': 'a', 'clip': []}]}",
        "{'features': [{'name': 'a', 'clip': [5, 1]}]}",
        "{'features': [{'name': 'a', 'clip': [0, null]}]}",
        "{'features': [{'name': 'a', 'clip': [1e31, 1e32]}]}",
        "{'features': [{'name': 'a', 'log': 1}]}",
        "{'features': ['a', 'A']}",
        "{'features': ['a'], 'ids': 'uuid'}",
        "{'features': ['a'], 'version': 2}"
      })
  void aBadSchemaFileIsRefused(String json) throws IOException {
    Path file = Files.writeString(dir.resolve("s.json"), json.replace('\'', '"'));
    assertThrows(Refusal.class, () -> SchemaFile.read(file, false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"_fivetran_deleted", "__deleted", "__$operation"})
  void aColumnOfOperationsIsNoFeature(String column) throws IOException {
    Path sample = Files.writeString(dir.resolve("s.csv"), "id,a," + column + "\n1,5,0\n2,7,1\n");
    assertEquals(List.of("a"), SchemaDraft.of(sample, ReadOptions.DEFAULT, _ -> {}).names());
  }
}
