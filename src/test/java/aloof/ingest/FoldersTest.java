package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Schema;
import aloof.storage.piece.Batch;
import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every data file under a folder is loaded, or refuses the load. */
class FoldersTest {
  private static final String ROW = "id,a,b\n1,1,1\n";

  @TempDir Path dir;

  private Path write(String name, String text) throws IOException {
    Path file = dir.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  @Test
  void dataIsReadInNameOrderWhateverItsNameAndBookkeepingIsNot() throws IOException {
    Files.createDirectories(dir.resolve("_day=2"));
    assertRefused("holds no Parquet or CSV", () -> Scanned.of(AB, dir));
    write("_day=2/000000_0", "b,a,id\n2,1,1\n");
    write("a.txt", "id,a,b\n2,1,2\n");
    write("b.dat", "id,a,b\n3,1,2\n");
    emptyPart("part-00000.csv");
    for (String other : List.of("_SUCCESS", ".a.txt.crc", "_metadata", "._a.txt", "README.md")) {
      write(other, "not data");
    }
    Scanned scanned = Scanned.of(AB, dir);
    assertEquals(List.of("1:[1.0, 2.0]", "2:[1.0, 2.0]", "3:[1.0, 2.0]"), scanned.rows);
    assertEquals(
        List.of(
            "Note: skipping " + dir.resolve("README.md") + ", which is about the data.",
            "Note: skipping the empty parts, 1 of 4 files."),
        scanned.notes);
  }

  @ParameterizedTest
  @CsvSource({
    "b.json, is not Parquet",
    "_late.csv, hidden",
    ".old/b.csv, hidden",
    "b.csv.part, not finished",
    "_started_42, not finished",
    "_temporary/0/b.csv, not finished",
    "delta_0000002_0000002_0000/bucket_00000, transactional Hive"
  })
  void whatMayHoldRowsIsNeverPassedOver(String name, String cause) throws IOException {
    write("a.csv", ROW);
    write(name, "something");
    assertRefused(cause, () -> Scanned.of(AB, dir));
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, Delta",
    ".hoodie/hoodie.properties, Hudi",
    "metadata/v2.metadata.json, Iceberg",
    "metadata/00001-5f0c2f0e-aa.gz.metadata.json, Iceberg",
    "metadata/100001-5f0c2f0e-aa.metadata.json, Iceberg",
    "metadata/v7-5f0c2f0e-aa.metadata.json.gz, Iceberg",
    "metadata/5f0c2f0e-1111-2222-3333-444444444444.metadata.json, Iceberg",
    "metadata/snap-2-1-5f0c2f0e-aa.avro, Iceberg",
    "metadata/version-hint.text, Iceberg",
    "00001-5f0c2f0e-aa.metadata.json, Iceberg",
    "_symlink_format_manifest/d=1/manifest, symlinked",
    "schema/schema-3, Paimon",
    "snapshot/snapshot-12, Paimon",
    "_spark_metadata/0, Spark streaming",
    "schema/schema-0, Paimon"
  })
  void aLakeTableIsRefusedWhicheverPartIsNamed(String marker, String kind) throws IOException {
    write("table/" + marker, "");
    Path file = write("table/data/d=1/part-0.csv", ROW);
    Path link = Files.createSymbolicLink(dir.resolve("link"), file.getParent());
    Path links = Files.createDirectory(dir.resolve("links"));
    Files.createSymbolicLink(links.resolve("day"), file.getParent());
    for (Path part : List.of(dir, dir.resolve("table"), file.getParent(), file, link, links)) {
      assertRefused(kind + " table", () -> Scanned.of(AB, part));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "delta_0000002_0000002_0000/000000_0, transactional Hive",
    "base_10000001_v0000123/000000_0, transactional Hive",
    "_temporary/0/task_1/part-0.csv, not finished",
    ".spark-staging-5f0c/d=1/part-0.csv, not finished"
  })
  void soIsAFolderInsideATransactionOrAJob(String name, String cause) throws IOException {
    Path file = write(name, ROW);
    for (Path part : List.of(dir, file.getParent(), file)) {
      assertRefused(cause, () -> Scanned.of(AB, part));
    }
  }

  @ParameterizedTest
  @CsvSource({"_temporary/0/x", "_started_7", "__magic_job-1/x"})
  void aJobThatHasNotFinishedHoldsBackItsPartitionsAndNoOtherFolder(String marker)
      throws IOException {
    write(marker, "");
    Path file = write("d=1/h=2/part-0.csv", ROW);
    assertRefused("not finished", () -> Scanned.of(AB, file.getParent()));
    assertRefused("not finished", () -> Scanned.of(AB, file));
    assertEquals(1, Scanned.of(AB, write("delta_20260101_20260102/a.csv", ROW)).rows.size());
  }

  @ParameterizedTest
  @CsvSource({"base_31122026/a.csv", "base_12312026/a.csv", "delta_01012027_02012027_cards.csv"})
  void aDateIsNoTransactionsNumber(String name) throws IOException {
    write(name, ROW);
    assertEquals(1, Scanned.of(AB, dir).rows.size());
  }

  @Test
  @KnownBug("sources-listed-file-not-missed")
  void aTransactionWhoseNumberReadsAsADateIsRefusedToo() throws IOException {
    write("base_20260101/000000_0", ROW);
    assertRefused("transactional Hive", () -> Scanned.of(AB, dir));
  }

