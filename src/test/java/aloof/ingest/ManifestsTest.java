package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder that lists its files loads only if it has just those. */
class ManifestsTest {
  private static final String ROW = "id,a,b\n1,1,1\n";

  @TempDir Path dir;

  private Path write(String name, String text) throws IOException {
    Path file = dir.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  private static List<Path> files(Path... named) {
    return InputFiles.of(List.of(named), _ -> {}).files();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          manifest | {"entries": [{"url": "s3://b/t/d=1/a.csv"}, {"url": "s3://b/t/d=1/b c.csv"}]}
          cards.manifest.json | {"source": "cards", "files": ["d=1/a.csv", "./d=1/b c.csv"]}
          manifest.txt | s3://b/t/d=1/a.csv~s3://b/t/d=1/b%20c.csv
          5f0c2f0e-1111-2222-3333-444444444444-manifest.csv | s3://b/t/d=1/a.csv~s3://b/t/d=1/b c.csv
          MANIFEST | file,rows~d=1/a.csv,1~d=1/b c.csv,1
          MD5SUMS | aca8e632d7b930baad56b812c707a35e  d=1/a.csv~aca8e632d7b930baad56b812c707a35e *d=1/b c.csv
          d=1/_committed_7 | {"added": ["a.csv", "b c.csv"], "removed": ["old.csv"]}
          """)
  void aStrayOrMissingFileRefusesTheFolderAndItsParts(String name, String list) throws IOException {
    write(name, list.replace('~', '\n'));
    Path first = write("d=1/a.csv", ROW);
    Path second = write("d=1/b c.csv", ROW);
    for (Path part : List.of(dir, first.getParent())) {
      assertEquals(List.of(first, second), files(part));
      Path stray = write("d=1/old.csv", ROW);
      assertRefused("does not list", () -> files(part));
      assertRefused("does not list", () -> files(first, second, stray));
      Files.delete(stray);
      Files.delete(second);
      assertRefused("is missing", () -> files(part));
      assertEquals(List.of(first), files(first));
      Files.writeString(second, ROW);
    }
  }

  @Test
  void aParquetSummaryIsSuchAList() throws IOException {
    for (String name : List.of("_metadata", "day=1/part.0.parquet", "day=2/part.0.parquet")) {
      try (var in = getClass().getResourceAsStream("summarized/" + name)) {
        Files.write(write(name, ""), in.readAllBytes());
      }
    }
    assertEquals(2, files(dir).size());
    ParquetFixtures.copy("no-rows", dir);
    assertEquals(3, files(dir).size());
    Path moved = Files.move(dir.resolve("day=2"), dir.resolve("day=3"));
    assertRefused("is missing", () -> files(dir));
    assertRefused("does not list", () -> files(moved));
    assertEquals(1, files(dir.resolve("day=1")).size());
  }

  @Test
  void severalExportsMayShareAFolderAndSizesCount() throws IOException {
    for (String day : List.of("mon_", "tue_")) {
      write(
          day + "manifest",
          "{\"entries\": [{\"url\": \"s3://b/%s\", \"meta\": {\"content_length\": 13}}]}"
              .formatted(day + "000"));
      write(day + "000", ROW);
    }
    assertEquals(2, files(dir).size());
    write("tue_000", "id,a,b\n");
    assertRefused("13 bytes", () -> files(dir));
  }

  @Test
  void aListThatIsCutShortIsRefused() throws IOException {
    write("a.csv", ROW);
    write("manifest", "{\"entries\": [{\"url\": \"s3://b/a.csv\"},");
    assertRefused("Cannot read", () -> files(dir));
  }

  @Test
  void aListOfOtherThingsBindsNothing() throws IOException {
    write("manifest.txt", "other/x.csv");
    write("manifest.json", "{ damaged");
    write("export/manifest.json", "{\"rows\": 1, \"by\": \"https://example.com/jobs/7\"}");
    write("export/a.csv.md5", "aca8e632d7b930baad56b812c707a35e  a.csv");
    List<Path> both = List.of(write("export/a.csv", ROW), write("export/b.csv", ROW));
    assertEquals(both, files(dir.resolve("export")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MD5SUMS | aca8e632d7b930baad56b812c707a35e  %s~aca8e632d7b930baad56b812c707a35e  %s | a.dat | b.dat
          manifest.txt | %s,1~%s,1 | part-00000 | part-00001
          manifest.txt | %s~%s | a.csv | late/a.csv
          manifest.txt | %s,1~%s,1 | a.csv | late/a.csv
          manifest | {"entries": [{"url": "s3://b/t/%s"}, {"url": "s3://b/t/%s"}]} | a.csv | late/a.csv
          manifest.json | [{"name": "a.csv", "path": "t/%s"}, {"name": "a.csv", "path": "t/%s"}] | a.csv | late/a.csv
          manifest.json | {"%s": 1, "%s": 1} | a.csv | late/a.csv
          manifest.json | {"files": ["%s", "%s", "README.txt"], "glob": "*.txt"} | a.txt | b.txt
          manifest.json | {"file": "%s"}~{"file": "%s"} | a.csv | b.csv
          _SUCCESS | {"filenames": ["/t/%s", "/t/%s"]} | 000000_0 | 000001_0
          """)
  void aFileOfAnyNameIsMissed(String name, String list, String first, String second)
      throws IOException {
    write(name, list.formatted(first, second).replace('~', '\n'));
    write(first, ROW);
    assertRefused("is missing", () -> files(dir));
    write(second, ROW);
    assertEquals(2, files(dir).size());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cargo_manifest.txt | id,a,b~2,1,1
          checksum.txt | id,a,b~aca8e632d7b930baad56b812c707a35e,1,1
          late/cargo_manifest.txt | id,a,b,source~2,1,1,ships.csv
          cargo_manifest.json | [{"id": 2, "a": 1, "b": 1}]
          """)
  void rowsUnderAListsNameRefuseTheFolder(String name, String rows) throws IOException {
    Path other = write("a.txt", ROW);
    Path file = write(name, rows.replace('~', '\n'));
    assertRefused("is named like a list", () -> files(dir));
    assertEquals(List.of(other, file), files(other, file));
  }

  @Test
  void aChecksumNeedsNoName() throws IOException {
    write("a.csv.md5", "aca8e632d7b930baad56b812c707a35e\n");
    assertEquals(List.of(write("a.csv", ROW)), files(dir));
  }

  @Test
  void aListMayBeInUtf16() throws IOException {
    Files.writeString(dir.resolve("manifest.txt"), "\ufeffa.csv\r\nb.csv\r\n", UTF_16LE);
    write("a.csv", ROW);
    assertRefused("is missing", () -> files(dir));
    write("b.csv", ROW);
    assertEquals(2, files(dir).size());
  }

  @Test
  void anArchiveThatWasUnpackedIsNotMissed() throws IOException {
    write("export.tar.gz.md5", "aca8e632d7b930baad56b812c707a35e  export.tar.gz");
    assertEquals(List.of(write("a.csv.gz", ROW)), files(dir));
  }

  @Test
  void shardsMayEndInTheirHashes() throws IOException {
    write("train-00000-of-00002-9a1b.csv", ROW);
    write("train-00000-of-00002-77fe.csv", ROW);
    assertRefused("1 of the 2", () -> files(dir));
  }

  @Test
  void shardsSayHowManyTheyAre() throws IOException {
    write("out-00000-of-00002.csv", ROW);
    assertRefused("1 of the 2", () -> files(dir));
    write("out-00001-of-00002.csv", ROW);
    assertEquals(2, files(dir).size());
    write("out-00000-of-00001.csv", ROW);
    assertRefused("two exports", () -> files(dir));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SHA256SUMS | SHA-256 | %s  a.csv
          checksums.txt | SHA-512 | %S *./a.csv
          checksums.txt | SHA-1 | a.csv,%s
          MD5SUMS | MD5 | MD5 (a.csv) = %s
          a.csv.md5 | MD5 | %s
          a.csv.md5 | MD5 | %s  -
          checksums.json | SHA-256 | {"a.csv": "%s"}
          manifest.json | SHA-256 | {"files": [{"path": "a.csv", "sha256": "%s"}]}
          """)
  void aChecksumShowsAFileThatWasCut(String name, String algorithm, String list) throws Exception {
    byte[] sum = MessageDigest.getInstance(algorithm).digest(ROW.getBytes(UTF_8));
    write(name, list.formatted(HexFormat.of().formatHex(sum)));
    assertEquals(List.of(write("a.csv", ROW)), files(dir));
    write("a.csv", "id,a,b\n");
    assertRefused(algorithm + " checksum", () -> files(dir));
  }
}
