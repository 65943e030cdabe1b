package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RejectsFileTest {
  @TempDir Path dir;
  @TempDir Path sources;

  private Scanned load(String rows) throws IOException {
    Path file = Files.writeString(sources.resolve("a.csv"), "id,a,b\n1,1,1\n" + rows);
    return Scanned.of(Scanned.AB, file, ReadOptions.DEFAULT, dir.resolve("bad.csv"));
  }

  private String text(String name) throws IOException {
    return Files.readString(dir.resolve(name));
  }

  @Test
  void aLaterLoadLosesNoRejectedRow() throws IOException {
    load("2,first,1\n");
    String first = text("bad.csv");
    assertTrue(load("").notes.toString().contains("bad.1.csv"));
    assertEquals(1, text("bad.csv").lines().count());
    load("3,second,1\n");
    String second = text("bad.csv");
    load("4,third,1\n");
    assertEquals(first, text("bad.1.csv"));
    assertEquals(second, text("bad.2.csv"));
    assertEquals(Set.of("bad.csv", "bad.1.csv", "bad.2.csv"), Set.of(dir.toFile().list()));
  }

  @Test
  void aRepeatWithTheSameRowsLeavesOneFileAsPrivateAsItWas() throws IOException {
    load("2,first,1\n");
    var own = PosixFilePermissions.fromString("rw-------");
    Files.setPosixFilePermissions(dir.resolve("bad.csv"), own);
    load("2,first,1\n");
    assertEquals(Set.of("bad.csv"), Set.of(dir.toFile().list()));
    assertEquals(own, Files.getPosixFilePermissions(dir.resolve("bad.csv")));
  }

  @Test
  void aLoaderThatIsKilledHasNoFileToLeave() {
    try (var rejects = new RejectsFile(dir.resolve("bad.csv"), List.of("id"), UTF_8, _ -> {})) {
      rejects.add("a.csv", new Decoder.Reject("line 2", "id", "bad", "", List.of("x")));
      assertEquals(0, dir.toFile().list().length);
    }
    assertEquals(Set.of("bad.csv"), Set.of(dir.toFile().list()));
  }

  @Test
  void snowflakesMarkOfAnUpdateIsKept() throws IOException {
    Path file =
        Files.writeString(
            sources.resolve("a.csv"),
            "id,a,b,v,METADATA$ISUPDATE,METADATA$ACTION\n1,1,1,soon,FALSE,DELETE\n");
    var load =
        new LoadOptions(ReadOptions.DEFAULT, false, false, false, dir.resolve("bad.csv"))
            .with(new Versioning("v", "METADATA$ACTION", null));
    try (var scan = new Scan(Scanned.AB, false, load, _ -> {})) {
      scan.read(new InputFiles(List.of(file)), _ -> {});
    }
    List<String> lines = text("bad.csv").lines().toList();
    assertTrue(lines.getFirst().endsWith(",v,METADATA$ACTION,METADATA$ISUPDATE"));
    assertTrue(lines.getLast().endsWith(",soon,DELETE,FALSE"));
  }
}