  /** With the checksums that Hadoop writes for no bytes. */
  private Path emptyPart(String name) throws IOException {
    Path part = write(name, "");
    Files.writeString(part.resolveSibling("." + part.getFileName() + ".crc"), "crc\0\0\0\2\0");
    return part;
  }

  @Test
  void aPartOfNoBytesMayHaveBeenCut() throws IOException {
    write("part-00001.csv", ROW);
    write("part-00002.csv", "");
    write("_SUCCESS", "");
    assertRefused("--expect-rows", () -> Scanned.of(AB, dir));
    write(".part-00002.csv.crc", "crc\0\0\0\2\0four");
    assertRefused("part-00002.csv is empty", () -> Scanned.of(AB, dir));
    assertRefused("says 2", () -> Scanned.of(AB, dir, options("expectRows", "2")));
    assertEquals(1, Scanned.of(AB, dir, options("expectRows", "1")).rows.size());
  }

  @Test
  void aJobsEmptyPartsArePassedOverButNoOtherEmptyFile() throws IOException {
    Path full = write("day=1/part-00001-5f0c-c000.csv", ROW);
    Path empty = emptyPart("day=1/part-00000-5f0c-c000.csv");
    emptyPart("day=2/part-r-00000");
    emptyPart("day=2/000001_0");
    new GZIPOutputStream(Files.newOutputStream(write("day=2/part-00001.csv.gz", ""))).close();
    new BZip2CompressorOutputStream(Files.newOutputStream(write("day=2/part-00002.csv.bz2", "")))
        .close();
    Scanned scanned = Scanned.of(AB, dir);
    assertEquals(List.of("1:[1.0, 1.0]"), scanned.rows);
    assertEquals(List.of("Note: skipping the empty parts, 5 of 6 files."), scanned.notes);
    assertEquals(List.of(full), InputFiles.of(List.of(empty, full), _ -> {}).files());
    assertRefused("is empty", () -> Scanned.of(AB, empty));
    for (String name : List.of("monday.csv", "part-00002.snappy.parquet")) {
      Path failed = write(name, "");
      assertRefused("is empty", () -> Scanned.of(AB, dir));
      Files.delete(failed);
    }
  }

  @Test
  void aLinkToItsOwnFolderIsRefused() throws IOException {
    Files.createSymbolicLink(dir.resolve("loop"), dir);
    assertRefused("link", () -> Scanned.of(AB, dir));
  }

  @Test
  void columnsMayLieInFolderNames() throws IOException {
    write("at=2026-12-01 09%3A30%3A00+01/b=1.234/x.csv", "id;a\n1;0,5\n");
    write("at=__HIVE_DEFAULT_PARTITION__/b=9/x.csv", "id,a,b\n2,1,2\n");
    Scanned scanned = Scanned.of(AB, dir, options("timeColumn", "at"));
    assertEquals(List.of("1:[0.5, 1.234]", "2:[1.0, 2.0]"), scanned.rows);
    assertEquals(
        List.of(Instant.parse("2026-12-01T08:30:00Z").toEpochMilli(), Batch.NO_TIME),
        scanned.times);
  }

  @ParameterizedTest
  @CsvSource({
    "part-00002-c000.snappy.parquet",
    "part-00002.PARQUET",
    "part.2.parq",
    "part-00002.csv.gz",
    "part-00002.csv.bz2",
    "000002_0.zst",
    "monday.csv"
  })
  void onlyAPartInPlainTextMayHaveNoBytes(String name) throws IOException {
    write("part-00001.csv", ROW);
    write(name, "");
    assertRefused(name + " is empty", () -> Scanned.of(AB, dir));
    write("_SUCCESS", "");
    assertRefused(name + " is empty", () -> Scanned.of(AB, dir));
  }

  @Test
  void aPartWithoutAnExtensionHasTheFormatOfItsLike() throws IOException {
    try (var packed = new GZIPOutputStream(Files.newOutputStream(dir.resolve("000000_0")))) {
      packed.write(ROW.getBytes(UTF_8));
    }
    write("000001_0", "");
    assertRefused("000001_0 is empty", () -> Scanned.of(AB, dir));
  }

  @Test
  void aColumnOfOperationsIsSeenInAFoldersNameAndAmongTheFeatures() throws IOException {
    Path deletions = write("_change_type=delete/part-0.csv", ROW);
    assertRefused("--op-column _change_type", () -> ingest(AB, deletions));
    Path flagged = write("a.csv", "id,a,__deleted\n1,1,true\n");
    assertRefused(
        "--op-column __deleted", () -> ingest(Scanned.schema(false, "a", "__deleted"), flagged));
  }

  private static void ingest(Schema schema, Path file) {
    try (var scan = new Scan(schema, false, LoadOptions.INGEST, _ -> {})) {
      scan.read(new InputFiles(List.of(file)), new Scanned());
    }
  }

  @Test
  void aKilledLoadsDraftOfRejectsIsNoData() throws IOException {
    write("a.csv", ROW);
    Files.writeString(DraftFile.of(dir.resolve("rejects.csv")).path(), ROW);
    assertEquals(1, Scanned.of(AB, dir).rows.size());
  }
}
