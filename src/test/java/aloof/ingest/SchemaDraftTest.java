package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
        new Schema(List.of(new Schema.Feature("a\"x", 120), new Schema.Feature("flat", 1)), true),
        draft);
    assertEquals(List.of("Note: leaving out 'shop'."), notes);
    assertEquals(
        draft,
        SchemaFile.read(Files.writeString(dir.resolve("s.json"), SchemaFile.format(draft)), false));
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
        "{'features': ['a', 'A']}",
        "{'features': ['a'], 'ids': 'uuid'}",
        "{'features': ['a'], 'version': 2}"
      })
  void aBadSchemaFileIsRefused(String json) throws IOException {
    Path file = Files.writeString(dir.resolve("s.json"), json.replace('\'', '"'));
    assertThrows(Refusal.class, () -> SchemaFile.read(file, false));
  }
}
