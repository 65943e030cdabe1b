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

  @Test
  @KnownBug("chase-stamp-keeps-erased-id")
  void norDoesAnErasedIdStayAsItsCopyInAnotherColumn() throws IOException {
    load(bank, "seq", "id,seq,a,b\n%d,%d,1,1\n7,7,2,2\n".formatted(ID, ID));
    bank.delete(ID);
    bank.endUndoAndCompact();
    assertFalse(bank.hasOnDisk(Longs.toByteArray(Long.reverseBytes(Version.of(ID).low()))));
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
