package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.model.Schema;
import aloof.proto.LoadReceipt;
import aloof.storage.replica.TestBank;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads that would leave records without their event times or attributes. */
class StrippingTest {
  private static final LoadOptions UNTIMED = LoadOptions.INGEST;
  private static final LoadOptions TIMED =
      new LoadOptions(Scanned.options("timeColumn", "at"), false, false, false, null);
  private static final LoadOptions.Accepted MEANT = new LoadOptions.Accepted(false, false, true);

  @TempDir Path dir;
  private final TestBank bank =
      new TestBank(new Schema(Scanned.AB.features(), false, List.of("card")));

  private LoadReceipt load(String csv, LoadOptions options) throws IOException {
    return load(List.of(csv), options).stored();
  }

  private Receipt load(List<String> csvs, LoadOptions options) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String csv : csvs) {
      files.add(Files.writeString(dir.resolve(files.size() + ".csv"), csv));
    }
    return new Loader(bank.client(), LoadKeys.random(), Listener.SILENT)
        .files(new InputFiles(files), dir, options);
  }

  private static LoadOptions dry(LoadOptions real) {
    return new LoadOptions(
        real.read(), false, true, false, null, real.versioning(), real.accepted());
  }

  @BeforeEach
  void loadOneWithBothAndOneWithNeither() throws IOException {
    load("id,a,b,card,at\n1,1,1,5,2024-01-01\n2,1,1,,\n", TIMED);
  }

  @Test
  void aTimeIsStrippedOnlyIfThatIsMeant() throws IOException {
    String rows = "id,a,b,card,v\n1,2,2,5,1\n";
    assertRefused("--time-column", () -> load(rows, UNTIMED));
    assertRefused("--time-column", () -> load(rows, UNTIMED.with(new Versioning("v", null, null))));
    assertEquals(List.of(1.0, 1.0), bank.records().get(1));
    assertEquals(1, load(rows, UNTIMED.with(MEANT)).getReplaced());
  }

  @Test
  void alsoOneThatAnUndoHasBroughtBack() throws IOException {
    LoadReceipt deletion = load("id\n1\n", LoadOptions.DELETE);
    load("id,a,b,card\n3,2,2,5\n", UNTIMED);
    bank.client().undo(deletion.getKey());
    assertRefused("--time-column", () -> load("id,a,b,card\n1,2,2,5\n", UNTIMED));
  }

  @Test
  void orThatWasLoadedJustAfterAnotherLoadHadFoundNone() throws IOException {
    load("id\n1\n", LoadOptions.DELETE);
    bank.beforeNextCommit(
        () -> assertDoesNotThrow(() -> load("id,a,b,card,at\n1,1,1,5,2024-01-01\n", TIMED)));
    load("id,a,b,card\n3,2,2,5\n", UNTIMED);
    assertRefused("--time-column", () -> load("id,a,b,card\n1,2,2,5\n", UNTIMED));
  }

  @Test
  void soIsAnAttribute() throws IOException {
    String rows = "id,a,b,at\n1,2,2,2024-01-01\n";
    assertRefused("no column 'card'", () -> load(rows, TIMED));
    assertEquals(1, load(rows, TIMED.with(MEANT)).getReplaced());
  }

  @Test
  void rowsThatStripNothingLoad() throws IOException {
    String rows = "id,a,b,v,op\n1,,,1,d\n2,2,2,1,u\n3,2,2,1,c\n";
    assertEquals(3, load(rows, UNTIMED.with(new Versioning("v", "op", null))).getRows());
  }

  @Test
  void anAttributeGivesWayToAnAnnouncedFeatureOnlyIfThatIsMeant() throws IOException {
    bank.announce(Scanned.schema(false, "a", "b", "card"));
    String rows = "id,a,b,card,at\n3,2,2,5,2024-01-01\n";
    assertRefused("'card' is announced as a feature", () -> load(rows, TIMED));
    assertEquals(1, load(rows, TIMED.with(MEANT)).getAdded());
  }

  @Test
  void aFileOfNewIdsMayLackWhatAnotherReplacesWith() throws IOException {
    var files = List.of("id,a,b,card,at\n1,2,2,6,2024-01-01\n", "id,a,b,at\n3,2,2,2024-01-01\n");
    assertEquals(2, load(files, dry(TIMED)).accepted());
    assertEquals(2, load(files, TIMED).accepted());
  }

  @Test
  void aDryRunRefusesTheSame() throws IOException {
    for (Versioning versions : List.of(Versioning.NONE, new Versioning("a", null, null))) {
      String lacksCard = "id,a,b,at\n1,2,2,2024-01-01\n";
      assertRefused("no column 'card'", () -> load(lacksCard, dry(TIMED.with(versions))));
      assertRefused(
          "--time-column", () -> load("id,a,b,card\n1,2,2,5\n", dry(UNTIMED.with(versions))));
      load(lacksCard, dry(TIMED.with(versions).with(MEANT)));
      load("id,a,b\n2,2,2\n3,2,2\n", dry(UNTIMED.with(versions)));
    }
  }
}
