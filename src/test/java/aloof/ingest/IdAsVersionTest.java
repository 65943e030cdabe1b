package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.Listener;
import aloof.model.Pseudonyms;
import aloof.proto.LoadReceipt;
import aloof.storage.piece.Version;
import aloof.storage.replica.TestBank;
import aloof.testing.KnownBug;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdAsVersionTest {
  private static final int ID = 731_044_290;

  @TempDir Path dir;
  private final TestBank bank = new TestBank(Scanned.AB);
  private int loads;

  private void load(String rows) throws IOException {
    load("ID", rows);
  }

  private void load(String versionColumn, String rows) throws IOException {
    load(bank, versionColumn, "id,a,b\n" + rows);
  }

  private LoadReceipt load(TestBank into, String versionColumn, String text) throws IOException {
    Path file = Files.writeString(dir.resolve(++loads + ".csv"), text);
    return new Loader(into.client(), LoadKeys.given("load " + loads), Listener.SILENT)
        .files(
            new InputFiles(List.of(file)),
            dir,
            LoadOptions.INGEST.with(new Versioning(versionColumn, null, null)))
        .stored();
  }

  @Test
  void anErasedIdStaysInNoStampAndIsNotRevived() throws IOException {
    load(ID + ",1,1\n7,2,2\n");
    byte[] asKey = Longs.toByteArray(Long.reverseBytes(ID));
    byte[] asVersion = Longs.toByteArray(Long.reverseBytes(Version.of(ID).low()));
    assertTrue(bank.hasOnDisk(asKey));
    bank.delete(ID);
    bank.endUndoAndCompact();
    assertFalse(bank.hasOnDisk(asKey) || bank.hasOnDisk(asVersion));

    load(ID + ",1,1\n7,3,3\n");
    assertEquals(Map.of(7, List.of(3.0, 3.0)), bank.records());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherColumnsVersionsAreComparedWithTheId(boolean pseudonyms) throws IOException {
    if (pseudonyms) {
      bank.client().usePseudonyms(ByteString.copyFrom(new byte[Pseudonyms.KEY_BYTES]));
    }
    load("10,1,1\n20,1,1\n30,1,1\n");
    Path ids = Files.writeString(dir.resolve("ids.csv"), "id\n10\n20\n30\n");
    new Loader(bank.client(), LoadKeys.random(), Listener.SILENT)
        .files(new InputFiles(List.of(ids)), LoadOptions.DELETE);
    load("a", "10,20,2\n20,20,3\n30,20,4\n");
    assertEquals(List.of(List.of(20.0, 2.0)), List.copyOf(bank.records().values()));
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "00, false", "TX-, false", "TX-00, true"})
  void norDoesAnErasedIdStayAsItsCopyInAnotherColumn(String prefix, boolean pseudonyms)
      throws IOException {
    var copying = new TestBank(prefix.isEmpty() ? Scanned.AB : Scanned.TEXT);
    if (pseudonyms) {
      copying.client().usePseudonyms(ByteString.copyFrom(new byte[Pseudonyms.KEY_BYTES]));
    }
    String row = "id,seq,a,b\n" + prefix + ID + ",%d,1,1\n";
    load(copying, "seq", row.formatted(ID) + prefix + "7,9,2,2\n");
    Path ids = Files.writeString(dir.resolve("ids.csv"), "id\n" + prefix + ID + "\n");
    new Loader(copying.client(), LoadKeys.random(), Listener.SILENT)
        .files(new InputFiles(List.of(ids)), LoadOptions.DELETE);
    copying.endUndoAndCompact();
    assertFalse(copying.hasOnDisk(Longs.toByteArray(Long.reverseBytes(Version.of(ID).low()))));

    // The stamp still rules as that version would.
    assertEquals(0, load(copying, "seq", row.formatted(ID - 1)).getRows());
    assertEquals(0, load(copying, "seq", row.formatted(ID)).getRows());
    assertEquals(1, load(copying, "seq", row.formatted(ID + 1)).getRows());
  }

  @Test
  @KnownBug("clients5-id-stamp-outranks-later-changes")
  void anotherColumnsTimesAreComparedWithAnIdThatIsADate() throws IOException {
    var byDay = new TestBank(Scanned.TEXT);
    load(byDay, "id", "id,a,b\n2024-01-05,1,1\n");
    Path ids = Files.writeString(dir.resolve("ids.csv"), "id\n2024-01-05\n");
    new Loader(byDay.client(), LoadKeys.random(), Listener.SILENT)
        .files(new InputFiles(List.of(ids)), LoadOptions.DELETE);
    assertEquals(1, load(byDay, "at", "id,at,a,b\n2024-01-05,2024-06-01,2,2\n").getRows());
  }
}
