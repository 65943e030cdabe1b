package aloof.ingest.sql;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.WatermarkNote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptFilesTest {
  @TempDir Path folder;

  @Test
  void theFilesOfAnOldReleasesEarlierNotesStayForSixteenLoads() throws IOException {
    Path earlier = Files.createFile(folder.resolve("hashes"));
    for (int generation = 0; generation <= 16; generation++) {
      sweepMuchLater(generation);
      assertTrue(Files.exists(earlier));
    }
    sweepMuchLater(17);
    assertFalse(Files.exists(earlier));
  }

  private void sweepMuchLater(int generation) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
    }
    KeptFiles.sweep(folder, WatermarkNote.newBuilder().setGeneration(generation).build());
  }
}
